package admin

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/palomar-seats/packlog/internal/config"
)

const (
	correctTimePath = "/v1/correct-time"
	// maxCorrectedSkewSeconds exceeds the half second that remains after a correction by whole seconds.
	maxCorrectedSkewSeconds = 0.75
)

// CorrectTime sets the cluster's calendar time to the wall clocks of a majority of its replicas. It returns
// the skew that it found, rounded to seconds, once the correction is committed, or 0 if none was needed.
func (c *Client) CorrectTime(ctx context.Context) (correction time.Duration, err error) {
	err = RetryUntilSuccess(ctx, func() error {
		primaryIndex, err := c.FindPrimary(ctx)
		if err != nil {
			return err
		}
		primary := config.NewReplicaID(primaryIndex)
		status, err := c.GetStatus(ctx, primary)
		if err != nil || math.Abs(status.Replica.ClockSkewSeconds) <= maxCorrectedSkewSeconds {
			return err
		}
		correction = time.Duration(math.Round(status.Replica.ClockSkewSeconds)) * time.Second
		if err := c.Call(ctx, primary, http.MethodPost, correctTimePath, nil); err != nil {
			return err
		}
		return fmt.Errorf("%s has not committed the correction of %s", primary, correction)
	})
	return correction, err
}
