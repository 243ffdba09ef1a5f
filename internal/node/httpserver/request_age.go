package httpserver

import (
	"context"
	"net"
	"net/http"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
)

// CheckRequestAge refuses a write whose timeout passed, or may have passed, before the node read it. A request waits
// in the socket for as long as the process is paused, and no deadline covers that.
func CheckRequestAge(ctx context.Context, timeout time.Duration) error {
	request := getRequestContext(ctx)
	if request == nil {
		return nil
	}
	if age := request.getInputAge(timeout); age > timeout {
		return httpjson.NewError(http.StatusGatewayTimeout, "timeout",
			"the request arrived %v ago, which exceeds the timeout of %v", age, timeout)
	}
	// A recent last byte proves nothing: it may follow the request, or have waited in the sender's buffer.
	if request.connection.socket.precedesPause() {
		return httpjson.NewError(http.StatusServiceUnavailable, "unavailable",
			"the node was paused for more than %v while the connection was open; repeat the request", maxPauseDuration)
	}
	return nil
}

// getInputAge returns the time since the last input, or an upper bound of it that is at most timeout.
func (r *requestContext) getInputAge(timeout time.Duration) time.Duration {
	c, now := r.connection.socket, getBootTime()
	age := now - time.Duration(c.inputTime.Load())
	if age > timeout {
		age = time.Duration(r.readTCPInfo().Last_data_recv) * time.Millisecond
		c.inputTime.Store(int64(now - age))
	}
	return age
}

// getHandlerDuration returns the time for which the handler of the request with ctx has run, or 0 without a request.
func getHandlerDuration(ctx context.Context) time.Duration {
	if connection := getConnection(ctx); connection != nil {
		return getBootTime() - time.Duration(connection.handlerStartTime.Load())
	}
	return 0
}

// precedesPause reports whether a pause may have delayed a request of c by more than maxPauseDuration.
func (c *budgetConnection) precedesPause() bool {
	return c.pauses.getPauseEndTime(getBootTime())-c.openTime > maxPauseDuration
}

// readOpenTime returns the getBootTime at which the kernel established a connection on which nothing was sent yet.
func readOpenTime(connection net.Conn) time.Duration {
	now := getBootTime() // It is read first, so that a pause in this function makes the result earlier.
	return now - time.Duration(readTCPInfo(connection).Last_data_sent)*time.Millisecond
}

// readTCPInfo returns the zero value if connection is closed or does not use TCP.
func readTCPInfo(connection net.Conn) (info unix.TCPInfo) {
	tcpConnection, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return info
	}
	rawConnection, err := tcpConnection.SyscallConn()
	if err != nil {
		return info
	}
	_ = rawConnection.Control(func(descriptor uintptr) { // It fails only after Close.
		if current, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *current
		}
	})
	return info
}
