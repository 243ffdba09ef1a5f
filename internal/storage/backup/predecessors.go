package backup

import (
	"cmp"
	"slices"
	"sort"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// addPredecessorFiles returns a copy of h that begins with the ops and checkpoints of its predecessors. It takes those
// before the first op so far, and only if that op has their last one as its parent.
func (h *ArchivedHistory) addPredecessorFiles() *ArchivedHistory {
	extended := *h
	for _, predecessor := range findHistoryWithPredecessors(h.listedHistories, h.ID) {
		first, hasFirst := extended.readHeader(extended.Files[0].FirstOp)
		last, hasLast := predecessor.readHeader(first.Op - 1)
		if !hasFirst || !hasLast || last.Checksum != first.Parent {
			continue
		}
		var files []ArchiveFile
		for _, file := range predecessor.Files {
			if file.FirstOp <= last.Op {
				file.storedLastOp, file.LastOp = file.LastOp, min(file.LastOp, last.Op)
				files = append(files, file)
			}
		}
		bases := slices.DeleteFunc(slices.Clone(predecessor.checkpoints), func(base archivedBase) bool {
			return base.Op > last.Op
		})
		extended.Files, extended.checkpoints = append(files, extended.Files...), append(bases, extended.checkpoints...)
		slices.SortStableFunc(extended.checkpoints, func(a, b archivedBase) int { return cmp.Compare(a.Op, b.Op) })
	}
	return &extended
}

// Read returns the intact prepares of f up to LastOp.
func (f ArchiveFile) Read(directory vfs.FileSystem) ([]*wire.Prepare, error) {
	stored := f.ArchiveFile
	stored.LastOp = max(f.LastOp, f.storedLastOp)
	prepares, err := stored.Read(directory)
	return prepares[:min(uint64(len(prepares)), f.LastOp+1-f.FirstOp)], err
}

// isForkAfter reports whether a forced quorum has begun h with a log that had all ops of backup.
func (h *ArchivedHistory) isForkAfter(backup *Summary) bool {
	next, exists := h.readHeader(backup.Head.Op + 1)
	return exists && next.Parent == backup.Head.Checksum && (backup.Head.Op > 0 || h.ID.IsSuccessorOf(backup.HistoryID))
}

// findLastCommonOp returns the last op of predecessor that h has kept, if their files prove it.
func (h *ArchivedHistory) findLastCommonOp(predecessor *ArchivedHistory) (op uint64, isFound bool) {
	firstOp := max(h.Files[0].FirstOp, predecessor.Files[0].FirstOp) - 1
	lastOp := min(h.getLastOp(), predecessor.getLastOp())
	if lastOp < firstOp {
		return 0, false
	}
	isFound = true
	commonCount := sort.Search(int(lastOp-firstOp+1), func(index int) bool {
		checksum, exists := h.readChecksum(firstOp + uint64(index))
		otherChecksum, otherExists := predecessor.readChecksum(firstOp + uint64(index))
		isFound = isFound && exists && otherExists
		return checksum != otherChecksum
	})
	return firstOp + uint64(commonCount) - 1, isFound && commonCount > 0
}

func (h *ArchivedHistory) readChecksum(op uint64) (checksum wire.Checksum, exists bool) {
	if header, exists := h.readHeader(op); exists {
		return header.Checksum, true
	}
	next, exists := h.readHeader(op + 1)
	return next.Parent, exists
}
