package httpapi

import (
	"net"
	"net/http"
	"sync/atomic"
)

// A gateway has a small heap, and net/http allocates several KiB per request, so under HTTP load the
// collector would scan every connection's stack dozens of times per second. From
// ballastConnectionCount connections on, a pointer-free allocation that is never touched raises the
// heap goal by twice its size (journal/063-http-api.md). A process without that load pays nothing.
const (
	ballastConnectionCount = 32
	ballastSize            = 128 << 20
)

// connectionTracker limits the connections of one server.
type connectionTracker struct {
	maxCount int64
	count    atomic.Int64
	// ballast needs no lock: net/http reports new connections from its accepting goroutine.
	ballast []byte
}

func (t *connectionTracker) observeState(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		t.count.Add(-1)
	}
	if state != http.StateNew {
		return
	}
	if count := t.count.Add(1); count > t.maxCount {
		_ = connection.Close() // Nothing was written, so no data is lost.
	} else if count >= ballastConnectionCount && t.ballast == nil {
		t.ballast = make([]byte, ballastSize)
	}
}
