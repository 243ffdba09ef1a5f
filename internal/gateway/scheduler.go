package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The scheduler gives each credential a share of three lanes, and bounds the cost that each lane has in flight by the
// costWindow times the credential's weight. All requests have the same latency, so busy credentials get throughput in
// proportion to their weights, and the others never wait. The connections of a full lane take turns.

type laneIndex uint8

const (
	laneLight laneIndex = iota // light clients
	laneLightSubmissions
	laneBulk
	laneCount
)

const (
	// minLightWindowCost keeps a slow disk or link, which shrinks the window, from delaying light clients further.
	minLightWindowCost = 1 << 18
	// serialCostFactor times share.meanSerialCost is the least limit of laneBulk. Light clients alone can hold
	// the window at its minimum, and would then starve the other connections of their credential.
	serialCostFactor = 2
	// serialCostSmoothing is the reciprocal of a sample's weight in share.meanSerialCost.
	serialCostSmoothing = 8
	// bulkTurnCost ends a turn in laneBulk, unless Options.FairShareSize does. Other turns are shorter.
	bulkTurnCost     = 2048
	lightTurnDivisor = bulkTurnCost / maxLightPipelineCost
	// exclusiveTurnCost replaces bulkTurnCost while costWindow.isExclusive. It covers the window of a session, which
	// then costs one read and one write.
	exclusiveTurnCost = 4 * bulkTurnCost
	// maxSkippedTurnCount bounds the work of the scheduler for one expensive request.
	maxSkippedTurnCount = 16
	// maxUrgentTurnCount is the number of consecutive urgent turns after which another request gets one.
	maxUrgentTurnCount = 3
)

// charge is what a request adds to its share while it is in flight. It is zero for other batches.
type charge struct {
	cost int32
	lane laneIndex
	// isSerial says that the request is in laneLight, and that its connection had no other one in flight.
	isSerial bool
}

// waiter is a paused client or a submission.
type waiter struct {
	client     *Client
	submission *submission
	startTime  time.Duration
	// deficit is the cost of the next request, less bulkTurnCost for each turn that the waiter has skipped.
	deficit int32
	// number is the Client.waitNumber of this entry.
	number uint32
}

// isStale reports whether the client has closed, or has ended the wait of this entry.
func (w *waiter) isStale() bool {
	return w.client != nil && (w.client.state == clientClosed || w.client.waitNumber != w.number)
}

const (
	// A share is busy from minBusyFraction of scheduler.maxWeightedCost.
	minBusyFraction = 0.5
	// weightedCostSmoothing is the divisor of a sample in share.meanWeightedCost.
	weightedCostSmoothing = 4
)

type lane struct {
	// inFlightCost includes the turn.reservedCost of clients.
	inFlightCost    int64
	waiterCount     int32
	urgentTurnCount int32
	urgent, normal  fifo.Queue[waiter]
}

// share is the state of one credential in one core.
type share struct {
	lanes [laneCount]lane
	// weight is the last credentials.Policy.GetWeight.
	weight int64
	// serialCost is the cost in flight with charge.isSerial, and meanSerialCost its moving average.
	serialCost, meanSerialCost int64
	// meanWeightedCost is the moving average of counts.Cost / weight at each publishUsage.
	meanWeightedCost float64
	// counts have not been added to usage yet.
	counts CredentialCounts
	usage  *credentialUsage
	// isReady and isActive say that the share is in scheduler.readyShares and in scheduler.activeShares.
	isReady, isActive bool
	currentLane       laneIndex
	currentLaneCost   int32
	clientCount       int
	// submissionSize is the share's part of Gateway.submissionSize.
	submissionSize int
	peakWait       peakLatency
}

// turn lets a client that has waited pass the other waiters.
type turn struct {
	// While the client waits, remainingCost is 0 and remainingSize is that of its next frame.
	remainingCost, remainingSize int32
	// reservedCost counts as in flight from the grant to the first frame, which sets pollCount. The turn ends with the
	// next Poll.
	reservedCost int32
	pollCount    uint32
	isUrgent     bool
	isBulk       bool
	wait         time.Duration
}

type scheduler struct {
	window       costWindow
	lightLimiter lightLimiter
	// minLaneLimit is a quarter of Options.MaxInFlightWeight. By default it applies only during a drain.
	minLaneLimit int64
	pollCount    uint32
	// isQueueFull says that the room in Options.MaxQueueSize is reserved for turns.
	isQueueFull bool
	// awaitsResult suspends the turns during a stall.
	awaitsResult bool
	waiterCount  int
	// readyShares has every share with a lane that has both a waiter and room.
	readyShares fifo.Queue[*share]

	shares       map[uint32]*share // by credentials.Principal.ID
	activeShares []*share          // those that publishUsage must visit
	// maxWeightedCost is the highest share.meanWeightedCost in activeShares.
	maxWeightedCost float64
	// helloShare is that of the clients before their hello.
	helloShare share
}

func (s *scheduler) getLaneLimit(share *share, index laneIndex) int64 {
	size := max(s.window.getSize(), s.minLaneLimit)
	if index != laneBulk {
		minCost := s.lightLimiter.reduceLimit(s.window.getMinLightCost())
		return max(size, minCost) * share.weight / credentials.DefaultWeight
	}
	// The shares divide this rate, so that it overloads no primary however many they are.
	minRateCost := s.window.getMinRateCost() / int64(max(len(s.activeShares), 1))
	return max(size*share.weight/credentials.DefaultWeight, serialCostFactor*share.meanSerialCost, minRateCost)
}

// sampleSerialCosts is called once per Options.MaintenanceInterval.
func (s *scheduler) sampleSerialCosts() {
	for _, share := range s.activeShares {
		share.meanSerialCost += (share.serialCost - share.meanSerialCost) / serialCostSmoothing
	}
}

// sampleWeightedCosts precedes each reset of share.counts.
func (s *scheduler) sampleWeightedCosts() {
	s.maxWeightedCost = 0
	for _, share := range s.activeShares {
		weightedCost := float64(share.counts.Cost) / float64(max(share.weight, 1))
		share.meanWeightedCost += (weightedCost - share.meanWeightedCost) / weightedCostSmoothing
		s.maxWeightedCost = max(s.maxWeightedCost, share.meanWeightedCost)
	}
}

func (s *scheduler) hasLaneRoom(share *share, index laneIndex) bool {
	return share.lanes[index].inFlightCost < s.getLaneLimit(share, index)
}

// getQueueDelay returns for how long a request of a lane now waits, unless it is urgent. A stall does not count.
// The queues that all credentials share count only for the busiest ones. Smaller windows of the others would not
// shorten those queues, so they would fall to one request per round trip.
func (g *Gateway) getQueueDelay(share *share, index laneIndex) (delay time.Duration) {
	if s := &g.scheduler; share.meanWeightedCost >= minBusyFraction*s.maxWeightedCost {
		delay = g.loopDelay + s.lightLimiter.excessDelay
	}
	if waiters := share.lanes[index].normal.GetItems(); len(waiters) > 0 {
		delay += g.now - waiters[0].startTime
	}
	return min(delay, g.now-g.overload.stallEndTime)
}

// canAdmit reports whether a request needs no turn.
func (s *scheduler) canAdmit(share *share, index laneIndex) bool {
	return share.lanes[index].waiterCount == 0 && s.hasLaneRoom(share, index)
}

func (g *Gateway) addCharge(share *share, charge charge, wait time.Duration) {
	s, lane := &g.scheduler, &share.lanes[charge.lane]
	lane.inFlightCost += int64(charge.cost)
	if charge.isSerial {
		share.serialCost += int64(charge.cost)
	}
	if 2*lane.inFlightCost >= s.getLaneLimit(share, charge.lane) {
		s.window.useTime = g.now
	}
	share.counts.RequestCount++
	share.counts.Cost += uint64(charge.cost)
	if wait > 0 {
		share.counts.WaitSeconds += wait.Seconds()
	}
	s.markActive(share)
}

func (s *scheduler) releaseCharge(share *share, charge charge) {
	lane := &share.lanes[charge.lane]
	lane.inFlightCost -= int64(charge.cost)
	if charge.isSerial {
		share.serialCost -= int64(charge.cost)
	}
	if lane.waiterCount > 0 {
		s.markReady(share)
	}
}

func (s *scheduler) markReady(share *share) {
	if !share.isReady {
		share.isReady = true
		s.readyShares.Push(share)
	}
}

func (s *scheduler) addWaiter(share *share, index laneIndex, waiter waiter, isUrgent bool) {
	lane := &share.lanes[index]
	if isUrgent {
		lane.urgent.Push(waiter)
	} else {
		lane.normal.Push(waiter)
	}
	lane.waiterCount++
	s.waiterCount++
	s.markReady(share)
	s.markActive(share)
}

// removeWaiters removes the waiters for which shouldRemove, which must not add any, returns true.
func (s *scheduler) removeWaiters(shouldRemove func(waiter) bool) {
	for _, share := range s.activeShares {
		for index := range share.lanes {
			lane := &share.lanes[index]
			lane.urgent.RemoveIf(shouldRemove)
			lane.normal.RemoveIf(shouldRemove)
			removedCount := int(lane.waiterCount) - lane.urgent.GetLength() - lane.normal.GetLength()
			lane.waiterCount -= int32(removedCount)
			s.waiterCount -= removedCount
		}
	}
}

// takeWaiter removes the next waiter of a lane of share that has room. The lanes take turns of bulkTurnCost.
func (s *scheduler) takeWaiter(share *share) (next waiter, isUrgent, isFound bool) {
	for range laneCount + 1 {
		index := share.currentLane
		lane := &share.lanes[index]
		if share.currentLaneCost >= bulkTurnCost || lane.waiterCount == 0 || !s.hasLaneRoom(share, index) {
			share.currentLane, share.currentLaneCost = (index+1)%laneCount, 0
			continue
		}
		lane.waiterCount--
		s.waiterCount--
		next, isUrgent = lane.popWaiter()
		if share.currentLaneCost += max(next.deficit, requestBaseCost); index == laneBulk {
			share.currentLaneCost = bulkTurnCost
		}
		return next, isUrgent, true
	}
	return waiter{}, false, false
}

// popWaiter is deficit round robin. isUrgent says that the waiter has overtaken others.
func (l *lane) popWaiter() (next waiter, isUrgent bool) {
	for {
		queue := &l.normal
		if l.normal.GetLength() == 0 || l.urgent.GetLength() > 0 && l.urgentTurnCount < maxUrgentTurnCount {
			queue, l.urgentTurnCount = &l.urgent, min(l.urgentTurnCount+1, maxUrgentTurnCount)
		} else {
			l.urgentTurnCount = 0
		}
		if next = queue.Pop(); next.deficit <= bulkTurnCost {
			return next, queue == &l.urgent && l.normal.GetLength() > 0
		}
		next.deficit = min(next.deficit, maxSkippedTurnCount*bulkTurnCost) - bulkTurnCost
		queue.Push(next)
	}
}

// grantTurns serves the ready shares round robin while the queue has room, and reports whether it gave any turn.
func (g *Gateway) grantTurns() (hasGranted bool) {
	s := &g.scheduler
	turnSize := g.options.FairShareSize + wire.ClientMaxFrameSize // A turn may overrun by one frame.
	reservedSize := turnSize
	for s.readyShares.GetLength() > 0 && !s.awaitsResult {
		if !g.hasQueueRoom(reservedSize) || hasGranted && reservedSize > g.options.MaxQueueSize {
			s.isQueueFull = s.waiterCount > 0 || hasGranted
			return hasGranted
		}
		share := s.readyShares.Pop()
		next, isUrgent, isFound := s.takeWaiter(share)
		if share.isReady = isFound; !isFound {
			continue
		}
		s.readyShares.Push(share)
		hasGranted = true
		wait := g.now - next.startTime
		share.peakWait.observeLatency(g.now, wait)
		g.overload.observeWait(g.now, wait)
		switch client := next.client; {
		case next.isStale():
		case client != nil:
			g.grantClientTurn(client, isUrgent, wait)
			reservedSize += int(client.turn.remainingSize)
		default:
			if err := g.findWaitError(next.submission); err != nil {
				g.refuseSubmission(next.submission, err)
			} else {
				g.admitSubmission(next.submission)
			}
		}
	}
	s.isQueueFull = s.isQueueFull && hasGranted && g.getQueueSize()+reservedSize > g.options.MaxQueueSize/2
	return hasGranted
}

func (g *Gateway) grantClientTurn(client *Client, isUrgent bool, wait time.Duration) {
	cost, size := int32(bulkTurnCost), int32(g.options.FairShareSize)
	if client.nextCharge.lane != laneBulk {
		cost, size = cost/lightTurnDivisor, size/lightTurnDivisor
	} else if g.scheduler.window.isExclusive {
		cost = exclusiveTurnCost
	}
	if g.now < client.abandonmentEndTime {
		// The oldest requests of such a client are about to time out, and only the later ones are of use.
		cost, size = exclusiveTurnCost, int32(g.options.FairShareSize)*(exclusiveTurnCost/bulkTurnCost)
	}
	cost, size = max(cost, client.nextCharge.cost), max(size, client.turn.remainingSize)
	client.turn = turn{remainingCost: cost, remainingSize: size, reservedCost: cost, isUrgent: isUrgent, wait: wait}
	client.turn.isBulk = client.nextCharge.lane == laneBulk
	client.share.lanes[client.nextCharge.lane].inFlightCost += int64(cost)
	g.resumeClient(client, pauseScheduler)
}

// releaseReservation begins the turn that client was granted, or ends that of a closed client.
func (s *scheduler) releaseReservation(client *Client) {
	s.releaseCharge(client.share, charge{cost: client.turn.reservedCost, lane: client.nextCharge.lane})
	client.turn.reservedCost, client.turn.pollCount = 0, s.pollCount
}
