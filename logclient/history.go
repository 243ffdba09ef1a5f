package logclient

import (
	"context"
	"errors"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// History describes the log of a cluster. An Offset.Cluster is the start of one of its IDs.
type History struct {
	ID [16]byte
	// Earlier has the histories that restores and forced quorums have ended, except for restores of a log that only
	// version 0.4 or earlier has written.
	Earlier []EarlierHistory
}

// EarlierHistory is a history whose changes up to LastOp are part of the present state.
type EarlierHistory struct {
	ID     [16]byte
	LastOp uint64
	// NextOp is the first op of the next history that can have changes.
	NextOp uint64
}

// FetchHistory returns the History of the replicas at config.AdminAddresses. It fails if none of them serves.
func FetchHistory(ctx context.Context, config SubscribeConfig) (History, error) {
	access, err := config.getAccess()
	if err != nil {
		return History{}, err
	}
	monitor := newReplicaMonitor(access, config.ClusterID)
	monitor.knownHistoryID = changestream.GetKnownHistory(ctx)
	if err := monitor.waitForAnswer(ctx, access.RequestTimeout); err != nil {
		return History{}, err
	}
	latest := &changestream.Status{}
	for _, status := range monitor.getStatuses() {
		if !status.IsRecovering && !status.IsIsolated && status.Op > latest.Op {
			latest = status
		}
	}
	if latest.Op == 0 {
		return History{}, errors.New("no replica is in contact with a primary and has executed an op")
	}
	history := History{ID: latest.GetHistoryID()}
	for _, earlier := range slices.Concat(latest.Restores, latest.Forks) {
		nextOp := earlier.LastOp + 1
		if changestream.Lineage(latest.Restores).IsRestoreOp(nextOp) { // A restore can also precede the op of a fork.
			nextOp++
		}
		history.Earlier = append(history.Earlier, EarlierHistory{earlier.ID, earlier.LastOp, nextOp})
	}
	return history, nil
}
