package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// A submitted request without a key runs in a session of the gateway, so that a resent pack applies it at
// most once. Each session has one request in flight. It therefore never gets StatusGap or StatusBusy,
// and no request waits for another. The pool grows to the number of concurrent requests, which Submit bounds.

const (
	// maxPooledSessionIdleTime is the time after which an unused session is closed.
	maxPooledSessionIdleTime = time.Minute
	// maxCloseCountPerMaintenance spreads the closing of a large pool over several packs.
	maxCloseCountPerMaintenance = 256
)

// ErrInvalidReply completes a submission whose reply does not match its request. Its outcome is unknown.
var ErrInvalidReply = errors.New("the reply has a wrong checksum")

type pooledSession struct {
	id, nextSequence uint64
	lastUseTime      time.Duration
}

type sessionPool struct {
	idle              []pooledSession // Least recently used first.
	registrationCount uint64
}

// sendPooledRequest sends the submission's request in the most recently used idle session, or registers one.
func (g *Gateway) sendPooledRequest(submission *submission) {
	idle := g.pool.idle
	if len(idle) == 0 {
		g.registerPooledSession(submission)
		return
	}
	g.pool.idle = idle[:len(idle)-1]
	g.sendInSession(submission, idle[len(idle)-1])
}

func (g *Gateway) sendInSession(submission *submission, session pooledSession) {
	batch := &submission.batch
	batch.Session, batch.Sequence, batch.LowestUnanswered = session.id, session.nextSequence, session.nextSequence
	g.addBatch(*batch, route{submission: submission, kind: multibatch.KindRequest}, submission.turnWait)
}

// registerPooledSession logs the hash of a text that is longer than any secret, so no client can resume the session.
func (g *Gateway) registerPooledSession(submission *submission) {
	g.pool.registrationCount++
	hash := sha256.Sum256(fmt.Appendf(nil, "session %d of core %d of gateway %d",
		g.pool.registrationCount, g.index, g.options.GatewayID))
	batch := multibatch.Batch{Kind: multibatch.KindOpenSession, Events: make([]byte, multibatch.EventSize)}
	copy(batch.Events, hash[:])
	g.addBatch(batch, route{submission: submission, kind: multibatch.KindOpenSession}, 0)
}

func (g *Gateway) handlePooledRegistration(submission *submission, reply *multibatch.Reply) {
	id, err := multibatch.ParseOpenSessionResult(reply.Results)
	switch {
	case submission.complete == nil: // It was aborted. The session, if any, expires.
	case g.now-submission.submitTime >= maxSubmittedWriteAge:
		g.completeSubmission(submission, multibatch.Reply{}, ErrAborted)
	case err != nil:
		err = fmt.Errorf("%w: opening a session ended with status %s", ErrNotAccepted, reply.Status)
		g.completeSubmission(submission, multibatch.Reply{}, err)
	default:
		g.sendInSession(submission, pooledSession{id: id, nextSequence: multibatch.FirstSequence})
	}
}

// handlePooledReply handles the reply to a request whose pack was transmitted sendCount times.
func (g *Gateway) handlePooledReply(submission *submission, reply *multibatch.Reply, sendCount int) {
	batch := &submission.batch
	switch {
	case submission.complete == nil: // It was aborted, so batch.Events may have changed. The session expires.
	case reply.Status == multibatch.StatusUnknownSession && sendCount == 1:
		// The session has expired or was evicted, and the only copy of the request had no effect.
		g.registerPooledSession(submission)
	case !reply.Status.HasResults():
		g.completeSubmission(submission, *reply, nil)
	case reply.Checksum != multibatch.ComputeReplyChecksum(batch.Session, batch.Sequence, batch.Events, reply.Results):
		g.completeSubmission(submission, multibatch.Reply{}, ErrInvalidReply)
	default:
		g.pool.idle = append(g.pool.idle, pooledSession{batch.Session, batch.Sequence + 1, g.now})
		g.completeSubmission(submission, *reply, nil)
	}
}

// closeIdleSessions closes pooled sessions well before they would expire.
func (g *Gateway) closeIdleSessions() {
	maxIdleTime := maxPooledSessionIdleTime
	if g.options.SessionIdleTimeout > 0 {
		maxIdleTime = min(maxIdleTime, g.options.SessionIdleTimeout/2)
	}
	for range min(len(g.pool.idle), maxCloseCountPerMaintenance) {
		if g.now-g.pool.idle[0].lastUseTime < maxIdleTime {
			return
		}
		g.closeOldestIdleSession()
	}
}

// closeOldestIdleSession does not delay a drain: if the batch is lost, the session expires.
func (g *Gateway) closeOldestIdleSession() {
	batch := multibatch.Batch{Kind: multibatch.KindCloseSession, Session: g.pool.idle[0].id}
	g.pool.idle = g.pool.idle[1:]
	g.addBatch(batch, route{submission: &submission{}, kind: multibatch.KindCloseSession}, 0)
}
