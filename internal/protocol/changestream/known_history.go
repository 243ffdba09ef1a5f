package changestream

import (
	"context"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

type knownHistoryKey struct{}

// WithKnownHistory keeps a subscription that is opened with the returned context from the histories that id replaces.
// A node passes its own, which its responses name.
func WithKnownHistory(ctx context.Context, id wire.HistoryID) context.Context {
	return context.WithValue(ctx, knownHistoryKey{}, id)
}

// GetKnownHistory returns the argument of WithKnownHistory, or zero.
func GetKnownHistory(ctx context.Context) wire.HistoryID {
	id, _ := ctx.Value(knownHistoryKey{}).(wire.HistoryID)
	return id
}
