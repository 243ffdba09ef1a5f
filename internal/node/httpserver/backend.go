package httpserver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

// ErrKeyNotFound is the cause of the error for a batch with IsKeyLookup whose key no request has used.
var ErrKeyNotFound = errors.New("the idempotency key is not in use")

// MinWriteTimeout is the shortest timeout of SubmitBatch after which a write can no longer apply. The deadline of a
// pack is up to 2 s earlier than the timeout, so a shorter one could leave no time for a commit.
const MinWriteTimeout = 3 * time.Second

const (
	overloadRetryDelay = 20 * time.Millisecond
	// minQueryWaitTimeout is the remaining time below which a query does not wait for the rate. It exceeds
	// MinWriteTimeout by more than the longest wire.Refusal.RetryAfter, which is 1 s.
	minQueryWaitTimeout = MinWriteTimeout + 2*time.Second
)

// Backend is the gateway: it packs a batch together with those of all other clients.
type Backend interface {
	// Submit calls complete exactly once, with the committed reply or an error. Only an error that
	// wraps gateway.ErrNotAccepted proves that the batch is not applied. The backend gives a batch of
	// multibatch.KindRequest its session and sequence, and so verifies the checksum of its reply.
	Submit(sender gateway.Sender, batch multibatch.Batch, complete func(multibatch.Reply, error))
}

func getSender(ctx context.Context) (sender gateway.Sender) {
	if current, _ := ctx.Value(bearerKey{}).(*bearer); current != nil {
		sender.Principal = current.principal
	}
	if connection := getConnection(ctx); connection != nil {
		sender.Flow = &connection.flow
	}
	if request := getRequestContext(ctx); request != nil {
		sender.RequestID = request.requestID
	}
	return sender
}

// awaitReplyWithinRate lets the credential's rate refuse only the first batch of a request, and delay the later ones.
// Otherwise a request with more events than one burst, such as an import, would fail at each repetition. A query
// that can wait no longer borrows the rate instead.
func awaitReplyWithinRate(ctx context.Context, backend Backend, batch multibatch.Batch) (multibatch.Reply, error) {
	request, sender := getRequestContext(ctx), getSender(ctx)
	sender.IsLookupOfWrite = batch.Kind == multibatch.KindQuery && request != nil && request.isWrite
	for {
		if err := checkCallerConnection(request); err != nil {
			return multibatch.Reply{}, err
		}
		deadline, isSet := ctx.Deadline()
		sender.MayBorrowRate = batch.Kind == multibatch.KindQuery && request != nil && request.hasReply.Load() &&
			isSet && time.Until(deadline) < minQueryWaitTimeout
		submission := pendingSubmission{backend: backend, sender: sender, batch: batch}
		if err := request.applyOverloadRules(&submission); err != nil {
			return multibatch.Reply{}, err
		}
		reply, err := awaitReply(ctx, request, &submission)
		if err == nil && request != nil {
			request.hasReply.Store(true)
			if batch.Kind != multibatch.KindQuery && !batch.IsKeyLookup {
				request.isDroppable.Store(false)
			}
		}
		if !waitForRate(ctx, err) {
			return reply, err
		}
	}
}

// waitForRate reports whether a later batch of a request, which the rate has refused with err, is now due again.
func waitForRate(ctx context.Context, err error) bool {
	refusal, isRefusal := errors.AsType[*wire.Refusal](err)
	return isRefusal && refusal.RetryAfter != 0 && delayLaterBatch(ctx, refusal.RetryAfter)
}

// WaitToResubmit is for a request whose deadline, that of ctx, exceeds those of its batches. It waits and reports true
// if err is the refusal of a batch after the first, by the credential's rate or by a full queue.
func WaitToResubmit(ctx context.Context, err error) bool {
	return waitForRate(ctx, err) || errors.Is(err, gateway.ErrOverloaded) && delayLaterBatch(ctx, overloadRetryDelay)
}

// delayLaterBatch reports whether the request has had a reply, and can still submit a batch after delay.
func delayLaterBatch(ctx context.Context, delay time.Duration) bool {
	request := getRequestContext(ctx)
	if deadline, isSet := ctx.Deadline(); request == nil || !request.hasReply.Load() ||
		isSet && time.Until(deadline) < delay+MinWriteTimeout {
		return false
	}
	request.LeaveLoop()
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err() == nil && checkBearer(ctx) == nil && !getConnection(ctx).isDraining.Load()
}

// SubmitBatch returns the verified results of batch or a *logclient.RequestError.
func SubmitBatch(ctx context.Context, backend Backend, batch multibatch.Batch) ([]byte, error) {
	if err := checkBearer(ctx); err != nil {
		return nil, &logclient.RequestError{Cause: err}
	}
	connection := getConnection(ctx)
	deadline, hasDeadline := ctx.Deadline()
	if hasDeadline {
		deadline = deadline.Add(max(MinWriteTimeout-time.Until(deadline), 0))
		if connection != nil && connection.isDraining.Load() && time.Until(deadline) > drainWriteTimeout {
			deadline = time.Now().Add(drainWriteTimeout)
		}
		batch.GetRemainingTime = func() time.Duration { return time.Until(deadline) }
	}
	if current, _ := ctx.Value(bearerKey{}).(*bearer); current != nil {
		gateway.SetActor(&batch, &current.principal)
	}
	reply, err := awaitReplyWithinRate(ctx, backend, batch)
	switch {
	case err != nil:
	case reply.Status == multibatch.StatusConflict && batch.Kind == multibatch.KindKeyedRequest:
		err = packlog.ErrKeyConflict
	case reply.Status == multibatch.StatusExpired && batch.IsKeyLookup:
		err = ErrKeyNotFound
	case reply.Status == multibatch.StatusTableFull, reply.Status == multibatch.StatusUnrecorded,
		reply.Status == multibatch.StatusActorLimit:
		return nil, describeKeyRefusal(&batch, &reply)
	case !reply.Status.HasResults():
		err = fmt.Errorf("the cluster answered with status %v", reply.Status)
	case !isReplyValid(&batch, &reply):
		err = logclient.ErrInvalidReply
	default:
		return reply.Results, nil
	}
	isNotApplied := batch.Kind == multibatch.KindQuery || batch.IsKeyLookup ||
		errors.Is(err, gateway.ErrNotAccepted) || errors.Is(err, packlog.ErrKeyConflict)
	isStopped := errors.Is(err, errStopping) || errors.Is(err, gateway.ErrAborted)
	if isStopped && !isNotApplied && connection != nil {
		connection.withholdResponse(ctx, deadline)
	}
	return nil, &logclient.RequestError{IsOutcomeUnknown: !isNotApplied, Cause: err}
}

// describeKeyRefusal returns the error for a keyed batch that found neither its key nor space for it.
func describeKeyRefusal(batch *multibatch.Batch, reply *multibatch.Reply) error {
	text := "the table idempotency_key_bytes is full"
	switch reply.Status {
	case multibatch.StatusUnrecorded:
		text = "the write was rejected, and the table rejected_key_bytes is too full for its results"
	case multibatch.StatusActorLimit:
		text = fmt.Sprintf("credential %q has its max_keys of %d", batch.ActorName, batch.Limits.MaxEntryCount)
	default:
	}
	if !reply.IsOnlyCopy { // A later copy may find space.
		cause := fmt.Errorf("%w: the write was resent, and one copy was refused: %s", httpjson.ErrNoKeySpace, text)
		return &logclient.RequestError{IsOutcomeUnknown: true, Cause: cause}
	}
	text += "; send the write later, or without an Idempotency-Key"
	if reply.Status == multibatch.StatusActorLimit {
		return &logclient.RequestError{Cause: &wire.Refusal{Text: text}}
	}
	return &logclient.RequestError{Cause: fmt.Errorf("%w: %s", httpjson.ErrNoKeySpace, text)}
}

func isReplyValid(batch *multibatch.Batch, reply *multibatch.Reply) bool {
	if len(reply.Results) != batch.GetEventCount()*multibatch.ResultSize {
		return false
	}
	return batch.Kind == multibatch.KindRequest ||
		reply.Checksum == multibatch.ComputeReplyChecksum(batch.Session, batch.Sequence, batch.Events, reply.Results)
}
