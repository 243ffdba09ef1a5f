package transport

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/require"
)

func TestTLSMemoryIsLocated(t *testing.T) {
	located := make(chan tlsMemory, 1)
	handler := newTestHandler()
	handler.onData = func(conn *Conn, data []byte) int {
		located <- conn.tls.memory
		return len(data)
	}
	configuration := newTLSConfiguration(t)
	_, err := dialBlocking(t, startListener(t, startLoop(t), ListenOptions{TLS: configuration}, handler), configuration).Write([]byte{1})
	require.NoError(t, err)
	memory := receiveValue(t, located)
	for name, bytes := range map[string][]byte{"input AEAD": memory.input[1], "output AEAD": memory.output[1], "input buffer": memory.inputBuffer} {
		if len(bytes) == 0 {
			t.Errorf("the %s was not found in tls.Conn; adapt locateTLSMemory to this Go release", name)
		}
	}
}
