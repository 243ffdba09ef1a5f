package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// computeOriginChecksums returns those of the ops with which a history that is restored to head can begin.
func computeOriginChecksums(head wire.PrepareHeader) []wire.Checksum {
	return []wire.Checksum{replay.NewRestoreHeader(head, false).Checksum, replay.NewRestoreHeader(head, true).Checksum}
}

// FindRestoredOp returns the op of parent to which h was restored, if the archive proves that.
func (h *ArchivedHistory) FindRestoredOp(parent *ArchivedHistory) (op uint64, isRestored bool) {
	first, exists := h.readHeader(h.Files[0].FirstOp)
	if !exists || first.Op <= 2 {
		return 0, false
	}
	head, exists := parent.readHeader(first.Op - 2)
	return head.Op, exists && slices.Contains(computeOriginChecksums(head), first.Parent)
}

// IsRestoredTo reports whether h began with a restore to head. Unlike FindRestoredOp it needs no first file of h, but
// it is false for a history that release 2c04144 began and pruned, and true by chance for one head in 2^32.
func (h *ArchivedHistory) IsRestoredTo(head wire.PrepareHeader) bool {
	return head.Op+1 < h.Files[0].FirstOp && slices.ContainsFunc(computeOriginChecksums(head), h.hasOrigin)
}

// mayReplace reports whether h may have served after the history of a backup that ends at backupOp. That is so if it
// is its successor, or was restored from that backup or a later op. Its first files may be pruned, and it may descend
// from a descendant, so a later last op counts too, unless op 1 shows that the two are unrelated.
func (h *ArchivedHistory) mayReplace(earlier *ArchivedHistory, backupOp uint64) bool {
	if op, isRestored := h.FindRestoredOp(earlier); isRestored && op >= backupOp || h.ID.IsSuccessorOf(earlier.ID) {
		return true
	}
	if _, isAncestor := earlier.FindRestoredOp(h); isAncestor || earlier.ID.IsSuccessorOf(h.ID) {
		return false
	}
	first, hasFirst := h.readHeader(1)
	if earlierFirst, exists := earlier.readHeader(1); hasFirst && exists && first != earlierFirst {
		return false
	}
	last, hasLast := h.readHeader(h.getLastOp())
	earlierLast, _ := earlier.readHeader(earlier.getLastOp())
	return !hasLast || last.GetCalendarTime() > earlierLast.GetCalendarTime()
}

// checkIsLatest fails if another of histories may have replaced h before stopPoint. Only the operator can tell
// that from the rehearsal of a restore.
func (h *ArchivedHistory) checkIsLatest(
	histories []*ArchivedHistory, backupOp uint64, stopPoint StopPoint,
) (err error) {
	for _, other := range histories {
		if other == h {
			err = errors.Join(err, h.missingHistoryErr, h.checkMarkedHistories())
		}
		if other == h || !other.mayReplace(h, backupOp) {
			continue
		}
		if first, _ := other.readHeader(other.Files[0].FirstOp); !stopPoint.isExcluded(first) {
			err = errors.Join(err, fmt.Errorf("history %s is followed by %s", h.ID, other.describeForRestore()))
		}
	}
	return err
}

// checkMarkedHistories fails if a history that may follow h has left a listed directory without archiving an op there.
func (h *ArchivedHistory) checkMarkedHistories() (err error) {
	predecessorIDs := storage.FindPredecessors(h.ID, h.markedHistoryIDs)
	for _, id := range h.markedHistoryIDs {
		if !slices.Contains(predecessorIDs, id) {
			err = errors.Join(err, fmt.Errorf("history %s has committed ops in another archive directory, or without "+
				"an archive; add that directory or, if history %s served last, pass it as --history", id, h.ID))
		}
	}
	return err
}

func (h *ArchivedHistory) describeForRestore() string {
	end := fmt.Sprintf("op %d", h.getLastOp())
	if last, exists := h.readHeader(h.getLastOp()); exists {
		end = DescribePrepare(last)
	}
	return fmt.Sprintf("a history from op %d to %s, which 'packlog restore --history %s' restores",
		h.Files[0].FirstOp, end, h.ID)
}
