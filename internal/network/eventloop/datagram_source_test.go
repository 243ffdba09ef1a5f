package eventloop

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/network/datagram"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// requestDatagramStream upgrades a new connection and returns the client's end and its ticket.
func requestDatagramStream(
	t *testing.T, address string, configuration *tls.Config,
) (*datagram.Stream, *datagram.Ticket) {
	t.Helper()
	control, grant := dialBlocking(t, address, configuration), make([]byte, datagram.GrantSize)
	_, err := io.WriteString(control, datagram.UpgradeRequest)
	require.NoError(t, err)
	_, err = io.ReadFull(control, grant)
	require.NoError(t, err)
	connectionID, err := datagram.ParseGrant(grant)
	require.NoError(t, err)
	var state *tls.ConnectionState
	if tlsConn, isTLS := control.(*tls.Conn); isTLS {
		state = new(tlsConn.ConnectionState())
	}
	stream, ticket, err := datagram.ExportStream(state, connectionID, netip.MustParseAddrPort(address), true)
	require.NoError(t, err)
	return &stream, ticket
}

func exchangeFromNewSocket(t *testing.T, stream *datagram.Stream, sourceHost, address string) error {
	t.Helper()
	_, err := exchangePacket(t, stream, sourceHost, address)
	return err
}

// exchangePacket sends one byte of stream from a new port of sourceHost, and returns the payload of the answer.
func exchangePacket(t *testing.T, stream *datagram.Stream, sourceHost, address string) ([]byte, error) {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.UDPAddr{IP: net.ParseIP(sourceHost)}}
	socket, err := dialer.Dial("udp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	buffer := make([]byte, datagram.MaxPacketSize)
	stream.Write(0, []byte{1})
	_, err = socket.Write(stream.BuildPacket(buffer))
	require.NoError(t, err)
	size, err := socket.Read(buffer)
	require.NoError(t, err)
	return stream.HandlePacket(0, buffer[:size])
}

func TestOnlyAnEncryptedConnectionChangesItsPort(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, configuration *tls.Config) {
		port, _, _ := startDatagramEcho(t, "127.0.0.1", configuration)
		address := formatAddress("127.0.0.1", port)
		stream, _ := requestDatagramStream(t, address, configuration)
		require.NoError(t, exchangeFromNewSocket(t, stream, "127.0.0.1", address))
		var expected error
		if configuration == nil {
			expected = datagram.ErrReset
		}
		if err := exchangeFromNewSocket(t, stream, "127.0.0.1", address); !errors.Is(err, expected) {
			t.Fatalf("a packet from another port returned %v, expected %v", err, expected)
		}
		if stream.HasPendingReset() {
			t.Fatal("an encrypted packet from another port got a reset")
		}
	})
}

func TestPacketFromAnotherHostGetsAReset(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, configuration *tls.Config) {
		port, _, _ := startDatagramEcho(t, "127.0.0.1", configuration)
		address := formatAddress("127.0.0.1", port)
		stream, _ := requestDatagramStream(t, address, configuration)
		require.NoError(t, exchangeFromNewSocket(t, stream, "127.0.0.1", address))
		err := exchangeFromNewSocket(t, stream, "127.0.0.9", address)
		for now := time.Second; err == nil && stream.HasPendingReset(); now += time.Second {
			require.NoError(t, exchangeFromNewSocket(t, stream, "127.0.0.9", address))
			err = stream.CheckTimeout(now, true)
		}
		if !errors.Is(err, datagram.ErrReset) {
			t.Fatalf("a packet from another host returned %v, expected ErrReset", err)
		}
	})
}

// The endpoint has no socket, so the test sends nothing.
func TestSystemPortGetsNoReset(t *testing.T) {
	for port, expectedCount := range map[uint16]int{19: 0, minResetPort - 1: 0, minResetPort: 1} {
		endpoint := &DatagramEndpoint{sockets: []*datagramSocket{{fd: -1}}, output: newDatagramBatch()}
		var source rawAddress
		binary.BigEndian.PutUint16(source[2:], port)
		endpoint.routePacket(generateBytes(100), &source)
		if endpoint.output.count != expectedCount {
			t.Errorf("port %d gets %d resets, expected %d", port, endpoint.output.count, expectedCount)
		}
	}
}

func TestSecondUpgradeIsRefused(t *testing.T) {
	err := new(DatagramEndpoint).addSession(&Conn{datagram: new(datagramSession)})
	if !errors.Is(err, errAlreadyUpgraded) {
		t.Fatalf("error is %v, expected errAlreadyUpgraded", err)
	}
}

// newUnboundSessions returns accepted connections of an endpoint without a socket, on a loop that does not run.
func newUnboundSessions(t *testing.T, count int) *DatagramEndpoint {
	loop := createLoop(t)
	t.Cleanup(loop.Close)
	endpoint := &DatagramEndpoint{
		loop: loop, sockets: []*datagramSocket{{fd: -1}}, output: newDatagramBatch(), remainingCount: new(atomic.Int64),
	}
	for slot := range uint64(count) {
		session := &datagramSession{endpoint: endpoint, stream: datagram.NewStream(slot<<8, nil, false), hasPeer: true}
		conn := newConn(loop)
		conn.state, conn.handler = stateOpen, newTestHandler()
		conn.switchToDatagrams(session)
		endpoint.sessions, endpoint.resumptions = append(endpoint.sessions, session), append(endpoint.resumptions, nil)
	}
	return endpoint
}

func TestOnlyAClientThatAnswersKeepAlivesKeepsItsConnection(t *testing.T) {
	for _, isAlive := range []bool{false, true} {
		endpoint, client := newUnboundSessions(t, 1), datagram.NewStream(0, nil, true)
		session := endpoint.sessions[0]
		for range maxKeepAliveCount + 2 {
			endpoint.sweepSessions(0)
			session.flush()
			if isAlive && endpoint.output.count > 0 {
				_, err := client.HandlePacket(0, endpoint.output.packets[0][:endpoint.output.vectors[0].Len])
				require.NoError(t, err)
			}
			for client.HasPacket() {
				session.handlePacket(client.BuildPacket(make([]byte, datagram.MaxPacketSize)), &session.peer)
			}
			endpoint.flushOutput()
		}
		if session.conn.IsOpen() != isAlive || (endpoint.GetRemainingCount() == 0) != isAlive {
			t.Errorf("isAlive is %v, but the close reason is %v", isAlive, session.conn.closeReason)
		}
	}
}

func TestRepliesSharePacketsWhileInputExceedsTheFlushLimit(t *testing.T) {
	const iterationCount = 20
	endpoint := newUnboundSessions(t, maxBatchesPerIteration*datagramBatchSize)
	loop := endpoint.loop
	loop.maxFlushCount = 1
	flushCount := 0
	for range iterationCount {
		for _, session := range endpoint.sessions {
			loop.inputCount++
			session.conn.Write([]byte{1})
		}
		loop.flushConnections()
		flushCount += len(endpoint.sessions) - len(loop.flushQueue.items)
	}
	if replyCount := iterationCount * len(endpoint.sessions); flushCount > replyCount/4 {
		t.Errorf("%d replies took %d packets, expected at most a quarter", replyCount, flushCount)
	}
	for slot, session := range endpoint.sessions {
		if count := session.conn.GetBufferedByteCount(); count >= 4 {
			t.Fatalf("slot %d has %d unsent replies, expected service in round-robin order", slot, count)
		}
	}
}

// In a packet of its own, the close flag could overtake the error frame that explains it.
func TestLastOutputAndCloseShareAPacket(t *testing.T) {
	loop, handler := createLoop(t), newTestHandler()
	listener, endpoints := listenOnBothTransports(t, "127.0.0.1", ListenOptions{Loops: []*Loop{loop}}, handler)
	handler.onData = func(conn *Conn, data []byte) int {
		if conn.IsDatagram() {
			conn.Write([]byte("refused"))
			conn.Close()
			return len(data)
		}
		err := endpoints[0].Upgrade(conn)
		if err != nil {
			conn.CloseWithReason(err)
		}
		return len(data)
	}
	runLoop(t, loop)
	address := listener.GetAddress().String()
	stream, _ := requestDatagramStream(t, address, nil)
	payload, err := exchangePacket(t, stream, "127.0.0.1", address)
	if string(payload) != "refused" || !errors.Is(err, io.EOF) {
		t.Fatalf("the first packet returned %q and %v, expected the output and io.EOF", payload, err)
	}
}
