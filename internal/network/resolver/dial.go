package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// attemptDelay is the time after which the next address of a host is tried in parallel (RFC 8305).
const attemptDelay = 250 * time.Millisecond

// Dial opens a TCP connection to "host:port". It tries every address of the host, so one that refuses
// or drops the connection does not hide the others.
func (r *Resolver) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	candidates, err := r.ResolveAddress(ctx, address)
	if err != nil {
		return nil, err
	}
	return dialCandidates(ctx, candidates, dialer.DialContext)
}

// SelectAddress returns the address to dial for a caller that creates its own socket. If the host has
// several, it finds one that accepts connections, by a connection that it closes at once.
func (r *Resolver) SelectAddress(ctx context.Context, address string) (netip.AddrPort, error) {
	candidates, err := r.ResolveAddress(ctx, address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	if len(candidates) == 1 {
		return candidates[0], nil
	}
	connection, err := dialCandidates(ctx, candidates, new(net.Dialer).DialContext)
	if err != nil {
		return netip.AddrPort{}, err
	}
	defer connection.Close()
	return netip.ParseAddrPort(connection.RemoteAddr().String())
}

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// dialCandidates returns the first connection that opens. No attempt outlives the call.
func dialCandidates(ctx context.Context, candidates []netip.AddrPort, dial dialFunc) (net.Conn, error) {
	if len(candidates) == 1 {
		return dial(ctx, "tcp", candidates[0].String())
	}
	type attempt struct {
		connection net.Conn
		err        error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts := make(chan attempt)
	var selected net.Conn
	var failures []error
	for pendingCount := 0; pendingCount > 0 || len(candidates) > 0; {
		var nextAttemptTime <-chan time.Time
		if len(candidates) > 0 {
			address := candidates[0].String()
			candidates, nextAttemptTime = candidates[1:], time.After(attemptDelay)
			pendingCount++
			go func() {
				connection, err := dial(ctx, "tcp", address)
				attempts <- attempt{connection, err}
			}()
		}
		select {
		case <-nextAttemptTime:
		case result := <-attempts:
			pendingCount--
			switch {
			case result.err != nil:
				failures = append(failures, result.err)
			case selected == nil:
				selected, candidates = result.connection, nil
				cancel()
			default:
				_ = result.connection.Close()
			}
		}
	}
	if selected == nil {
		return nil, errors.Join(failures...)
	}
	return selected, nil
}
