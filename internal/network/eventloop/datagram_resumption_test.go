package eventloop

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/network/datagram"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// resumptionFixture is the server of startDatagramEcho with TLS: two loops, four connections and four tickets.
type resumptionFixture struct {
	t             *testing.T
	configuration *tls.Config
	address       string
	server        *testHandler
	loops         []*Loop
}

var awaitingOptions = datagram.UpgradeOptions{IsAwaitingInput: func() bool { return true }}

func startResumptionFixture(t *testing.T) *resumptionFixture {
	configuration := newTLSConfiguration(t)
	port, server, loops := startDatagramEcho(t, "127.0.0.1", configuration)
	return &resumptionFixture{t, configuration, formatAddress("127.0.0.1", port), server, loops}
}

func (f *resumptionFixture) openConnection() *datagram.ClientConn {
	conn, err := datagram.Upgrade(f.t.Context(), dialBlocking(f.t, f.address, f.configuration), awaitingOptions)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// closeConnection returns the ticket of conn when the server has closed its end.
func (f *resumptionFixture) closeConnection(conn *datagram.ClientConn) *datagram.Ticket {
	require.NoError(f.t, conn.Close())
	_ = receiveValue(f.t, f.server.closed)
	return conn.GetTicket()
}

// expectResumption redeems ticket, and checks the error of an echo.
func (f *resumptionFixture) expectResumption(ticket *datagram.Ticket, expected error) *datagram.ClientConn {
	f.t.Helper()
	conn, err := datagram.ResumeConnection(ticket, awaitingOptions)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	_, err = conn.Write([]byte{7})
	require.NoError(f.t, err)
	echo := make([]byte, 1)
	_, err = io.ReadFull(conn, echo)
	if !errors.Is(err, expected) || err == nil && echo[0] != 7 {
		f.t.Fatalf("the echo of 7 is %d with error %v, expected error %v", echo[0], err, expected)
	}
	return conn
}

// isAnsweredWithReset sends packet from a new port.
func (f *resumptionFixture) isAnsweredWithReset(packet []byte) bool {
	socket, err := net.Dial("udp", f.address)
	require.NoError(f.t, err)
	defer socket.Close()
	require.NoError(f.t, socket.SetDeadline(time.Now().Add(testTimeout)))
	_, err = socket.Write(packet)
	require.NoError(f.t, err)
	size, err := socket.Read(make([]byte, datagram.MaxPacketSize))
	require.NoError(f.t, err)
	return size == datagram.ResetSize
}

func (f *resumptionFixture) runSweeps(duration time.Duration) {
	for _, loop := range f.loops {
		runOnLoop(f.t, loop, func() {
			for step := range int(duration/keepAliveInterval) * sweepStepCount {
				loop.endpoints[0].sweepSessions(step % sweepStepCount)
			}
		})
	}
}

func TestClosedConnectionResumesRepeatedlyOnEveryLoop(t *testing.T) {
	f := startResumptionFixture(t)
	for range f.loops {
		conn := f.openConnection()
		for range 10 {
			conn = f.expectResumption(f.closeConnection(conn), nil)
		}
	}
}

func TestDialRedeemsATicket(t *testing.T) {
	f, loop := startResumptionFixture(t), startLoop(t)
	options := DialOptions{TLS: f.configuration, Datagram: true}
	for range 3 {
		handler := newTestHandler()
		handler.onOpen = func(conn *Conn) { conn.Write([]byte{7}) }
		handler.onData = func(conn *Conn, data []byte) int {
			options = DialOptions{Ticket: conn.GetTicket()}
			conn.Close()
			return len(data)
		}
		runOnLoop(t, loop, func() { loop.Dial(f.address, options, awaitingHandler{handler}) })
		if reason := receiveValue(t, handler.closed); !errors.Is(reason, ErrClosed) || options.Ticket == nil {
			t.Fatalf("close reason is %v, expected ErrClosed after an echo, and a ticket", reason)
		}
	}
}

func TestResumptionAtTheLimitReplacesAConnectionWhoseCloseWasLost(t *testing.T) {
	f := startResumptionFixture(t)
	conns := []*datagram.ClientConn{f.openConnection(), f.openConnection(), f.openConnection(), f.openConnection()}
	for _, conn := range conns {
		f.expectResumption(conn.GetTicket(), nil)
		if reason := receiveValue(t, f.server.closed); !errors.Is(reason, datagram.ErrReset) {
			t.Fatalf("close reason of the replaced connection is %v, expected ErrReset", reason)
		}
	}
	if count := f.loops[0].endpoints[0].GetRemainingCount(); count != 0 {
		t.Fatalf("remaining connection count is %d, expected 0", count)
	}
}

func TestOnlyTheFirstAuthenticPacketOfTheHostRedeemsATicket(t *testing.T) {
	f := startResumptionFixture(t)
	stream, successor, err := datagram.RedeemTicket(f.closeConnection(f.openConnection()), true)
	require.NoError(t, err)
	stream.Write(0, []byte{7})
	packet := stream.BuildPacket(make([]byte, datagram.MaxPacketSize))
	for index := range packet {
		damaged := slices.Clone(packet)
		damaged[index] ^= 1
		if !f.isAnsweredWithReset(damaged) {
			t.Fatalf("a packet with a damaged byte %d has opened a connection", index)
		}
	}
	if err := exchangeFromNewSocket(t, &stream, "127.0.0.9", f.address); !errors.Is(err, datagram.ErrReset) {
		t.Fatalf("a packet from another host returned %v, expected ErrReset", err)
	}
	if f.isAnsweredWithReset(packet) {
		t.Fatal("the refused packets have invalidated the ticket")
	}
	f.closeConnection(f.expectResumption(successor, nil))
	if !f.isAnsweredWithReset(packet) {
		t.Fatal("a replayed packet has opened a connection")
	}
}

func TestResumptionIsRefused(t *testing.T) {
	for name, invalidateTicket := range map[string]func(*resumptionFixture){
		"after the ticket's lifetime": func(f *resumptionFixture) { f.runSweeps(ticketLifetime) },
		"at the connection limit": func(f *resumptionFixture) {
			for range 4 {
				f.openConnection()
			}
		},
		"by a closed listener": func(f *resumptionFixture) {
			runOnLoop(f.t, f.loops[0], func() { f.loops[0].endpoints[0].resumptions[0].listener.Close() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startResumptionFixture(t)
			ticket := f.closeConnection(f.openConnection())
			invalidateTicket(f)
			f.expectResumption(ticket, datagram.ErrReset)
		})
	}
}

func TestTicketsOfClosedConnectionsAreLimited(t *testing.T) {
	f := startResumptionFixture(t)
	for range 4 {
		f.closeConnection(f.openConnection())
	}
	f.expectResumption(f.closeConnection(f.openConnection()), datagram.ErrReset)
	f.runSweeps(ticketLifetime)
	ticket := f.closeConnection(f.openConnection())
	f.runSweeps(ticketLifetime / 2)
	f.expectResumption(ticket, nil)
}
