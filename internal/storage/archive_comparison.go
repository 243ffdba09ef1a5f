package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"sort"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// A trust in an old disk rolls the log back, and the cluster uses the op numbers again. The archive keeps the abandoned
// branch, so only checksums show whether a file belongs to the present log.

// LocatedFile is the part of an ArchiveFile in Store that ends with LastKeptOp.
type LocatedFile struct {
	ArchiveFile
	Store      objectstore.Store
	LastKeptOp uint64
}

// GetOps returns the range of the part.
func (f LocatedFile) GetOps() catalog.OpRange {
	return catalog.OpRange{FirstOp: f.FirstOp, LastOp: f.LastKeptOp}
}

// ReadPrepares is ArchiveFile.Read for the part.
func (f LocatedFile) ReadPrepares() ([]*wire.Prepare, error) {
	prepares, err := f.Read(f.Store)
	return prepares[:min(uint64(len(prepares)), f.LastKeptOp+1-f.FirstOp)], err
}

// Branch supplies the checksums of one sequence of committed ops, from a log and from archive files.
type Branch struct {
	// log, if not nil, has committed the ops up to committedOp.
	log         *Log
	committedOp uint64
	files       []LocatedFile
	// recordedEnd has op 0 unless SetRecordedEnd was called.
	recordedEnd catalog.History
	// ranges start one op before each segment and each file, since a prepare has the checksum of its parent.
	ranges []catalog.OpRange
	// loadedFile and loadedPrepares cache the last read of files.
	loadedFile     ArchiveFile
	loadedPrepares []*wire.Prepare
	readErr        error
}

// BranchComparison is the result of Branch.CompareFiles. A field is 0 if there is no such op.
type BranchComparison struct {
	// CommonOp is the last op that is known to be equal, and ConflictOp the first that is known to differ.
	CommonOp, ConflictOp uint64
}

// GetCommittedBranch returns the ops of the log that are committed now.
func (l *Log) GetCommittedBranch() *Branch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	b := &Branch{log: l, committedOp: max(l.committedOp, l.findOldestOp()-1)}
	for _, segment := range l.segments {
		ops := catalog.OpRange{FirstOp: segment.firstOp - 1, LastOp: min(segment.lastOp, b.committedOp)}
		if ops.FirstOp <= ops.LastOp {
			b.ranges = append(b.ranges, ops)
		}
	}
	b.ranges = catalog.MergeOpRanges(b.ranges)
	return b
}

// AddFiles takes files that belong to b.
func (b *Branch) AddFiles(files []LocatedFile) {
	for _, file := range files {
		b.ranges = append(b.ranges, catalog.OpRange{FirstOp: file.FirstOp - 1, LastOp: file.LastKeptOp})
	}
	b.files, b.ranges = append(b.files, files...), catalog.MergeOpRanges(b.ranges)
}

// SetRecordedEnd takes the catalog's record of an op that belongs to b.
func (b *Branch) SetRecordedEnd(end catalog.History) {
	b.recordedEnd = end
	b.ranges = catalog.MergeOpRanges(append(b.ranges, catalog.OpRange{FirstOp: end.LastOp, LastOp: end.LastOp}))
}

// HasOp reports whether the log or an added file has op.
func (b *Branch) HasOp(op uint64) bool { return b.hasAnyOp(op, op) }

func (b *Branch) hasAnyOp(firstOp, lastOp uint64) bool {
	return slices.ContainsFunc(b.ranges, func(r catalog.OpRange) bool {
		return r.FirstOp <= lastOp && firstOp <= r.LastOp
	})
}

// GetReadError returns the last failure to read a file that is neither missing nor corrupt.
func (b *Branch) GetReadError() error { return b.readErr }

// CompareFiles takes files of one branch, ordered by first op. It reads them from the newest one that overlaps b back
// to the last common op, and skips unreadable ops.
func (b *Branch) CompareFiles(files []LocatedFile) (result BranchComparison) {
	for _, file := range slices.Backward(files) {
		if !b.hasAnyOp(file.FirstOp, file.LastKeptOp) {
			continue
		}
		prepares := slices.DeleteFunc(b.readFile(file), func(prepare *wire.Prepare) bool {
			return !b.hasAnyOp(prepare.Op, prepare.Op)
		})
		isDifferent := func(index int) bool {
			checksum, exists := b.findChecksum(prepares[index].Op)
			return exists && checksum != prepares[index].Checksum
		}
		count := len(prepares)
		if count > 0 && isDifferent(count-1) {
			count = sort.Search(count-1, isDifferent)
			result.ConflictOp = prepares[count].Op
		}
		if count == 0 {
			continue
		}
		if checksum, _ := b.findChecksum(prepares[count-1].Op); checksum == prepares[count-1].Checksum {
			result.CommonOp = prepares[count-1].Op
			break
		}
	}
	return result
}

func (b *Branch) readFile(file LocatedFile) []*wire.Prepare {
	prepares, err := file.ReadPrepares()
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrCorrupt) {
		b.readErr = err
	}
	return prepares
}

func (b *Branch) findChecksum(op uint64) (checksum wire.Checksum, exists bool) {
	if op > 0 && op == b.recordedEnd.LastOp {
		return b.recordedEnd.LastChecksum, true
	}
	if b.log != nil && op <= b.committedOp {
		if head := b.log.GetHead(); head.Op == op {
			return head.Checksum, true
		}
		if prepares, err := b.log.readRecords(op, op, 0); err == nil {
			return prepares[0].Checksum, true
		}
		if prepares, err := b.log.readRecords(op+1, op+1, 0); err == nil {
			return prepares[0].Parent, true
		}
	}
	for _, file := range b.files {
		if op+1 < file.FirstOp || file.LastKeptOp < op {
			continue
		}
		if file.ArchiveFile != b.loadedFile || len(b.loadedPrepares) == 0 {
			b.loadedFile, b.loadedPrepares = file.ArchiveFile, b.readFile(file)
		}
		switch count := op + 1 - file.FirstOp; {
		case max(count, 1) > uint64(len(b.loadedPrepares)):
		case count == 0:
			return b.loadedPrepares[0].Parent, true
		default:
			return b.loadedPrepares[count-1].Checksum, true
		}
	}
	return checksum, false
}

// FindPredecessors returns those of candidates that id has replaced by forced quorums, the latest first.
func FindPredecessors(id wire.HistoryID, candidates []wire.HistoryID) (predecessors []wire.HistoryID) {
	candidates = slices.SortedFunc(slices.Values(candidates), func(a, b wire.HistoryID) int {
		return cmp.Or(cmp.Compare(b.GetForkNumber(), a.GetForkNumber()), slices.Compare(a[:], b[:]))
	})
	for range candidates {
		index := slices.IndexFunc(candidates, func(candidate wire.HistoryID) bool {
			return !slices.Contains(predecessors, candidate) && slices.ContainsFunc(append(predecessors, id),
				func(later wire.HistoryID) bool { return later.IsSuccessorOf(candidate) })
		})
		if index < 0 {
			break
		}
		predecessors = append(predecessors, candidates[index])
	}
	return predecessors
}
