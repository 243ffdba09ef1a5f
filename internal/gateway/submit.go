package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/multibatch"
)

// maxSubmissionOutage is the primary outage beyond which Submit refuses instead of queueing.
const maxSubmissionOutage = 2 * time.Second

// maxKeyedBatchAge is the age after which a keyed request is no longer transmitted. The cluster
// remembers a key for at least twice as long, so no transmitted copy finds its key forgotten.
const maxKeyedBatchAge = 5 * time.Minute

// ErrNotAccepted is wrapped by every error of Submit. The batch was not packed, so it is not applied.
var ErrNotAccepted = errors.New("the gateway did not accept the request")

// The transient reasons for which Submit refuses a batch.
var (
	ErrOverloaded   = fmt.Errorf("%w: its queue is full", ErrNotAccepted)
	ErrNoPrimary    = fmt.Errorf("%w: it has no contact with a primary", ErrNotAccepted)
	ErrShuttingDown = fmt.Errorf("%w: it is shutting down", ErrNotAccepted)
)

// ErrAborted completes a submission whose gateway stopped, or gave it up after maxKeyedBatchAge.
// Its outcome is unknown.
var ErrAborted = errors.New("the gateway gave up the request before its reply arrived")

// submission is a batch that has no connection.
type submission struct {
	complete func(multibatch.Reply, error)
	size     int
}

// Submit packs a keyed request or a query together with the clients' requests. Unless it returns an
// error, complete is called exactly once, from a later call of the core, and owns the reply.
func (g *Gateway) Submit(now time.Duration, batch multibatch.Batch, complete func(multibatch.Reply, error)) error {
	g.now = now
	if batch.Kind != multibatch.KindKeyedRequest && batch.Kind != multibatch.KindQuery {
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
	case g.submissionSize > 0 && g.submissionSize+size > g.options.MaxQueueSize/2:
		g.statistics.RefusalCount++
		return ErrOverloaded
	}
	g.submissionSize += size
	g.addBatch(batch, route{submission: &submission{complete: complete, size: size}})
	return nil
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
	for _, pack := range g.packer.packs.GetItems() {
		abortRoutes(pack.routes)
	}
	abortRoutes(g.packer.routes)
}

// withdrawExpiredKeyedBatches aborts the keyed requests of a pack that is older than
// maxKeyedBatchAge, and rebuilds the pack with a batch without effect at each of their indexes.
func (g *Gateway) withdrawExpiredKeyedBatches(pack *pack) {
	if pack.hasExpired || g.now-pack.openTime < maxKeyedBatchAge {
		return
	}
	pack.hasExpired = true
	var decoder multibatch.PackDecoder
	header, batches, err := decoder.Decode(pack.data)
	if err != nil {
		panic(fmt.Sprintf("gateway: its own pack does not decode: %v", err))
	}
	builder := multibatch.NewPackBuilder(g.options.MaxPackSize)
	for index, batch := range batches {
		if batch.Kind == multibatch.KindKeyedRequest {
			g.completeSubmission(pack.routes[index].submission, multibatch.Reply{}, ErrAborted)
			batch = multibatch.Batch{Kind: multibatch.KindCloseSession} // no session has ID 0
		}
		builder.TryAdd(batch) // no batch has grown, so all fit
	}
	// pack.rawSize keeps its value, as an upper bound.
	pack.data = builder.Finish(header.ID, !g.options.DisableCompression)
}

func (g *Gateway) completeSubmission(submission *submission, reply multibatch.Reply, err error) {
	if complete := submission.complete; complete != nil {
		submission.complete = nil
		g.submissionSize -= submission.size
		reply.Results = slices.Clone(reply.Results)
		complete(reply, err)
	}
}
