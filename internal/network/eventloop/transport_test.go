package eventloop

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestStreamSurvivesMixedWritesAndPartialConsumption(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, configuration *tls.Config) {
		expected := generateBytes(24 << 20)
		smallBuffers := SocketOptions{SendBufferSize: 64 << 10}
		address := startListener(t, startLoop(t), ListenOptions{TLS: configuration, SocketOptions: smallBuffers},
			newEchoHandler())

		random := rand.New(rand.NewPCG(1, 2))
		drawSize := func() int { return 1 + random.IntN(1<<random.IntN(21)) }
		var received []byte
		messageSize := drawSize()
		handler := newTestHandler()
		handler.onData = func(conn *Conn, data []byte) (consumedCount int) {
			for messageSize > 0 && len(data)-consumedCount >= messageSize {
				received = append(received, data[consumedCount:][:messageSize]...)
				consumedCount += messageSize
				messageSize = min(drawSize(), len(expected)-len(received))
			}
			if messageSize == 0 {
				conn.Close()
			}
			return consumedCount
		}
		loop := startLoop(t)
		runOnLoop(t, loop, func() {
			conn := loop.Dial(address, DialOptions{TLS: configuration, SocketOptions: smallBuffers}, handler)
			for remaining := expected; len(remaining) > 0; {
				size := min(drawSize(), len(remaining))
				[]func([]byte){conn.Write, conn.WriteImmutable}[random.IntN(2)](remaining[:size])
				remaining = remaining[size:]
			}
		})
		reason := receiveValue(t, handler.closed)
		if !errors.Is(reason, ErrClosed) || !bytes.Equal(received, expected) {
			t.Fatalf("close reason %v after %d bytes, expected ErrClosed after the %d bytes that were sent", reason,
				len(received), len(expected))
		}
	})
}

func TestPausedInputIsPresentedAgain(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, configuration *tls.Config) {
		handler := newTestHandler()
		handler.onOpen = func(conn *Conn) { conn.SetInputLimits(1000, DefaultMaxInputSize) }
		handler.onData = func(conn *Conn, data []byte) int {
			size := min(len(data), 700)
			conn.Write(data[:size])
			conn.PauseReading()
			conn.GetLoop().Post(conn.ResumeReading)
			return size
		}
		conn := dialBlocking(t, startListener(t, startLoop(t), ListenOptions{TLS: configuration}, handler),
			configuration)
		expected := generateBytes(50_000)
		_, err := conn.Write(expected)
		require.NoError(t, err)
		received := make([]byte, len(expected))
		_, err = io.ReadFull(conn, received)
		require.NoError(t, err)
		if !bytes.Equal(received, expected) {
			t.Fatal("received bytes differ from the sent bytes")
		}
	})
}

func TestInputBeforeOrderlyCloseIsDelivered(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, configuration *tls.Config) {
		var received []byte
		handler := newTestHandler()
		handler.onData = func(_ *Conn, data []byte) int {
			received = append(received, data...)
			return len(data)
		}
		conn := dialBlocking(t, startListener(t, startLoop(t), ListenOptions{TLS: configuration}, handler),
			configuration)
		expected := generateBytes(300_000)
		_, err := conn.Write(expected)
		require.NoError(t, err)
		require.NoError(t, conn.(interface{ CloseWrite() error }).CloseWrite())
		if reason := receiveValue(t, handler.closed); !errors.Is(reason, io.EOF) || !bytes.Equal(received, expected) {
			t.Fatalf("close reason %v after %d bytes, expected EOF after %d", reason, len(received), len(expected))
		}
	})
}

func TestDrainFollowsBlockedWrite(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, configuration *tls.Config) {
		const size = 16 << 20
		isBlocked, bufferedAtDrain := make(chan bool, 1), make(chan int, 1)
		handler := newTestHandler()
		handler.onData = func(conn *Conn, data []byte) int {
			conn.WriteImmutable(make([]byte, size))
			conn.Flush()
			isBlocked <- conn.IsWriteBlocked() && conn.GetBufferedByteCount() > 0
			return len(data)
		}
		handler.onDrain = func(conn *Conn) { bufferedAtDrain <- conn.GetBufferedByteCount() }
		conn := dialBlocking(t, startListener(t, startLoop(t), ListenOptions{TLS: configuration}, handler),
			configuration)
		_, err := conn.Write([]byte{1})
		require.NoError(t, err)
		if !receiveValue(t, isBlocked) {
			t.Fatal("the connection is not write-blocked although the peer has not read")
		}
		_, err = io.CopyN(io.Discard, conn, size)
		require.NoError(t, err)
		if count := receiveValue(t, bufferedAtDrain); count != 0 {
			t.Fatalf("%d bytes are buffered at HandleDrain, expected 0", count)
		}
	})
}

func TestLargeWriteKeepsNoReferenceToItsArgument(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, configuration *tls.Config) {
		expected, written := generateBytes(16<<20), make(chan bool, 1)
		handler := newTestHandler()
		handler.onData = func(conn *Conn, data []byte) int {
			buffer := bytes.Clone(expected)
			conn.Write(buffer[:1])
			conn.Write(buffer[1:])
			clear(buffer)
			written <- conn.IsWriteBlocked()
			return len(data)
		}
		conn := dialBlocking(t, startListener(t, startLoop(t), ListenOptions{TLS: configuration}, handler),
			configuration)
		_, err := conn.Write([]byte{1})
		require.NoError(t, err)
		if !receiveValue(t, written) {
			t.Fatal("the socket accepted the whole write although the peer has not read")
		}
		actual := make([]byte, len(expected))
		_, err = io.ReadFull(conn, actual)
		require.NoError(t, err)
		if !bytes.Equal(actual, expected) {
			t.Fatal("the peer received bytes that were modified after Write")
		}
	})
}

func TestUnconsumedInputIsBounded(t *testing.T) {
	handler := newTestHandler()
	handler.onOpen = func(conn *Conn) { conn.SetInputLimits(100, 1000) }
	handler.onData = func(*Conn, []byte) int { return 0 }
	_, err := dialBlocking(t, startListener(t, startLoop(t), ListenOptions{}, handler), nil).Write(make([]byte, 2000))
	require.NoError(t, err)
	if reason := receiveValue(t, handler.closed); !strings.Contains(reason.Error(), "limit of 1000") {
		t.Fatalf("close reason %q does not name the limit", reason)
	}
}

func TestResetReachesPausedConnection(t *testing.T) {
	isOpen := make(chan struct{})
	server := newTestHandler()
	server.onOpen = func(conn *Conn) {
		conn.PauseReading()
		close(isOpen)
	}
	loop := startLoop(t)
	address := startListener(t, loop, ListenOptions{}, server)
	var conn *Conn
	runOnLoop(t, loop, func() { conn = loop.Dial(address, DialOptions{}, newTestHandler()) })
	receiveValue(t, isOpen)
	runOnLoop(t, loop, conn.Reset)
	if reason := receiveValue(t, server.closed); !errors.Is(reason, unix.ECONNRESET) {
		t.Fatalf("close reason %v, expected ECONNRESET", reason)
	}
}

func TestDialReportsFailures(t *testing.T) {
	loop := startLoop(t)
	silentAddress := startListener(t, loop, ListenOptions{}, newTestHandler())
	// The local port of an open connection refuses others, and no listener can take it.
	refusingAddress := dialBlocking(t, silentAddress, nil).LocalAddr().String()
	tlsAddress := startListener(t, loop, ListenOptions{TLS: newTLSConfiguration(t)}, newTestHandler())
	for _, testCase := range []struct {
		address, expectedText string
		options               DialOptions
	}{
		{refusingAddress, "connection refused", DialOptions{}},
		{"no-port", "missing port", DialOptions{}},
		{silentAddress, "not established within 20ms",
			DialOptions{TLS: newTLSConfiguration(t), Timeout: 20 * time.Millisecond}},
		{tlsAddress, "unknown authority", DialOptions{TLS: newTLSConfiguration(t)}},
	} {
		handler := newTestHandler()
		runOnLoop(t, loop, func() { loop.Dial(testCase.address, testCase.options, handler) })
		if reason := receiveValue(t, handler.closed); !strings.Contains(reason.Error(), testCase.expectedText) {
			t.Errorf("close reason %q, expected it to contain %q", reason, testCase.expectedText)
		}
	}
}

func TestDialResolvesHostNameAndExposesPeerCertificate(t *testing.T) {
	loop, configuration := startLoop(t), newTLSConfiguration(t)
	serialNumbers := make(chan int64, 2)
	handler := newTestHandler()
	handler.onOpen = func(conn *Conn) { serialNumbers <- conn.GetPeerCertificate().SerialNumber.Int64() }
	address := strings.Replace(startListener(t, loop, ListenOptions{TLS: configuration}, handler), "127.0.0.1",
		"localhost", 1)
	runOnLoop(t, loop, func() { loop.Dial(address, DialOptions{TLS: configuration}, handler) })
	for range 2 {
		if serialNumber := receiveValue(t, serialNumbers); serialNumber != 7 {
			t.Fatalf("peer certificate has serial number %d, expected 7", serialNumber)
		}
	}
}

func TestStalledHandshakesDelayNobody(t *testing.T) {
	configuration := newTLSConfiguration(t)
	address := startListener(t, startLoop(t), ListenOptions{TLS: configuration, HandshakeTimeout: time.Hour},
		newEchoHandler())
	for range GetCoreCount()/2 + 3 {
		_, err := dialBlocking(t, address, nil).Write([]byte{22, 3})
		require.NoError(t, err)
	}
	require.NoError(t, tls.Client(dialBlocking(t, address, nil), configuration).Handshake())
}

func TestSilentHandshakeTimesOut(t *testing.T) {
	handler := newTestHandler()
	options := ListenOptions{TLS: newTLSConfiguration(t), HandshakeTimeout: 10 * time.Millisecond}
	dialBlocking(t, startListener(t, startLoop(t), options, handler), nil)
	if reason := receiveValue(t, handler.closed); !errors.Is(reason, os.ErrDeadlineExceeded) {
		t.Fatalf("close reason %v, expected a timeout", reason)
	}
}

func TestListenerSpreadsAndLimitsConnections(t *testing.T) {
	loops := []*Loop{startLoop(t), startLoop(t), startLoop(t)}
	owners := make(chan *Loop, 1)
	handler := newTestHandler()
	handler.onOpen = func(conn *Conn) { owners <- conn.GetLoop() }
	address := startListener(t, loops[0], ListenOptions{Loops: loops, MaxConnectionCount: 6}, handler)
	var conn net.Conn
	for index := range 6 {
		conn = dialBlocking(t, address, nil)
		if receiveValue(t, owners) != loops[index%len(loops)] {
			t.Fatalf("connection %d is not on loop %d", index, index%len(loops))
		}
	}
	if _, err := dialBlocking(t, address, nil).Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("read beyond the connection limit returned %v, expected EOF", err)
	}
	require.NoError(t, conn.Close())
	_ = receiveValue(t, handler.closed)
	dialBlocking(t, address, nil)
	receiveValue(t, owners)
}

func TestPostLosesNoWakeUp(t *testing.T) {
	loop := startLoop(t)
	var waitGroup sync.WaitGroup
	for range 4 {
		waitGroup.Go(func() {
			for range 2000 {
				runOnLoop(t, loop, func() {})
			}
		})
	}
	waitGroup.Wait()
}

func TestTimersAndHookDeadlineWakeTheLoop(t *testing.T) {
	loop := startLoop(t)
	var order []int
	done := make(chan struct{})
	runOnLoop(t, loop, func() {
		for index := range 3 {
			timer := loop.ScheduleAfter(time.Duration(index)*time.Millisecond, func() { order = append(order, index) })
			if index == 1 {
				timer.Cancel()
			}
		}
		deadline := ReadClock() + 5*time.Millisecond
		loop.SetIterationHook(func(now time.Duration) time.Duration {
			if now < deadline || len(order) < 2 {
				return deadline
			}
			loop.SetIterationHook(nil)
			close(done)
			return NoDeadline
		})
	})
	receiveValue(t, done)
	if !slices.Equal(order, []int{0, 2}) {
		t.Fatalf("timers ran in order %v, expected [0 2]", order)
	}
}

func TestStopClosesConnectionsAndRefusesPosts(t *testing.T) {
	loop := startLoop(t)
	isOpen := make(chan struct{})
	handler := newTestHandler()
	handler.onOpen = func(*Conn) { close(isOpen) }
	dialBlocking(t, startListener(t, loop, ListenOptions{}, handler), nil)
	receiveValue(t, isOpen)
	loop.Stop()
	if reason := receiveValue(t, handler.closed); !errors.Is(reason, ErrLoopStopped) || loop.Post(func() {}) {
		t.Fatalf("close reason %v, expected ErrLoopStopped and no further Post", reason)
	}
}

func TestRoundTripDoesNotAllocate(t *testing.T) {
	conn := dialBlocking(t, startListener(t, startLoop(t), ListenOptions{}, newEchoHandler()), nil)
	message := make([]byte, 600)
	processorCount := runtime.GOMAXPROCS(0)
	allocationCount := testing.AllocsPerRun(1000, func() {
		runtime.GOMAXPROCS(processorCount) // AllocsPerRun leaves one processor, which the loop would keep.
		_, err := conn.Write(message)
		require.NoError(t, err)
		_, err = io.ReadFull(conn, message)
		require.NoError(t, err)
	})
	if allocationCount != 0 {
		t.Fatalf("a round trip makes %v allocations, expected 0", allocationCount)
	}
}

// The connections never open, so the test sees only the order of the loop's work.
func TestBoundedFlushKeepsUpWithAnyOutputRate(t *testing.T) {
	const maxFlushCount, writesPerIteration = 4, 100
	loop, err := NewLoop(LoopOptions{MaxFlushCount: maxFlushCount})
	require.NoError(t, err)
	defer loop.Close()
	var conns []*Conn
	runIteration := func(writeCount int) (flushedCount int) {
		for range writeCount {
			conns = append(conns, newConn(loop))
			conns[len(conns)-1].Write([]byte{1})
		}
		loop.flushConnections()
		return len(conns) - len(loop.flushQueue.items)
	}
	count := runIteration(2 * maxFlushCount)
	if count != maxFlushCount || conns[count-1].isFlushQueued || !conns[count].isFlushQueued {
		t.Fatalf("one iteration flushed %d connections, expected the first %d", count, maxFlushCount)
	}
	for range 100 {
		flushedCount := runIteration(writesPerIteration)
		if backlog, limit := len(conns)-flushedCount, flushBacklogDivisor*writesPerIteration; backlog > limit {
			t.Fatalf("%d connections wait for a flush, expected at most %d", backlog, limit)
		}
	}
}

// Each iteration of a busy gateway reads more requests than MaxFlushCount, and gets as many replies.
func TestBusyLoopKeepsNoStandingQueueOfOutput(t *testing.T) {
	const maxFlushCount, requestsPerIteration, burstSize = 4, 40, 300
	loop, err := NewLoop(LoopOptions{MaxFlushCount: maxFlushCount})
	require.NoError(t, err)
	defer loop.Close()
	for range burstSize {
		newConn(loop).Write([]byte{1})
	}
	for range 10 {
		for range requestsPerIteration {
			conn := newConn(loop)
			conn.handler = newEchoHandler()
			conn.deliverInput([]byte{1}, false)
		}
		loop.flushConnections()
	}
	if backlog := len(loop.flushQueue.items); backlog != 0 {
		t.Fatalf("%d connections wait for a flush after 10 iterations, expected 0", backlog)
	}
}
