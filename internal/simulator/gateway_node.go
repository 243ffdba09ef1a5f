package simulator

import (
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/wire"
)

const redialInterval = 30 * time.Millisecond

// gatewayNode drives a gateway core.
type gatewayNode struct {
	process
	// core is nil while the process is stopped.
	core      *gateway.Gateway
	links     []*endpoint
	pollTimer timer
}

func (g *gatewayNode) start() {
	if g.isRunning {
		return
	}
	g.tracef("%s starts", g.name)
	options := g.parameters.gateway
	options.GatewayID = g.random.Uint64()
	core, err := gateway.New(options, g.now)
	requireNoError(err, "start "+g.name)
	core.SetTopology(wire.ClientGateway{Address: g.name + ":1"}, g.describeGateways())
	g.core, g.isRunning, g.pollTimer, g.links = core, true, timer{}, make([]*endpoint, len(g.replicas))
	g.dialReplicas()
}

func (g *gatewayNode) stop(isPowerLoss bool) {
	if g.isRunning {
		g.tracef("%s stops, power loss %t", g.name, isPowerLoss)
		g.terminate(isPowerLoss)
		g.core = nil
	}
}

func (g *gatewayNode) poll() { g.pollTimer.setDeadline(&g.process, g.core.Poll(g.now), g.poll) }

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
		consumedCount, err := g.core.HandleReplicaData(g.now, index, data)
		requireNoError(err, g.name+" reads a replica's link")
		g.poll()
		return consumedCount
	}
	link.handleClose = func() { g.core.RemoveReplicaLink(index) }
	g.links[index] = link
	g.core.AddReplicaLink(g.now, index, link)
}

func (g *gatewayNode) acceptClient(connection *endpoint) {
	client := g.core.AddClient(g.now, clientLink{connection}, false)
	connection.handleData = func(data []byte) int {
		consumedCount := g.core.HandleClientData(g.now, client, data)
		g.poll()
		return consumedCount
	}
	connection.handleClose = func() { g.core.RemoveClient(client) }
}

// clientLink implements gateway.ClientLink.
type clientLink struct{ *endpoint }

func (l clientLink) Write(frame []byte) { l.sendFrame(frame) }

func (l clientLink) IsWriteBlocked() bool { return false }

func (l clientLink) PauseReading() { l.isReadingPaused = true }

func (l clientLink) ResumeReading() {
	l.isReadingPaused = false
	l.owner.post(0, l.presentInput)
}
