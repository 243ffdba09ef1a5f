package httpjson

import (
	"context"
	"errors"
)

// ErrCallerTimeout ends the wait for a reply shortly before the timeout that the caller has stated.
var ErrCallerTimeout = errors.New("the cluster has not answered within the caller's timeout")

// Exchange is what package httpserver offers through the context of a request.
type Exchange interface {
	// LeaveLoop is httpserver.LeaveLoop.
	LeaveLoop()
	// EnableDropping lets the server end the request, up to its first applied write, once the caller waits no longer.
	EnableDropping()
}

// ExchangeKey is the context key of an Exchange.
type ExchangeKey struct{}

// getExchange returns nil if no httpserver.Server serves the request with ctx.
func getExchange(ctx context.Context) Exchange {
	exchange, _ := ctx.Value(ExchangeKey{}).(Exchange)
	return exchange
}
