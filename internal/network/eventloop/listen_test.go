package eventloop

import (
	"io"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestRefusedConnectionIsNotCountedAgainstItsReplacement(t *testing.T) {
	handler := newTestHandler()
	handler.onOpen = func(conn *Conn) {
		// The rest of the output keeps this loop writing while the client reconnects.
		conn.Write([]byte{byte(conn.GetConnectionCountAtAccept())})
		conn.WriteImmutable(make([]byte, 2<<20))
		conn.Close()
	}
	address := startListener(t, startLoop(t), ListenOptions{Loops: []*Loop{startLoop(t)}}, handler)
	count := make([]byte, 1)
	for index := range 200 {
		conn := dialBlocking(t, address, nil)
		_, err := io.ReadFull(conn, count)
		require.NoError(t, err)
		require.NoError(t, conn.Close())
		if count[0] != 1 {
			t.Fatalf("connection %d was accepted with a connection count of %d, expected 1", index, count[0])
		}
	}
}
