package generator

import (
	"errors"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const maxDuplicateDelay = 50 * time.Millisecond

// channel carries the requests of a client that has no clientcore.Session. It ends each with client.completeRequest.
type channel interface {
	canSubmit() bool
	submitRequest(r *request)
	// abandonRequest ends a submitted request with an unknown outcome.
	abandonRequest(r *request)
	resetConnection()
	// getCallDeadline returns the time at which handleCallTimeout is due, or never.
	getCallDeadline() time.Duration
	handleCallTimeout()
}

// client is one simulated application server. This file handles its requests; connection.go
// handles its session, and link.go its sockets.
type client struct {
	stream *stream
	group  *group
	// A client that has started has either a session or a channel.
	session *clientcore.Session
	channel channel
	// conn is the socket of the session's active connection, or nil.
	conn         *eventloop.Conn
	activeEvents *clientcore.Connection
	// links has room for the active connection, the standby and the candidate.
	links [3]link
	// timerDeadline is the deadline of the client's valid entry in stream.timers, or never.
	timerDeadline time.Duration
	// spareDeadline is that of an entry that an earlier one has replaced, or never. An idle client
	// returns to it; a new entry after each request would grow the heap by megabytes per second.
	spareDeadline       time.Duration
	highestSentSequence uint64
	// lastArrivalTime is stream.now of the last iteration in which an arrival made the client send.
	lastArrivalTime time.Duration
	// misbehavior is nil for a normal client.
	misbehavior *misbehavior

	// index is the client's number in the whole workload.
	index, localIndex   uint32
	lastOrdinal         uint32
	isInBacklog         bool
	isReplacing         bool
	hasBeenReady        bool
	isSetUp             bool
	standbyAttemptCount uint8
	// With a customer limit, customerID is zero and lastCustomerID is the customer of the last hold.
	customerID, lastCustomerID reservation.ID

	lastRequest *request
	queue       arrivalQueue
	// With a call timeout, one of these replaces queue. sessionCalls is the queue of the public client, or nil.
	sessionCalls *clientcore.Queue[*request]
	channelCalls queue[*request]
	holds        queue[hold]
	// dueOrders wait for a request that their checkout can replace.
	dueOrders queue[orderHandle]
	// recentReplies is indexed by sequence modulo its length.
	recentReplies []replyDigest
}

// replyDigest identifies the first reply to a request.
type replyDigest struct {
	sequence, resultsHash uint32
}

func (c *client) initialize(s *stream, g *group, index, localIndex uint32) {
	*c = client{
		stream: s, group: g, localIndex: localIndex, timerDeadline: never, spareDeadline: never,
		queue: arrivalQueue{segments: &s.arrivalSegments},
		index: index,
	}
	if s.assignment.Layout.CustomerLimit == 0 {
		s.idRandom.Fill(c.customerID[:])
	}
	if g.expectsReplies && !g.usesHTTP {
		// The cluster caches a reply only until the client has sent a request that acknowledges it,
		// so a second reply with results is at most about two windows old.
		c.recentReplies = make([]replyDigest, 2<<bits.Len(uint(g.MaxInFlight-1)))
	}
	if !g.isNormal {
		c.misbehavior = &misbehavior{}
	}
}

func (c *client) hasStarted() bool { return c.session != nil || c.channel != nil }

// scheduleRequest sends a new request or queues it. A client that has not started yet has none.
func (c *client) scheduleRequest(scheduled time.Duration) {
	if c.hasStarted() {
		c.scheduleArrival(scheduled, 0)
	}
}

func (c *client) scheduleArrival(scheduled time.Duration, content orderHandle) {
	s := c.stream
	s.markScheduled(c, scheduled)
	next := arrival{scheduled, uint32(min((s.now - scheduled).Microseconds(), math.MaxUint32)), content}
	switch {
	case c.group.callTimeout != 0:
		c.startCall(next)
	case s.now-scheduled > s.queueTimeout+timerResolution: // The generator itself is too late.
		c.dropRequest(next)
	case c.queue.length == 0 && c.canSend():
		c.countSender()
		c.sendRequest(c.buildRequest(next), next)
		c.armTimer()
	default: // Whatever lets the client send again calls continueSending.
		c.queue.push(next)
		c.addToBacklog()
	}
}

// countSender follows an arrival that makes the client send.
func (c *client) countSender() {
	if s := c.stream; c.lastArrivalTime != s.now && s.packer == nil {
		c.lastArrivalTime = s.now
		s.run.senderCount++
	}
}

func (c *client) hasQueuedRequests() bool { return c.queue.length > 0 || c.hasQueuedCalls() }

func (c *client) addToBacklog() {
	if !c.isInBacklog {
		c.isInBacklog = true
		c.stream.backlog = append(c.stream.backlog, c)
	}
}

func (c *client) dropRequest(dropped arrival) {
	c.recordDroppedCall(dropped.scheduled, 0)
	if dropped.order != 0 {
		c.stream.orders.removeOrder(dropped.order)
	}
}

func (c *client) recordDroppedCall(scheduled time.Duration, operation reservation.Operation) {
	c.stream.addIncident(history.NewDroppedIncident(scheduled, c.index, operation))
	c.stream.markRecorded(c, scheduled)
}

// expireQueuedRequests ends the requests that have waited for too long by now.
func (c *client) expireQueuedRequests(now time.Duration) {
	if c.group.callTimeout != 0 {
		c.submitCalls(now)
		c.armTimer()
		return
	}
	for c.queue.length > 0 && c.queue.peek().scheduled < now-c.stream.queueTimeout {
		c.dropRequest(c.queue.pop())
	}
}

func (c *client) hasSendCapacity() bool {
	if c.channel != nil {
		return c.channel.canSubmit()
	}
	if c.session.GetState() != clientcore.StateReady {
		return false
	}
	if !c.group.expectsReplies {
		return !c.conn.IsWriteBlocked()
	}
	return c.session.GetPendingCount() < c.group.MaxInFlight && c.session.CanSubmit()
}

func (c *client) canSend() bool { return !c.isReplacing && c.hasSendCapacity() }

// continueSending runs after anything that can change the state of the session.
func (c *client) continueSending() {
	if c.stream.isFinished {
		return
	}
	c.continueSetup()
	if c.isReplacing {
		c.continueSessionReplacement()
	}
	if c.hasQueuedRequests() {
		c.expireQueuedRequests(c.stream.now)
		for c.queue.length > 0 && c.canSend() {
			next := c.queue.pop()
			c.sendRequest(c.buildRequest(next), next)
		}
	}
	c.armTimer()
}

func (c *client) sendRequest(r *request, scheduled arrival) {
	s := c.stream
	c.lastOrdinal++
	r.arrival, r.client, r.sent, r.ordinal = scheduled, c, s.now, c.lastOrdinal
	if !c.group.expectsReplies {
		c.completeRequest(r, c.writeUnansweredRequest(r), nil)
		return
	}
	if c.channel != nil {
		c.channel.submitRequest(r)
		return
	}
	r.next = nil
	if c.session.GetPendingCount() > 0 {
		c.lastRequest.next = r
	}
	c.lastRequest = r
	var err error
	r.sequence, err = c.session.Submit(s.now, s.newSessionRequest(r))
	if err != nil {
		panic("load generator submitted a request that its session refuses: " + err.Error())
	}
	if fraction := s.run.traffic.DuplicateRequestFraction; fraction > 0 && s.random.DrawBool(fraction) {
		r.hasDuplicate = true
		c.scheduleDuplicate(r)
	}
}

func (c *client) scheduleDuplicate(r *request) {
	session, sequence, events := c.session, r.sequence, slices.Clone(eventview.ViewEventBytes(r.events))
	delay := time.Duration(c.stream.random.DrawIndex(uint32(maxDuplicateDelay)))
	c.stream.scheduleAfter(delay, func() { session.SendDuplicate(sequence, events) })
}

// OnComplete implements clientcore.Driver.
func (c *client) OnComplete(completion clientcore.Completion) {
	s := c.stream
	r := s.requests.all[completion.Tag]
	if next := r.next; next != nil { // The replies of a pipelining client arrive together, in order.
		prefetch.LoadSlice(next.events)
		prefetch.LoadValue(next.next)
	}
	if completion.Outcome == clientcore.OutcomeApplied {
		*c.getReplyDigest(completion.Sequence) = newReplyDigest(completion.Sequence, completion.Results)
	}
	switch {
	case errors.Is(completion.Err, clientcore.ErrInvalidReply):
		c.completeRequest(r, history.OutcomeInvalidReply, nil)
	case errors.Is(completion.Err, clientcore.ErrDeadline), errors.Is(completion.Err, wire.ErrOverloaded),
		completion.Err == nil && r.hasTimedOut(s.now):
		c.abandonAttempt(r, completion)
	case completion.Outcome == clientcore.OutcomeApplied:
		c.completeRequest(r, history.OutcomeAcknowledged, eventview.ViewResults(completion.Results))
	default:
		// A duplicate timer may still transmit a request that the session reports as not applied.
		c.completeRequest(r, history.OutcomeUnknown, nil)
	}
}

// completeRequest records and releases r. results is nil unless it is acknowledged.
func (c *client) completeRequest(r *request, outcome history.Outcome, results []reservation.Result) {
	if outcome == history.OutcomeAcknowledged {
		c.handleResults(r, results)
	} else {
		c.stream.recordRequest(r, outcome, nil)
	}
	c.stream.requests.release(r)
}

func (c *client) handleResults(r *request, results []reservation.Result) {
	records := c.stream.recordRequest(r, history.OutcomeAcknowledged, results)
	switch {
	case c.stream.assignment.IsEventLog:
	case r.order.checkout != nil:
		c.continueOrder(r, records)
	case r.events[0].Operation.IsHold():
		c.addHolds(r.events, records)
	}
}

func (s *stream) isSuccessful(record history.Event) bool {
	isValid := record.Flags&history.EventInvalid == 0
	return isValid && (record.Status == reservation.StatusOK || record.IsRepetition() || s.assignment.IsNullServer)
}

func (c *client) addHolds(events []reservation.Event, records []history.Event) {
	for index, record := range records {
		if c.stream.isSuccessful(record) {
			for offset := range uint32(events[index].Quantity) {
				c.holds.push(newHold(&events[index], record.Seat+offset))
			}
		}
	}
}

func newReplyDigest(sequence uint64, results []byte) replyDigest {
	return replyDigest{uint32(sequence), uint32(xxh3.Hash(results))}
}

func (c *client) getReplyDigest(sequence uint64) *replyDigest {
	return &c.recentReplies[sequence&uint64(len(c.recentReplies)-1)]
}

// OnExtraReply implements clientcore.Driver. It compares a second reply with the first.
func (c *client) OnExtraReply(reply wire.ClientReply) {
	if !c.group.expectsReplies || c.recordLateReply(reply) {
		return
	}
	status, first := multibatch.Status(reply.Status), *c.getReplyDigest(reply.Sequence)
	switch {
	case status == multibatch.StatusConflict:
		c.stream.recordIncident(c, history.IncidentDifferentReply, c.stream.now)
	case !status.HasResults() || first.sequence != uint32(reply.Sequence):
	case first == newReplyDigest(reply.Sequence, reply.Results):
		c.stream.recordIncident(c, history.IncidentIdenticalReply, c.stream.now)
	default:
		c.stream.recordIncident(c, history.IncidentDifferentReply, c.stream.now)
	}
}

func (c *client) startSessionReplacement() {
	if c.session == nil {
		c.resetConnection()
		return
	}
	c.isReplacing = true
	c.continueSending()
}

// continueSessionReplacement releases the client's holds, waits for the replies and then opens a
// new session. Scheduled requests queue meanwhile.
func (c *client) continueSessionReplacement() {
	s := c.stream
	for c.holds.length > 0 && c.hasSendCapacity() && s.run.done != nil {
		eventCount := min(int(c.holds.length), workload.MaxEventsPerRequest)
		s.markScheduled(c, s.now)
		c.sendRequest(c.buildHoldConsumingRequest(reservation.OperationRelease, eventCount, 0),
			arrival{scheduled: s.now})
	}
	if c.session.GetState() == clientcore.StateReady && c.session.GetPendingCount() == 0 {
		c.isReplacing = false
		c.session.Abort()
		c.openSession()
	}
}
