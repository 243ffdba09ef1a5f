package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// Object is a file, a checkpoint or a marker in Store.
type Object struct {
	Store objectstore.Store
	Name  string
}

// FindObjectsBefore returns the files, and then the checkpoints, that a replay from the base at op does not need.
func (h *History) FindObjectsBefore(op uint64) (objects []Object) {
	for _, file := range h.Files {
		if file.LastOp < op {
			objects = append(objects, Object{file.Store, file.GetName()})
		}
	}
	for _, checkpoint := range h.Checkpoints {
		if checkpoint.Op < op {
			objects = append(objects, Object{checkpoint.Store, checkpoint.GetName()})
		}
	}
	return objects
}

func (h *History) getMarkerObjects() (objects []Object) {
	for _, marker := range h.StartMarkers {
		objects = append(objects, Object{marker.Store, marker.GetName()})
	}
	return objects
}

// RecordStart precedes the deletion of the ops up to op, so that a lagging replica does not archive them again. It
// returns the markers that it has replaced. A full store gets no marker, since only the deletion frees space.
// It fails like CheckIsUnpinned. A restore lists the markers after it has created its pins, so one sees the other.
func (h *History) RecordStart(op uint64, ignoredID wire.ClusterID) (replaced []Object, _ error) {
	if err := h.checkIsStillUnpinned(ignoredID); err != nil || op <= h.StartOp {
		return nil, err
	}
	for _, store := range h.Stores {
		err := storage.StartMarker{HistoryID: h.ID, Op: op}.CreateFile(store)
		if err != nil && !errors.Is(err, vfs.ErrNoSpace) {
			return nil, err
		}
	}
	return h.getMarkerObjects(), h.checkIsStillUnpinned(ignoredID)
}

// FindPrunedOp returns the op up to which a prune explains absent or corrupt ops, or 0. That is below StartOp if the
// listing still has the ops that the prune would have deleted, since a marker may have come from a pruned copy.
func (h *History) FindPrunedOp() uint64 {
	related := FindHistoryWithPredecessors(h.Listing.GetHistories(), h.ID)
	var files []File
	var markers []StartMarker
	for _, history := range related {
		files, markers = append(files, history.Files...), append(markers, history.StartMarkers...)
	}
	firstOp, prunedOp := FindRange(files, h.StartOp).FirstOp, h.StartOp
	if firstOp == 0 || prunedOp < firstOp {
		return prunedOp
	}
	continuesParent := func(root *History) bool {
		return root.Files[0].FirstOp == firstOp && len(root.FindBases(firstOp, firstOp)) > 0 && root.FindParent() != nil
	}
	if firstOp == 1 || slices.ContainsFunc(related, continuesParent) {
		return 0
	}
	for _, marker := range markers {
		if marker.Op+1 >= firstOp {
			prunedOp = min(prunedOp, marker.Op)
		}
	}
	return prunedOp
}

// DeleteObjects stops at the first failure.
func DeleteObjects(objects []Object) error {
	for _, object := range objects {
		if err := object.Store.DeleteObject(object.Name); err != nil {
			return err
		}
	}
	return nil
}

// NewErasure selects the versions of what a prune up to marker has deleted, and of the parts of earlier merges.
func NewErasure(marker storage.StartMarker) *objectstore.Erasure {
	return &objectstore.Erasure{
		Prefix: marker.HistoryID.String(), EndName: marker.GetName(),
		IsSelected: func(name string) bool {
			file, isFile := storage.ParseArchiveName(name)
			checkpoint, isCheckpoint := storage.ParseArchivedCheckpointName(name)
			return isFile && file.LastOp < marker.Op || isCheckpoint && checkpoint.Op < marker.Op
		},
	}
}

// findLaterPrune lists the stores of the files with op again. It returns an error if a prune has deleted op there.
func findLaterPrune(files []File, op uint64) error {
	for _, file := range files {
		if !file.GetOps().Contains(op) {
			continue
		}
		names, _ := file.Store.ListObjects() // The caller reports the gap in any case.
		for _, name := range names {
			marker, isValid := storage.ParseStartMarkerName(name)
			if isValid && marker.HistoryID == file.HistoryID && marker.Op >= op {
				return fmt.Errorf("%w %d: a prune of %s has deleted the ops before op %d during this read", ErrGap, op,
					file.Store, marker.Op+1)
			}
		}
	}
	return nil
}
