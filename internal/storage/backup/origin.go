package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// A restored cluster serves and archives ops before it has archived its first checkpoint, the origin. Without that
// file, the origin is computed by repeating the restore.

// originSuffix ends the name HISTORY-CHECKSUM.origin of an empty file that keeps the parent checksum of a history's
// first op after a prune.
const originSuffix = ".origin"

func (h *ArchivedHistory) getOriginMarkerName(origin wire.Checksum) string {
	return fmt.Sprintf("%s-%x%s", h.ID, origin[:], originSuffix)
}

// hasOrigin reports whether the ID of h or an origin marker says that its first op has the parent checksum origin.
func (h *ArchivedHistory) hasOrigin(origin wire.Checksum) bool {
	return h.ID.HasOrigin(origin) || len(h.originMarkerNames) > 0 && h.originMarkerNames[h.getOriginMarkerName(origin)]
}

// createOriginMarkers precedes the deletion of the first files of h. They are the only record of the restore with
// which release 0.3 began a history.
func (h *ArchivedHistory) createOriginMarkers() error {
	first, _ := h.readHeader(h.Files[0].FirstOp)
	if first.Op <= 2 || h.startOp >= first.Op || h.hasOrigin(first.Parent) || h.hasOrigin(wire.Checksum{}) {
		return nil
	}
	for _, directory := range h.directories {
		err := storage.CreateEmptyFile(directory, h.getOriginMarkerName(first.Parent))
		if err != nil && !errors.Is(err, vfs.ErrNoSpace) {
			return err
		}
	}
	return nil
}

// findParent returns the listed history from which h was restored, or nil.
func (h *ArchivedHistory) findParent() *ArchivedHistory {
	for _, other := range h.listedHistories {
		if _, isRestored := h.findRestoredOp(other); isRestored {
			return other
		}
	}
	return nil
}

// canRebuildOrigin reports whether the archive has a base in an ancestor of h, and the ops from there to the origin.
func (h *ArchivedHistory) canRebuildOrigin() bool {
	parent := h.findParent()
	if parent == nil {
		return false
	}
	originOp := h.Files[0].FirstOp - 1
	firstOp := findRange(parent.Files, originOp-1).FirstOp
	return len(parent.findBases(firstOp, originOp)) > 0 ||
		firstOp == parent.Files[0].FirstOp && parent.canRebuildOrigin()
}

// rebuildOrigin returns the state before the first op of h. rebuildParent returns that of the history parentID at
// lastOp, and may return a state together with an error.
func (h *ArchivedHistory) rebuildOrigin(
	parentID wire.HistoryID, rebuildParent func(lastOp uint64) (*replay.State, error),
) (*replay.State, error) {
	first, _ := h.readHeader(h.Files[0].FirstOp)
	errNoOrigin := fmt.Errorf("the first op of history %s does not follow a restore of history %s", h.ID, parentID)
	if first.Op <= 2 {
		return nil, errNoOrigin
	}
	state, err := rebuildParent(first.Op - 2)
	if err == nil && !slices.Contains(replay.ComputeRestoreChecksums(state.Head), first.Parent) {
		err = errNoOrigin
	}
	if err == nil {
		state.ApplyRestore(parentID)
		err = state.ResumeRestore(first.Parent)
	}
	if err != nil {
		if state != nil {
			state.Close()
		}
		return nil, err
	}
	state.Executor.Reload()
	return state, nil
}

// rebuildOriginFromArchive requires canRebuildOrigin.
func (h *ArchivedHistory) rebuildOriginFromArchive(
	ctx context.Context, newState func() (*replay.State, error),
) (*replay.State, error) {
	parent := h.findParent()
	return h.rebuildOrigin(parent.ID, func(lastOp uint64) (*replay.State, error) {
		state, err := parent.loadBaseOrOrigin(ctx, lastOp+1, newState)
		if err != nil {
			return nil, err
		}
		return state, StopPoint{LastOp: lastOp}.applyArchivedLog(ctx, state, parent)
	})
}

// loadBaseOrOrigin is loadBaseForChanges, or else rebuildOriginFromArchive.
func (h *ArchivedHistory) loadBaseOrOrigin(
	ctx context.Context, firstOp uint64, newState func() (*replay.State, error),
) (*replay.State, error) {
	state, err := h.loadBaseForChanges(firstOp, newState)
	if err == nil || firstOp > 0 && firstOp < h.Files[0].FirstOp || !h.canRebuildOrigin() {
		return state, err
	}
	return h.rebuildOriginFromArchive(ctx, newState)
}
