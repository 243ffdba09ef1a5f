package server

import (
	"context"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// ProbeCommit returns nil once the cluster has committed and executed a probe of each loop. Every loop
// has its own queue and thread, so one can stall alone.
func (n *GatewayNode) ProbeCommit(ctx context.Context) error {
	results := make(chan error, len(n.loops))
	for _, loop := range n.loops {
		isPosted := loop.loop.Post(func() {
			complete := func(_ multibatch.Reply, err error) { results <- err }
			if err := loop.core.SubmitProbe(loop.loop.GetTime(), complete); err != nil {
				results <- err
			}
		})
		if !isPosted {
			return gateway.ErrShuttingDown
		}
	}
	for range n.loops {
		select {
		case err := <-results:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
