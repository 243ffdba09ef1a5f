package eventloop

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net/netip"
	"testing"
)

func TestConnectionsOnASharedSocketReceiveTheirOwnBytes(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, configuration *tls.Config) {
		port, server, _ := startDatagramEcho(t, "127.0.0.9", configuration)
		options := DialOptions{TLS: configuration, Datagram: true, SharesSocket: true,
			SourceAddress: netip.MustParseAddr("127.0.0.8")}
		loop, handlers, address := startLoop(t), make([]*testHandler, 4), formatAddress("127.0.0.9", port)
		for index := range handlers {
			expected, received := bytes.Repeat([]byte{byte(index)}, 100_000), []byte(nil)
			handler := newTestHandler()
			handler.onOpen = func(conn *Conn) {
				if canShare := loop.sharedSocket.sessions != nil; conn.datagram.sharesSocket != canShare {
					t.Errorf("sharesSocket of connection %d is %v, expected %v", index, !canShare, canShare)
				}
				conn.Write(expected)
			}
			handler.onData = func(conn *Conn, data []byte) int {
				if received = append(received, data...); bytes.Equal(received, expected) {
					conn.Close()
				}
				return len(data)
			}
			handlers[index] = handler
			runOnLoop(t, loop, func() { loop.Dial(address, options, awaitingHandler{handler}) })
		}
		for _, handler := range handlers {
			clientReason, serverReason := receiveValue(t, handler.closed), receiveValue(t, server.closed)
			if !errors.Is(clientReason, ErrClosed) || !errors.Is(serverReason, io.EOF) {
				t.Fatalf("the close reasons are %v and %v, expected ErrClosed and EOF", clientReason, serverReason)
			}
		}
		runOnLoop(t, loop, func() {
			if count := len(loop.sharedSocket.sessions); count != 0 {
				t.Errorf("the socket has %d closed connections, expected 0", count)
			}
		})
	})
}
