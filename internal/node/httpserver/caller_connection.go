package httpserver

import (
	"context"

	"golang.org/x/sys/unix"
)

// RequireConnectedCaller makes SubmitBatch refuse the batches of the request with ctx once its caller has closed the
// connection. A half-close counts too, since behind a proxy no probe can tell the two apart.
func RequireConnectedCaller(ctx context.Context) {
	if request := getRequestContext(ctx); request != nil {
		request.requiresCaller = true
	}
}

// checkCallerConnection fails if request, which may be nil, requires its caller and has received a FIN or a reset.
func checkCallerConnection(request *requestContext) error {
	if request == nil || !request.requiresCaller || request.readTCPInfo().State == unix.BPF_TCP_ESTABLISHED {
		return nil
	}
	return errCallerClosed
}
