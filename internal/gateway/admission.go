package gateway

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// pauseReason is a set of reasons for which a client's connection is not read.
type pauseReason uint8

const (
	pauseQueueFull pauseReason = 1 << iota // the client is in Gateway.waiting
	pauseInFlightLimit
	pauseWriteBlocked
	pauseDraining
	pauseLogFull    // the connection is closed after the replies to its admitted requests
	pauseScanBudget // the client is in Gateway.scanWaiters
)

// evictionAgeDivisor gives the fraction of HelloTimeout for which a new connection is protected
// from eviction, so that a burst of connections cannot evict every handshake before it completes.
// By default that exceeds a client's connect timeout (journal/144-handshake-overload.md).
const evictionAgeDivisor = 3

// admitFrame reports whether frame may be handled now. Otherwise it pauses the client.
//
// While clients wait for room in the queue, they are served round robin: only a client whose turn
// it is may add requests, up to FairShareSize bytes.
func (g *Gateway) admitFrame(client *Client, frame wire.ClientFrame) bool {
	// The bound covers a request, and the one event that a hello or a ping may add.
	size := max(len(frame), multibatch.EventSize+multibatch.BatchEntrySize) + multibatch.PackHeaderSize
	hasScanTurn := client.hasScanTurn
	client.hasScanTurn = false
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
	case !g.hasQueueRoom(size) || (g.waiting.GetLength() > 0 && client.grantedSize <= 0):
		g.pauseClient(client, pauseQueueFull)
		g.waiting.Push(client)
		g.statistics.PauseCount++
	case !g.admitScans(client, frame, hasScanTurn):
		g.pauseClient(client, pauseScanBudget)
		g.scanWaiters.Push(client)
	default:
		client.grantedSize = max(client.grantedSize-int32(size), 0)
		return true
	}
	return false
}

func (g *Gateway) hasQueueRoom(size int) bool {
	queueSize := g.getQueueSize()
	return queueSize == 0 || queueSize+size <= g.options.MaxQueueSize
}

// admitWaitingClients gives turns to as many waiting clients as the queue has room for, and reports
// whether it gave any. A turn may overrun FairShareSize by one frame.
func (g *Gateway) admitWaitingClients() (hasAdmitted bool) {
	turnSize := g.options.FairShareSize + wire.ClientMaxFrameSize
	for reservedSize := turnSize; g.waiting.GetLength() > 0; {
		if !g.hasQueueRoom(reservedSize) || (hasAdmitted && reservedSize > g.options.MaxQueueSize) {
			break
		}
		if client := g.waiting.Pop(); client.state != clientClosed {
			client.grantedSize = int32(g.options.FairShareSize)
			g.resumeClient(client, pauseQueueFull)
			reservedSize += turnSize
			hasAdmitted = true
		}
	}
	return hasAdmitted
}

func (g *Gateway) pauseClient(client *Client, reason pauseReason) {
	if client.pauseReasons == 0 {
		g.pausedCount++
		client.link.PauseReading()
	}
	client.pauseReasons |= reason
}

func (g *Gateway) resumeClient(client *Client, reason pauseReason) {
	if client.pauseReasons&reason == 0 || client.state == clientClosed {
		return
	}
	client.pauseReasons &^= reason
	if client.pauseReasons == 0 {
		g.pausedCount--
		client.link.ResumeReading()
	}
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
