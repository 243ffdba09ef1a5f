// Package resolver connects to host names independently of the latency of DNS. A lookup outlives the
// connection attempt that started it, and the process remembers its result, so a timeout that is
// shorter than the lookup delays a connection but does not prevent it.
package resolver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// LookupTimeout bounds one lookup, whatever the system's resolver configuration permits.
	LookupTimeout = 20 * time.Second
	// refreshTimeout is how long after the start of a lookup callers wait for it before they use the
	// previous result.
	refreshTimeout = 100 * time.Millisecond
	// failureLifetime is for how long a failure serves as the previous result.
	failureLifetime = 10 * time.Second
)

// Default is the resolver of the process. It has one entry for each host name that was dialed.
var Default = New(func(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
})

// LookupFunc returns at least one address of host, or an error.
type LookupFunc func(ctx context.Context, host string) ([]netip.Addr, error)

// Resolver caches the results of lookups. It is safe for concurrent use.
type Resolver struct {
	lookUp LookupFunc

	mutex sync.Mutex
	hosts map[string]*hostEntry
}

type hostEntry struct {
	// lookupDone is nil unless a lookup is running, which began at lookupStartTime.
	lookupDone      chan struct{}
	lookupStartTime time.Time
	// addresses survives a failure of the name server, but not the answer that the name does not exist.
	addresses   []netip.Addr
	failure     error
	failureTime time.Time
}

func (e *hostEntry) hasResult() bool {
	return len(e.addresses) > 0 || e.failure != nil && time.Since(e.failureTime) < failureLifetime
}

// New returns a resolver with an empty cache.
func New(lookUp LookupFunc) *Resolver {
	return &Resolver{lookUp: lookUp, hosts: map[string]*hostEntry{}}
}

// ResolveAddress returns the IP addresses of "host:port". Each call starts a lookup unless one is running.
func (r *Resolver) ResolveAddress(ctx context.Context, address string) ([]netip.AddrPort, error) {
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := net.LookupPort("tcp", service)
	if err != nil {
		return nil, err
	}
	ips, err := r.resolveHost(ctx, host)
	addresses := make([]netip.AddrPort, len(ips))
	for index, ip := range ips {
		addresses[index] = netip.AddrPortFrom(ip.Unmap(), uint16(port))
	}
	return addresses, err
}

func (r *Resolver) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, isLiteral := parseLiteral(host); isLiteral {
		return []netip.Addr{ip}, nil
	}
	r.mutex.Lock()
	entry := r.startLookup(host)
	lookupDone := entry.lookupDone
	var refreshDeadline <-chan time.Time
	if entry.hasResult() {
		refreshDeadline = time.After(time.Until(entry.lookupStartTime.Add(refreshTimeout)))
	}
	r.mutex.Unlock()
	select {
	case <-lookupDone:
	case <-refreshDeadline:
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", newPendingError(host), context.Cause(ctx))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(entry.addresses) > 0 {
		return entry.addresses, nil
	}
	return nil, fmt.Errorf("DNS: %w", entry.failure)
}

// parseLiteral accepts an IP address, and the empty host, which means this machine.
func parseLiteral(host string) (ip netip.Addr, isLiteral bool) {
	if host == "" {
		return netip.IPv4Unspecified(), true
	}
	ip, err := netip.ParseAddr(host)
	return ip, err == nil
}

// startLookup does nothing if a lookup of host is running. The caller holds the mutex.
func (r *Resolver) startLookup(host string) *hostEntry {
	entry := r.hosts[host]
	if entry == nil {
		entry = &hostEntry{}
		r.hosts[host] = entry
	}
	if entry.lookupDone == nil {
		entry.lookupDone, entry.lookupStartTime = make(chan struct{}), time.Now()
		go r.runLookup(host, entry)
	}
	return entry
}

func (r *Resolver) runLookup(host string, entry *hostEntry) {
	ctx, cancel := context.WithTimeout(context.Background(), LookupTimeout)
	defer cancel()
	addresses, err := r.lookUp(ctx, host)
	dnsError, isDNSError := errors.AsType[*net.DNSError](err)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil || isDNSError && dnsError.IsNotFound {
		entry.addresses = addresses
	}
	entry.failure, entry.failureTime = err, time.Now()
	close(entry.lookupDone)
	entry.lookupDone = nil
}

// StartLookups starts the lookups of the hosts of addresses, so that a caller that dials one after
// the other waits for slow DNS only once.
func (r *Resolver) StartLookups(addresses ...string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		if _, isLiteral := parseLiteral(host); !isLiteral {
			r.startLookup(host)
		}
	}
}

// WaitForAddresses looks up the hosts of addresses concurrently, and returns when each has a result
// or ctx ends. Callers run it before a step whose timeout is shorter than a slow lookup.
func (r *Resolver) WaitForAddresses(ctx context.Context, addresses []string) {
	r.StartLookups(addresses...)
	for _, address := range addresses {
		if r.CheckPending(address) != nil {
			_, _ = r.ResolveAddress(ctx, address) // A later Dial reports the failure.
		}
	}
}

// CheckPending returns an error that names DNS if the host of address waits for its first result.
func (r *Resolver) CheckPending(address string) error {
	host, _, _ := net.SplitHostPort(address)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if entry := r.hosts[host]; entry != nil && entry.lookupDone != nil && !entry.hasResult() {
		return newPendingError(host)
	}
	return nil
}

func newPendingError(host string) error {
	return fmt.Errorf("DNS has not answered the lookup of %s", host)
}
