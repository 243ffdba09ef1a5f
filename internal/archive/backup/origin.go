package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// A restored cluster serves and archives ops before it has archived its first checkpoint, the origin. Without that
// file, the origin is computed by repeating the restore.

// createOriginMarkers precedes the deletion of the first files of h. They are the only record of the restore with
// which release 0.3 began a history.
func createOriginMarkers(h *archive.History) error {
	first, _ := h.ReadHeader(h.Files[0].FirstOp)
	if first.Op <= 2 || h.StartOp >= first.Op || h.HasOrigin(first.Parent) || h.HasOrigin(wire.Checksum{}) {
		return h.Listing.GetReadError()
	}
	for _, directory := range h.Stores {
		err := objectstore.CreateIfMissing(directory, h.GetOriginMarkerName(first.Parent), nil)
		if err != nil && !errors.Is(err, vfs.ErrNoSpace) {
			return err
		}
	}
	return nil
}

// canRebuildOrigin reports whether the archive has a base in an ancestor of h, and the ops from there to the origin.
func canRebuildOrigin(h *archive.History) bool {
	parent := h.FindParent()
	if parent == nil {
		return false
	}
	originOp := h.Files[0].FirstOp - 1
	firstOp := archive.FindRange(parent.Files, originOp-1).FirstOp
	return len(parent.FindBases(firstOp, originOp)) > 0 ||
		firstOp == parent.Files[0].FirstOp && canRebuildOrigin(parent)
}

// rebuildOrigin returns the state before the first op of h. rebuildParent returns that of parent at
// lastOp, and may return a state together with an error.
func rebuildOrigin(
	ctx context.Context, h, parent *archive.History, rebuildParent func(lastOp uint64) (*replay.State, error),
) (*replay.State, error) {
	first, _ := h.ReadHeader(h.Files[0].FirstOp)
	errNoOrigin := fmt.Errorf("the first op of history %s does not follow a restore of history %s", h.ID, parent.ID)
	if first.Op <= 2 {
		return nil, errNoOrigin
	}
	state, err := rebuildParent(first.Op - 2)
	if err == nil && !slices.Contains(replay.ComputeRestoreChecksums(state.Head), first.Parent) {
		err = errNoOrigin
	}
	if err == nil {
		state.ApplyRestore(parent.ID, findUnrecordedForks(ctx, parent, state.Executor.GetSystemState().GetCatalog())...)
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
func rebuildOriginFromArchive(
	ctx context.Context, h *archive.History, newState func() (*replay.State, error),
) (*replay.State, error) {
	parent := h.FindParent()
	return rebuildOrigin(ctx, h, parent, func(lastOp uint64) (*replay.State, error) {
		state, err := loadBaseOrOrigin(ctx, parent, lastOp+1, newState)
		if err != nil {
			return nil, err
		}
		return state, StopPoint{LastOp: lastOp}.applyArchivedLog(ctx, state, parent)
	})
}

// loadBaseOrOrigin is loadBaseForChanges, or else rebuildOriginFromArchive.
func loadBaseOrOrigin(
	ctx context.Context, h *archive.History, firstOp uint64, newState func() (*replay.State, error),
) (*replay.State, error) {
	state, err := loadBaseForChanges(h, firstOp, newState)
	if err == nil || firstOp > 0 && firstOp < h.Files[0].FirstOp || !canRebuildOrigin(h) {
		return state, err
	}
	return rebuildOriginFromArchive(ctx, h, newState)
}
