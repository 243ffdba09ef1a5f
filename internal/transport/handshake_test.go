package transport

import (
	"crypto/tls"
	"errors"
	"testing"
)

// A replica's process has a client listener and a peer listener, and dials its peers.
func TestBusyListenerDelaysNoOtherHandshake(t *testing.T) {
	loop, configuration := startLoop(t), newTLSConfiguration(t)
	entered, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	busyAddress := startListener(t, loop, ListenOptions{TLS: &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			entered <- struct{}{}
			<-released
			return nil, errors.New("the test has ended")
		},
	}}, newTestHandler())
	for range getHandshakeSlotCount() {
		runOnLoop(t, loop, func() { loop.Dial(busyAddress, DialOptions{TLS: configuration}, newTestHandler()) })
		receiveValue(t, entered)
	}

	address, dialer := startListener(t, loop, ListenOptions{TLS: configuration}, newTestHandler()), newTestHandler()
	dialer.onOpen = (*Conn).Close
	runOnLoop(t, loop, func() { loop.Dial(address, DialOptions{TLS: configuration}, dialer) })
	if reason := receiveValue(t, dialer.closed); !errors.Is(reason, ErrClosed) {
		t.Fatalf("close reason is %v, expected ErrClosed after the handshake", reason)
	}
}
