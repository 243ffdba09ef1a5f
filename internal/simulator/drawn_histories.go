package simulator

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// drawnHistories holds the IDs that replica 0 has drawn for a restored log. It draws another one only if it has lost
// its disk before a peer has synced any. No prepare belongs to such an ID, since a view needs a majority.
type drawnHistories struct {
	ids []wire.HistoryID
	// damageCount is that of the disk of replica 0 when it synced the last of ids.
	damageCount int
	// isFinal says that a peer has synced forkState.historyID.
	isFinal bool
}

// observeHistory checks the ID that n has synced.
func (n *replicaNode) observeHistory(id wire.HistoryID) {
	if !n.observeDrawnHistory(id) {
		n.observeSyncedHistory(id)
	}
}

// observeDrawnHistory reports whether n may have id by the rule of drawnHistories.
func (n *replicaNode) observeDrawnHistory(id wire.HistoryID) (isAccepted bool) {
	drawn, log := &n.drawnHistories, n.oracle.log
	isKnown := slices.Contains(drawn.ids, id)
	if drawn.isFinal || n.counters[CounterForcedQuorum] > 0 {
		return isKnown && n.index == 0 && n.core.GetRole().View == 0 && n.storage.Log.GetHead().View == 0
	}
	if len(log) == 0 || log[len(log)-1].prepare.View > 0 || !id.HasOrigin(log[len(log)-1].prepare.Checksum) {
		return false
	}
	if !isKnown {
		if n.index != 0 || len(drawn.ids) > 0 && n.disk.damageCount == drawn.damageCount {
			return false
		}
		drawn.ids, drawn.damageCount = append(drawn.ids, id), n.disk.damageCount
	}
	if id != n.forks.historyID {
		delete(n.forks.inheritedHeads, n.forks.historyID) // No replica has synced that fork.
	}
	n.forks.historyID, drawn.isFinal = id, n.index != 0
	return true
}
