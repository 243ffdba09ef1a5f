package archive

import (
	"errors"
	"fmt"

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

// DeleteObjects stops at the first failure.
func DeleteObjects(objects []Object) error {
	for _, object := range objects {
		if err := object.Store.DeleteObject(object.Name); err != nil {
			return err
		}
	}
	return nil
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
