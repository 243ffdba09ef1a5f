package eventloop

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	mathrand "math/rand/v2"
	"net"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const testTimeout = 30 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testHandler adapts functions to Handler. closed receives the close reason.
type testHandler struct {
	onOpen  func(*Conn)
	onData  func(*Conn, []byte) int
	onDrain func(*Conn)
	closed  chan error
}

func newTestHandler() *testHandler { return &testHandler{closed: make(chan error, 1024)} }

func newEchoHandler() *testHandler {
	handler := newTestHandler()
	handler.onData = func(conn *Conn, data []byte) int {
		conn.Write(data)
		return len(data)
	}
	return handler
}

func (h *testHandler) HandleOpen(conn *Conn) {
	if h.onOpen != nil {
		h.onOpen(conn)
	}
}

func (h *testHandler) HandleData(conn *Conn, data []byte) int {
	if h.onData == nil {
		return len(data)
	}
	return h.onData(conn, data)
}

func (h *testHandler) HandleDrain(conn *Conn) {
	if h.onDrain != nil {
		h.onDrain(conn)
	}
}

func (h *testHandler) HandleClose(_ *Conn, reason error) { h.closed <- reason }

func receiveValue[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("no value within %s", testTimeout)
		panic("unreachable")
	}
}

func createLoop(t *testing.T) *Loop {
	t.Helper()
	loop, err := NewLoop(LoopOptions{CoalescingInterval: 100 * time.Microsecond})
	require.NoError(t, err)
	return loop
}

func startLoop(t *testing.T) *Loop { return runLoop(t, createLoop(t)) }

func runLoop(t *testing.T, loop *Loop) *Loop {
	result := make(chan error, 1)
	go func() { result <- loop.Run() }()
	t.Cleanup(func() {
		loop.Stop()
		require.NoError(t, receiveValue(t, result))
	})
	return loop
}

func runOnLoop(t *testing.T, loop *Loop, function func()) {
	t.Helper()
	done := make(chan struct{})
	loop.Post(func() {
		function()
		close(done)
	})
	receiveValue(t, done)
}

func startListener(t *testing.T, loop *Loop, options ListenOptions, handler Handler) string {
	t.Helper()
	var listener *Listener
	var err error
	runOnLoop(t, loop, func() {
		listener, err = loop.Listen("127.0.0.1:0", options, func(*Conn) Handler { return handler })
	})
	require.NoError(t, err)
	return listener.GetAddress().String()
}

// dialBlocking connects with the standard library, with TLS unless configuration is nil.
func dialBlocking(t *testing.T, address string, configuration *tls.Config) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	if configuration != nil {
		return tls.Client(conn, configuration)
	}
	return conn
}

// newTLSConfiguration returns a configuration for both ends of a mutually authenticated connection.
func newTLSConfiguration(t *testing.T) *tls.Config {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(7), DNSNames: []string{"test"},
		NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert,
		ServerName: "test", MinVersion: tls.VersionTLS13,
	}
}

func runWithAndWithoutTLS(t *testing.T, test func(*testing.T, *tls.Config)) {
	t.Run("plain", func(t *testing.T) { test(t, nil) })
	t.Run("tls", func(t *testing.T) { test(t, newTLSConfiguration(t)) })
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = mathrand.NewChaCha8([32]byte{1}).Read(data)
	return data
}
