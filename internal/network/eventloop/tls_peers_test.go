package eventloop

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func requireEcho(t *testing.T, conn io.ReadWriter, size int) {
	t.Helper()
	expected, received := generateBytes(size), make([]byte, size)
	_, err := conn.Write(expected)
	require.NoError(t, err)
	_, err = io.ReadFull(conn, received)
	require.NoError(t, err)
	if !bytes.Equal(received, expected) {
		t.Fatalf("the echo of %d bytes differs", size)
	}
}

// A server sends its ticket in the first flight, or after the client's certificate.
func TestStandardClientResumesSessions(t *testing.T) {
	for _, clientAuth := range []tls.ClientAuthType{tls.NoClientCert, tls.RequireAndVerifyClientCert} {
		configuration := newTLSConfiguration(t)
		configuration.ClientAuth, configuration.ClientSessionCache = clientAuth, tls.NewLRUClientSessionCache(1)
		address := startListener(t, startLoop(t), ListenOptions{TLS: configuration}, newEchoHandler())
		for _, expected := range []bool{false, true} {
			conn := dialBlocking(t, address, configuration).(*tls.Conn)
			requireEcho(t, conn, 100_000)
			if didResume := conn.ConnectionState().DidResume; didResume != expected {
				t.Fatalf("with %v, DidResume is %t, expected %t", clientAuth, didResume, expected)
			}
		}
	}
}

func TestStandardClientFollowsKeyUpdates(t *testing.T) {
	configuration, handler := newTLSConfiguration(t), newEchoHandler()
	echo := handler.onData
	handler.onData = func(conn *Conn, data []byte) int {
		conn.tls.records.isKeyUpdateRequested = true
		return echo(conn, data)
	}
	conn := dialBlocking(t, startListener(t, startLoop(t), ListenOptions{TLS: configuration}, handler), configuration)
	for size := range 2 * maxRecordsWithoutData {
		requireEcho(t, conn, 1+1000*size)
	}
	require.NoError(t, conn.Close())
	if reason := receiveValue(t, handler.closed); !errors.Is(reason, io.EOF) {
		t.Fatalf("close reason is %v, expected io.EOF", reason)
	}
}

func TestStandardServerEchoesAfterItsTicket(t *testing.T) {
	configuration := newTLSConfiguration(t)
	configuration.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", configuration)
	require.NoError(t, err)
	defer listener.Close()
	loop, handler, expected := startLoop(t), newTestHandler(), generateBytes(100_000)
	var received []byte
	handler.onData = func(_ *Conn, data []byte) int {
		received = append(received, data...)
		return len(data)
	}
	runOnLoop(t, loop, func() {
		loop.Dial(listener.Addr().String(), DialOptions{TLS: configuration}, handler).Write(expected)
	})
	conn, err := listener.Accept()
	require.NoError(t, err)
	_, err = io.CopyN(conn, conn, int64(len(expected)))
	require.NoError(t, errors.Join(err, conn.Close()))
	if reason := receiveValue(t, handler.closed); !errors.Is(reason, io.EOF) || !bytes.Equal(received, expected) {
		t.Fatalf("received %d bytes and %v, expected %d and io.EOF", len(received), reason, len(expected))
	}
}

func TestForgedRecordGetsAnAlert(t *testing.T) {
	configuration, handler := newTLSConfiguration(t), newEchoHandler()
	conn := dialBlocking(t, startListener(t, startLoop(t), ListenOptions{TLS: configuration}, handler), configuration)
	requireEcho(t, conn, 1)
	_, err := conn.(*tls.Conn).NetConn().Write(append([]byte{contentData, 3, 3, 0, 20}, make([]byte, 20)...))
	require.NoError(t, err)
	_, err = conn.Read(make([]byte, 1))
	reason := receiveValue(t, handler.closed)
	if err == nil || !strings.Contains(err.Error(), "bad record MAC") || !errors.Is(reason, alertBadRecordMAC) {
		t.Fatalf("the client reports %v and the server %v, expected a bad record MAC", err, reason)
	}
}

// coalescingConn holds back writes until the next read.
type coalescingConn struct {
	net.Conn
	pending []byte
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	c.pending = append(c.pending, data...)
	return len(data), nil
}

func (c *coalescingConn) Read(buffer []byte) (int, error) {
	if _, err := c.Conn.Write(c.pending); err != nil {
		return 0, err
	}
	c.pending = nil
	return c.Conn.Read(buffer)
}

func TestDataBehindTheFinishedMessageIsDelivered(t *testing.T) {
	configuration := newTLSConfiguration(t)
	address := startListener(t, startLoop(t), ListenOptions{TLS: configuration}, newEchoHandler())
	for _, size := range []int{1, 300_000} {
		requireEcho(t, tls.Client(&coalescingConn{Conn: dialBlocking(t, address, nil)}, configuration), size)
	}
}

func TestOlderTLSVersionIsRefused(t *testing.T) {
	configuration := newTLSConfiguration(t)
	configuration.MinVersion, configuration.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	address := startListener(t, startLoop(t), ListenOptions{TLS: configuration}, newEchoHandler())
	if err := dialBlocking(t, address, configuration).(*tls.Conn).Handshake(); err == nil {
		t.Fatal("a TLS 1.2 handshake succeeds")
	}
}

// The line "K" makes s_client send a key update that requests one in return.
func TestOpenSSLClientWithEverySuite(t *testing.T) {
	require.FindProgram(t, "openssl")
	configuration, handler := newTLSConfiguration(t), newEchoHandler()
	configuration.ClientAuth = tls.NoClientCert
	echo := handler.onData
	handler.onData = func(conn *Conn, data []byte) int {
		echo(conn, data)
		if bytes.HasPrefix(data, []byte("last")) {
			conn.Close()
		}
		return len(data)
	}
	address := startListener(t, startLoop(t), ListenOptions{TLS: configuration}, handler)
	for suiteID := range cipherSuites {
		command := exec.CommandContext(t.Context(), "openssl", "s_client", "-connect", address, "-brief", "-msg",
			"-record_padding", "512", "-ciphersuites", tls.CipherSuiteName(suiteID))
		input, err := command.StdinPipe()
		require.NoError(t, err)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		command.Stderr = command.Stdout
		require.NoError(t, command.Start())
		timer := time.AfterFunc(testTimeout, func() { _ = command.Process.Kill() })
		lines := bufio.NewScanner(output)
		for _, step := range [][]string{
			{"first", "first"}, {"K", "KEYUPDATE"},
			{"second", "<<< TLS 1.3, Handshake [length 0005], KeyUpdate", "second"},
			{"last", "last", "<<< TLS 1.3, Alert [length 0002], warning close_notify"},
		} {
			_, err = io.WriteString(input, step[0]+"\n")
			require.NoError(t, err)
			for expectedLines := slices.Clone(step[1:]); len(expectedLines) > 0; {
				if !lines.Scan() {
					t.Fatalf("%s: s_client has not printed %q", tls.CipherSuiteName(suiteID), expectedLines)
				}
				expectedLines = slices.DeleteFunc(expectedLines, func(line string) bool { return line == lines.Text() })
			}
		}
		timer.Stop()
		_, _ = io.Copy(io.Discard, output)
		require.NoError(t, command.Wait())
	}
}
