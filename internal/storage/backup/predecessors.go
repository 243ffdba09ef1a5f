package backup

import (
	"sort"

	"github.com/palomar-seats/packlog/internal/storage/archive"
)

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
