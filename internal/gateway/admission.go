package gateway

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// pauseReason is a set of reasons for which a client's frames are not handled.
type pauseReason uint8

const (
	pauseScheduler pauseReason = 1 << iota // the client is a waiter
	pauseInFlightLimit
	pauseWriteBlocked
	pauseDraining
	pauseLogFull  // the connection is closed after the replies to its admitted requests
	pauseRefusals // see maxRefusalCount
)

// evictionAgeDivisor gives the fraction of HelloTimeout for which a new connection is protected
// from eviction, so that a burst of connections cannot evict every handshake before it completes.
// By default that exceeds a client's connect timeout (journal/144-handshake-overload.md).
const evictionAgeDivisor = 3

// admitFrame reports whether frame may be handled now. Otherwise it pauses the client.
func (g *Gateway) admitFrame(client *Client, frame wire.ClientFrame) bool {
	if client.turn.reservedCost > 0 {
		g.scheduler.releaseReservation(client)
	}
	switch {
	case client.pauseReasons != 0:
	case frame.GetType() == wire.ClientFrameRequest && g.uplink.isLogFull.Load():
		g.pauseClient(client, pauseLogFull)
		g.closeIfDrained(client)
	case client.link.IsWriteBlocked():
		g.pauseClient(client, pauseWriteBlocked)
	case int(client.inFlightCount) >= g.options.MaxClientInFlightCount,
		int(client.inFlightWeight) >= g.options.MaxInFlightWeight:
		g.pauseClient(client, pauseInFlightLimit)
	default:
		return g.scheduleFrame(client, frame)
	}
	return false
}

// scheduleFrame reports whether frame needs no further turn. Otherwise the client becomes a waiter. Frames other than
// valid requests have no cost, and wait only for room in the queue.
func (g *Gateway) scheduleFrame(client *Client, frame wire.ClientFrame) bool {
	if client.nextCharge.cost == 0 && frame.GetType() == wire.ClientFrameRequest && client.state == clientReady {
		if g.classifyRequest(client, frame); g.frameRefusal != nil {
			return true
		}
	}
	s, turn, charge := &g.scheduler, &client.turn, client.nextCharge
	isUrgent := func() bool {
		return charge.cost == 0 || g.isUrgent(frame[wire.ClientRequestHeaderSize:]) ||
			g.precedesUrgentRequest(client.backlog)
	}
	// The bound covers a request, and the one event that a hello or a ping may add.
	size := max(len(frame), multibatch.EventSize+multibatch.BatchEntrySize) + multibatch.PackHeaderSize
	switch {
	case !g.hasQueueRoom(size), charge.cost > 0 && g.holdIfStalled(frame.GetPriority()):
	case turn.remainingCost >= max(charge.cost, 1) && turn.remainingSize > 0 && turn.pollCount == s.pollCount &&
		(!turn.isUrgent || isUrgent()):
		turn.remainingCost -= charge.cost
		turn.remainingSize -= int32(size)
		return true
	case !s.isQueueFull && (charge.cost == 0 || s.canAdmit(client.share, charge.lane)):
		turn.remainingCost, turn.wait = 0, 0
		return true
	}
	turn.remainingCost, turn.remainingSize = 0, int32(size)
	g.pauseClient(client, pauseScheduler)
	g.addClientWaiter(client, isUrgent())
	g.statistics.PauseCount++
	return false
}

// addClientWaiter replaces the waiter that client may have.
func (g *Gateway) addClientWaiter(client *Client, isUrgent bool) {
	client.waitNumber++
	client.isUrgentWaiter = isUrgent
	g.scheduler.addWaiter(client.share, client.nextCharge.lane,
		waiter{client: client, startTime: g.now, deficit: client.nextCharge.cost, number: client.waitNumber}, isUrgent)
}

// classifyRequest sets client.nextCharge or g.frameRefusal, unless frame is malformed.
func (g *Gateway) classifyRequest(client *Client, frame wire.ClientFrame) {
	request, err := wire.ParseClientRequest(frame)
	if err != nil {
		return // handleRequest reports it.
	}
	policy := client.principal.GetPolicy()
	client.share.weight = int64(policy.GetWeight())
	if refusal := g.findRefusal(client, policy, &request); refusal != nil {
		g.frameRefusal = refusal
		return
	}
	cost := g.computeRequestWeight(request.Events, client.isPrivileged) + requestBaseCost
	pipelineCost := client.inFlightWeight + client.inFlightCount*requestBaseCost + cost
	// A steady light client has as many requests in flight, or unread, as it sends in the latency of the gateway.
	var latency time.Duration
	if pipelineCost > maxLightPipelineCost && client.inFlightCount > 0 && g.now >= client.bulkEndTime {
		latency = g.getRecentLatency() + client.turn.wait
	}
	debtEndTime, isLight := chargeFlow(client.debtEndTime, g.now, latency, cost)
	client.debtEndTime, client.nextCharge = debtEndTime, charge{cost: cost, lane: laneBulk}
	hasBulkTurn := client.turn.isBulk && client.turn.remainingCost > 0 && client.turn.pollCount == g.scheduler.pollCount
	hasShortPipeline := time.Duration(pipelineCost-maxLightPipelineCost)*lightCostInterval <= latency
	if isLight && !hasBulkTurn && (client.inFlightCount == 0 || hasShortPipeline) {
		client.nextCharge.lane, client.nextCharge.isSerial = laneLight, client.inFlightCount == 0
	}
}

func (g *Gateway) hasQueueRoom(size int) bool {
	queueSize := g.getQueueSize()
	return queueSize == 0 || queueSize+size <= g.options.MaxQueueSize
}

// pauseClient keeps reading a client that only waits for its turn.
func (g *Gateway) pauseClient(client *Client, reason pauseReason) {
	if client.pauseReasons == 0 {
		g.pausedCount++
	}
	client.pauseReasons |= reason
	client.updateReading()
}

func (g *Gateway) resumeClient(client *Client, reason pauseReason) {
	if client.pauseReasons&reason == 0 || client.state == clientClosed {
		return
	}
	client.pauseReasons &^= reason
	if client.pauseReasons == 0 {
		g.pausedCount--
		client.hasUnreadInput = client.hasUnreadInput && client.backlog != nil
		g.scheduleBacklog(client)
	}
	client.updateReading()
}

func (c *Client) setUnreadInput(hasUnreadInput bool) {
	c.hasUnreadInput = hasUnreadInput
	c.updateReading()
}

func (c *Client) updateReading() {
	shouldPause := c.hasUnreadInput || c.pauseReasons&^pauseScheduler != 0
	switch {
	case shouldPause == c.isLinkPaused, c.state == clientClosed:
	case shouldPause:
		c.partialFrameTime = 0
		c.link.PauseReading()
	default:
		c.link.ResumeReading()
	}
	c.isLinkPaused = shouldPause
}

// HandleClientDrain reports that the client's link is no longer write-blocked.
func (g *Gateway) HandleClientDrain(client *Client) {
	client.blockedTime = 0
	g.resumeClient(client, pauseWriteBlocked)
}

// trackUnauthenticated counts a new connection. Beyond the limit it closes the oldest connection
// without a hello or, if that one is recent too, the new one.
func (g *Gateway) trackUnauthenticated(client *Client) {
	g.unauthenticatedCount++
	g.unauthenticated.Push(client)
	hasMovedOn := func(client *Client) bool { return client.state != clientAwaitingHello }
	for hasMovedOn(g.unauthenticated.GetItems()[0]) {
		g.unauthenticated.Pop()
	}
	if g.unauthenticated.GetLength() > 2*g.options.MaxUnauthenticatedCount {
		g.unauthenticated.RemoveIf(hasMovedOn)
	}
	if g.unauthenticatedCount <= g.options.MaxUnauthenticatedCount {
		return
	}
	if oldest := g.unauthenticated.GetItems()[0]; g.now-oldest.frameTime >= g.options.HelloTimeout/evictionAgeDivisor {
		client = oldest
	}
	g.failClient(client, wire.ClientErrorTooManyConnections,
		fmt.Sprintf("more than %d connections have not sent a hello", g.options.MaxUnauthenticatedCount))
}
