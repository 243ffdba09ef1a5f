package generator

import "github.com/palomar-seats/packlog/internal/clientcore"

// ConnectStandby implements clientcore.StandbyDriver.
func (c *client) ConnectStandby(gatewayIndex int, shouldUseDatagrams bool) {
	c.standbyConn = c.dialGateway(gatewayIndex, shouldUseDatagrams)
}

// SendStandby implements clientcore.StandbyDriver.
func (c *client) SendStandby(frame []byte) { c.standbyConn.Write(frame) }

// DisconnectStandby implements clientcore.StandbyDriver.
func (c *client) DisconnectStandby() {
	c.standbyConn.Reset()
	c.standbyConn = nil
}

// SwapConnections implements clientcore.StandbyDriver.
func (c *client) SwapConnections() {
	c.conn, c.standbyConn, c.isConnectionOpen = c.standbyConn, c.conn, true
}

// continueSetup counts the client as ready once it has a standby connection or cannot get one, so
// that the load starts with clients that have been running for a while.
func (c *client) continueSetup() {
	if !c.hasBeenReady || c.isSetUp {
		return
	}
	c.session.OpenStandby(c.stream.now)
	if state := c.session.GetStandbyState(); state == clientcore.StateReady || state == clientcore.StateDisconnected {
		c.isSetUp = true
		if state != clientcore.StateReady && c.group.isNormal {
			c.stream.setup.missingStandbyCount++
		}
		c.stream.setup.readyCount++
		c.stream.continueConnecting()
	}
}
