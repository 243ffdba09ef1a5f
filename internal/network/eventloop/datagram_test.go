package eventloop

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/datagram"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// startDatagramEcho starts two loops that upgrade every connection and echo it. They consume input
// in small steps with pauses, which exercises the receive window. It returns the port.
func startDatagramEcho(
	t *testing.T, host string, configuration *tls.Config,
) (port uint16, handler *testHandler, loops []*Loop) {
	loops = []*Loop{createLoop(t), createLoop(t)}
	endpoints := make(map[*Loop]*DatagramEndpoint)
	handler = newTestHandler()
	handler.onData = func(conn *Conn, data []byte) int {
		if !conn.IsDatagram() {
			if err := endpoints[conn.GetLoop()].Upgrade(conn); err != nil {
				conn.CloseWithReason(err)
			}
			return len(data)
		}
		size := min(len(data), 3000)
		conn.Write(data[:size])
		conn.PauseReading()
		conn.GetLoop().Post(conn.ResumeReading)
		return size
	}
	listener, created := listenOnBothTransports(t, host, ListenOptions{TLS: configuration, Loops: loops}, handler)
	if socketCount := len(created[1].sockets); socketCount < 2 {
		t.Fatalf("an endpoint with small buffers has %d sockets, expected several", socketCount)
	}
	for index, loop := range loops {
		endpoints[loop] = created[index]
		created[index].isWildcard = index == 1 // sets the source address of each packet
	}
	for _, loop := range loops {
		runLoop(t, loop)
	}
	return listener.GetAddress().Port(), handler, loops
}

// listenOnBothTransports finds a port that is free for TCP and UDP. The kernel selects it for TCP alone, so any
// UDP socket on the machine may have the same ephemeral port.
func listenOnBothTransports(
	t *testing.T, host string, options ListenOptions, handler Handler,
) (*Listener, []*DatagramEndpoint) {
	const maxPortCount = 100
	const bufferSize = 212_992 // A common net.core.rmem_max.
	for range maxPortCount {
		listener, err := options.Loops[0].Listen(host+":0", options, func(*Conn) Handler { return handler })
		require.NoError(t, err)
		endpoints, err := listenDatagrams(listener.GetAddress(), options.Loops, 4, bufferSize)
		if !errors.Is(err, unix.EADDRINUSE) {
			require.NoError(t, err)
			return listener, endpoints
		}
		listener.Close()
	}
	t.Fatalf("none of %d ports of %s is free for UDP", maxPortCount, host)
	return nil, nil
}

func formatAddress(host string, port uint16) string {
	return netip.AddrPortFrom(netip.MustParseAddr(host), port).String()
}

type awaitingHandler struct{ *testHandler }

func (awaitingHandler) IsAwaitingInput(*Conn) bool { return true }

func TestDatagramConnectionsEchoOnEveryLoop(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, configuration *tls.Config) {
		port, server, _ := startDatagramEcho(t, "127.0.0.9", configuration)
		loop, expected := startLoop(t), generateBytes(1<<20)
		for range 6 {
			var received []byte
			handler := newTestHandler()
			handler.onOpen = func(conn *Conn) { conn.Write(expected) }
			handler.onData = func(conn *Conn, data []byte) int {
				received = append(received, data...)
				if len(received) == len(expected) {
					conn.Close()
				}
				return len(data)
			}
			runOnLoop(t, loop, func() {
				loop.Dial(formatAddress("127.0.0.9", port), DialOptions{TLS: configuration, Datagram: true},
					awaitingHandler{handler})
			})
			if reason := receiveValue(t, handler.closed); !bytes.Equal(received, expected) {
				t.Fatalf("close reason %v after %d bytes, expected the %d bytes that were sent", reason, len(received),
					len(expected))
			}
			if reason := receiveValue(t, server.closed); !errors.Is(reason, io.EOF) {
				t.Fatalf("server close reason %v, expected EOF", reason)
			}
		}
	})
}

func TestBlockingDatagramClient(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, configuration *tls.Config) {
		port, _, loops := startDatagramEcho(t, "127.0.0.1", configuration)
		conn, err := datagram.Upgrade(t.Context(), dialBlocking(t, formatAddress("127.0.0.1", port), configuration),
			datagram.UpgradeOptions{IsAwaitingInput: func() bool { return true }})
		require.NoError(t, err)
		defer conn.Close()
		expected := generateBytes(1 << 20)
		go func() {
			for chunk := range slices.Chunk(expected, 5000) {
				_, _ = conn.Write(chunk)
			}
		}()
		received := make([]byte, len(expected))
		if _, err = io.ReadFull(conn, received); err != nil || !bytes.Equal(received, expected) {
			t.Fatalf("echo ended with error %v, expected the bytes that were sent", err)
		}
		loops[0].Stop()
		if _, err := conn.Read(received); !errors.Is(err, io.EOF) && !errors.Is(err, unix.ECONNREFUSED) {
			t.Fatalf("read after the server stopped returned %v, expected EOF or ECONNREFUSED", err)
		}
	})
}

func TestDatagramConnectionsAreLimited(t *testing.T) {
	port, server, _ := startDatagramEcho(t, "127.0.0.1", nil)
	for range 5 {
		_, err := io.WriteString(dialBlocking(t, formatAddress("127.0.0.1", port), nil), datagram.UpgradeRequest)
		require.NoError(t, err)
	}
	if reason := receiveValue(t, server.closed); !errors.Is(reason, ErrDatagramLimit) {
		t.Fatalf("close reason %v, expected ErrDatagramLimit", reason)
	}
}

func TestUnknownPacketGetsOnlyASmallerReset(t *testing.T) {
	port, _, _ := startDatagramEcho(t, "127.0.0.1", nil)
	socket, err := net.Dial("udp", formatAddress("127.0.0.1", port))
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	packet := generateBytes(100)
	for _, data := range [][]byte{nil, make([]byte, datagram.ResetSize), packet} {
		_, err = socket.Write(data)
		require.NoError(t, err)
	}
	reply := make([]byte, datagram.MaxPacketSize)
	size, err := socket.Read(reply)
	if err != nil || !bytes.Equal(reply[:size], packet[:datagram.ResetSize]) {
		t.Fatalf("first reply is %x with error %v, expected the connection ID of the last packet", reply[:size], err)
	}
}

func TestDatagramPortInUseIsRefused(t *testing.T) {
	port, _, _ := startDatagramEcho(t, "127.0.0.9", nil)
	loop := createLoop(t)
	defer loop.Close()
	_, err := ListenDatagrams(netip.MustParseAddrPort(formatAddress("127.0.0.9", port)), []*Loop{loop}, 1)
	if !errors.Is(err, unix.EADDRINUSE) {
		t.Fatalf("error is %v, expected EADDRINUSE", err)
	}
}
