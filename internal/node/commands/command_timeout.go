package commands

import (
	"context"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// commandTimeout is a --timeout that begins again after a step of unbounded duration.
type commandTimeout struct {
	// parent ends only at an interrupt.
	parent   context.Context
	duration time.Duration
}

func (t commandTimeout) startTimeout() (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(t.parent, t.duration, fmt.Errorf("waited %v", t.duration))
}

// verifyCopies returns the context for the rest of the command, also with an error.
func (t commandTimeout) verifyCopies(
	client *admin.Client, committed *catalog.Catalog, removal admin.Removal,
) (context.Context, context.CancelFunc, error) {
	err := client.VerifyRemainingCopies(t.parent, committed, removal, t.duration)
	ctx, cancel := t.startTimeout()
	return ctx, cancel, err
}
