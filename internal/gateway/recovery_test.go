package gateway

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	// modelCapacity is in requests per second.
	modelCapacity    = 10_000
	modelCallerCount = 250
	modelRetryCount  = 2
)

// callModel offers calls with a timeout and retries to a loadModel, at a rate that does not depend on their results.
type callModel struct {
	*loadModel
	random   *rand.Rand
	callers  []modelCaller
	now      time.Duration
	timeout  time.Duration
	rate     int
	nextTime time.Duration
	calls    []*modelCall
	// confirmRate of the calls per second are confirms.
	confirmRate int
}

type modelCall struct {
	event                    reservation.Event
	startTime                time.Duration
	deadline, latency        time.Duration
	retryCount               int
	hasEnded, isAcknowledged bool
}

type modelCaller interface {
	startAttempt(call *modelCall)
	exchangeFrames()
}

func newCallModel(t *testing.T, timeout time.Duration, newCaller func(*callModel) modelCaller) *callModel {
	m := &callModel{loadModel: newLoadModel(t, 1, Options{}), random: rand.New(rand.NewPCG(1, 1)), timeout: timeout}
	m.requestDuration, m.reportsSync, m.reportsExecution = time.Second/modelCapacity, true, true
	m.now, m.nextTime, m.confirmRate = m.gateways[0].now, m.gateways[0].now, modelCapacity/10
	for range modelCallerCount {
		m.callers = append(m.callers, newCaller(m))
	}
	m.runCallers = func(now time.Duration) {
		for m.now = now; m.nextTime <= now; m.nextTime += time.Second / time.Duration(m.rate) {
			m.startCall()
		}
		for _, caller := range m.callers {
			caller.exchangeFrames()
		}
	}
	return m
}

// startCall keeps the confirms at 10% of the capacity, since only successful holds cause them.
func (m *callModel) startCall() {
	call := &modelCall{event: holdEvent, startTime: m.now, deadline: m.now + m.timeout}
	if m.random.IntN(m.rate) < m.confirmRate {
		call.event = confirmEvent
	} else if m.random.IntN(4) == 0 {
		call.event = lookupEvent
	}
	binary.LittleEndian.PutUint64(call.event.ReservationID[:], uint64(len(m.calls)+1))
	m.calls = append(m.calls, call)
	m.callers[m.random.IntN(len(m.callers))].startAttempt(call)
}

func (m *callModel) endAttempt(caller modelCaller, call *modelCall, isAcknowledged bool) {
	call.isAcknowledged, call.latency = isAcknowledged, m.now-call.startTime
	if call.hasEnded = isAcknowledged || call.retryCount == modelRetryCount; !call.hasEnded {
		call.retryCount, call.deadline = call.retryCount+1, m.now+m.timeout
		caller.startAttempt(call)
	}
}

// offerLoad returns the calls that it has started.
func (m *callModel) offerLoad(capacityPercent int, duration time.Duration) []*modelCall {
	firstIndex := len(m.calls)
	m.rate = modelCapacity * capacityPercent / 100
	m.runLoad(duration)
	return m.calls[firstIndex:]
}

// requireRecovery checks the calls that start 2 to 3 s after now.
func (m *callModel) requireRecovery(t *testing.T, minFraction float64) {
	t.Helper()
	m.offerLoad(60, 2*time.Second)
	calls := m.offerLoad(60, time.Second)
	for slices.ContainsFunc(calls, func(call *modelCall) bool { return !call.hasEnded }) {
		m.offerLoad(60, 100*time.Millisecond)
	}
	requireWithin(t, "the acknowledged holds", getAcknowledgedFraction(calls, reservation.OperationHold),
		minFraction, 1)
	requireWithin(t, "the acknowledged lookups", getAcknowledgedFraction(calls, reservation.OperationLookup),
		minFraction, 1)
}

func getAcknowledgedFraction(calls []*modelCall, operation reservation.Operation) float64 {
	var count, acknowledgedCount float64
	for _, call := range calls {
		if call.event.Operation == operation {
			count++
			if call.isAcknowledged {
				acknowledgedCount++
			}
		}
	}
	return acknowledgedCount / count
}

// coreCaller is the client of this release.
type coreCaller struct {
	model      *callModel
	client     *testClient
	connection *clientcore.Connection
	session    *clientcore.Session
	queue      clientcore.Queue[*modelCall]
	pending    map[uint64]*modelCall
}

type coreLink struct{ client *testClient }

func (l coreLink) Send(frame []byte) { l.client.send(frame) }
func (coreLink) Close()              { panic("the session closes its connection") }

func (c *coreCaller) Dial(connection *clientcore.Connection) clientcore.Link {
	c.connection = connection
	return coreLink{c.client}
}
func (*coreCaller) OnActivate(clientcore.Link)            {}
func (*coreCaller) OnExtraReply(wire.ClientReply)         {}
func (*coreCaller) OnStateChange(clientcore.State, error) {}
func (c *coreCaller) OnComplete(completion clientcore.Completion) {
	c.model.endAttempt(c, c.pending[completion.Sequence], completion.Err == nil)
	delete(c.pending, completion.Sequence)
}

func newCoreCaller(m *callModel) modelCaller {
	h := m.gateways[0]
	c := &coreCaller{model: m, client: h.addClient(), pending: map[uint64]*modelCall{}}
	c.queue.AreRelated = eventview.SharesReservation
	group, err := clientcore.NewGroup(clientcore.Config{GatewayCount: 1}, m.random.Uint64())
	require.NoError(h.t, err)
	c.session = group.NewSession(c, [16]byte{byte(len(h.clients))}, 0)
	c.session.Start(h.now)
	c.connection.OnConnected(h.now)
	h.answerAllPacks(0)
	return c
}

func (c *coreCaller) startAttempt(call *modelCall) {
	events := []reservation.Event{call.event}
	c.queue.Push(c.model.now, clientcore.Request{
		Events: eventview.ViewEventBytes(events), Deadline: call.deadline, Priority: admission.GetPriority(events),
	}, call)
}

func (c *coreCaller) exchangeFrames() {
	now := c.model.now
	for _, frame := range c.client.frames {
		c.connection.Receive(now, frame)
	}
	c.client.frames = nil
	if now >= c.session.GetNextDeadline() {
		c.session.Tick(now)
	}
	for call, isFound := c.queue.Pop(now, c.session); isFound; call, isFound = c.queue.Pop(now, c.session) {
		if call.Err != nil {
			c.model.endAttempt(c, call.Value, false)
			continue
		}
		sequence, err := c.session.Submit(now, call.Request)
		require.NoError(c.model.gateways[0].t, err)
		c.pending[sequence] = call.Value
	}
}

// releasedCaller is the client of release 0.6, which sends no timeout and frees the slot of an abandoned request.
type releasedCaller struct {
	model  *callModel
	client *testClient
	// window ends with the last sequence, and has nil for each ended request.
	window, queue []*modelCall
}

func newReleasedCaller(m *callModel) modelCaller {
	return &releasedCaller{model: m, client: m.gateways[0].openSession("")}
}

func (c *releasedCaller) startAttempt(call *modelCall) { c.queue = append(c.queue, call) }

func (c *releasedCaller) getLowest() uint64 { return c.client.lastSequence + 1 - uint64(len(c.window)) }

func (c *releasedCaller) exchangeFrames() {
	m := c.model
	for _, frame := range c.client.frames {
		if frame.GetType() != wire.ClientFrameReply {
			continue
		}
		reply, _ := wire.ParseClientReply(frame)
		if reply.Sequence >= c.getLowest() && multibatch.Status(reply.Status).HasResults() {
			slot := &c.window[reply.Sequence-c.getLowest()]
			m.endAttempt(c, *slot, true)
			*slot = nil
		}
	}
	c.client.frames = nil
	for ; len(c.window) > 0 && (c.window[0] == nil || c.window[0].deadline <= m.now); c.window = c.window[1:] {
		if c.window[0] != nil {
			m.endAttempt(c, c.window[0], false)
		}
	}
	for ; len(c.queue) > 0 && len(c.window) < wire.ClientMaxInFlight; c.queue = c.queue[1:] {
		if call := c.queue[0]; call.deadline <= m.now {
			m.endAttempt(c, call, false)
		} else {
			c.window = append(c.window, call)
			c.client.lastSequence++
			c.client.send(wire.AppendClientRequest(nil, wire.ClientRequest{
				Sequence: c.client.lastSequence, LowestUnanswered: c.getLowest(),
				Events: eventview.ViewEventBytes([]reservation.Event{call.event}),
			}))
		}
	}
}

func TestCallsSucceedAgainAfterAnOverloadAndAStall(t *testing.T) {
	for _, client := range []struct {
		name        string
		newCaller   func(*callModel) modelCaller
		minFraction float64
	}{
		{"current", newCoreCaller, 1},
		// No refusal ends the calls of this client, so their retries compete with new calls for three timeouts.
		{"0.6", newReleasedCaller, 0.9},
	} {
		for _, timeout := range []time.Duration{250 * time.Millisecond, time.Second, 3 * time.Second} {
			t.Run(fmt.Sprint(client.name, "/", timeout), func(t *testing.T) {
				t.Parallel()
				m := newCallModel(t, timeout, client.newCaller)
				m.offerLoad(60, time.Second/2)
				m.offerLoad(250, 4*time.Second)
				m.requireRecovery(t, client.minFraction)
				m.executionEndTime = m.now + 3*time.Second
				m.offerLoad(60, 3*time.Second)
				m.requireRecovery(t, client.minFraction)
			})
		}
	}
}

func TestOverloadServesConfirmsFirstAndLookupsLast(t *testing.T) {
	m := newCallModel(t, time.Second, newCoreCaller)
	m.offerLoad(60, time.Second/2)
	m.offerLoad(300, 2*time.Second)
	calls := m.offerLoad(300, 2*time.Second)
	requireEqual(t, "IsOverloaded", m.gateways[0].gateway.GetStatistics().IsOverloaded, true)
	m.offerLoad(300, time.Second)
	var maxConfirmLatency, maxRefusalLatency time.Duration
	for _, call := range calls {
		if call.event.Operation == reservation.OperationConfirm {
			maxConfirmLatency = max(maxConfirmLatency, call.latency)
		} else if !call.isAcknowledged {
			maxRefusalLatency = max(maxRefusalLatency, call.latency/(modelRetryCount+1))
		}
	}
	requireWithin(t, "the longest latency of a confirm", maxConfirmLatency, 0, 150*time.Millisecond)
	requireWithin(t, "the longest time until a refusal", maxRefusalLatency, 0, m.timeout/2)
	requireEqual(t, "the acknowledged confirms", getAcknowledgedFraction(calls, reservation.OperationConfirm), 1)
	holdFraction := getAcknowledgedFraction(calls, reservation.OperationHold)
	requireWithin(t, "the acknowledged holds", holdFraction, 0.35, 1)
	requireWithin(t, "the acknowledged lookups", getAcknowledgedFraction(calls, reservation.OperationLookup), 0,
		holdFraction/2)
}
