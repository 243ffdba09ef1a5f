package archive

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// A forced quorum or a restore continues the ops of one history in another. The catalog records that since version 0.5.
// For older histories, and for a command without a catalog, the checksums decide.

// SelectBranch returns h without the ops and checkpoints that contradict branch, and adds the common ops to branch.
// commonOp is the last of those. The ops after requiredOp may stay undecided.
func (h *History) SelectBranch(branch *storage.Branch, requiredOp uint64) (_ *History, commonOp uint64) {
	selection, selected := h.Listing.selector.SelectFiles(branch, h.Files, requiredOp), *h
	selected.Files = selection.Files
	selected.Checkpoints = slices.DeleteFunc(slices.Clone(h.Checkpoints), func(base Base) bool {
		return selection.IsAbandoned(branch, base.ArchivedCheckpoint, base.Store)
	})
	selected.sortObjects()
	return &selected, selection.CommonOp
}

// AddPredecessors returns h with the ops that branch has kept of the histories that forced quorums have replaced by h.
// forks holds the ends of those histories that are recorded.
func (h *History) AddPredecessors(branch *storage.Branch, requiredOp uint64, forks []catalog.History) *History {
	pending := slices.DeleteFunc(FindHistoryWithPredecessors(h.Listing.GetHistories(), h.ID),
		func(history *History) bool { return history.ID == h.ID })
	// The files of an older predecessor can connect those of a later one with branch.
	for previousCount := 0; len(pending) != previousCount; {
		previousCount = len(pending)
		pending = slices.DeleteFunc(pending, func(predecessor *History) (isConnected bool) {
			selected, commonOp := predecessor.SelectBranch(branch, requiredOp)
			for _, fork := range forks {
				if fork.ID == predecessor.ID {
					commonOp = max(commonOp, fork.LastOp)
				}
			}
			if h = h.AddEarlierOps(selected, commonOp); commonOp == 0 {
				h.Listing.RecordReadError(branch.GetReadError())
			}
			return commonOp > 0
		})
	}
	return h
}

// SelectRestoredOps returns the latest branch of h, and its predecessors, for a log that was restored to lastOp of h.
// committed lacks the forced quorums after lastOp, so the checksum of lastOp and the files of h prove which ops of
// those predecessors were kept.
func (h *History) SelectRestoredOps(lastOp uint64, committed *catalog.Catalog, forks []catalog.History) *History {
	branch := storage.FindLatestBranch(h.Files, lastOp)
	if end, isRecorded := committed.FindHistory(h.ID); isRecorded {
		branch.SetRecordedEnd(end)
	}
	selected, _ := h.SelectBranch(branch, lastOp)
	branch.AddFiles(selected.Files)
	return selected.AddPredecessors(branch, lastOp, forks)
}

// AddPredecessorFiles is AddPredecessors for the branch of the files of h.
func (h *History) AddPredecessorFiles() *History {
	branch := &storage.Branch{}
	branch.AddFiles(h.Files)
	return h.AddPredecessors(branch, catalog.MaxOp, nil)
}

// GetInheritedStartOp returns the highest StartOp of h and its predecessors.
func (h *History) GetInheritedStartOp() uint64 {
	startOp := h.StartOp
	for _, history := range FindHistoryWithPredecessors(h.Listing.GetHistories(), h.ID) {
		startOp = max(startOp, history.StartOp)
	}
	return startOp
}

// FindHistoryWithPredecessors omits those that are not among histories. The history id is the last.
func FindHistoryWithPredecessors(histories []*History, id wire.HistoryID) (found []*History) {
	var historyIDs []wire.HistoryID
	for _, history := range histories {
		historyIDs = append(historyIDs, history.ID)
	}
	for _, id := range append(storage.FindPredecessors(id, historyIDs), id) {
		if history := FindHistory(histories, id); history != nil {
			found = append(found, history)
		}
	}
	return found
}

// FindRestoredOp returns the op of parent to which h was restored, if the archive proves that.
func (h *History) FindRestoredOp(parent *History) (op uint64, isRestored bool) {
	firstOp := h.Files[0].FirstOp
	if head, exists := parent.ReadHeader(firstOp - 2); exists {
		first, _ := h.ReadHeader(firstOp)
		return head.Op, slices.Contains(replay.ComputeRestoreChecksums(head), first.Parent)
	}
	return 0, false
}

// FindParent returns the listed history from which h was restored, or nil.
func (h *History) FindParent() *History {
	for _, other := range h.Listing.GetHistories() {
		if _, isRestored := h.FindRestoredOp(other); isRestored {
			return other
		}
	}
	return nil
}

// GetOriginMarkerName returns the name of the marker which says that the first op of h has the parent checksum origin.
func (h *History) GetOriginMarkerName(origin wire.Checksum) string {
	return fmt.Sprintf("%s-%x%s", h.ID, origin[:], OriginSuffix)
}

// HasOrigin reports whether the ID of h or a marker says that its first op has the parent checksum origin.
func (h *History) HasOrigin(origin wire.Checksum) bool {
	hasMarkers := h.Listing != nil && len(h.Listing.originMarkerNames) > 0
	return h.ID.HasOrigin(origin) || hasMarkers && h.Listing.originMarkerNames[h.GetOriginMarkerName(origin)]
}
