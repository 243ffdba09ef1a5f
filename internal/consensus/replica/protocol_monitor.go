package replica

import (
	"fmt"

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
	// loggedHistoryID is the last history that logFork has reported.
	loggedHistoryID wire.HistoryID
	// loggedConflictMask has bit i set if logCommitConflicts has named replica i.
	loggedConflictMask wire.MemberSet
	// loggedSupersededCount is the last vsr.Statistics.SupersededCount that reportLostVerification has seen.
	loggedSupersededCount uint64
}

// logCommitConflicts names each peer whose committed log conflicts with that of this replica, once.
func (m *protocolMonitor) logCommitConflicts() {
	for index := range m.membership.Members.IterateSlots {
		commit := m.protocol.GetConflictingCommit(index)
		if commit.Op == 0 || m.loggedConflictMask&(1<<index) != 0 {
			continue
		}
		m.loggedConflictMask |= 1 << index
		m.logger.Error("ignoring a peer whose committed log conflicts with that of this replica; "+
			"the one that disagrees with a majority exits once that majority runs",
			"peer", m.membership.GetID(index), "peer_commit_op", commit.Op, "commit_op", m.protocol.GetCommit())
	}
}

func (m *protocolMonitor) logFork() {
	if id := m.protocol.GetHistoryID(); id != m.loggedHistoryID && m.protocol.HasEnteredFork() &&
		m.protocol.IsInHistory(id) {
		m.loggedHistoryID = id
		fork := m.protocol.GetForkRecord().Forks[0]
		m.logger.Warn("entering the history that a forced quorum has begun", "history_id", id,
			"parent_history_id", fork.ParentID, "fork_op", fork.Common.Op)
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
