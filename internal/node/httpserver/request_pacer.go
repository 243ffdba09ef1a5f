package httpserver

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/platform/fifo"
)

// The control of requestPacer.rate (journal/3081-http-pacer.md).
const (
	pacingInterval = time.Millisecond
	// These rates are in requests per second and core. minPacingRate applies to the first collectorCoreCount cores,
	// of which a garbage collection takes half, and furtherMinPacingRate to the others.
	minPacingRate, furtherMinPacingRate, idlePacingRate = 2_000, 6_000, 10_000
	collectorCoreCount                                  = 2
	// The factors apply once per pacingInterval. An unused rate returns to idlePacingRate in about idleRateDuration.
	rateIncreaseFactor, rateDecreaseFactor = 1.02, 0.85
	idleRateDuration                       = time.Second
	// An unused rate accumulates for pacingBurstDuration, and to at least minPacingBurstCount requests.
	pacingBurstDuration = 3 * time.Millisecond
	minPacingBurstCount = 64
	// The lowest rate holds while the turns are up to maxTimerDelay late.
	maxTimerDelay = 40 * time.Millisecond
	// maxPriorityTurnCount is the number of consecutive turns of a class after which a later class gets one.
	maxPriorityTurnCount = 3
	usageReportInterval  = 200 * time.Millisecond
)

// The classes of waiting requests, in the order of their priority.
const (
	classUrgent = iota
	classLight
	classWrite
	classRead
	classCount
)

// LoadObserver is the part of gateway.Uplink that shares the CPUs with the handlers. It is safe for concurrent use.
type LoadObserver interface {
	TakeClientDelaySignal() bool
	AddHandlerUsage(credentialName string, requestCount int, totalWait time.Duration)
	ReportHandshakeOverload()
}

// requestPacer shares the CPU time of the handlers, which the gateway's scheduler cannot: a handler runs before its
// submission, and a cached read has none. Requests start at a rate that falls while they delay the binary clients or
// saturate a loop. Beyond it they wait unparsed, and take turns by credential and then by connection.
type requestPacer struct {
	coreCount  float64
	observer   LoadObserver
	isUrgent   func(start []byte) bool
	hasBacklog atomic.Bool

	mutex                   sync.Mutex
	rate, tokenCount        float64
	refillTime, controlTime time.Time
	shares                  map[uint32]*pacerShare // by credentials.Principal.ID
	waitingShares           fifo.Queue[*pacerShare]
	isGranting, isStopped   bool
}

type pacerShare struct {
	name string
	// A turn takes credentials.DefaultWeight from deficit, and a round adds weight.
	weight, deficit int64
	queues          [classCount]fifo.Queue[*pacedConnection]
	// turnCounts has the consecutive turns of each class while a later one had a request.
	turnCounts  [classCount]int
	waiterCount int
	// These have not been reported yet.
	requestCount int
	totalWait    time.Duration
}

// pacedConnection is the state of one connection.
type pacedConnection struct {
	// grantTurn must not block.
	grantTurn func()
	// isWithdrawn makes a waiting request take no turn.
	isWithdrawn atomic.Bool
	// startTime and turnTime bound its last wait.
	startTime, turnTime time.Time
}

// newRequestPacer returns nil, which delays nothing, without an observer. isUrgent may be nil.
func newRequestPacer(coreCount int, observer LoadObserver, isUrgent func(start []byte) bool) *requestPacer {
	if observer == nil {
		return nil
	}
	return &requestPacer{
		coreCount: float64(coreCount), observer: observer, isUrgent: isUrgent,
		rate: idlePacingRate * float64(coreCount), shares: map[uint32]*pacerShare{},
	}
}

// reportBacklog lowers the rate, so that requests wait where they have priorities, and not in the sockets.
func (p *requestPacer) reportBacklog() {
	if p != nil {
		p.hasBacklog.Store(true)
	}
}

// enqueueRequest precedes a request that begins with the bytes start. If that must wait, connection.grantTurn follows.
func (p *requestPacer) enqueueRequest(
	connection *pacedConnection, principal *credentials.Principal, start []byte,
) (mustWait bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	share, now := p.getShare(principal), time.Now()
	if !p.isGranting {
		if p.refillTokens(now); p.tokenCount >= 1 || p.isStopped {
			p.tokenCount--
			share.requestCount++
			return false
		}
		p.isGranting = true
		go p.grantTurnsUntilIdle()
	}
	if !share.hasWaiter() {
		p.waitingShares.Push(share)
	}
	// A connection that sends without pauses returns sooner than it has waited.
	isLight := now.Sub(connection.turnTime) >= 2*connection.turnTime.Sub(connection.startTime)
	share.weight, connection.startTime = int64(principal.GetPolicy().GetWeight()), now
	class := classWrite
	switch {
	case p.isUrgentRequest(start):
		class = classUrgent
	case isLight:
		class = classLight
	case isRead(start):
		class = classRead
	}
	share.queues[class].Push(connection)
	share.waiterCount++
	return true
}

func (p *requestPacer) isUrgentRequest(start []byte) bool {
	return !isRead(start) && p.isUrgent != nil && p.isUrgent(start)
}

func (p *requestPacer) getShare(principal *credentials.Principal) *pacerShare {
	share := p.shares[principal.ID]
	if share == nil {
		if len(p.shares) == 0 {
			time.AfterFunc(usageReportInterval, p.reportUsage)
		}
		share = &pacerShare{name: principal.Name}
		p.shares[principal.ID] = share
	}
	return share
}

func (s *pacerShare) hasWaiter() bool { return s.waiterCount > 0 }

func (s *pacerShare) popWaiter() *pacedConnection {
	class := 0
	for laterCount := s.waiterCount; ; class++ {
		length := s.queues[class].GetLength()
		if laterCount -= length; laterCount == 0 || length > 0 && s.turnCounts[class] < maxPriorityTurnCount {
			break
		}
		s.turnCounts[class] = 0
	}
	s.turnCounts[class]++
	s.waiterCount--
	return s.queues[class].Pop()
}

func (p *requestPacer) getMinRate() float64 {
	furtherCoreCount := max(p.coreCount-collectorCoreCount, 0)
	return (p.coreCount-furtherCoreCount)*minPacingRate + furtherCoreCount*furtherMinPacingRate
}

func (p *requestPacer) refillTokens(now time.Time) {
	if elapsed := now.Sub(p.controlTime); elapsed >= pacingInterval {
		p.controlTime = now
		switch isBacklogged := p.hasBacklog.Swap(false); {
		case p.observer.TakeClientDelaySignal() || isBacklogged:
			p.rate = max(p.rate*rateDecreaseFactor, p.getMinRate())
		case p.isGranting:
			p.rate *= rateIncreaseFactor
		default:
			p.rate += (idlePacingRate*p.coreCount - p.rate) * min(float64(elapsed)/float64(idleRateDuration), 1)
		}
	}
	maxTokenCount := max(p.rate*pacingBurstDuration.Seconds(), minPacingBurstCount)
	if p.isGranting {
		maxTokenCount = max(maxTokenCount, p.getMinRate()*maxTimerDelay.Seconds())
	}
	p.tokenCount, p.refillTime = min(p.tokenCount+p.rate*now.Sub(p.refillTime).Seconds(), maxTokenCount), now
}

func (p *requestPacer) grantTurnsUntilIdle() {
	for isGranting := true; isGranting; {
		time.Sleep(pacingInterval)
		isGranting = p.grantTurns()
	}
}

// grantTurns is deficit round robin. It reports whether a request still waits.
func (p *requestPacer) grantTurns() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	for p.refillTokens(now); p.waitingShares.GetLength() > 0 && (p.tokenCount >= 1 || p.isStopped); {
		share := p.waitingShares.GetItems()[0]
		if share.deficit < credentials.DefaultWeight {
			share.deficit += share.weight
			p.waitingShares.Push(p.waitingShares.Pop())
			continue
		}
		connection := share.popWaiter()
		if !share.hasWaiter() {
			p.waitingShares.Pop()
		}
		share.totalWait, connection.turnTime = share.totalWait+now.Sub(connection.startTime), now
		share.requestCount++
		if !connection.isWithdrawn.Load() {
			share.deficit -= credentials.DefaultWeight
			p.tokenCount--
			connection.grantTurn()
		}
	}
	p.isGranting = p.waitingShares.GetLength() > 0
	return p.isGranting
}

// reportUsage runs once per usageReportInterval while a share exists, and deletes the unused ones.
func (p *requestPacer) reportUsage() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for id, share := range p.shares {
		if share.requestCount > 0 {
			p.observer.AddHandlerUsage(share.name, share.requestCount, share.totalWait)
			share.requestCount, share.totalWait = 0, 0
		} else if !share.hasWaiter() {
			delete(p.shares, id)
		}
	}
	if len(p.shares) > 0 {
		time.AfterFunc(usageReportInterval, p.reportUsage)
	}
}

// stopPacing lets each request of a stopping server start at once.
func (p *requestPacer) stopPacing() {
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isStopped = true
	}
}
