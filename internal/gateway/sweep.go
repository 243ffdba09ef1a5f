package gateway

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// fastSweepPeriod is the time in which every client is visited once while any is paused or the
	// credentials have changed.
	fastSweepPeriod = 200 * time.Millisecond
	// heartbeatDelay is the wait after which the next visit sends a paused client a heartbeat. It is as long as
	// wire.ClientHeartbeatInterval allows, because a stall pauses all clients (journal/421-stalls.md).
	heartbeatDelay = wire.ClientHeartbeatInterval - fastSweepPeriod*5/4
	// sweepsPerTimeout sets the period at other times, because each visit is a cache miss.
	sweepsPerTimeout = 4
	sweepLookahead   = 8
)

func (g *Gateway) getSweepPeriod() time.Duration {
	if g.pausedCount > 0 || g.now < g.fastSweepEndTime {
		return fastSweepPeriod
	}
	return max(min(g.options.HelloTimeout, g.options.StallTimeout)/sweepsPerTimeout, fastSweepPeriod)
}

// sweepClients visits the next clients in turn. Timeouts cost no timer and no work per request.
func (g *Gateway) sweepClients() {
	generation, registryError := g.options.Authenticator.GetGeneration(), g.options.CheckRegistry()
	if generation != g.credentialGeneration || registryError != nil {
		g.credentialGeneration, g.fastSweepEndTime = generation, g.now+2*fastSweepPeriod
	}
	visitCount := min(len(g.clients),
		1+int(time.Duration(len(g.clients))*g.options.MaintenanceInterval/g.getSweepPeriod()))
	for range visitCount {
		// Visiting in descending order misses no client when a removal moves the last one.
		g.sweepIndex--
		if g.sweepIndex < 0 || g.sweepIndex >= len(g.clients) {
			g.sweepIndex = len(g.clients) - 1
		}
		prefetch.LoadValue(g.clients[max(g.sweepIndex-sweepLookahead, 0)])
		if client := g.clients[g.sweepIndex]; registryError != nil {
			g.failClient(client, wire.ClientErrorUnavailable, registryError.Error())
		} else {
			g.checkClient(client, generation)
		}
	}
}

// removeStaleWaiters refuses the submissions that must no longer wait. With includesClients, which costs a cache miss
// for each, it also removes the stale entries of clients.
func (g *Gateway) removeStaleWaiters(includesClients bool) {
	var refused []*submission
	var reasons []error
	g.scheduler.removeWaiters(func(waiter waiter) bool {
		if waiter.client != nil {
			return includesClients && waiter.isStale()
		}
		err := g.findWaitError(waiter.submission)
		if err != nil {
			refused, reasons = append(refused, waiter.submission), append(reasons, err)
		}
		return err != nil
	})
	for index, submission := range refused {
		g.refuseSubmission(submission, reasons[index])
	}
}

// observePartialRecord covers the input that HandleClientData does not get until its TLS record is complete.
func (g *Gateway) observePartialRecord(client *Client) {
	socket, isSocket := client.link.(socketLink)
	if !isSocket || client.pauseReasons != 0 || !socket.HasPartialRecord() {
		client.partialRecordTime = 0
	} else if client.partialRecordTime <= client.frameTime {
		client.partialRecordTime = g.now
	}
}

func (g *Gateway) checkClient(client *Client, credentialGeneration uint64) {
	options := &g.options
	if client.blockedTime == 0 && client.link.IsWriteBlocked() {
		client.blockedTime = g.now
	}
	g.observePartialRecord(client)
	client.refusalCount = 0
	g.resumeClient(client, pauseRefusals)
	g.scheduleBacklog(client)
	switch silence := g.now - client.frameTime; {
	case client.state == clientAwaitingHello && silence >= options.HelloTimeout && client.pauseReasons == 0:
		g.failClient(client, wire.ClientErrorTimeout, fmt.Sprintf("no hello within %s", options.HelloTimeout))
	case client.blockedTime != 0 && g.now-client.blockedTime >= options.StallTimeout:
		g.failClient(client, wire.ClientErrorTimeout,
			fmt.Sprintf("the client has not read its replies for %s", options.StallTimeout))
	case client.partialFrameTime != 0 && g.now-client.partialFrameTime >= options.StallTimeout,
		client.partialRecordTime != 0 && g.now-client.partialRecordTime >= options.StallTimeout:
		g.failClient(client, wire.ClientErrorTimeout,
			fmt.Sprintf("a frame was incomplete for %s", options.StallTimeout))
	case client.state != clientAwaitingHello && client.credentialGeneration != credentialGeneration &&
		!options.Authenticator.IsValid(client.principal):
		g.closeRevokedSession(client)
		g.failClient(client, wire.ClientErrorUnauthenticated,
			fmt.Sprintf("credential %q is revoked or has expired", client.principal.Name))
	case client.credentialGeneration != credentialGeneration && client.lease.ReleaseIfOverLimit() != nil:
		g.failClient(client, wire.ClientErrorTooManyConnections, client.lease.ReleaseIfOverLimit().Error())
	case g.shouldEvictStandby(client):
		g.evictStandby(client)
	case client.pauseReasons != 0:
		client.credentialGeneration = credentialGeneration
		if client.blockedTime == 0 && g.now-client.silenceTime >= heartbeatDelay {
			g.sendPong(client)
		}
	case options.SessionIdleTimeout > 0 && client.inFlightCount == 0 &&
		g.now-max(client.frameTime, client.silenceTime) >= max(options.SessionIdleTimeout, options.StallTimeout):
		g.failClient(client, wire.ClientErrorTimeout, fmt.Sprintf("no frame for %s", silence))
	default:
		client.credentialGeneration = credentialGeneration
		g.sendGatewaysIfChanged(client)
	}
}
