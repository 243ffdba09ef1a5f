package changestream

import "context"

type timeoutHandlerKey struct{}

// TimeoutHandler takes the error of a subscription that no replica has served for its timeout, and reports whether the
// subscription retries for another one. ctx ends with the subscription.
type TimeoutHandler func(ctx context.Context, err error) (retries bool)

// WithTimeoutHandler sets the handler of a subscription that is opened with the returned context. A subscription that
// outlasts an outage keeps the checksums with which it can follow a fork.
func WithTimeoutHandler(ctx context.Context, handler TimeoutHandler) context.Context {
	return context.WithValue(ctx, timeoutHandlerKey{}, handler)
}

// GetTimeoutHandler returns the argument of WithTimeoutHandler, or nil.
func GetTimeoutHandler(ctx context.Context) TimeoutHandler {
	handler, _ := ctx.Value(timeoutHandlerKey{}).(TimeoutHandler)
	return handler
}
