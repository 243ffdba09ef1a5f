package archive

import (
	"errors"
	"slices"
	"sync"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// maxCorruptRangeCount bounds the files that recheckRanges reads.
const maxCorruptRangeCount = 8

// corruptRangeSet holds the listed ops that a read has found in no intact archive file. Only the status uses it.
type corruptRangeSet struct {
	mutex  sync.Mutex
	ranges []catalog.OpRange
}

// getRanges returns an immutable slice.
func (s *corruptRangeSet) getRanges() []catalog.OpRange {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ranges
}

// findCorruptRange takes the error of l.readPrepares(firstOp). A file is unreadable from its first corrupt op on.
func (l *replicaListing) findCorruptRange(firstOp uint64, err error) (corrupt catalog.OpRange, exists bool) {
	if !errors.Is(err, storage.ErrCorrupt) {
		return corrupt, false
	}
	lastOp, nextFileOp := firstOp, uint64(catalog.MaxOp)
	for _, file := range l.log.Files {
		if file.FirstOp <= firstOp {
			lastOp = max(lastOp, file.LastKeptOp)
		} else {
			nextFileOp = min(nextFileOp, file.FirstOp)
		}
	}
	return catalog.OpRange{FirstOp: firstOp, LastOp: min(lastOp, nextFileOp-1)}, true
}

func (s *corruptRangeSet) addRange(corrupt catalog.OpRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.ranges) < maxCorruptRangeCount {
		s.ranges = catalog.MergeOpRanges(append(slices.Clone(s.ranges), corrupt))
	}
}

// recheckRanges removes each range for which isCorrupt is false.
func (s *corruptRangeSet) recheckRanges(isCorrupt func(catalog.OpRange) bool) {
	for _, corrupt := range s.getRanges() {
		if !isCorrupt(corrupt) {
			s.mutex.Lock()
			s.ranges = catalog.SubtractOpRanges(s.ranges, []catalog.OpRange{corrupt})
			s.mutex.Unlock()
		}
	}
}

// hasCorruptOps is false if the files of corrupt have been replaced or deleted, or if its ops are given up.
func (l *replicaListing) hasCorruptOps(corrupt catalog.OpRange) bool {
	if !l.committed.RequiresOp(corrupt.LastOp) {
		return false
	}
	_, err := l.readPrepares(corrupt.FirstOp)
	return errors.Is(err, storage.ErrCorrupt) || IsReadFailure(err)
}

// hasOnlyCorruptBases reports whether corrupt has the op of a required archived checkpoint, and none of those loads.
func (l *replicaListing) hasOnlyCorruptBases(corrupt catalog.OpRange) (hasBase bool) {
	for _, base := range l.Bases {
		if base.Archived == nil || !corrupt.Contains(base.Op) || !l.committed.RequiresOp(base.Op+1) {
			continue
		}
		hasBase = true
		manifest, err := base.Archived.ReadManifest(base.Archived.Store)
		discardChunk := func(uint64, []byte) error { return nil }
		if err == nil && base.Archived.Load(base.Archived.Store, manifest, discardChunk) == nil {
			return false
		}
	}
	return hasBase
}

// RecordCorruptBases takes the ops of archived checkpoints whose corruption has failed a replay.
func (m *Manager) RecordCorruptBases(ops catalog.OpRange) { m.corruptBases.addRange(ops) }
