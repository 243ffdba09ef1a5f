package backup

import (
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/archive"
)

// errNoHistoryID is the refusal of an archive in which the operator must select a history.
var errNoHistoryID = errors.New("select the history that served last with --history")

// mayReplace reports whether h may have served instead of earlier, after a backup of that which ends at backupOp.
func mayReplace(h *archive.History, earlier *archive.History, backupOp uint64) bool {
	if op, isRestored := h.FindRestoredOp(earlier); isRestored && op >= backupOp || h.ID.IsSuccessorOf(earlier.ID) {
		return true
	}
	if _, isAncestor := earlier.FindRestoredOp(h); isAncestor || earlier.ID.IsSuccessorOf(h.ID) {
		return false
	}
	first, hasFirst := h.ReadHeader(1)
	if earlierFirst, exists := earlier.ReadHeader(1); hasFirst && exists && first != earlierFirst {
		return false
	}
	last, hasLast := h.ReadHeader(h.GetLastOp())
	backupHead, _ := earlier.ReadHeader(backupOp)
	return !hasLast || last.GetCalendarTime() > backupHead.GetCalendarTime()
}

// checkIsUnambiguous fails if the end of the log, or stopPoint, may lie in another listed history. Only the operator
// can tell the history that served from the rehearsal of a restore.
func checkIsUnambiguous(h *archive.History, backupOp uint64, stopPoint StopPoint) error {
	var err error
	for _, other := range h.Listing.GetHistories() {
		if other != h && mayReplace(other, h, backupOp) && !isBegunAfter(other, h, stopPoint) {
			err = errors.Join(err, fmt.Errorf("history %s is followed by %s", h.ID, describeForRestore(other)))
		}
	}
	if err != nil {
		return fmt.Errorf("%w\n%w", err, errNoHistoryID)
	}
	return nil
}

// isBegunAfter reports whether h, a restore or a fork, is proven to have the same ops as parent up to stopPoint.
func isBegunAfter(h *archive.History, parent *archive.History, stopPoint StopPoint) bool {
	op, isProven := h.FindRestoredOp(parent)
	if h.ID.IsSuccessorOf(parent.ID) {
		op, isProven = findLastCommonOp(h, parent)
	}
	head, _ := parent.ReadHeader(op)
	return isProven && (stopPoint.isExcluded(head) || stopPoint.isReached(head))
}

func describeForRestore(h *archive.History) string {
	start := fmt.Sprintf("op %d", h.Files[0].FirstOp)
	if first, exists := h.ReadHeader(h.Files[0].FirstOp); exists {
		start = DescribePrepare(first)
	}
	for _, other := range h.Listing.GetHistories() {
		if other.ID.IsSuccessorOf(h.ID) {
			return fmt.Sprintf("history %s from %s on, which a forced quorum has replaced by %s", h.ID, start, other.ID)
		}
	}
	return fmt.Sprintf("a history from %s on, which 'packlog restore --history %s' restores", start, h.ID)
}
