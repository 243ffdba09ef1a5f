package replica

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// An unverified replica logs what it waits for after historyLogDelayTicks, and then every historyLogIntervalTicks.
const (
	historyLogDelayTicks    = 200
	historyLogIntervalTicks = 6000
)

// protocolMonitor logs the protocol events that an operator must know of, and fails a replica that has diverged.
type protocolMonitor struct {
	*coreContext
	protocol *vsr.Replica

	// loggedView is the last view that logViewChange has reported.
	loggedView uint64
	// loggedConflictMask has bit i set if logCommitConflicts has named replica i.
	loggedConflictMask uint8
	// loggedSupersededCount is the last vsr.Statistics.SupersededCount that reportLostVerification has seen.
	loggedSupersededCount uint64
	hasStateHashMismatch  bool
	// matchingOps has, by peer, the last checkpoint with an equal state hash before any mismatch.
	matchingOps [wire.MaxReplicaCount]uint64
}

// logCommitConflicts names each peer whose committed log conflicts with that of this replica, once.
func (m *protocolMonitor) logCommitConflicts() {
	for index := range m.replicaCount {
		commit := m.protocol.GetConflictingCommit(index)
		if commit.Op == 0 || m.loggedConflictMask&(1<<index) != 0 {
			continue
		}
		m.loggedConflictMask |= 1 << index
		m.logger.Error("ignoring a peer whose committed log conflicts with that of this replica, as after a wrong "+
			"--trust-disk; the one that disagrees with a majority exits once that majority runs",
			"peer", index, "peer_commit_op", commit.Op, "commit_op", m.protocol.GetCommit())
	}
}

func (m *protocolMonitor) logHistoryWait() {
	if m.tick%historyLogIntervalTicks != historyLogDelayTicks {
		return
	}
	if reason := m.protocol.DescribeHistoryWait(); reason != "" {
		m.logger.Warn("this replica cannot join a history", "reason", reason)
	}
}

// reportLostVerification logs a superseded generation, and stops a replica whose committed log has diverged.
func (m *protocolMonitor) reportLostVerification() {
	if count := m.protocol.GetStatistics().SupersededCount; count != m.loggedSupersededCount {
		m.loggedSupersededCount = count
		m.logger.Error("the peers know a later generation of this replica, so it has been started elsewhere; " +
			"this process no longer votes until it has recovered; stop it if it has been replaced")
	}
	if err := m.protocol.GetDivergence(); err != nil {
		m.fail(fmt.Errorf("%w: %w; this data directory holds acknowledged requests that the cluster has lost: "+
			"move it away for reconciliation, and start the replica with an empty one", ErrDiverged, err))
	}
}

func (m *protocolMonitor) logViewChange() {
	view, cause := m.protocol.GetView(), m.protocol.GetViewChangeCause()
	if view != m.loggedView && cause.Reason != "" {
		m.loggedView = view
		m.logger.Info("changing the view", "view", view, "reason", cause.Reason, "longest_pause", cause.LongestPause)
	}
}

// compareStateHashes looks for a peer with another StateHash at own.Op. If two peers agree on another hash, this
// replica fails, since its answers could be wrong.
func (m *protocolMonitor) compareStateHashes(own wire.CheckpointSummary) {
	var otherHashes []wire.Checksum
	for index := range m.replicaCount {
		state, _ := m.protocol.GetPeerState(index)
		other := state.Checkpoint
		if other.Op == own.Op && other.StateHash == own.StateHash && !m.hasStateHashMismatch {
			m.matchingOps[index] = own.Op
		}
		if own.Op == 0 || other.Op != own.Op || other.StateHash == own.StateHash {
			continue
		}
		if !m.hasStateHashMismatch {
			m.logger.Error("state hash mismatch", "op", own.Op, "state_hash", own.StateHash, "peer", index,
				"peer_state_hash", other.StateHash)
		}
		m.hasStateHashMismatch = true
		if slices.Contains(otherHashes, other.StateHash) {
			m.fail(fmt.Errorf("%w: the state hash at op %d is %s, but two peers have %s; "+
				"erase this replica's data directory", ErrDiverged, own.Op, own.StateHash, other.StateHash))
		}
		otherHashes = append(otherHashes, other.StateHash)
	}
}

// GetMatchingOps returns, by peer, the last op at which this process has seen that their state hashes are equal.
func (r *Replica) GetMatchingOps() [wire.MaxReplicaCount]uint64 { return r.monitor.matchingOps }
