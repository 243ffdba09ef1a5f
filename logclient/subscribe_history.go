package logclient

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

var errHistoryUnconfirmed = errors.New("the other replicas do not confirm its history")

// checkIdentity returns an error unless the replica with status has some history of the subscription's cluster.
func (m *replicaMonitor) checkIdentity(status *changestream.Status) error {
	switch {
	case m.clusterID != (wire.ClusterID{}) && status.ClusterID != m.clusterID:
		return fmt.Errorf("it belongs to cluster %s, not to cluster %s", status.ClusterID, m.clusterID)
	case m.access.Application != "" && status.Application.String() != m.access.Application:
		return fmt.Errorf("the subscription is for application %q, but the cluster runs %q",
			m.access.Application, status.Application)
	case status.HistoryID == nil:
		return errors.New("it runs packlog 0.1, whose offsets name no history: upgrade it")
	case m.knownHistoryID.IsSuccessorOf(status.GetHistoryID()),
		wire.HistoryID(m.access.MinHistoryID).IsSuccessorOf(status.GetHistoryID()):
		return fmt.Errorf("it has the earlier history %s", status.GetHistoryID())
	case status.GetHistoryID().IsZero():
		return errors.New("it has not joined a history yet; a new cluster waits for packlog bootstrap")
	}
	return nil
}

// checkHistory returns ErrOffsetNotRetained if the subscription is in another history than the replica with status.
func (m *replicaMonitor) checkHistory(status *changestream.Status) error {
	ownID, historyID, prefix := m.getHistoryID(), status.GetHistoryID(), m.from.Cluster
	if !ownID.IsZero() {
		prefix = [4]byte(ownID[:])
	}
	switch fork, isForked := findFork(m.listForks(status), prefix); {
	case historyID == ownID:
		return nil
	case ownID.IsZero() && (m.from == Offset{} || prefix == [4]byte(historyID[:]) ||
		isOffsetInherited(m.from, slices.Concat(status.Forks, status.Lineage))):
		return nil
	case isForked:
		if compared := m.comparison.Load(); compared != nil && compared.ownID == ownID && compared.forkID == historyID {
			fork.LastOp = compared.lastEqualOp
		}
		return &forkError{monitor: m, replaced: fork, forkID: historyID}
	case !ownID.IsZero():
		return fmt.Errorf("%w: the replica has history %s, not %s", ErrOffsetNotRetained, historyID, ownID)
	// Only the state names the restored histories. Ticketing, whose Application is empty, has none.
	case status.Op == 0 && status.IsRecovering && status.Application != "" && len(status.Lineage) == 0:
		return fmt.Errorf("it has yet to load the state, and %w %s", errHistoryUnconfirmed, historyID)
	}
	err := describeForeignOffset(m.from, status.ClusterID, historyID)
	if len(status.Forks) > 0 {
		return fmt.Errorf("%w; if it is of a fork that packlog recover has given up, discard the changes whose "+
			"offsets start with %x, and resume after the last other one", err, m.from.Cluster)
	}
	return err
}

// isOffsetInherited reports whether offset is in a history of lineage, and follows no op that the next history lacks.
func isOffsetInherited(offset Offset, lineage changestream.Lineage) bool {
	return slices.ContainsFunc(lineage, func(history changestream.EarlierHistory) bool {
		return offset.Cluster == [4]byte(history.ID[:]) &&
			(offset.Op <= history.LastOp || offset.Op == history.GetRestoreOp() && offset.Index == 0)
	})
}

func (m *replicaMonitor) getLineage() changestream.Lineage {
	if lineage := m.lineage.Load(); lineage != nil {
		return *lineage
	}
	return nil
}

// findOffsetPrefix returns the Offset.Cluster of op, which is 0 for a snapshot.
func (m *replicaMonitor) findOffsetPrefix(op uint64) [4]byte {
	historyID := m.getHistoryID()
	if op > 0 {
		lastOp := uint64(math.MaxUint64)
		for _, histories := range [...][]changestream.EarlierHistory{m.getLineage(), m.getForks()} {
			for _, history := range histories {
				if op <= history.LastOp && history.LastOp <= lastOp {
					historyID, lastOp = history.ID, history.LastOp
				}
			}
		}
	}
	return [4]byte(historyID[:])
}

// recordLineage takes the status of any replica.
func (m *replicaMonitor) recordLineage(status *changestream.Status) {
	if len(status.Lineage) > len(m.getLineage()) && status.GetHistoryID() == m.getHistoryID() {
		m.lineage.Store(new(status.Lineage))
	}
	if len(status.Forks) > len(m.getForks()) && status.GetHistoryID() == m.getHistoryID() {
		m.forks.Store(new(status.Forks))
	}
}

// shareLineages completes the status of each replica that has joined a history, but has yet to load its state.
func shareLineages(replicas []replicaHealth) {
	statuses := collectStatuses(replicas)
	for _, source := range statuses {
		for index, status := range statuses {
			if len(source.Lineage) > len(replicas[index].status.Lineage) &&
				status.GetHistoryID() == source.GetHistoryID() {
				replicas[index].status.Lineage = source.Lineage
			}
			if len(source.Forks) > len(replicas[index].status.Forks) && status.GetHistoryID() == source.GetHistoryID() {
				replicas[index].status.Forks = source.Forks
			}
		}
	}
}

// describeForeignOffset returns the error for an offset that does not start with historyID.
func describeForeignOffset(offset Offset, clusterID wire.ClusterID, historyID wire.HistoryID) error {
	err := fmt.Errorf("%w: %s belongs to another cluster or history than %s, which may be a restored one",
		ErrOffsetNotRetained, offset, historyID)
	if offset.Cluster != [4]byte(clusterID[:]) {
		return err
	}
	// An offset that a client of version 0.1 has saved starts with the cluster ID, in any history.
	offset.Cluster = [4]byte(historyID[:])
	return fmt.Errorf("%w; if an older client saved it after the last bootstrap or restore, use %s", err, offset)
}

// findServingHistory returns the history of most of the replicas that are in contact with a primary, or zero.
// A fork outranks the histories before it.
func findServingHistory(replicas []replicaHealth) (servingID wire.HistoryID) {
	counts := map[wire.HistoryID]int{}
	for _, replica := range replicas {
		if replica.err != nil || replica.status.IsRecovering || replica.status.IsIsolated {
			continue
		}
		id := replica.status.GetHistoryID()
		if counts[id]++; id.IsSuccessorOf(servingID) ||
			counts[id] > counts[servingID] && !servingID.IsSuccessorOf(id) {
			servingID = id
		}
	}
	return servingID
}

// canAdoptIdleHistory reports whether statuses, of which none is serving, identify the cluster's history.
func (m *replicaMonitor) canAdoptIdleHistory(statuses map[int]*changestream.Status) bool {
	historyIDs, isVerified := map[wire.HistoryID]bool{}, false
	for _, status := range statuses {
		historyIDs[status.GetHistoryID()], isVerified = true, isVerified || !status.IsRecovering
	}
	return len(historyIDs) == 1 && (isVerified || hasMajority(statuses) || m.allowsAnyHistory)
}

// excludeOtherHistories sets the err of each replica whose history is not that of both the subscription and the
// cluster. The first poll that leaves a replica fixes the subscription's history. The caller holds the mutex.
func (m *replicaMonitor) excludeOtherHistories(replicas []replicaHealth) {
	servingID, foreignCount := findServingHistory(replicas), 0
	acceptsIdleHistory := servingID.IsZero() &&
		(!m.getHistoryID().IsZero() || m.from != (Offset{}) || m.canAdoptIdleHistory(collectStatuses(replicas)))
	m.isHistoryReplaced, m.isForked, m.successor = false, false, nil
	shareLineages(replicas)
	for index, replica := range replicas {
		if replica.err != nil {
			replicas[index] = replicaHealth{err: replica.err}
			continue
		}
		historyID := replica.status.GetHistoryID()
		switch err := m.checkHistory(&replica.status); {
		case errors.Is(err, errHistoryUnconfirmed):
			replicas[index] = replicaHealth{err: err}
		case m.getHistoryID().IsSuccessorOf(historyID):
			replicas[index] = replicaHealth{err: fmt.Errorf("it has the earlier history %s", historyID)}
		case err != nil:
			if historyID == servingID && !m.getHistoryID().IsZero() {
				m.successor = &replica.status
			}
			if historyID.IsSuccessorOf(m.getHistoryID()) {
				m.isForked = true
			} else {
				foreignCount++
			}
			m.isHistoryReplaced = m.isHistoryReplaced || historyID == servingID || foreignCount == len(replicas)
			replicas[index] = replicaHealth{err: err}
		case historyID != servingID && !acceptsIdleHistory:
			replicas[index] = replicaHealth{err: fmt.Errorf("%w %s", errHistoryUnconfirmed, historyID)}
		case m.getHistoryID().IsZero():
			m.clusterID = replica.status.ClusterID
			m.historyID.Store(&historyID)
		}
		m.recordLineage(&replica.status)
	}
}

func (m *replicaMonitor) hasReplacedHistory() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isHistoryReplaced
}
