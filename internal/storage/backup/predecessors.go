package backup

import (
	"fmt"
	"sort"

	"github.com/palomar-seats/packlog/internal/storage/archive"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// checkIsAfterFork fails if h has inherited op from a predecessor. A restore records h as the history of the ops that
// state, the catalog at op, assigns to no other. The events among them would therefore get other offsets.
func checkIsAfterFork(h *archive.History, op uint64, state *catalog.Catalog) error {
	newError := func(selection string) error {
		return fmt.Errorf("op %d precedes the forced quorum that began history %s, so its events would get other "+
			"offsets; give --history %s, or accept that with --allow-changed-results", op, h.ID, selection)
	}
	// A fork after assignedOp would be in state.
	assignedOp, logsForks := state.UncataloguedOp, h.ID.GetForkNumber() > 0
	var lastEnded catalog.History
	for _, lastEnded = range state.Histories {
		assignedOp = max(assignedOp, lastEnded.LastOp)
	}
	hasFork := len(state.Histories) > 0 && !lastEnded.IsRestored
	// A fork begins a view. So a history that shares no op of a later view than assignedOp is no ancestor of h.
	isSibling := func(other *archive.History, commonOp uint64) bool {
		assigned, exists := h.AddPredecessorFiles().ReadHeader(assignedOp)
		common, hasCommon := other.ReadHeader(commonOp)
		return hasFork && exists && hasCommon && common.View == assigned.View
	}
	for _, predecessor := range archive.FindHistoryWithPredecessors(h.Listing.GetHistories(), h.ID) {
		// An ended history may have archived inherited ops after its LastOp, of whose commit no founder knew.
		hasEnded := hasFork && !predecessor.ID.IsSuccessorOf(lastEnded.ID)
		if predecessor.ID == h.ID || len(h.Files) == 0 || hasEnded {
			continue
		}
		commonOp, isFound := findLastCommonOp(h, predecessor)
		if isFound && (commonOp >= op || logsForks && commonOp > assignedOp && !isSibling(predecessor, commonOp)) {
			return newError(predecessor.ID.String())
		}
	}
	if logsForks && !hasFork && state.UncataloguedOp == 0 {
		return newError("the earlier history")
	}
	return nil
}

// isForkAfter reports whether a forced quorum has begun h with a log that had all ops of backup.
func isForkAfter(h *archive.History, backup *Summary) bool {
	next, exists := h.ReadHeader(backup.Head.Op + 1)
	return exists && next.Parent == backup.Head.Checksum && (backup.Head.Op > 0 || h.ID.IsSuccessorOf(backup.HistoryID))
}

// findLastCommonOp returns the last op of predecessor that h has kept, if their files prove it.
func findLastCommonOp(h *archive.History, predecessor *archive.History) (op uint64, isFound bool) {
	firstOp := max(h.Files[0].FirstOp, predecessor.Files[0].FirstOp) - 1
	lastOp := min(h.GetLastOp(), predecessor.GetLastOp())
	if lastOp < firstOp {
		return 0, false
	}
	isFound = true
	commonCount := sort.Search(int(lastOp-firstOp+1), func(index int) bool {
		checksum, exists := h.ReadChecksum(firstOp + uint64(index))
		otherChecksum, otherExists := predecessor.ReadChecksum(firstOp + uint64(index))
		isFound = isFound && exists && otherExists
		return checksum != otherChecksum
	})
	return firstOp + uint64(commonCount) - 1, isFound && commonCount > 0
}
