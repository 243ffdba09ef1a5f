package httpserver

import (
	"errors"
	"os"
	"sync"
	"time"
)

// deferredDeadline is the deadline of one direction of a socket. The socket keeps an earlier one until that expires,
// so most requests change no timer.
type deferredDeadline struct {
	mutex sync.Mutex
	// socketDeadline is the last argument of the socket's method. The zero time means no deadline.
	deadline, socketDeadline time.Time
}

// deferDeadline applies from the next transfer on.
func (d *deferredDeadline) deferDeadline(deadline time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.deadline = deadline
}

// setDeadline also applies to a running transfer.
func (d *deferredDeadline) setDeadline(deadline time.Time, setSocketDeadline func(time.Time) error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.deadline, d.socketDeadline = deadline, deadline
	return setSocketDeadline(deadline)
}

// beginTransfer makes the socket's deadline no later than the deferred one.
func (d *deferredDeadline) beginTransfer(setSocketDeadline func(time.Time) error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.deadline.IsZero() && (d.socketDeadline.IsZero() || d.deadline.Before(d.socketDeadline)) {
		d.socketDeadline = d.deadline
		_ = setSocketDeadline(d.deadline) // The transfer fails too.
	}
}

// resumeTransfer reports whether err is only the expiry of an earlier deadline, which it then replaces.
func (d *deferredDeadline) resumeTransfer(err error, setSocketDeadline func(time.Time) error) bool {
	if err == nil || !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.socketDeadline.Equal(d.deadline) {
		return false
	}
	d.socketDeadline = d.deadline
	return setSocketDeadline(d.deadline) == nil
}

// SetReadDeadline implements net.Conn.
func (c *budgetConnection) SetReadDeadline(deadline time.Time) error {
	return c.readDeadline.setDeadline(deadline, c.Conn.SetReadDeadline)
}

// SetWriteDeadline implements net.Conn.
func (c *budgetConnection) SetWriteDeadline(deadline time.Time) error {
	return c.writeDeadline.setDeadline(deadline, c.Conn.SetWriteDeadline)
}

// SetDeadline implements net.Conn.
func (c *budgetConnection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// Read implements net.Conn.
func (c *budgetConnection) Read(buffer []byte) (int, error) {
	for c.readDeadline.beginTransfer(c.Conn.SetReadDeadline); ; {
		if size, err := c.transport.Read(buffer); !c.readDeadline.resumeTransfer(err, c.Conn.SetReadDeadline) {
			return size, err
		}
	}
}

func (c *budgetConnection) writeUntilDeadline(data []byte) (sentSize int, err error) {
	for c.writeDeadline.beginTransfer(c.Conn.SetWriteDeadline); ; {
		size, err := c.transport.Write(data[sentSize:])
		if sentSize += size; !c.writeDeadline.resumeTransfer(err, c.Conn.SetWriteDeadline) {
			return sentSize, err
		}
	}
}
