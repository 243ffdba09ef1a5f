package admin

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
)

const (
	correctTimePath = "/v1/correct-time"
	// maxCorrectedSkewSeconds exceeds the half second that remains after a correction by whole seconds.
	maxCorrectedSkewSeconds = 0.75
)

// TimeCorrection is the effect of Client.CorrectTime.
type TimeCorrection struct {
	// Step is by how much calendar time moved, in whole seconds.
	Step time.Duration
	// HasSettledGap says that the deadlines from before a long outage now count it.
	HasSettledGap bool
}

// CorrectTime sets the cluster's calendar time to the wall clocks of a majority of its replicas, and settles the
// uncounted gaps by them. It returns once the correction is committed.
func (c *Client) CorrectTime(ctx context.Context) (correction TimeCorrection, err error) {
	err = RetryUntilSuccess(ctx, func() error {
		primaryIndex, err := c.FindPrimary(ctx)
		if err != nil {
			return err
		}
		primary := config.NewReplicaID(primaryIndex)
		status, err := c.GetStatus(ctx, primary)
		if err != nil {
			return err
		}
		if skew := status.Replica.ClockSkewSeconds; math.Abs(skew) > maxCorrectedSkewSeconds {
			correction.Step = time.Duration(math.Round(skew)) * time.Second
		} else if !status.Replica.HasUnsettledGap {
			return nil
		}
		correction.HasSettledGap = correction.HasSettledGap || status.Replica.HasUnsettledGap
		if err := c.Call(ctx, primary, http.MethodPost, correctTimePath, nil); err != nil {
			return err
		}
		return fmt.Errorf("%s has not committed the correction of %s", primary, correction.Step)
	})
	return correction, err
}
