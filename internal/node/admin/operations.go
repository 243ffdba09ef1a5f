package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
)

const (
	pollInterval = 20 * time.Millisecond
	stateNormal  = "normal"
)

// ErrStateHashMismatch means that two replicas have different states at one op.
var ErrStateHashMismatch = errors.New("state hash mismatch")

// RetryUntilSuccess calls attempt until it returns nil or ctx ends. In that
// case the error includes the last failure that ctx did not cause.
func RetryUntilSuccess(ctx context.Context, attempt func() error) error {
	var lastErr error
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
		case <-time.After(pollInterval):
		}
	}
}

// FindPrimary returns the index of the primary of the highest view that a
// majority reports. It returns as soon as that is known, so an unresponsive
// minority does not delay it. A primary with other voters than the cluster file
// may be that of a replaced region, so it counts only after all answers.
func (c *Client) FindPrimary(ctx context.Context) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	indexes := c.GetReplicaIndexes()
	answers := c.requestStatuses(ctx, indexes)
	statuses := make([]*replica.Status, len(c.cluster.Replicas))
	for answerCount := 1; answerCount <= len(indexes); answerCount++ {
		if status := <-answers; status != nil {
			statuses[status.Node.Index] = status.Replica
		}
		primaryIndex, voterCount := findPrimary(statuses)
		if primaryIndex < 0 || voterCount <= getVoterCount(statuses[primaryIndex], len(c.cluster.GetVoters()))/2 {
			continue
		}
		primary := statuses[primaryIndex]
		latestID := selectLatestFork(primary.HistoryID, c.cluster.GetRecoveredHistoryID())
		for _, status := range statuses {
			if status != nil && status.HasServedFork {
				latestID = selectLatestFork(latestID, status.HistoryID)
			}
		}
		voters := primary.Membership.Voters
		switch isComplete := answerCount == len(indexes); {
		case latestID == primary.HistoryID &&
			(isComplete || len(voters) == 0 || slices.Equal(voters, c.getListedVoters())):
			return primaryIndex, nil
		case isComplete:
			return 0, fmt.Errorf("replica-%d is the primary of history %s, which packlog recover has replaced with "+
				"history %s", primaryIndex, primary.HistoryID, latestID)
		}
	}
	return 0, errors.New("no primary has a majority; 'packlog status' says why")
}

// requestStatuses calls the replicas concurrently. The channel gets one element for each, which is nil after an error.
func (c *Client) requestStatuses(ctx context.Context, indexes []int) <-chan *NodeStatus {
	answers := make(chan *NodeStatus, len(indexes))
	for _, index := range indexes {
		go func() {
			status, _ := c.GetStatus(ctx, config.NewReplicaID(index))
			answers <- status
		}()
	}
	return answers
}

// findPrimary returns the primary of the latest fork and then of the highest view, or -1, and the number
// of replicas that can acknowledge its prepares. Unreachable replicas are nil.
func findPrimary(statuses []*replica.Status) (primaryIndex, voterCount int) {
	primaryIndex = -1
	for index, status := range statuses {
		if status != nil && status.IsPrimary && (primaryIndex < 0 || isLaterPrimary(status, statuses[primaryIndex])) {
			primaryIndex = index
		}
	}
	if primaryIndex < 0 {
		return -1, 0
	}
	primary := statuses[primaryIndex]
	for _, status := range statuses {
		if isVoting(status) && status.View == primary.View && status.HistoryID == primary.HistoryID {
			voterCount++
		}
	}
	// voterCount includes backups with a one-way link from the primary. ConnectedPeerCount does not.
	return primaryIndex, min(voterCount, 1+primary.ConnectedPeerCount)
}

func isLaterPrimary(status, other *replica.Status) bool {
	return status.HistoryID.IsSuccessorOf(other.HistoryID) ||
		status.View > other.View && !other.HistoryID.IsSuccessorOf(status.HistoryID)
}

func isVoting(status *replica.Status) bool { return isFollowing(status) && !status.IsLearner }

// isFollowing is false for a backup that is cut off: its state stays normal, but it
// waits for a view change.
func isFollowing(status *replica.Status) bool {
	return status != nil && status.IsVerified && status.State == stateNormal && status.WaitingReason == "" &&
		status.StorageError == ""
}

// WaitForPrimary repeats FindPrimary until it succeeds or ctx ends.
func (c *Client) WaitForPrimary(ctx context.Context) (primaryIndex int, err error) {
	err = RetryUntilSuccess(ctx, func() (err error) {
		primaryIndex, err = c.FindPrimary(ctx)
		return err
	})
	return primaryIndex, err
}

// getViewChangeTimeout covers the detection of a failure and a view change that times out once.
func (c *Client) getViewChangeTimeout() time.Duration {
	return time.Second + 3*time.Duration(c.cluster.Replica.FailureTimeout)
}

// FindPrimaryAfterViewChange is WaitForPrimary for as long as a view change may take.
func (c *Client) FindPrimaryAfterViewChange(ctx context.Context) (primaryIndex int, err error) {
	primaryIndex, err = c.FindPrimary(ctx)
	if err == nil {
		return primaryIndex, nil
	}
	timeout := c.getViewChangeTimeout()
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("waited %v for a view change", timeout))
	defer cancel()
	return c.WaitForPrimary(ctx)
}

// TransferPrimary makes the current primary hand over its role, and returns the
// indexes of the old and the new primary.
func (c *Client) TransferPrimary(ctx context.Context) (oldIndex, newIndex int, err error) {
	if oldIndex, err = c.FindPrimaryAfterViewChange(ctx); err != nil {
		return 0, 0, err
	}
	if err := c.Call(ctx, config.NewReplicaID(oldIndex), http.MethodPost, transferPrimaryPath, nil); err != nil {
		return 0, 0, err
	}
	err = RetryUntilSuccess(ctx, func() (err error) {
		if newIndex, err = c.FindPrimary(ctx); err == nil && newIndex == oldIndex {
			return fmt.Errorf("replica-%d is still the primary", oldIndex)
		}
		return err
	})
	return oldIndex, newIndex, err
}

// Checkpoint identifies the replicated state at one op.
type Checkpoint struct {
	Op        uint64 `json:"op"`
	StateHash string `json:"state_hash"`
}

// CompareStateHashes forces a checkpoint that covers everything committed so
// far, waits until the given replicas report the same checkpoint op, and
// returns it. The error wraps ErrStateHashMismatch if their hashes differ.
func (c *Client) CompareStateHashes(ctx context.Context, replicaIndexes []int) (Checkpoint, error) {
	// The request is repeated, because a view change can lose it and a replica
	// that is still writing a checkpoint skips the next. The interval doubles
	// until it exceeds the duration of a checkpoint.
	requestInterval := time.Second
	var minimumOp uint64
	var nextRequestTime time.Time
	var checkpoints []Checkpoint
	var mismatch error
	err := RetryUntilSuccess(ctx, func() (err error) {
		if time.Now().After(nextRequestTime) {
			commitOp, err := c.requestCheckpoint(ctx)
			if err != nil {
				return err
			}
			if nextRequestTime.IsZero() {
				minimumOp = commitOp
			}
			nextRequestTime = time.Now().Add(requestInterval)
			requestInterval *= 2
		}
		checkpoints, err = c.getCommonCheckpoint(ctx, replicaIndexes, minimumOp)
		if errors.Is(err, ErrStateHashMismatch) {
			mismatch, err = err, nil
		}
		return err
	})
	if err = errors.Join(err, mismatch); err != nil {
		return Checkpoint{}, fmt.Errorf("wait for a common checkpoint: %w", err)
	}
	for position, checkpoint := range checkpoints {
		if checkpoint != checkpoints[0] {
			return checkpoint, fmt.Errorf("%w at op %d: replica-%d has %s, replica-%d has %s", ErrStateHashMismatch,
				checkpoint.Op,
				replicaIndexes[0], checkpoints[0].StateHash, replicaIndexes[position], checkpoint.StateHash)
		}
	}
	return checkpoints[0], nil
}

// requestCheckpoint returns the commit op from before the request.
func (c *Client) requestCheckpoint(ctx context.Context) (uint64, error) {
	primaryIndex, err := c.FindPrimary(ctx)
	if err != nil {
		return 0, err
	}
	status, err := c.GetStatus(ctx, config.NewReplicaID(primaryIndex))
	if err != nil {
		return 0, err
	}
	return status.Replica.CommitOp, c.Call(ctx, status.Node, http.MethodPost, checkpointPath, nil)
}

// getCommonCheckpoint fails unless all replicas have one checkpoint op of at
// least minimumOp.
func (c *Client) getCommonCheckpoint(
	ctx context.Context, replicaIndexes []int, minimumOp uint64,
) ([]Checkpoint, error) {
	if len(replicaIndexes) == 0 {
		return nil, errors.New("no replica is running")
	}
	var checkpoints []Checkpoint
	for _, index := range replicaIndexes {
		status, err := c.GetStatus(ctx, config.NewReplicaID(index))
		if err != nil {
			return nil, err
		}
		if status.Replica.HasStateHashMismatch { // A replica does not store a checkpoint that differs.
			return nil, fmt.Errorf("%w: replica-%d differs from a peer", ErrStateHashMismatch, index)
		}
		checkpoints = append(checkpoints, Checkpoint{status.Replica.CheckpointOp, status.Replica.StateHash})
		expectedOp := max(minimumOp, checkpoints[0].Op, 1)
		if status.Replica.CheckpointOp < expectedOp || status.Replica.CheckpointOp != checkpoints[0].Op {
			return nil, fmt.Errorf("replica-%d (%s) has checkpoint op %d, expected %d", index, status.Replica.State,
				status.Replica.CheckpointOp, expectedOp)
		}
	}
	return checkpoints, nil
}
