package httpserver

import "time"

// deadlineOrigin is the zero of budgetConnection.deferredDeadline.
var deadlineOrigin = time.Now()

// deferReadDeadline is SetReadDeadline, but changes no timer unless the socket is read. Most requests arrive whole.
func (c *budgetConnection) deferReadDeadline(deadline time.Time) {
	c.deferredDeadline.Store(int64(deadline.Sub(deadlineOrigin)))
}

// SetReadDeadline implements net.Conn.
func (c *budgetConnection) SetReadDeadline(deadline time.Time) error {
	c.deferredDeadline.Store(0)
	return c.Conn.SetReadDeadline(deadline)
}

// Read implements net.Conn.
func (c *budgetConnection) Read(buffer []byte) (int, error) {
	if deadline := c.deferredDeadline.Swap(0); deadline != 0 {
		_ = c.Conn.SetReadDeadline(deadlineOrigin.Add(time.Duration(deadline))) // The read fails too.
	}
	return c.transport.Read(buffer)
}
