package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// maxSubmissionOutage is the primary outage beyond which Submit refuses instead of queueing.
const maxSubmissionOutage = 2 * time.Second

// maxSubmittedWriteAge is the age after which a submitted write is no longer transmitted. Its caller has
// timed out by then. The deadline of the pack bounds the age of the copies that were transmitted before.
const maxSubmittedWriteAge = 15 * time.Second

// A submission that has waited this long for its turn is refused with ErrOverloaded.
const (
	maxSubmissionWait       = 2 * time.Second
	maxUrgentSubmissionWait = 7 * time.Second // The timeout of an HTTP request leaves time for its commit.
)

// OverloadRetryAfter is the delay before a caller should repeat a submission that has got ErrOverloaded.
const OverloadRetryAfter = wire.MaxOverloadRetryAfter

// assumedTimeout replaces a Sender.Timeout of 0 when an overload sheds requests. A caller that does not state its
// timeout may still have a short one.
const assumedTimeout = 500 * time.Millisecond

// ErrNotAccepted is wrapped by every error of Submit. The batch was not packed, so it is not applied.
var ErrNotAccepted = errors.New("the gateway did not accept the request")

const logFullText = "the log is full: the replicas need more disk space or a working archive_directory"

// The transient reasons for which Submit refuses a batch.
var (
	ErrOverloaded   = fmt.Errorf("%w: its queue is full", ErrNotAccepted)
	ErrNoPrimary    = fmt.Errorf("%w: it has no contact with a primary", ErrNotAccepted)
	ErrShuttingDown = fmt.Errorf("%w: it is shutting down", ErrNotAccepted)
	ErrLogFull      = fmt.Errorf("%w: %s", ErrNotAccepted, logFullText)
	ErrWithdrawn    = fmt.Errorf("%w: its caller has withdrawn it", ErrNotAccepted)
)

// ErrAborted completes a submission whose gateway stopped, or gave it up after maxSubmittedWriteAge.
// Its outcome is unknown.
var ErrAborted = errors.New("the gateway gave up the request before its reply arrived")

// submission is a batch that has no connection.
type submission struct {
	complete   func(multibatch.Reply, error)
	size       int
	batch      multibatch.Batch
	submitTime time.Duration
	// share is nil for a batch of the gateway itself. It has charge in flight while isAdmitted.
	share                *share
	requestID            string
	charge               charge
	turnWait             time.Duration
	isUrgent, isAdmitted bool
	// These are those of the Sender.
	priority    wire.Priority
	timeout     time.Duration
	isWithdrawn func() bool
}

// Sender is the origin of a submission.
type Sender struct {
	Principal credentials.Principal
	// Flow belongs to the sender's connection. It may be nil.
	Flow *Flow
	// RequestID is for SlowRequest.
	RequestID string
	// MayBorrowRate admits a batch beyond the credential's rate. The debt delays its following requests.
	MayBorrowRate bool
	// IsLookupOfWrite says that the batch is a query that precedes a write, such as one for its labels.
	IsLookupOfWrite bool
	// Timeout is the remaining time of the caller, or 0 if it has stated none.
	Timeout time.Duration
	// Priority decides when an overload refuses a batch whose events are not urgent.
	Priority wire.Priority
	// IsWithdrawn, if not nil, is called on the core's thread while the batch waits for its turn. True ends the
	// submission with ErrWithdrawn.
	IsWithdrawn func() bool
}

// Submit packs a query, a keyed request or a request together with the clients' requests. For a request
// the gateway chooses the session and the sequence, and verifies the reply's checksum. Unless Submit returns
// an error, complete is called exactly once, from a later call of the core, and owns the reply.
func (g *Gateway) Submit(
	now time.Duration, sender Sender, batch multibatch.Batch, complete func(multibatch.Reply, error),
) error {
	g.now = now
	switch batch.Kind {
	case multibatch.KindKeyedRequest, multibatch.KindQuery:
	case multibatch.KindRequest:
		// For validateBatch.
		batch.Sequence, batch.LowestUnanswered = multibatch.FirstSequence, multibatch.FirstSequence
	default:
		return fmt.Errorf("%w: batch kind %d needs a client connection", ErrNotAccepted, batch.Kind)
	}
	if err := g.options.CheckRegistry(); err != nil && sender.Principal.ID != 0 {
		return fmt.Errorf("%w: %w", ErrNotAccepted, err)
	}
	if principal := &sender.Principal; !batch.IsScopeExempt && !batch.IsKeyLookup {
		if refusal := g.findScopeRefusal(principal, principal.GetPolicy(), batch.Events); refusal != nil {
			return fmt.Errorf("%w: %w", ErrNotAccepted, refusal)
		}
	}
	if err := g.validateBatch(&batch); err != nil {
		return fmt.Errorf("%w: %w", ErrNotAccepted, err)
	}
	if err := g.checkAvailability(); err != nil {
		return err
	}
	if g.uplink.isLogFull.Load() {
		return ErrLogFull
	}
	return g.scheduleSubmission(&sender, g.newSubmission(batch, complete))
}

func (g *Gateway) checkAvailability() error {
	switch {
	case g.isDraining:
		return ErrShuttingDown
	case g.getPrimaryOutage() > maxSubmissionOutage:
		return ErrNoPrimary
	default:
		return nil
	}
}

func (g *Gateway) newSubmission(batch multibatch.Batch, complete func(multibatch.Reply, error)) *submission {
	size := multibatch.PackHeaderSize + multibatch.BatchEntrySize + len(batch.Events)
	return &submission{complete: complete, size: size, batch: batch, submitTime: g.now}
}

// scheduleSubmission packs, queues or refuses submission.
func (g *Gateway) scheduleSubmission(sender *Sender, submission *submission) error {
	s, events := &g.scheduler, submission.batch.Events
	share, policy := g.getShare(&sender.Principal), sender.Principal.GetPolicy()
	share.weight = int64(policy.GetWeight())
	submission.share, submission.isUrgent, submission.requestID = share, g.isUrgent(events), sender.RequestID
	submission.timeout, submission.isWithdrawn = sender.Timeout, sender.IsWithdrawn
	if !submission.isUrgent {
		submission.priority = sender.Priority
	}
	sizeLimit := g.options.MaxQueueSize
	if !submission.isUrgent { // A flood of these refuses no urgent one.
		sizeLimit /= 2
	}
	if share.submissionSize > 0 && share.submissionSize+submission.size > sizeLimit {
		g.countDrop(share, true)
		return ErrOverloaded
	}
	mayBorrow := sender.MayBorrowRate && !sender.IsLookupOfWrite // It would never repay a debt that it ignores.
	refusal := g.takeRate(share.usage, policy, events, mayBorrow, sender.IsLookupOfWrite)
	if refusal != nil {
		s.countRefusal(share)
		return fmt.Errorf("%w: %w", ErrNotAccepted, refusal)
	}
	g.submissionSize += submission.size
	share.submissionSize += submission.size
	weight := g.computeRequestWeight(events, submission.batch.Privileged)
	submission.charge = charge{cost: weight + submissionBaseCost, lane: laneBulk}
	if sender.Flow.addCost(g.now, submission.charge.cost) {
		submission.charge.lane = laneLightSubmissions
	}
	if !g.holdIfStalled(submission.priority) && s.canAdmit(share, submission.charge.lane) {
		g.admitSubmission(submission)
	} else {
		waiter := waiter{submission: submission, startTime: g.now, deficit: submission.charge.cost}
		s.addWaiter(share, submission.charge.lane, waiter, submission.isUrgent)
	}
	return nil
}

// findWaitError returns ErrWithdrawn or ErrOverloaded for a submission that must no longer wait for its turn.
func (g *Gateway) findWaitError(s *submission) error {
	switch wait := g.now - s.submitTime; {
	case s.isWithdrawn != nil && s.isWithdrawn():
		return ErrWithdrawn
	case wait > maxUrgentSubmissionWait, !s.isUrgent && wait > maxSubmissionWait, s.timeout > 0 && wait >= s.timeout,
		g.shouldShed(s.submitTime, cmp.Or(s.timeout, assumedTimeout), s.priority):
		return ErrOverloaded
	default:
		return nil
	}
}

// refuseSubmission takes a result of findWaitError.
func (g *Gateway) refuseSubmission(submission *submission, err error) {
	g.countDrop(submission.share, errors.Is(err, ErrOverloaded))
	g.completeSubmission(submission, multibatch.Reply{}, err)
}

func (g *Gateway) admitSubmission(submission *submission) {
	submission.isAdmitted, submission.turnWait = true, g.now-submission.submitTime
	g.addCharge(submission.share, submission.charge, submission.turnWait)
	g.packSubmission(submission)
}

func (g *Gateway) packSubmission(submission *submission) {
	if kind := submission.batch.Kind; kind == multibatch.KindRequest {
		g.sendPooledRequest(submission)
	} else {
		g.addBatch(submission.batch, route{submission: submission, kind: kind}, submission.turnWait)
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
	var queued []*submission
	g.scheduler.removeWaiters(func(waiter waiter) bool {
		if waiter.submission != nil {
			queued = append(queued, waiter.submission)
		}
		return waiter.submission != nil
	})
	for _, submission := range queued {
		g.completeSubmission(submission, multibatch.Reply{}, ErrShuttingDown)
	}
}

func (g *Gateway) completeSubmission(submission *submission, reply multibatch.Reply, err error) {
	if complete := submission.complete; complete != nil {
		submission.complete = nil
		g.submissionSize -= submission.size
		if share := submission.share; share != nil {
			share.submissionSize -= submission.size
			if submission.isAdmitted {
				g.scheduler.releaseCharge(share, submission.charge)
			}
		}
		reply.Results = slices.Clone(reply.Results)
		complete(reply, err)
	}
}
