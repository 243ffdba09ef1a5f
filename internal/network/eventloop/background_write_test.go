package eventloop

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// connectWithBackgroundWrites returns an accepted connection and its crypto/tls peer.
func connectWithBackgroundWrites(t *testing.T, handler *testHandler, sendBufferSize int) (*Conn, net.Conn) {
	t.Helper()
	configuration, opened := newTLSConfiguration(t), make(chan *Conn, 1)
	handler.onOpen = func(conn *Conn) {
		conn.EnableBackgroundWrites()
		opened <- conn
	}
	options := ListenOptions{TLS: configuration, SocketOptions: SocketOptions{SendBufferSize: sendBufferSize}}
	peer := dialBlocking(t, startListener(t, startLoop(t), options, handler), configuration)
	_, err := peer.Write([]byte{1})
	require.NoError(t, err)
	return receiveValue(t, opened), peer
}

func TestOnlyLargeWritesLeaveTheLoop(t *testing.T) {
	conn, peer := connectWithBackgroundWrites(t, newTestHandler(), 0)
	for _, size := range []int{1000, minBackgroundWriteSize, minBackgroundWriteSize - 1} {
		var hasUsedWriter bool
		runOnLoop(t, conn.loop, func() {
			// The goroutine may end before Flush returns, so only its buffers show that it has run.
			writer := conn.tls.backgroundWriter
			writer.waitGroup.Wait()
			writer.pending, writer.plaintext = nil, nil
			conn.Write(make([]byte, size))
			conn.Flush()
			writer.waitGroup.Wait()
			hasUsedWriter = cap(writer.pending)+cap(writer.plaintext) > 0
		})
		_, err := io.CopyN(io.Discard, peer, int64(size))
		require.NoError(t, err)
		if hasUsedWriter != (size >= minBackgroundWriteSize) {
			t.Fatalf("hasUsedWriter is %t after a write of %d bytes", hasUsedWriter, size)
		}
	}
}

func TestFlushDoesNotWaitForTheBackgroundWriter(t *testing.T) {
	for name, isRunning := range map[string]bool{"that it starts": false, "that is running": true} {
		t.Run(name, func(t *testing.T) {
			conn, _ := connectWithBackgroundWrites(t, newTestHandler(), 0)
			writer := conn.tls.backgroundWriter
			writer.waitGroup.Add(1) // Any wait for the goroutine now lasts until the test ends.
			defer writer.waitGroup.Done()
			flushed := make(chan struct{})
			conn.loop.Post(func() {
				writer.isActive, writer.isRunning = isRunning, isRunning
				conn.prepareOutput().appendImmutable(make([]byte, minBackgroundWriteSize))
				conn.Flush()
				if !writer.isActive {
					t.Error("isActive is false after Flush, expected the writer to have the output")
				}
				if isRunning {
					writer.isActive, writer.isRunning = false, false
				}
				close(flushed)
			})
			receiveValue(t, flushed)
		})
	}
}

func TestRefusedBackgroundOutputCountsAsBuffered(t *testing.T) {
	const size = 16 << 20
	handler, bufferedCounts := newTestHandler(), make(chan int, 2)
	handler.onDrain = func(conn *Conn) { bufferedCounts <- conn.GetBufferedByteCount() }
	conn, peer := connectWithBackgroundWrites(t, handler, 64<<10)
	runOnLoop(t, conn.loop, func() {
		conn.Write(make([]byte, size))
		conn.tls.backgroundWriter.waitGroup.Wait()
		bufferedCounts <- conn.GetBufferedByteCount()
		conn.Flush()
	})
	_, err := io.CopyN(io.Discard, peer, size)
	require.NoError(t, err)
	if before, after := <-bufferedCounts, receiveValue(t, bufferedCounts); before < size/2 || after != 0 {
		t.Fatalf("%d of %d bytes are buffered before the peer reads, and %d at HandleDrain", before, size, after)
	}
}

func TestBackgroundWritesKeepTheStreamInOrder(t *testing.T) {
	for name, sendBufferSize := range map[string]int{"default socket buffer": 0, "full socket buffer": 64 << 10} {
		t.Run(name, func(t *testing.T) {
			conn, peer := connectWithBackgroundWrites(t, newTestHandler(), sendBufferSize)
			expected, random := generateBytes(16<<20), rand.New(rand.NewPCG(1, 2))
			received := make([]byte, len(expected))
			for writeOffset, readOffset := 0, 0; readOffset < len(expected); {
				size := min(1+random.IntN(1<<random.IntN(22)), len(expected)-writeOffset)
				data, shouldUpdateKey := slices.Clone(expected[writeOffset:][:size]), random.IntN(4) == 0
				runOnLoop(t, conn.loop, func() {
					conn.tls.records.isKeyUpdateRequested = shouldUpdateKey
					conn.Write(data)
					clear(data)
				})
				writeOffset += size
				if random.IntN(3) == 0 {
					_, err := io.ReadFull(peer, received[readOffset:writeOffset])
					require.NoError(t, err)
					readOffset = writeOffset
				}
			}
			if !bytes.Equal(received, expected) {
				t.Fatal("received bytes differ from the sent bytes")
			}
		})
	}
}

func TestCloseWaitsForABackgroundWrite(t *testing.T) {
	handler := newTestHandler()
	conn, peer := connectWithBackgroundWrites(t, handler, 2*minBackgroundWriteSize)
	expected := generateBytes(minBackgroundWriteSize)
	runOnLoop(t, conn.loop, func() {
		conn.Write(expected)
		conn.Close()
	})
	received, err := io.ReadAll(peer)
	require.NoError(t, err)
	if reason := receiveValue(t, handler.closed); !errors.Is(reason, ErrClosed) || !bytes.Equal(received, expected) {
		t.Fatalf("close reason %v after %d bytes, expected ErrClosed after %d", reason, len(received), len(expected))
	}
}
