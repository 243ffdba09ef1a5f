package archive

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// File is the part of an object that belongs to a History.
type File = storage.LocatedFile

// CompareFirstOps is the order of History.Files.
func CompareFirstOps(a, b File) int { return cmp.Compare(a.FirstOp, b.FirstOp) }

// StartMarker is a marker in Store.
type StartMarker struct {
	storage.StartMarker
	Store objectstore.Store
}

// History is what the stores of Listing hold of one history. No method changes it.
type History struct {
	ID      wire.HistoryID
	Listing *Listing
	// Files is ordered by first op, and Checkpoints by op.
	Files       []File
	Checkpoints []Base
	// StartOp is the highest op of StartMarkers.
	StartOp      uint64
	StartMarkers []StartMarker
	Pins         []ListedPin
	Stores       []objectstore.Store
}

func (h *History) sortObjects() {
	slices.SortStableFunc(h.Files, CompareFirstOps)
	slices.SortStableFunc(h.Checkpoints, func(a, b Base) int { return cmp.Compare(a.Op, b.Op) })
}

// AddEarlierOps returns h with the files and checkpoints of earlier up to lastOp.
func (h *History) AddEarlierOps(earlier *History, lastOp uint64) *History {
	joined := *h
	joined.Files = append(storage.TruncateFiles(earlier.Files, lastOp), h.Files...)
	bases := slices.DeleteFunc(slices.Clone(earlier.Checkpoints), func(base Base) bool { return base.Op > lastOp })
	joined.Checkpoints = slices.Concat(bases, h.Checkpoints)
	joined.sortObjects()
	return &joined
}

// OmitInheritedObjectsBefore returns h without the objects of other histories that a replay from op does not need.
func (h *History) OmitInheritedObjectsBefore(op uint64) *History {
	kept := *h
	kept.Files = slices.DeleteFunc(slices.Clone(h.Files), func(file File) bool {
		return file.HistoryID != h.ID && file.LastKeptOp <= op
	})
	kept.Checkpoints = slices.DeleteFunc(slices.Clone(h.Checkpoints), func(base Base) bool {
		return base.HistoryID != h.ID && base.Op < op
	})
	return &kept
}

// SelectStore returns the part of h that is in the store at url.
func (h *History) SelectStore(url string) *History {
	part := &History{ID: h.ID, Listing: h.Listing}
	part.Files = slices.DeleteFunc(slices.Clone(h.Files), func(f File) bool { return f.Store.String() != url })
	part.Checkpoints = slices.DeleteFunc(slices.Clone(h.Checkpoints), func(b Base) bool {
		return b.Store.String() != url
	})
	for _, marker := range h.StartMarkers {
		if marker.Store.String() == url {
			part.StartOp, part.StartMarkers = max(part.StartOp, marker.Op), append(part.StartMarkers, marker)
		}
	}
	part.Pins = slices.DeleteFunc(slices.Clone(h.Pins), func(p ListedPin) bool { return p.Store.String() != url })
	part.Stores = slices.DeleteFunc(slices.Clone(h.Stores), func(s objectstore.Store) bool { return s.String() != url })
	return part
}

// GetLastOp returns 0 if h has no files.
func (h *History) GetLastOp() (lastOp uint64) {
	for _, file := range h.Files {
		lastOp = max(lastOp, file.LastKeptOp)
	}
	return lastOp
}

// GetRanges returns the merged ranges of files.
func GetRanges(files []File) (ranges []catalog.OpRange) {
	for _, file := range files {
		ranges = append(ranges, file.GetOps())
	}
	return catalog.MergeOpRanges(ranges)
}

// FindRange returns the first run of consecutive ops in files that reaches op, or zero.
func FindRange(files []File, op uint64) catalog.OpRange {
	for _, merged := range GetRanges(files) {
		if merged.LastOp >= op {
			return merged
		}
	}
	return catalog.OpRange{}
}

// GetKeptFiles omits the files that a gap separates from StartOp, which an interrupted prune leaves behind.
func (h *History) GetKeptFiles() []File {
	firstOp := FindRange(h.Files, h.StartOp).FirstOp
	return h.Files[slices.IndexFunc(h.Files, func(file File) bool { return file.FirstOp >= firstOp }):]
}

// CheckConfiguration fails if the files record a hash of the application and the limits that is not among
// expectedHashes. Those of version 0.3 and earlier record none. It returns a read failure unless another file has
// a hash.
func (h *History) CheckConfiguration(expectedHashes ...uint64) (isRecorded bool, readErr error) {
	for _, file := range storage.FindBranchEnds(h.Files) {
		origin, err := file.ReadOrigin(file.Store)
		for _, other := range h.Files {
			if IsReadFailure(err) && other.GetOps().Contains(file.LastKeptOp) {
				origin, err = other.ReadOrigin(other.Store)
			}
		}
		if IsReadFailure(err) {
			readErr = err
		}
		if err != nil || origin.ReplicaCount == 0 {
			continue
		}
		if isRecorded = true; !slices.Contains(expectedHashes, origin.ConfigurationHash) {
			return true, fmt.Errorf("%w: the archive of history %s is of another application, or has other "+
				"[limits], than the cluster file", storage.ErrIncompatible, h.ID)
		}
	}
	if isRecorded {
		return true, nil
	}
	return false, readErr
}
