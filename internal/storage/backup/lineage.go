package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/execution/replay"
)

// errNoHistoryID is the refusal of an archive in which the operator must select a history.
var errNoHistoryID = errors.New("select the history that served last with --history")

// findRestoredOp returns the op of parent to which h was restored, if the archive proves that.
func (h *ArchivedHistory) findRestoredOp(parent *ArchivedHistory) (op uint64, isRestored bool) {
	first, exists := h.readHeader(h.Files[0].FirstOp)
	if !exists || first.Op <= 2 {
		return 0, false
	}
	head, exists := parent.readHeader(first.Op - 2)
	return head.Op, exists && slices.Contains(replay.ComputeRestoreChecksums(head), first.Parent)
}

// mayReplace reports whether h may have served instead of earlier, after a backup of that which ends at backupOp.
func (h *ArchivedHistory) mayReplace(earlier *ArchivedHistory, backupOp uint64) bool {
	if op, isRestored := h.findRestoredOp(earlier); isRestored && op >= backupOp || h.ID.IsSuccessorOf(earlier.ID) {
		return true
	}
	if _, isAncestor := earlier.findRestoredOp(h); isAncestor || earlier.ID.IsSuccessorOf(h.ID) {
		return false
	}
	first, hasFirst := h.readHeader(1)
	if earlierFirst, exists := earlier.readHeader(1); hasFirst && exists && first != earlierFirst {
		return false
	}
	last, hasLast := h.readHeader(h.getLastOp())
	backupHead, _ := earlier.readHeader(backupOp)
	return !hasLast || last.GetCalendarTime() > backupHead.GetCalendarTime()
}

// checkIsUnambiguous fails if the end of the log, or stopPoint, may lie in another listed history. Only the operator
// can tell the history that served from the rehearsal of a restore.
func (h *ArchivedHistory) checkIsUnambiguous(backupOp uint64, stopPoint StopPoint) error {
	err := h.missingHistoryErr
	for _, other := range h.listedHistories {
		if other != h && other.mayReplace(h, backupOp) && !other.isRestoredAfter(h, stopPoint) {
			err = errors.Join(err, fmt.Errorf("history %s is followed by %s", h.ID, other.describeForRestore()))
		}
	}
	if err != nil {
		return fmt.Errorf("%w\n%w", err, errNoHistoryID)
	}
	return nil
}

// isRestoredAfter reports whether h is proven to have the same ops as parent up to stopPoint.
func (h *ArchivedHistory) isRestoredAfter(parent *ArchivedHistory, stopPoint StopPoint) bool {
	op, isRestored := h.findRestoredOp(parent)
	head, _ := parent.readHeader(op)
	return isRestored && (stopPoint.isExcluded(head) || stopPoint.isReached(head))
}

// DescribeEnd names the last archived op of h.
func (h *ArchivedHistory) DescribeEnd() string {
	if last, exists := h.readHeader(h.getLastOp()); exists {
		return DescribePrepare(last)
	}
	return fmt.Sprintf("op %d", h.getLastOp())
}

func (h *ArchivedHistory) describeForRestore() string {
	start := fmt.Sprintf("op %d", h.Files[0].FirstOp)
	if first, exists := h.readHeader(h.Files[0].FirstOp); exists {
		start = DescribePrepare(first)
	}
	return fmt.Sprintf("a history from %s on, which 'packlog restore --history %s' restores", start, h.ID)
}
