package generator

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// With clients.call_timeout_ms, a call is a series of attempts. Each attempt of a binary client is a request of its
// session, and has its own record in the history. Those of an HTTP client share an idempotency key and one record.

// lateReplyTimeout is the time after which an abandoned attempt is recorded with an unknown outcome.
const lateReplyTimeout = 5 * time.Second

type attemptKey struct {
	session  *clientcore.Session
	sequence uint64
}

type abandonedAttempt struct {
	attemptKey
	client     *client
	expiryTime time.Duration
}

// abandonedAttempts wait for their late replies, which tell the checker what the cluster has executed.
type abandonedAttempts struct {
	requests map[attemptKey]*request
	// byAge also has those that have been answered since.
	byAge queue[abandonedAttempt]
}

// startCall builds a request at once, as a caller does, and queues its first attempt.
func (c *client) startCall(first arrival) {
	r := c.buildRequest(first)
	r.arrival, r.deadline = first, first.scheduled+c.group.callTimeout
	c.queueCall(r)
	if c.continueSending(); !c.hasQueuedCalls() {
		c.countSender()
	}
}

// getPriority returns the priority that the public clients give r.
func (s *stream) getPriority(r *request) wire.Priority {
	switch {
	case r.deadline == 0:
		return wire.PriorityBulk
	case s.assignment.IsEventLog:
		return wire.PriorityNormal
	default:
		return admission.GetPriority(r.events)
	}
}

func (s *stream) newSessionRequest(r *request) clientcore.Request {
	return clientcore.Request{Events: eventview.ViewEventBytes(r.events), Tag: uint64(r.tag), Deadline: r.deadline,
		Priority: s.getPriority(r)}
}

func (c *client) queueCall(r *request) {
	if c.channel != nil {
		c.channelCalls.push(r)
	} else {
		if c.sessionCalls == nil {
			c.sessionCalls = &clientcore.Queue[*request]{MaxInFlightCount: c.group.MaxInFlight}
			if !c.stream.assignment.IsEventLog {
				c.sessionCalls.AreRelated = eventview.SharesReservation
			}
		}
		c.sessionCalls.Push(c.stream.now, c.stream.newSessionRequest(r), r)
	}
	c.addToBacklog()
}

func (c *client) hasQueuedCalls() bool {
	return c.channelCalls.length > 0 || c.sessionCalls != nil && c.sessionCalls.GetLength() > 0
}

// submitCalls submits the queued calls that the client can send, and ends the attempts that have failed by now. With
// never, it drops all.
func (c *client) submitCalls(now time.Duration) {
	for calls := &c.channelCalls; calls.length > 0 && ((*calls.peek()).hasTimedOut(now) || c.canSend()); {
		if r := calls.pop(); r.hasTimedOut(now) {
			c.retryCall(r)
		} else {
			c.submitCall(r)
		}
	}
	if c.sessionCalls == nil || c.isReplacing && now != never {
		return
	}
	if now == never {
		c.sessionCalls.FailAll(errAbandoned)
	}
	for {
		switch call, isFound := c.sessionCalls.Pop(c.stream.now, c.session); {
		case !isFound:
			return
		case call.Err == nil:
			c.submitCall(call.Value)
		case now == never:
			c.dropCall(call.Value)
		default:
			c.retryCall(call.Value)
		}
	}
}

// getQueueDeadline returns the time at which submitCalls is next due for sessionCalls.
func (c *client) getQueueDeadline() time.Duration {
	if c.sessionCalls == nil || c.isReplacing {
		return never
	}
	return c.sessionCalls.GetNextDeadline(c.session)
}

func (c *client) submitCall(r *request) {
	// The checker follows a client's customers in the order of its requests.
	if r.events[0].Operation.IsHold() && r.eventFlags&^history.EventReusesCustomer == 0 {
		c.assignCustomer(r)
	}
	c.sendRequest(r, r.arrival)
}

func (r *request) hasTimedOut(now time.Duration) bool { return r.deadline != 0 && now >= r.deadline }

// startNextAttempt follows the end of an attempt. It reports false if that was the last one.
func (c *client) startNextAttempt(r *request) bool {
	if int(r.retryCount) == c.stream.assignment.Clients.CallRetryCount {
		return false
	}
	r.deadline = min(r.deadline, c.stream.now) + c.group.callTimeout
	r.retryCount++
	return true
}

// retryCall queues the next attempt of a call, or drops the call.
func (c *client) retryCall(r *request) {
	if r.client = nil; c.startNextAttempt(r) {
		c.queueCall(r)
	} else {
		c.dropCall(r)
	}
}

func (c *client) dropCall(r *request) {
	c.recordDroppedCall(r.scheduled, r.events[0].Operation)
	c.stream.requests.release(r)
}

// abandonAttempt handles the completion of a session's request that an overload has refused, or that has no
// result by its deadline.
func (c *client) abandonAttempt(r *request, completion clientcore.Completion) {
	if completion.Outcome == clientcore.OutcomeNotApplied && !r.hasDuplicate {
		c.retryCall(r)
		return
	}
	s, next := c.stream, c.stream.requests.copyRequest(r)
	next.eventFlags |= history.EventRetried
	s.markScheduled(c, r.scheduled)
	c.retryCall(next)
	if completion.Outcome == clientcore.OutcomeApplied {
		c.recordAbandonedAttempt(r, history.OutcomeAcknowledged, eventview.ViewResults(completion.Results))
		return
	}
	key := attemptKey{c.session, r.sequence}
	r.client, s.abandoned.requests[key] = nil, r
	s.abandoned.byAge.push(abandonedAttempt{key, c, s.now + lateReplyTimeout})
}

// recordAbandonedAttempt records and releases r. Its results reach no caller.
func (c *client) recordAbandonedAttempt(r *request, outcome history.Outcome, results []reservation.Result) {
	r.client = c
	r.eventFlags |= history.EventAbandoned
	c.stream.recordRequest(r, outcome, results)
	c.stream.requests.release(r)
}

// recordLateReply reports whether reply is the first with the results of an abandoned attempt.
func (c *client) recordLateReply(reply wire.ClientReply) bool {
	key := attemptKey{c.session, reply.Sequence}
	r := c.stream.abandoned.requests[key]
	if r == nil || !multibatch.Status(reply.Status).HasResults() {
		return false
	}
	delete(c.stream.abandoned.requests, key)
	if clientcore.VerifyReply(c.session.GetID(), eventview.ViewEventBytes(r.events), reply) {
		c.recordAbandonedAttempt(r, history.OutcomeAcknowledged, eventview.ViewResults(reply.Results))
	} else {
		c.recordAbandonedAttempt(r, history.OutcomeInvalidReply, nil)
	}
	return true
}

// expireAbandonedAttempts stops waiting for the late replies that were due by now.
func (s *stream) expireAbandonedAttempts(now time.Duration) {
	for byAge := &s.abandoned.byAge; byAge.length > 0 && byAge.peek().expiryTime <= now; {
		oldest := byAge.pop()
		if r := s.abandoned.requests[oldest.attemptKey]; r != nil {
			delete(s.abandoned.requests, oldest.attemptKey)
			oldest.client.recordAbandonedAttempt(r, history.OutcomeUnknown, nil)
		}
	}
}
