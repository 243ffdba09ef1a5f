package simulator

import (
	"errors"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	redialInterval      = 30 * time.Millisecond
	maxGatewayCoreCount = 3
	// maxThreadWakeDelay bounds the time in which a core or the uplink notices the other's batch groups.
	maxThreadWakeDelay = 100 * time.Microsecond
)

// gatewayNode drives the uplink and the cores of a gateway.
type gatewayNode struct {
	process
	// core is the first of cores. It is nil while the process is stopped.
	core       *gateway.Gateway
	cores      []*gateway.Gateway
	uplink     *gateway.Uplink
	links      []*endpoint
	forkID     wire.HistoryID
	pollTimers [maxGatewayCoreCount]timer
	// isAbsent marks a spare gateway that is not registered.
	isAbsent       bool
	isShuttingDown bool
	// listed is the list that its clients learn.
	listed []wire.ClientGateway
}

func (g *gatewayNode) getAddress() string { return g.name + ":1" }

func (g *gatewayNode) start() {
	if g.isRunning || g.isAbsent {
		return
	}
	g.tracef("%s starts", g.name)
	options := g.parameters.gateway
	options.GatewayID, options.ForkID = g.random.Uint64(), g.forkID
	uplink, err := gateway.NewUplink(options, g.now, func() { g.wakeCore(0) })
	requireNoError(err, "start "+g.name)
	g.uplink, g.core = uplink, uplink.AddCore(nil)
	g.cores = []*gateway.Gateway{g.core}
	for index := range g.random.IntN(maxGatewayCoreCount) {
		g.cores = append(g.cores, uplink.AddCore(func() { g.wakeCore(index + 1) }))
	}
	g.listed = nil
	g.refreshGatewayList()
	clear(g.pollTimers[:])
	g.isRunning, g.links = true, make([]*endpoint, len(g.replicas))
	g.dialReplicas()
}

func (g *gatewayNode) stop(isPowerLoss bool) {
	if g.isRunning {
		g.tracef("%s stops, power loss %t", g.name, isPowerLoss)
		g.terminate(isPowerLoss)
		g.core, g.isShuttingDown = nil, false
	}
}

func (g *gatewayNode) poll() { g.pollCore(0) }

func (g *gatewayNode) pollCore(index int) {
	poll := g.cores[index].Poll
	if index == 0 {
		poll = g.core.PollWithUplink
	}
	g.pollTimers[index].setDeadline(&g.process, poll(g.now), func() { g.pollCore(index) })
}

func (g *gatewayNode) wakeCore(index int) {
	var delay time.Duration
	if !g.parameters.hasInstantThreadWakes {
		delay = time.Duration(g.random.Int64N(int64(maxThreadWakeDelay)))
	}
	g.post(delay, func() { g.pollCore(index) })
}

func (g *gatewayNode) dialReplicas() {
	for index, replica := range g.replicas {
		if link := g.links[index]; (link == nil || link.isClosed) && canDial(&g.process, &replica.process) {
			g.dialReplica(index)
		}
	}
	g.poll()
	g.post(redialInterval, g.dialReplicas)
}

func (g *gatewayNode) dialReplica(index int) {
	link, accepted := connect(&g.process, &g.replicas[index].process, g.parameters.hasUnreliableGatewayLinks)
	g.replicas[index].acceptGatewayLink(accepted)
	link.handleData = func(data []byte) int {
		consumedCount, err := g.uplink.HandleReplicaData(g.now, index, data)
		if fork, isFork := errors.AsType[*gateway.ForkError](err); isFork {
			g.forkID = fork.ID
			g.stop(false)
			g.schedule(0, g.start)
			return len(data)
		} else if errors.Is(err, gateway.ErrSuccessorNotServing) || errors.Is(err, gateway.ErrReplacedHistory) {
			link.Close()
			link.handleClose()
			return len(data)
		}
		requireNoError(err, g.name+" reads a replica's link")
		g.poll()
		return consumedCount
	}
	link.handleClose = func() { g.uplink.RemoveReplicaLink(index) }
	g.links[index] = link
	g.uplink.AddReplicaLink(g.now, index, link)
}

func (g *gatewayNode) acceptClient(connection *endpoint) {
	index := g.random.IntN(len(g.cores))
	core := g.cores[index]
	client := core.AddClient(g.now, clientLink{connection}, false)
	connection.handleData = func(data []byte) int {
		consumedCount := core.HandleClientData(g.now, client, data)
		g.pollCore(index)
		return consumedCount
	}
	connection.handleClose = func() { core.RemoveClient(client) }
}

// clientLink implements gateway.ClientLink.
type clientLink struct{ *endpoint }

func (l clientLink) Write(frame []byte) {
	if wire.ClientFrame(frame).GetType() == wire.ClientFrameRefusal {
		l.owner.counters[CounterDroppedRequest]++
	}
	l.sendFrame(frame)
}

func (l clientLink) IsWriteBlocked() bool { return false }

func (l clientLink) PauseReading() { l.isReadingPaused = true }

func (l clientLink) ResumeReading() {
	l.isReadingPaused = false
	l.owner.post(0, l.presentInput)
}
