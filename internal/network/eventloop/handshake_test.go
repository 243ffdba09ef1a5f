package eventloop

import (
	"crypto/tls"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// steppedServer is a TLS listener on a loop that the test drives.
type steppedServer struct {
	t             *testing.T
	loop          *Loop
	clientLoop    *Loop
	address       string
	configuration *tls.Config
	conns         []*Conn
}

func newSteppedServer(t *testing.T) *steppedServer {
	s := &steppedServer{t: t, loop: createLoop(t), clientLoop: startLoop(t), configuration: newTLSConfiguration(t)}
	t.Cleanup(s.loop.Close)
	listener, err := s.loop.Listen("127.0.0.1:0", ListenOptions{TLS: s.configuration}, func(conn *Conn) Handler {
		s.conns = append(s.conns, conn)
		return newTestHandler()
	})
	require.NoError(t, err)
	s.address = listener.GetAddress().String()
	return s
}

// pollUntil handles events, but runs no handshake.
func (s *steppedServer) pollUntil(condition func() bool) {
	s.t.Helper()
	for deadline := ReadClock() + testTimeout; !condition(); {
		if ReadClock() > deadline {
			s.t.Fatalf("the condition is false after %v", testTimeout)
		}
		require.NoError(s.t, s.loop.pollEvents(NoDeadline))
	}
}

// queueHello returns the client's end of a connection whose hello waits at the server.
func (s *steppedServer) queueHello(protocols ...string) (conn *Conn) {
	configuration, queuedCount := s.configuration.Clone(), s.loop.handshakes.queuedCount
	configuration.NextProtos = protocols
	runOnLoop(s.t, s.clientLoop, func() {
		conn = s.clientLoop.Dial(s.address, DialOptions{TLS: configuration}, newTestHandler())
	})
	s.pollUntil(func() bool { return s.loop.handshakes.queuedCount > queuedCount })
	return conn
}

// expectAnswered checks which of the accepted connections have sent more than an alert.
func (s *steppedServer) expectAnswered(expected ...bool) {
	s.t.Helper()
	const alertSize = recordHeaderSize + 2
	var answered []bool
	for _, conn := range s.conns {
		answered = append(answered, len(conn.tls.handshake.output) > alertSize)
	}
	if !slices.Equal(answered, expected) {
		s.t.Fatalf("the answered hellos are %v, expected %v", answered, expected)
	}
}

func TestStandbyHandshakeFollowsALaterFirstConnection(t *testing.T) {
	s := newSteppedServer(t)
	s.queueHello(wire.ClientStandbyProtocol)
	s.queueHello()
	s.loop.handshakes.runNextStep()
	s.loop.handshakes.runNextStep()
	s.expectAnswered(false, true)
	newConn(s.loop).queueFlush()
	s.loop.runHandshakes()
	s.expectAnswered(false, true)
	s.loop.flushConnections()
	s.loop.runHandshakes()
	s.expectAnswered(true, true)
}

func TestHandshakeWaitsForQueuedOutputButIsNotStarved(t *testing.T) {
	s := newSteppedServer(t)
	s.queueHello()
	s.loop.handshakes.budgetTime = s.loop.now
	newConn(s.loop).queueFlush()
	s.loop.runHandshakes()
	s.expectAnswered(false)
	s.loop.now += maxHandshakeBudget
	s.loop.runHandshakes()
	s.expectAnswered(true)
}

func TestCanceledAndAbandonedHandshakesComputeNoKeyExchange(t *testing.T) {
	s := newSteppedServer(t)
	s.queueHello()
	s.conns[0].Close()
	runOnLoop(t, s.clientLoop, s.queueHello().Close)
	s.pollUntil(func() bool { return s.conns[1].hasPeerClosed })
	s.loop.runHandshakes()
	s.expectAnswered(false, false)
	if count := s.loop.handshakes.queuedCount; count != 0 || s.conns[1].state != stateClosed {
		t.Fatalf("queuedCount is %d, and the abandoned connection has state %d", count, s.conns[1].state)
	}
}

// A gateway's loop accepts clients and dials the replicas, whose peer listener has another loop.
func TestBusyListenerDelaysNoOtherHandshake(t *testing.T) {
	s := newSteppedServer(t)
	s.queueHello()
	address := startListener(t, s.clientLoop, ListenOptions{TLS: s.configuration}, newTestHandler())
	conn := s.loop.Dial(address, DialOptions{TLS: s.configuration}, newTestHandler())
	for !conn.IsOpen() {
		s.pollUntil(func() bool { return s.loop.handshakes.queuedCount > 1 })
		s.loop.handshakes.runNextStep()
		s.expectAnswered(false)
	}
}

func TestGroupedHandshakesCompleteTogether(t *testing.T) {
	s := newSteppedServer(t)
	s.loop.GroupHandshakes(time.Hour, NoDeadline)
	outcomes := make(chan error, 2)
	for _, cache := range []tls.ClientSessionCache{nil, tls.NewLRUClientSessionCache(1)} { // One gets a ticket.
		dialer := tls.Dialer{Config: s.configuration.Clone()}
		dialer.Config.ClientSessionCache = cache
		go func() {
			conn, err := dialer.DialContext(t.Context(), "tcp", s.address)
			if outcomes <- err; err == nil {
				_ = conn.Close()
			}
		}()
	}
	s.pollUntil(func() bool { return s.loop.handshakes.queuedCount == 2 })
	s.loop.runHandshakes()
	s.expectAnswered(false, false)
	s.loop.now = s.loop.handshakes.getNextStepTime(s.loop.now)
	s.loop.runHandshakes()
	s.loop.runHandshakes()
	s.expectAnswered(true, true)
	select {
	case err := <-outcomes:
		t.Fatalf("a handshake has ended with %v before its group", err)
	case <-time.After(50 * time.Millisecond):
	}
	s.loop.handshakes.releaseGroup()
	require.NoError(t, errors.Join(<-outcomes, <-outcomes))
}
