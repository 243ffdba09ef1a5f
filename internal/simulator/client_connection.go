package simulator

import (
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/clientcore"
)

// clientConnection is one attempt of a client to reach a gateway.
type clientConnection struct {
	// endpoint is nil until the attempt succeeds.
	endpoint *endpoint
	isClosed bool
}

func (c *clientConnection) close() {
	if c.isClosed = true; c.endpoint != nil {
		c.endpoint.Close()
	}
}

func (s *simulation) getGatewayAddresses() (addresses []string) {
	for _, gateway := range s.gateways {
		addresses = append(addresses, fmt.Sprint(gateway.name, ":1"))
	}
	return addresses
}

// dialGateway relies on the gateways being learned in the order of their indexes.
func (c *clientNode) dialGateway(gatewayIndex int) *clientConnection {
	connection, gateway := &clientConnection{}, c.gateways[gatewayIndex]
	c.post(c.drawDelay(c.network.meanDelay), func() {
		switch {
		case connection.isClosed:
		case canDial(&c.process, &gateway.process):
			c.openConnection(connection, gateway)
		case !gateway.isRunning:
			c.getEvents(connection).OnDisconnected(c.now, errors.New("connection refused"))
		}
		c.setTickTimer()
	})
	return connection
}

func (c *clientNode) getEvents(connection *clientConnection) clientcore.ConnectionEvents {
	return c.session.GetConnectionEvents(connection == c.standby)
}

func (c *clientNode) openConnection(connection *clientConnection, gateway *gatewayNode) {
	dialed, accepted := connect(&c.process, &gateway.process, false)
	gateway.acceptClient(accepted)
	dialed.handleData = func(data []byte) int {
		defer c.setTickTimer()
		return c.getEvents(connection).Receive(c.now, data)
	}
	dialed.handleClose = func() {
		c.getEvents(connection).OnDisconnected(c.now, errors.New("connection closed"))
		c.setTickTimer()
	}
	connection.endpoint = dialed
	c.getEvents(connection).OnConnected(c.now)
}

// Connect implements clientcore.Driver.
func (c *clientNode) Connect(gatewayIndex int) { c.connection = c.dialGateway(gatewayIndex) }

// Send implements clientcore.Driver.
func (c *clientNode) Send(frame []byte) { c.connection.endpoint.sendFrame(frame) }

// Disconnect implements clientcore.Driver.
func (c *clientNode) Disconnect() { c.connection.close() }

// ConnectStandby implements clientcore.StandbyDriver.
func (c *clientNode) ConnectStandby(gatewayIndex int, _ bool) {
	c.standby = c.dialGateway(gatewayIndex)
}

// SendStandby implements clientcore.StandbyDriver.
func (c *clientNode) SendStandby(frame []byte) { c.standby.endpoint.sendFrame(frame) }

// DisconnectStandby implements clientcore.StandbyDriver.
func (c *clientNode) DisconnectStandby() { c.standby.close() }

// SwapConnections implements clientcore.StandbyDriver.
func (c *clientNode) SwapConnections() {
	c.tracef("%s moves to gateway-%d", c.name, c.session.GetGatewayIndex())
	c.counters[CounterGatewaySwitch]++
	c.counters[CounterHedgedRequest] += uint64(c.session.GetPendingCount())
	c.connection, c.standby = c.standby, c.connection
}
