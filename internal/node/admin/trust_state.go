package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/palomar-seats/packlog/internal/node/config"
)

const trustStatePath = "/v1/trust-state"

// TrustState makes a replica store its state as a confirmed checkpoint, and returns that once it is durable.
func (c *Client) TrustState(ctx context.Context, replicaIndex int) (checkpoint Checkpoint, err error) {
	id := config.NewReplicaID(replicaIndex)
	before, err := c.GetStatus(ctx, id)
	if err == nil {
		err = c.Call(ctx, id, http.MethodPost, trustStatePath, nil)
	}
	if err != nil {
		return checkpoint, err
	}
	err = RetryUntilSuccess(ctx, func() error {
		status, err := c.GetStatus(ctx, id)
		if err != nil {
			return err
		}
		checkpoint = Checkpoint{status.Replica.CheckpointOp, status.Replica.StateHash}
		if checkpoint.Op < before.Replica.AppliedOp {
			return fmt.Errorf("%s has checkpoint op %d, expected at least %d", id, checkpoint.Op,
				before.Replica.AppliedOp)
		}
		return nil
	})
	return checkpoint, err
}
