package httpapi

import (
	"net"
	"net/http"
	"sync/atomic"
)

// connectionTracker limits the connections of one server.
type connectionTracker struct {
	maxCount int64
	count    atomic.Int64
}

func (t *connectionTracker) observeState(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		t.count.Add(-1)
	}
	if state != http.StateNew {
		return
	}
	if t.count.Add(1) > t.maxCount {
		_ = connection.Close() // Nothing was written, so no data is lost.
	}
}
