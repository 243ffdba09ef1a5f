package httpserver

import (
	"errors"
	"net/http"
	"time"
)

const (
	// drainTimeout and the final shutdownTimeout together bound Server.Drain.
	drainTimeout = 7 * time.Second
	// keepAliveDrainTimeout bounds the wait for a last request on each persistent connection.
	keepAliveDrainTimeout = time.Second
	// drainCommitTimeout bounds each wait for the cluster after keepAliveDrainTimeout.
	drainCommitTimeout = 3 * time.Second
	drainPollInterval  = 10 * time.Millisecond
)

var errStopping = errors.New("the node is stopping")

// The values of budgetConnection.phase.
const (
	phaseAnswered = iota
	phaseUnansweredRead
	phaseUnansweredWrite
)

// Drain is Close, but first waits for the response to each accepted request. It does not wait for the end of a stream.
func (s *Server) Drain() {
	if s == nil {
		return
	}
	deadline := time.Now().Add(drainTimeout)
	s.listener.drainPersistentConnections()
	if s.awaitShutdown() != nil && s.listener.hasUnansweredRequest() {
		for s.listener.hasUnansweredRequest() && time.Now().Before(deadline) {
			time.Sleep(drainPollInterval)
		}
		close(s.listener.aborted)
		_ = s.awaitShutdown() // A stream or a stalled upload remains.
	}
	s.closeConnections()
}

// drainPersistentConnections refuses new connections, and lets the next response end each open one. Shutdown alone
// would close a connection whose next request is in transit.
func (l *budgetListener) drainPersistentConnections() {
	l.isDraining.Store(true)
	_ = l.closeSocket() // Close returns the same error.
	deadline := time.Now().Add(keepAliveDrainTimeout)
	for l.hasConnection() && time.Now().Before(deadline) {
		time.Sleep(drainPollInterval)
	}
}

func (l *budgetListener) hasConnection() bool {
	for range l.connections.Range {
		return true
	}
	return false
}

func (l *budgetListener) hasUnansweredRequest() bool {
	for key := range l.connections.Range {
		if key.(*budgetConnection).phase.Load() != phaseAnswered {
			return true
		}
	}
	return false
}

func (c *budgetConnection) serveRequest(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet {
		c.phase.Store(phaseUnansweredRead)
	} else {
		c.phase.Store(phaseUnansweredWrite)
	}
	defer c.phase.Store(phaseAnswered)
	handler.ServeHTTP(writer, request)
}

// Write implements net.Conn. The first output answers a read, which may be an endless stream.
func (c *budgetConnection) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data)
	c.phase.CompareAndSwap(phaseUnansweredRead, phaseAnswered)
	return size, err
}
