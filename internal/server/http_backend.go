package server

import (
	"context"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/httpapi"
	"github.com/palomar-seats/packlog/internal/multibatch"
)

// httpBackend adapts a gateway's callbacks to the blocking httpapi.Backend.
type httpBackend struct {
	gateway *GatewayNode
}

func (b httpBackend) Submit(ctx context.Context, batch multibatch.Batch) (multibatch.Reply, error) {
	var reply multibatch.Reply
	done := make(chan error, 1)
	b.gateway.Submit(batch, func(received multibatch.Reply, err error) {
		reply = received
		done <- err
	})
	select {
	case err := <-done:
		if errors.Is(err, gateway.ErrNotAccepted) {
			err = fmt.Errorf("%w: %w", httpapi.ErrOverloaded, err)
		}
		return reply, err
	case <-ctx.Done():
		return multibatch.Reply{}, context.Cause(ctx)
	}
}
