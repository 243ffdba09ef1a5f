package logclient

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// forkError says that the history forkID has abandoned the ops of replaced after its LastOp.
type forkError struct {
	monitor  *replicaMonitor
	replaced changestream.EarlierHistory
	forkID   wire.HistoryID
}

func (e *forkError) Unwrap() error { return ErrOffsetNotRetained }

// Error names the offset to resume at, which never exceeds the position of the subscription. That may have advanced
// since the poll that created e.
func (e *forkError) Error() string {
	cause := fmt.Sprintf("%s: a forced quorum has abandoned the offsets of history %s after op %d",
		ErrOffsetNotRetained, e.replaced.ID, e.replaced.LastOp)
	position := *cmp.Or(e.monitor.finalPosition.Load(), &e.monitor.from)
	position.Cluster = [4]byte(e.forkID[:])
	switch {
	case position.Op == 0:
		return cause + "; subscribe again"
	case position.Op <= e.replaced.LastOp:
		return fmt.Sprintf("%s; the unread changes start at offset %s", cause, position)
	}
	return fmt.Sprintf("%s; the changes after that op, which may differ, start at offset %s", cause,
		Offset{Cluster: position.Cluster, Op: e.replaced.LastOp + 1})
}

// findFork returns the history of forks whose offsets have prefix.
func findFork(forks []changestream.EarlierHistory, prefix [4]byte) (fork changestream.EarlierHistory, exists bool) {
	index := slices.IndexFunc(forks, func(fork changestream.EarlierHistory) bool {
		return [4]byte(fork.ID[:]) == prefix
	})
	if index < 0 {
		return fork, false
	}
	return forks[index], true
}

func (m *replicaMonitor) getHistoryID() wire.HistoryID {
	if id := m.historyID.Load(); id != nil {
		return *id
	}
	return wire.HistoryID{}
}

func (m *replicaMonitor) getForks() []changestream.EarlierHistory {
	if forks := m.forks.Load(); forks != nil {
		return *forks
	}
	return nil
}

// listForks returns the Forks of status. If its history has replaced the subscription's without continuing it, the
// result also has that one, up to their last common op.
func (m *replicaMonitor) listForks(status *changestream.Status) []changestream.EarlierHistory {
	ownID := m.getHistoryID()
	commonOp, isRelated := changestream.Lineage(m.getForks()).FindCommonOp(ownID, status.Forks)
	if _, isAncestor := findFork(status.Forks, [4]byte(ownID[:])); isAncestor || !isRelated ||
		!status.GetHistoryID().IsSuccessorOf(ownID) {
		return status.Forks
	}
	return append(slices.Clip(status.Forks), changestream.EarlierHistory{ID: ownID, LastOp: commonOp})
}

// followFork moves the subscription to the history that a forced quorum has begun, if that has every op that the
// subscription has delivered or must deliver.
func (s *Subscription[C]) followFork() (hasMoved bool) {
	m := s.monitor
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.successor == nil || s.nextOffset.IsInSnapshot() {
		return false
	}
	historyID, position := m.getHistoryID(), s.nextOffset
	if s.config.StopsAtEnd {
		position = Offset{Op: s.endOp + 1}
	}
	position.Cluster = [4]byte(historyID[:])
	if !isOffsetInherited(position, m.listForks(m.successor)) {
		return false
	}
	m.enterFork(m.successor)
	return true
}

// enterFork requires mutex.
func (m *replicaMonitor) enterFork(status *changestream.Status) {
	m.historyID.Store(status.HistoryID)
	m.forks.Store(new(status.Forks))
	m.successor, m.isHistoryReplaced = nil, false
}

func (m *replicaMonitor) getSuccessor() *changestream.Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.successor
}

func (m *replicaMonitor) hasFork() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isForked
}
