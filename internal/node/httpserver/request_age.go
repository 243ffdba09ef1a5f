package httpserver

import (
	"context"
	"net"
	"net/http"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
)

// CheckRequestAge refuses a write whose timeout passed before the node read it.
func CheckRequestAge(ctx context.Context, timeout time.Duration) error {
	if age := getRequestAge(ctx); age > timeout {
		return httpjson.NewError(http.StatusGatewayTimeout, "timeout",
			"the request arrived %v ago, which exceeds the timeout of %v", age, timeout)
	}
	return nil
}

// getRequestAge returns the time since the kernel received the last byte of the request with ctx, or 0 if that
// is unknown. A request waits in the socket for as long as the process is paused, and no deadline covers that.
func getRequestAge(ctx context.Context) (age time.Duration) {
	connection := getConnection(ctx)
	if connection == nil {
		return 0
	}
	tcpConnection, isTCP := connection.Conn.(*net.TCPConn)
	if !isTCP {
		return 0
	}
	rawConnection, err := tcpConnection.SyscallConn()
	if err != nil {
		return 0
	}
	_ = rawConnection.Control(func(descriptor uintptr) { // It fails only after Close.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return age
}
