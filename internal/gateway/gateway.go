// Package gateway is the core of a gateway: it authenticates clients, packs their requests, sends
// the packs to the primary and routes each reply to its client. docs/gateway.md describes it.
//
// The core has no I/O, clock or goroutine. Its driver reports input with the current monotonic
// time, calls Poll after each group of inputs and at the deadline that Poll returns, and receives
// output through ClientLink and ReplicaLink. No method of a link may call back into the core.
package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/fifo"
	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/wire"
)

// ClientLink is the connection of one client. *transport.Conn implements it.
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

// ReplicaLink is the connection to one replica. *transport.Conn implements it. Each Flush ends a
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

// Gateway is one gateway core. It is not safe for concurrent use.
type Gateway struct {
	options    Options
	now        time.Duration
	statistics Statistics
	frame      []byte // scratch buffer for outgoing frames

	clients              []*Client
	unauthenticated      fifo.Queue[*Client] // in order of arrival; may hold clients that have moved on
	unauthenticatedCount int
	waiting              fifo.Queue[*Client] // paused until the queue has room
	submissionSize       int
	pool                 sessionPool
	heavySubmissions     fifo.Queue[*submission] // not yet packed
	submissionWeight     int32                   // of the packed and unanswered heavy submissions
	weigher              Weigher
	isDraining           bool

	packer  packer
	decoder multibatch.ResultDecoder

	replicas     [wire.MaxReplicaCount]replicaState
	primaryIndex int
	forwarding   forwardingState
	// primaryContactTime is when a primary was last heard while packs were reaching it.
	primaryContactTime time.Duration
	// historyID is that of the first route to a primary, or zero.
	historyID wire.HistoryID

	peakLatency peakLatency
	topology    wire.ClientTopology
	// gatewaysGeneration is 0 until SetTopology is called.
	gatewaysGeneration uint32
	mayHaveStandby     bool

	nextMaintenanceTime  time.Duration
	sweepIndex           int
	pausedCount          int
	credentialGeneration uint64
	fastSweepEndTime     time.Duration
}

// New returns a gateway without clients or links.
func New(options Options, now time.Duration) (*Gateway, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	g := &Gateway{options: options, now: now, primaryIndex: noPrimary, primaryContactTime: now}
	g.packer.builder = multibatch.NewPackBuilder(options.MaxPackSize)
	g.packer.nextSequence = 1
	return g, nil
}

// Poll sends the packs that are due, admits waiting clients and enforces the timeouts. It returns
// the time at which it must be called again.
func (g *Gateway) Poll(now time.Duration) (deadline time.Duration) {
	g.now = now
	g.observeLoopDelay()
	if now >= g.nextMaintenanceTime {
		g.nextMaintenanceTime = now + g.options.MaintenanceInterval
		g.checkReplicas()
		g.sweepClients()
		g.closeIdleSessions()
	}
	g.admitHeavySubmissions()
	deadline = min(g.sendPacks(), g.nextMaintenanceTime)
	if g.admitWaitingClients() {
		return now
	}
	return deadline
}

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
