package admin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
)

// trustTimeout bounds the wait for the peers to record the claim of a trusted replica.
const trustTimeout = 5 * time.Second

// TrustResult is the effect of Client.TrustDisk.
type TrustResult struct {
	// IsPending says that the trust verifies the replica only if it is repeated.
	IsPending bool
	// BeginsHistory says that the trust overrides the loss of a majority of the disks.
	BeginsHistory bool
}

// sendTrust sends the trust to the replica id, and repeats it while it is pending. Only the running command may repeat
// it: the replica cannot tell whether its disk is still current.
func (c *Client) sendTrust(ctx context.Context, id config.NodeID) (isPending bool, err error) {
	if err := c.Call(ctx, id, http.MethodPost, trustDiskPath, nil); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, trustTimeout)
	defer cancel()
	err = RetryUntilSuccess(ctx, func() error {
		status, err := c.GetStatus(ctx, id)
		if err != nil || status.Replica == nil || status.Replica.IsVerified {
			return err
		}
		if isPending = status.Replica.IsTrustPending; isPending {
			err = c.Call(ctx, id, http.MethodPost, trustDiskPath, nil)
		}
		return errors.Join(errors.New("the replica is unverified"), err)
	})
	return isPending && err != nil, nil // An unverified replica may still be fetching a log.
}
