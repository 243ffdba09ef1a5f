package simulator

import (
	"errors"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// clientConnection is one attempt of a client to reach a gateway.
type clientConnection struct {
	events *clientcore.Connection
	// endpoint is nil until the attempt succeeds.
	endpoint      *endpoint
	isClosed      bool
	omitsTimeouts bool
}

// Send implements clientcore.Link.
func (c *clientConnection) Send(frame []byte) {
	if c.omitsTimeouts && wire.ClientFrame(frame).GetType() == wire.ClientFrameRequest {
		request, err := wire.ParseClientRequest(frame)
		requireNoError(err, "parse a request")
		request.Timeout, request.Priority = 0, wire.PriorityBulk
		frame = wire.AppendClientRequest(nil, request)
	}
	c.endpoint.sendFrame(frame)
}

// Close implements clientcore.Link.
func (c *clientConnection) Close() {
	c.isClosed = true
	if c.endpoint != nil {
		c.endpoint.Close()
	}
}

func (s *simulation) getGatewayAddresses() (addresses []string) {
	for _, gateway := range s.gateways {
		addresses = append(addresses, gateway.getAddress())
	}
	return addresses
}

// Dial implements clientcore.Driver.
func (c *clientNode) Dial(events *clientcore.Connection) clientcore.Link {
	index := slices.IndexFunc(c.gateways, func(g *gatewayNode) bool { return g.getAddress() == events.GetAddress() })
	connection, gateway := &clientConnection{events: events, omitsTimeouts: c.omitsTimeouts}, c.gateways[index]
	c.post(c.drawDelay(c.network.meanDelay), func() {
		switch {
		case connection.isClosed:
		case canDial(&c.process, &gateway.process) && !gateway.isShuttingDown:
			c.openConnection(connection, gateway)
		case !gateway.isRunning || gateway.isShuttingDown:
			events.OnDisconnected(c.now, errors.New("connection refused"))
		}
		c.setTickTimer()
	})
	return connection
}

func (c *clientNode) openConnection(connection *clientConnection, gateway *gatewayNode) {
	dialed, accepted := connect(&c.process, &gateway.process, false)
	if c.hasDatagrams && c.drawChance(datagramProbability) {
		dialed.switchToDatagrams(connection.events.IsWaiting)
	}
	if slices.Index(c.gateways, gateway) >= len(c.gateways)-c.parameters.spareGatewayCount {
		c.counters[CounterRegisteredConnection]++
	}
	gateway.acceptClient(accepted)
	dialed.handleData = func(data []byte) int {
		defer c.setTickTimer()
		return connection.events.Receive(c.now, data)
	}
	dialed.handleClose = func() {
		connection.events.OnDisconnected(c.now, errors.New("connection closed"))
		c.setTickTimer()
	}
	connection.endpoint = dialed
	connection.events.OnConnected(c.now)
}

// OnActivate implements clientcore.Driver.
func (c *clientNode) OnActivate(clientcore.Link) {
	if moveCount := c.group.GetStatistics().MoveCount; moveCount != c.moveCount {
		c.moveCount = moveCount
		c.tracef("%s moves to gateway-%d", c.name, c.session.GetGatewayIndex())
		c.counters[CounterGatewaySwitch]++
		c.counters[CounterHedgedRequest] += uint64(c.session.GetPendingCount())
	}
}
