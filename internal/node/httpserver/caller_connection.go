package httpserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/gateway"
)

const (
	// callerProbeInterval is for how long an acknowledged probe counts as evidence that the caller waits.
	callerProbeInterval     = time.Second
	callerProbePollInterval = time.Millisecond
	continueResponse        = "HTTP/1.1 100 Continue\r\n\r\n"
)

var errCallerClosed = fmt.Errorf("%w: the caller has closed the connection", gateway.ErrNotAccepted)

// callerProbe distinguishes a closed connection from a half-closed one. Both send a FIN, but only the first answers
// data with a reset. The data is an interim response, which HTTP/1.0 lacks: there each FIN counts as a close.
type callerProbe struct {
	socket   *net.TCPConn
	stream   io.Writer
	isHTTP10 bool

	mutex               sync.Mutex
	acknowledgementTime time.Time
}

// RequireConnectedCaller makes SubmitBatch refuse the batches of the request with ctx once its caller has closed the
// connection. The handler calls it before its first batch, and writes its response after the last.
func RequireConnectedCaller(ctx context.Context) {
	request := getRequestContext(ctx)
	if request == nil {
		return
	}
	if socket, isTCP := request.connection.socket.Conn.(*net.TCPConn); isTCP {
		request.callerProbe = &callerProbe{
			socket: socket, stream: request.connection.stream, isHTTP10: request.isHTTP10,
		}
	}
}

// checkConnection returns nil if the caller can still receive the response. After a FIN it waits for the outcome of a
// probe, so that no batch follows the caller's next request.
func (p *callerProbe) checkConnection(ctx context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for hasSentProbe := false; ; {
		switch info := readTCPInfo(p.socket); {
		case info.State == unix.BPF_TCP_ESTABLISHED:
			return nil
		case info.State != unix.BPF_TCP_CLOSE_WAIT || p.isHTTP10:
			return errCallerClosed
		case time.Since(p.acknowledgementTime) < callerProbeInterval:
			return nil
		case !hasSentProbe:
			if _, err := io.WriteString(p.stream, continueResponse); err != nil {
				return errCallerClosed
			}
			hasSentProbe = true
		case info.Unacked == 0 && info.Notsent_bytes == 0:
			p.acknowledgementTime = time.Now()
			return nil
		case ctx.Err() != nil:
			return errors.Join(gateway.ErrNotAccepted, ctx.Err())
		default:
			time.Sleep(callerProbePollInterval)
		}
	}
}
