package datagram

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/require"
)

func TestPooledBufferIsReusedOnlyAfterItsAcknowledgement(t *testing.T) {
	var pool BufferPool
	first, firstServer := newStreamPair(t, true)
	second, secondServer := newStreamPair(t, true)
	first.SetBufferPool(&pool)
	second.SetBufferPool(&pool)
	exchangeOnSecond := func() {
		second.Write(0, []byte("second"))
		request := transferPackets(t, secondServer, collectPackets(second)...)
		secondServer.Write(0, request)
		echo := transferPackets(t, second, collectPackets(secondServer)...)
		if string(echo) != "second" || len(pool.buffers) != 1 {
			t.Fatalf("echo is %q with %d pooled buffers, expected \"second\" with 1", echo, len(pool.buffers))
		}
	}
	exchangeOnSecond()
	first.Write(0, []byte("first"))
	collectPackets(first) // They are lost.
	if len(pool.buffers) != 0 {
		t.Fatalf("the pool has %d buffers after a write, expected 0", len(pool.buffers))
	}
	exchangeOnSecond()

	require.NoError(t, first.CheckTimeout(time.Minute, true))
	transferPackets(t, firstServer, collectPackets(first)...)
	transferPackets(t, first, collectPackets(firstServer)...)
	if input := transferPackets(t, firstServer, collectPackets(first)...); string(input) != "first" {
		t.Fatalf("the retransmission is %q, expected \"first\"", input)
	}
}

func TestBufferPoolIsBounded(t *testing.T) {
	var pool BufferPool
	if pool.offerBuffer(make([]byte, 0, maxRetainedBufferSize+1)) == nil {
		t.Fatal("the pool kept a buffer above maxRetainedBufferSize")
	}
	for range maxPooledBufferCount + 1 {
		pool.offerBuffer(make([]byte, 0, 1))
	}
	if len(pool.buffers) != maxPooledBufferCount {
		t.Fatalf("the pool has %d buffers, expected %d", len(pool.buffers), maxPooledBufferCount)
	}
}
