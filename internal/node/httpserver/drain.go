package httpserver

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"
)

const (
	// drainTimeout and the final shutdownTimeout together bound Server.Drain.
	drainTimeout = 7 * time.Second
	// keepAliveDrainTimeout bounds the wait for a last request on each persistent connection.
	keepAliveDrainTimeout = time.Second
	// drainCommitTimeout bounds each wait for the cluster after keepAliveDrainTimeout.
	drainCommitTimeout = 3 * time.Second
	// drainWriteTimeout is the longest timeout of a write that is submitted during Server.Drain.
	drainWriteTimeout = keepAliveDrainTimeout + drainCommitTimeout
	drainPollInterval = 10 * time.Millisecond
)

var errStopping = errors.New("the node is stopping")

// The values of budgetConnection.phase.
const (
	phaseAnswered = iota
	phaseUnansweredRead
	phaseUnansweredWrite
	phaseWithheld // See withholdResponse.
)

// Drain is Close, but first waits for the response to each accepted request. It does not wait for the end of a stream.
// It leaves the connections open if a response is withheld, so FinishDrain follows.
func (s *Server) Drain() {
	if s == nil {
		return
	}
	deadline := time.Now().Add(drainTimeout)
	s.listener.drainPersistentConnections()
	if !s.awaitShutdown() && s.listener.hasUnansweredRequest() {
		for s.listener.hasUnansweredRequest() && time.Now().Before(deadline) {
			time.Sleep(drainPollInterval)
		}
		close(s.listener.aborted)
		s.awaitShutdown() // A stream or a stalled upload remains.
	}
	if !s.listener.hasPhase(phaseWithheld) {
		s.closeConnections()
	}
}

// FinishDrain waits for the withheld responses. They need no other part of the node, so it may be the last step.
func (s *Server) FinishDrain() {
	if s == nil {
		return
	}
	deadline := time.Now().Add(DefaultRequestTimeout)
	for s.listener.hasPhase(phaseWithheld) && time.Now().Before(deadline) {
		time.Sleep(drainPollInterval)
	}
	s.Close()
}

// withholdResponse waits for the deadline of a write whose result the node no longer awaits. A transmitted pack can
// apply until then, and so after the next write of a caller that has a response.
func (c *budgetConnection) withholdResponse(ctx context.Context, deadline time.Time) {
	if time.Now().Before(deadline) {
		c.phase.Store(phaseWithheld)
		LeaveLoop(ctx)
		select {
		case <-ctx.Done():
		case <-time.After(time.Until(deadline)):
		}
	}
}

// drainPersistentConnections refuses new connections, and lets the next response end each open one. awaitShutdown
// alone would refuse a request that is in transit.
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
	return l.hasPhase(phaseUnansweredRead, phaseUnansweredWrite)
}

func (l *budgetListener) hasPhase(phases ...int32) bool {
	for key := range l.connections.Range {
		if slices.Contains(phases, key.(*budgetConnection).phase.Load()) {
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
