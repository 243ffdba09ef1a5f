package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// maxSubmissionOutage is the primary outage beyond which Submit refuses instead of queueing.
const maxSubmissionOutage = 2 * time.Second

// maxSubmittedWriteAge is the age after which a submitted write is no longer transmitted. Its caller has
// timed out by then. The deadline of the pack bounds the age of the copies that were transmitted before.
const maxSubmittedWriteAge = 15 * time.Second

// ErrNotAccepted is wrapped by every error of Submit. The batch was not packed, so it is not applied.
var ErrNotAccepted = errors.New("the gateway did not accept the request")

const logFullText = "the log is full: the replicas need more disk space or a working archive_directory"

// The transient reasons for which Submit refuses a batch.
var (
	ErrOverloaded   = fmt.Errorf("%w: its queue is full", ErrNotAccepted)
	ErrNoPrimary    = fmt.Errorf("%w: it has no contact with a primary", ErrNotAccepted)
	ErrShuttingDown = fmt.Errorf("%w: it is shutting down", ErrNotAccepted)
	ErrLogFull      = fmt.Errorf("%w: %s", ErrNotAccepted, logFullText)
)

// ErrAborted completes a submission whose gateway stopped, or gave it up after maxSubmittedWriteAge.
// Its outcome is unknown.
var ErrAborted = errors.New("the gateway gave up the request before its reply arrived")

// submission is a batch that has no connection.
type submission struct {
	complete     func(multibatch.Reply, error)
	size         int
	batch        multibatch.Batch
	submitTime   time.Duration
	weight       int32 // Its part of Gateway.submissionWeight.
	queuedWeight int32 // becomes weight when a heavy submission is packed
}

// Submit packs a query, a keyed request or a request together with the clients' requests. For a request
// the gateway chooses the session and the sequence, and verifies the reply's checksum. Unless Submit returns
// an error, complete is called exactly once, from a later call of the core, and owns the reply.
func (g *Gateway) Submit(now time.Duration, batch multibatch.Batch, complete func(multibatch.Reply, error)) error {
	g.now = now
	switch batch.Kind {
	case multibatch.KindKeyedRequest, multibatch.KindQuery:
	case multibatch.KindRequest:
		// For validateBatch.
		batch.Sequence, batch.LowestUnanswered = multibatch.FirstSequence, multibatch.FirstSequence
	default:
		return fmt.Errorf("%w: batch kind %d needs a client connection", ErrNotAccepted, batch.Kind)
	}
	if err := g.validateBatch(&batch); err != nil {
		return fmt.Errorf("%w: %w", ErrNotAccepted, err)
	}
	return g.enqueueSubmission(batch, complete)
}

func (g *Gateway) enqueueSubmission(batch multibatch.Batch, complete func(multibatch.Reply, error)) error {
	size := multibatch.PackHeaderSize + multibatch.BatchEntrySize + len(batch.Events)
	switch {
	case g.isDraining:
		return ErrShuttingDown
	case g.getPrimaryOutage() > maxSubmissionOutage:
		return ErrNoPrimary
	case len(batch.Events) > 0 && g.uplink.isLogFull.Load():
		return ErrLogFull
	case g.submissionSize > 0 && g.submissionSize+size > g.getSubmissionSizeLimit(batch.Events):
		g.statistics.RefusalCount++
		return ErrOverloaded
	}
	g.submissionSize += size
	g.admitSubmission(&submission{complete: complete, size: size, batch: batch, submitTime: g.now})
	return nil
}

func (g *Gateway) packSubmission(submission *submission) {
	if kind := submission.batch.Kind; kind == multibatch.KindRequest {
		g.sendPooledRequest(submission)
	} else {
		g.addBatch(submission.batch, route{submission: submission, kind: kind})
	}
}

// routeSubmissionReply handles the reply to a submission's batch, whose pack was transmitted sendCount times.
func (g *Gateway) routeSubmissionReply(route *route, reply *multibatch.Reply, sendCount int) {
	switch route.kind {
	case multibatch.KindOpenSession:
		g.handlePooledRegistration(route.submission, reply)
	case multibatch.KindRequest:
		g.handlePooledReply(route.submission, reply, sendCount)
	default:
		reply.IsOnlyCopy = sendCount == 1
		g.completeSubmission(route.submission, *reply, nil)
	}
}

// AbortSubmissions completes every unanswered submission with ErrAborted.
func (g *Gateway) AbortSubmissions() {
	abortRoutes := func(routes []route) {
		for _, route := range routes {
			if route.submission != nil {
				g.completeSubmission(route.submission, multibatch.Reply{}, ErrAborted)
			}
		}
	}
	for _, group := range g.unansweredGroups.GetItems() {
		abortRoutes(group.routes)
	}
	abortRoutes(g.openGroup.routes)
	for g.heavySubmissions.GetLength() > 0 {
		g.completeSubmission(g.heavySubmissions.Pop(), multibatch.Reply{}, ErrShuttingDown)
	}
}

func (g *Gateway) completeSubmission(submission *submission, reply multibatch.Reply, err error) {
	if complete := submission.complete; complete != nil {
		submission.complete = nil
		g.submissionSize -= submission.size
		g.submissionWeight -= submission.weight
		reply.Results = slices.Clone(reply.Results)
		complete(reply, err)
	}
}
