// Package gateway is the core of a gateway: it authenticates clients, packs their requests, sends
// the packs to the primary and routes each reply to its client. docs/internals/gateway.md describes it.
//
// A process has one Uplink, and one Gateway core for each event loop. Neither has I/O, a clock or a
// goroutine. The driver reports input with the current monotonic time, calls Poll after each series of
// inputs and at the deadline that Poll returns, and receives output through ClientLink and ReplicaLink.
// No method of a link may call back into this package.
package gateway

import (
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// ClientLink is the connection of one client. *eventloop.Conn implements it.
type ClientLink interface {
	// Write queues one whole frame, which is valid only during the call.
	Write(frame []byte)
	// IsWriteBlocked reports whether the client has stopped reading. The driver calls
	// Gateway.HandleClientDrain when that ends.
	IsWriteBlocked() bool
	// PauseReading stops the calls of Gateway.HandleClientData.
	PauseReading()
	// ResumeReading makes the driver present the unconsumed input again, before the next Poll.
	ResumeReading()
	// Close sends the queued frames if it can and closes the connection.
	Close()
}

// socketLink is the optional part of ClientLink that describes its transport.
type socketLink interface {
	HasPartialRecord() bool
	IsDatagram() bool
}

// ReplicaLink is the connection to one replica. *eventloop.Conn implements it. Each Flush ends a
// sequence of whole link frames.
type ReplicaLink interface {
	// Write queues data, which is valid only during the call.
	Write(data []byte)
	Flush()
	// GetBufferedByteCount returns the number of bytes that wait for transmission.
	GetBufferedByteCount() int
	// Close closes the link. The driver connects again.
	Close()
}

// Gateway is the core that serves the clients of one event loop. It is not safe for concurrent use.
type Gateway struct {
	options    Options
	now        time.Duration
	statistics Statistics
	frame      []byte // scratch buffer for outgoing frames
	// getDelays is nil unless the driver measures its delays.
	getDelays func() metrics.LoopDelays

	clients              []*Client
	unauthenticated      fifo.Queue[*Client] // in order of arrival; may hold clients that have moved on
	unauthenticatedCount int
	scheduler            scheduler
	overload             overloadDetector
	backlogs             backlogTable
	// loopDelay is 0 unless each Poll for minStandingDuration, since loopQueueStartTime, has found the loop congested.
	loopDelay, loopQueueStartTime time.Duration
	// frameRefusal passes a refusal from admitFrame to handleRequest.
	frameRefusal *wire.Refusal
	// shedRefusal is a scratch value.
	shedRefusal    wire.Refusal
	submissionSize int
	pool           sessionPool
	weighWithHint  packlog.HintWeigher
	isDraining     bool
	actorNames     map[uint32]string // These are committed.

	uplink *Uplink
	// index is in Uplink.cores.
	index            int
	openGroup        *batchGroup
	unansweredGroups fifo.Queue[*batchGroup] // may hold answered ones behind the first
	unansweredCount  int                     // of the batches in openGroup and unansweredGroups
	spareGroups      []*batchGroup

	// The uplink uses only these three fields. unsentSize is the raw size of the finished groups that were never sent.
	inbox             groupChannel
	unsentSize        atomic.Int64
	hasWithdrawnGroup atomic.Bool

	peakLatency    peakLatency
	lastResultTime time.Duration
	topology       wire.ClientTopology
	// gatewaysGeneration is 0 until SetTopology is called.
	gatewaysGeneration uint32
	mayHaveStandby     bool

	nextMaintenanceTime  time.Duration
	nextUsageTime        time.Duration
	sweepIndex           int
	pausedCount          int
	credentialGeneration uint64
	fastSweepEndTime     time.Duration
}

// AddCore returns a new core without clients. All cores are added before the first Poll. The first one runs on the
// uplink's thread, and its wake is nil. The uplink calls that of another core when the core needs a Poll.
func (u *Uplink) AddCore(wake func()) *Gateway {
	g := &Gateway{options: u.options, now: u.now, uplink: u, index: len(u.cores)}
	g.inbox.wake = wake
	g.scheduler = scheduler{
		window: newCostWindow(), minLaneLimit: int64(u.options.MaxInFlightWeight / 4),
		shares: map[uint32]*share{}, helloShare: share{weight: credentials.DefaultWeight},
	}
	if newWeigher := u.options.Admission.NewHintWeigher; newWeigher != nil {
		g.weighWithHint = newWeigher()
	}
	g.openGroup = g.acquireGroup()
	u.cores = append(u.cores, g)
	return g
}

// Poll routes the replies that have arrived, passes the accepted batches to the uplink, admits waiting clients and
// enforces the timeouts. It returns the time at which it must be called again.
func (g *Gateway) Poll(now time.Duration) (deadline time.Duration) {
	g.now = now
	g.observeLoopDelay()
	g.measureStandingLoopDelay()
	g.routeAnsweredGroups()
	if now >= g.nextMaintenanceTime {
		g.nextMaintenanceTime = now + g.options.MaintenanceInterval
		g.sweepClients()
		g.closeIdleSessions()
		g.detectOverload()
		if g.submissionSize > 0 && g.scheduler.waiterCount > 0 {
			g.removeStaleWaiters(false)
		}
		g.scheduler.sampleSerialCosts()
	}
	if now >= g.nextUsageTime {
		g.nextUsageTime = now + usageInterval
		g.removeStaleWaiters(true)
		g.publishUsage()
		if g.unansweredGroups.GetLength() == 0 {
			g.scheduler.window.resetIfIdle(now)
		}
	}
	g.serveBacklogs()
	g.scheduler.pollCount++
	hasGranted := g.grantTurns()
	g.finishGroup()
	deadline = min(g.inbox.requestWake(now), g.nextMaintenanceTime)
	if hasGranted {
		return now
	}
	return deadline
}

// PollWithUplink replaces Poll for the first core. It also sends the packs that are due.
func (g *Gateway) PollWithUplink(now time.Duration) (deadline time.Duration) {
	g.uplink.inbox.cancelWake()
	deadline = min(g.Poll(now), g.uplink.poll(now))
	g.abortWithdrawnWrites()
	if deadline > now && g.grantTurns() {
		return now
	}
	return deadline
}

func (g *Gateway) getPrimaryOutage() time.Duration { return g.uplink.getPrimaryOutage(g.now) }

// BeginDrain stops accepting requests. Each client is told to move to another gateway as soon as
// its accepted requests are answered.
func (g *Gateway) BeginDrain() {
	g.isDraining = true
	for len(g.pool.idle) > 0 {
		g.closeOldestIdleSession()
	}
	for index := len(g.clients) - 1; index >= 0; index-- {
		g.pauseClient(g.clients[index], pauseDraining)
		g.closeIfDrained(g.clients[index])
	}
}

// IsDrained reports whether BeginDrain was called and no client or submission remains.
func (g *Gateway) IsDrained() bool {
	return g.isDraining && len(g.clients) == 0 && g.submissionSize == 0
}
