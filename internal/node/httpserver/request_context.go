package httpserver

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
)

// maxDiscardedBodySize is the unread part of a body up to which its connection stays open.
const maxDiscardedBodySize = 256 << 10

// requestContext ends with its request, with the server, and with the input of the connection. Noticing the last takes
// a goroutine, which starts only if the handler observes the context.
type requestContext struct {
	connection *httpConnection
	// bearer is set before the application's handler runs.
	bearer    *bearer
	requestID string
	// refusalTime is that of the exchange.
	refusalTime time.Duration
	isWrite     bool
	// hasReply says that a batch of the request has been answered.
	hasReply atomic.Bool
	// isDroppable is true from EnableDropping until the reply to a write.
	isDroppable, isOver atomic.Bool
	// isOnLoop is true while the handler runs as a coroutine. No other goroutine has the context then.
	isOnLoop atomic.Bool
	// These are set by RequireConnectedCaller and MarkAsLookup.
	requiresCaller, isLookup bool

	mutex                 sync.Mutex
	observed              context.Context // It is nil until the first call of Done or Err.
	cancel                context.CancelFunc
	isBodyRead, isWatched bool
}

// Deadline implements context.Context.
func (*requestContext) Deadline() (time.Time, bool) { return time.Time{}, false }

// Done implements context.Context.
func (r *requestContext) Done() <-chan struct{} { return r.observeContext().Done() }

// Err implements context.Context.
func (r *requestContext) Err() error { return r.observeContext().Err() }

// Value implements context.Context.
func (r *requestContext) Value(key any) any {
	switch key.(type) {
	case connectionKey:
		return r.connection.socket
	case bearerKey:
		return r.bearer
	case httpjson.ExchangeKey:
		return r
	}
	switch key {
	case http.LocalAddrContextKey:
		return r.connection.socket.LocalAddr()
	case http.ServerContextKey: // Without it, httputil.ReverseProxy ends a truncated body as if it were complete.
		return &http.Server{ReadHeaderTimeout: readHeaderTimeout, ReadTimeout: TransferTimeout}
	}
	return nil
}

// AfterFunc lets package context derive a context without a goroutine.
func (r *requestContext) AfterFunc(function func()) (stop func() bool) {
	return context.AfterFunc(r.observeContext(), function)
}

// getRequestContext returns nil if no Server serves the request with ctx.
func getRequestContext(ctx context.Context) *requestContext {
	request, _ := ctx.Value(httpjson.ExchangeKey{}).(*requestContext)
	return request
}

func (r *requestContext) observeContext() context.Context {
	r.LeaveLoop() // The observer is about to wait.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.observed == nil {
		if r.observed, r.cancel = context.WithCancel(r.connection.server.ctx); r.isOver.Load() {
			r.cancel()
		}
		r.watchInput()
	}
	return r.observed
}

// watchInput needs mutex.
func (r *requestContext) watchInput() {
	if r.observed == nil || !r.isBodyRead || r.isOver.Load() || r.isWatched {
		return
	}
	r.isWatched = true
	go func() {
		defer r.cancel()
		for s := &r.connection.stream; r.observed.Err() == nil; {
			s.mutex.Lock()
			hasEnded, changed := s.isClosed || s.hasInputEnded && len(s.input) == 0, s.watchChange()
			s.mutex.Unlock()
			if hasEnded {
				return
			}
			select {
			case <-changed:
			case <-r.observed.Done():
			}
		}
	}()
}

func (r *requestContext) endRequest() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isOver.Store(true); r.cancel != nil {
		r.cancel()
	}
}

// requestBody is the body of a request. Its mutex keeps a goroutine that outlives the handler from reading the next
// request.
type requestBody struct {
	writer *responseWriter

	mutex                    sync.Mutex
	source                   io.Reader
	unreadSize               int64 // It is negative for a chunked body.
	isAtEnd, expectsContinue bool
	isClosed, hasFailed      bool
}

// Read implements io.Reader.
func (b *requestBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.isClosed:
		return 0, http.ErrBodyReadAfterClose
	case b.isAtEnd:
		return 0, io.EOF
	}
	ctx := &b.writer.ctx
	if b.expectsContinue && !b.writer.hasSentHead.Load() {
		_, _ = io.WriteString(&ctx.connection.stream, "HTTP/1.1 100 Continue\r\n\r\n") // The read fails too.
	}
	size, err := b.source.Read(buffer)
	b.unreadSize -= int64(size)
	b.expectsContinue, b.isAtEnd = false, errors.Is(err, io.EOF)
	if b.hasFailed = b.hasFailed || err != nil && !b.isAtEnd; b.isAtEnd {
		ctx.mutex.Lock()
		defer ctx.mutex.Unlock()
		ctx.isBodyRead = true
		ctx.watchInput()
	}
	return size, err
}

// Close implements io.Closer.
func (b *requestBody) Close() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	return nil
}

// discardRest closes the body, and reports whether the next input is the start of a request.
func (b *requestBody) discardRest(mayWait bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	mayWait = mayWait && b.unreadSize < maxDiscardedBodySize
	if b.isClosed = true; mayWait && !b.isAtEnd && !b.hasFailed && !b.expectsContinue {
		_, err := io.CopyN(io.Discard, b.source, maxDiscardedBodySize)
		b.isAtEnd = errors.Is(err, io.EOF)
	}
	return b.isAtEnd && !b.hasFailed
}
