package resolver

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// fakeNameServer answers each lookup with its current result after its delay.
type fakeNameServer struct {
	delay   time.Duration
	address string
	err     error
}

func (s *fakeNameServer) lookUp(context.Context, string) ([]netip.Addr, error) {
	result := *s
	time.Sleep(result.delay)
	if result.err != nil {
		return nil, result.err
	}
	return []netip.Addr{netip.MustParseAddr(result.address)}, nil
}

func resolveWithinOneSecond(t *testing.T, resolver *Resolver) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	addresses, err := resolver.ResolveAddress(ctx, "db1:7400")
	if err != nil {
		return "", err
	}
	return addresses[0].String(), nil
}

func TestResultsOfASlowNameServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &fakeNameServer{delay: 5 * time.Second, address: "127.0.0.1"}
		resolver := New(server.lookUp)
		requireAddress := func(expected string) {
			t.Helper()
			if actual, err := resolveWithinOneSecond(t, resolver); actual != expected {
				t.Fatalf("the address is %q with error %v, expected %q", actual, err, expected)
			}
			time.Sleep(2 * server.delay) // The refresh completes.
			synctest.Wait()
		}
		_, err := resolveWithinOneSecond(t, resolver)
		require.ErrorIs(t, err, context.DeadlineExceeded, "DNS has not answered the lookup of db1")
		require.ErrorText(t, resolver.CheckPending("db1:7400"), "DNS")
		time.Sleep(server.delay)
		require.NoError(t, resolver.CheckPending("db1:7400"))

		server.address = "127.0.0.2"
		requireAddress("127.0.0.1:7400")
		server.err = &net.DNSError{Err: "i/o timeout", Name: "db1", IsTimeout: true}
		requireAddress("127.0.0.2:7400")
		server.err = &net.DNSError{Err: "no such host", Name: "db1", IsNotFound: true}
		requireAddress("127.0.0.2:7400")
		_, err = resolveWithinOneSecond(t, resolver)
		require.ErrorText(t, err, "DNS: lookup db1: no such host")
		time.Sleep(server.delay)
		synctest.Wait()

		*server = fakeNameServer{address: "127.0.0.3"}
		requireAddress("127.0.0.3:7400")
	})
}

func TestEveryAddressIsTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silent, refusing, accepting = "127.0.0.1:1", "127.0.0.2:1", "127.0.0.3:1"
		expected, _ := net.Pipe()
		dial := func(ctx context.Context, _, address string) (net.Conn, error) {
			switch address {
			case silent:
				<-ctx.Done()
				return nil, ctx.Err()
			case refusing:
				return nil, syscall.ECONNREFUSED
			default:
				return expected, nil
			}
		}
		var candidates []netip.AddrPort
		for _, address := range []string{silent, refusing, accepting} {
			candidates = append(candidates, netip.MustParseAddrPort(address))
		}
		if connection, err := dialCandidates(t.Context(), candidates, dial); connection != expected {
			t.Errorf("the connection is %v with error %v, expected that to %s", connection, err, accepting)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := dialCandidates(ctx, candidates[:2], dial)
		require.ErrorIs(t, err, syscall.ECONNREFUSED, "deadline exceeded")
	})
}
