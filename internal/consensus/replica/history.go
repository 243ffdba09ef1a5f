package replica

import "fmt"

// An unverified replica logs what it waits for after historyLogDelayTicks, and then every historyLogIntervalTicks.
const (
	historyLogDelayTicks    = 200
	historyLogIntervalTicks = 6000
)

// Bootstrap begins the history of a new cluster. It does nothing if this replica has a history.
func (r *Replica) Bootstrap() error { return r.protocol.Bootstrap() }

// logCommitConflicts names each peer whose committed log conflicts with that of this replica, once.
func (r *Replica) logCommitConflicts() {
	for index := range r.ReplicaCount {
		commit := r.protocol.GetConflictingCommit(index)
		if commit.Op == 0 || r.loggedConflictMask&(1<<index) != 0 {
			continue
		}
		r.loggedConflictMask |= 1 << index
		r.Logger.Error("ignoring a peer whose committed log conflicts with that of this replica, as after a wrong "+
			"--trust-disk; the one that disagrees with a majority exits once that majority runs",
			"peer", index, "peer_commit_op", commit.Op, "commit_op", r.protocol.GetCommit())
	}
}

func (r *Replica) logHistoryWait() {
	if r.tick%historyLogIntervalTicks != historyLogDelayTicks {
		return
	}
	if reason := r.protocol.DescribeHistoryWait(); reason != "" {
		r.Logger.Warn("this replica cannot join a history", "reason", reason)
	}
}

// reportLostVerification logs a superseded generation, and stops a replica whose committed log has diverged.
func (r *Replica) reportLostVerification() {
	if count := r.protocol.GetStatistics().SupersededCount; count != r.status.SupersededCount {
		r.status.SupersededCount = count
		r.Logger.Error("the peers know a later generation of this replica, so it has been started elsewhere; " +
			"this process no longer votes until it has recovered; stop it if it has been replaced")
	}
	if err := r.protocol.GetDivergence(); err != nil {
		r.fail(fmt.Errorf("%w: %w; this data directory holds acknowledged requests that the cluster has lost: "+
			"move it away for reconciliation, and start the replica with an empty one", ErrDiverged, err))
	}
}
