package httpserver

import (
	"context"
	"fmt"
	"net"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/gateway"
)

var errCallerClosed = fmt.Errorf("%w: the caller has closed the connection", gateway.ErrNotAccepted)

// RequireConnectedCaller makes SubmitBatch refuse the batches of the request with ctx once its caller has closed the
// connection. A half-close counts too, since behind a proxy no probe can tell the two apart.
func RequireConnectedCaller(ctx context.Context) {
	if request := getRequestContext(ctx); request != nil {
		request.requiredSocket, _ = request.connection.socket.Conn.(*net.TCPConn)
	}
}

// checkCallerConnection fails once the requiredSocket of request, which may be nil, has received a FIN or a reset.
func checkCallerConnection(request *requestContext) error {
	if request == nil || request.requiredSocket == nil ||
		readTCPInfo(request.requiredSocket).State == unix.BPF_TCP_ESTABLISHED {
		return nil
	}
	return errCallerClosed
}
