package simulator

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// clientNode is a client process. It opens a new session whenever its session has finished, and is
// that session's clientcore.Driver.
type clientNode struct {
	process
	group   *clientcore.Group
	session *clientcore.Session
	record  *sessionRecord
	// moveCount is the last clientcore.Statistics.MoveCount of group.
	moveCount uint64
	// observeLatency, if not nil, receives the latency of each applied request.
	observeLatency func(time.Duration)
	tickTimer      timer
	// acknowledgedTag is the highest Request.Tag, a submission time, among the applied requests.
	acknowledgedTag uint64
	// calls is empty without Options.Overloads.
	calls clientcore.Queue[struct{}]
	// omitsTimeouts makes the gateways see a client of release 0.6.
	omitsTimeouts bool
}

func (c *clientNode) start() {
	config := c.parameters.client
	config.Addresses, config.LearnsGateways = c.getGatewayAddresses()[:config.GatewayCount], true
	if actor := c.getActor(); actor != 0 {
		config.Token = []byte{byte(actor)}
	}
	group, err := clientcore.NewGroup(config, c.random.Uint64())
	requireNoError(err, "start "+c.name)
	c.group, c.isRunning = group, true
	c.omitsTimeouts = c.parameters.isOverloaded && c.random.IntN(4) == 0
	c.openSession()
}

func (c *clientNode) openSession() {
	var secret [multibatch.SecretSize]byte
	binary.LittleEndian.PutUint64(secret[:], c.random.Uint64())
	gatewayIndex := c.random.IntN(c.parameters.client.GatewayCount)
	c.session, c.record = c.group.NewSession(c, secret, gatewayIndex), &sessionRecord{actor: c.getActor()}
	if c.drawChance(c.parameters.standbyProbability) {
		c.session.EnableStandby()
	}
	c.session.Start(c.now)
	c.setTickTimer()
}

// setTickTimer follows each event of the session.
func (c *clientNode) setTickTimer() {
	c.submitQueuedCalls()
	deadline := min(c.session.GetNextDeadline(), c.calls.GetNextDeadline(c.session))
	if deadline != clientcore.NoDeadline {
		c.tickTimer.setDeadline(&c.process, deadline, c.tick)
	}
}

func (c *clientNode) tick() {
	c.session.Tick(c.now)
	c.setTickTimer()
}

// submit sends events unless the session's window is full or the session is ending.
func (c *clientNode) submit(events []byte, deadline time.Duration) {
	if c.session.CanSubmit() {
		c.submitRequest(clientcore.Request{Events: events, Tag: uint64(c.now), Deadline: deadline})
		c.setTickTimer()
	}
}

func (c *clientNode) submitRequest(request clientcore.Request) {
	c.record.requests = append(c.record.requests, &requestRecord{events: request.Events})
	_, err := c.session.Submit(c.now, request)
	requireNoError(err, "submit a request")
}

// OnComplete implements clientcore.Driver.
func (c *clientNode) OnComplete(completion clientcore.Completion) {
	if c.trace != nil {
		c.tracef("%s completes request %#x/%d with outcome %d, error %v", c.name, c.record.id, completion.Sequence,
			completion.Outcome, completion.Err)
	}
	if errors.Is(completion.Err, clientcore.ErrInvalidReply) {
		failf("P3: %s: %v", c.name, completion.Err)
	}
	c.oracle.history.checkCompletion(c.record, &completion)
	if errors.Is(completion.Err, wire.ErrOverloaded) {
		c.counters[CounterShedRequest]++
	}
	if completion.Outcome == clientcore.OutcomeApplied {
		if c.observeLatency != nil {
			c.observeLatency(c.now - time.Duration(completion.Tag))
		}
		c.acknowledgedTag = max(c.acknowledgedTag, completion.Tag)
		c.workload.ObserveResults(completion.Events, c.record.requests[completion.Sequence-1].results)
	}
}

// OnExtraReply implements clientcore.Driver.
func (c *clientNode) OnExtraReply(reply wire.ClientReply) {
	if multibatch.Status(reply.Status).HasResults() {
		c.record.checkResults(reply.Sequence, reply.Results)
	}
}

// OnStateChange implements clientcore.Driver.
func (c *clientNode) OnStateChange(state clientcore.State, reason error) {
	c.tracef("%s has state %d with gateway-%d: %v", c.name, state, c.session.GetGatewayIndex(), reason)
	switch {
	case errors.Is(reason, wire.ErrClientFrame):
		failf("%s leaves its gateway: %v", c.name, reason)
	case state == clientcore.StateReady:
		c.getOracle(c.group.GetHistoryID()).history.registerSession(c.record, c.session.GetID())
	case state != clientcore.StateFinished:
	case reason == nil || errors.Is(reason, clientcore.ErrClosed) || errors.Is(reason, clientcore.ErrSessionExpired):
		c.post(0, c.openSession)
	default:
		failf("the session of %s ends: %v", c.name, reason)
	}
}

// runWorkload acts at random intervals for as long as faults are injected.
func (c *clientNode) runWorkload() {
	if !c.isInjecting {
		return
	}
	c.post(c.drawDelay(c.parameters.meanRequestInterval), c.runWorkload)
	defer c.setTickTimer()
	switch percentile := c.random.IntN(100); {
	case percentile < 4 && c.parameters.isOverloaded && c.random.IntN(10) > 0: // Sessions last long enough to queue.
	case percentile < 1:
		c.session.Close(c.now)
	case percentile < 2 && c.parameters.hasExpiringSessions:
		c.session.Abort()
	case percentile < 4:
		c.session.ResetConnection(c.now)
	case percentile < 8:
		c.sendDuplicate()
	case percentile < 14:
		c.submitKeyedRequest()
	case percentile >= 92:
		c.submitKeylessRequest()
	case percentile < 18:
		for range c.random.IntN(c.parameters.maxBurstCount) {
			c.submitRandomRequest()
		}
	default:
		c.submitRandomRequest()
	}
}

func (c *clientNode) submitRandomRequest() {
	var deadline time.Duration
	if c.drawChance(c.parameters.deadlineProbability) {
		deadline = c.now + 1 + c.drawDelay(drawOneOf(c.random, time.Millisecond, 100*time.Millisecond))
	}
	if len(c.record.requests) == 0 && c.setupEvents != nil {
		c.submit(c.setupEvents, deadline)
	} else if c.parameters.isOverloaded {
		c.queueRandomCall()
	} else {
		c.submit(c.workload.GenerateRequest(), deadline)
	}
}

func (c *clientNode) sendDuplicate() {
	requests := c.record.requests
	index := len(requests) - 1 - c.random.IntN(4)
	if index >= 0 && requests[index].outcome != clientcore.OutcomeNotApplied {
		c.session.SendDuplicate(uint64(index)+1, requests[index].events)
	}
}
