package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// archivedBase is a state from which the archived log can be executed. directory is nil for the state at op 0.
type archivedBase struct {
	storage.ArchivedCheckpoint
	directory vfs.FileSystem
}

// findBases returns, ordered by op, the bases whose next op lies from firstOp to lastOp.
func (h *ArchivedHistory) findBases(firstOp, lastOp uint64) []archivedBase {
	return slices.DeleteFunc(append([]archivedBase{{}}, h.checkpoints...), func(base archivedBase) bool {
		return base.Op+1 < firstOp || base.Op >= lastOp
	})
}

// readBase calls loadChunk for each chunk of base, and returns its head. It fails if the archived log does not
// continue base.
func (h *ArchivedHistory) readBase(
	base archivedBase, loadChunk func(id uint64, data []byte) error,
) (wire.PrepareHeader, error) {
	if base.directory == nil {
		return wire.PrepareHeader{}, nil
	}
	manifest, err := base.ReadManifest(base.directory)
	if next, exists := h.readHeader(base.Op + 1); err == nil && exists {
		err = replay.CheckSuccessor(manifest.Head, next)
	}
	if err == nil {
		err = base.Load(base.directory, manifest, loadChunk)
	}
	if err != nil {
		return wire.PrepareHeader{}, fmt.Errorf("archived checkpoint %s: %w", base.GetName(), err)
	}
	return manifest.Head, nil
}

func (h *ArchivedHistory) verifyBase(base archivedBase) error {
	_, err := h.readBase(base, func(uint64, []byte) error { return nil })
	return err
}

// loadFirstIntactBase returns a state from newState with one of bases, which is not empty. All its chunks are
// dirty. The caller closes it.
func (h *ArchivedHistory) loadFirstIntactBase(
	bases []archivedBase, newState func() (*replay.State, error),
) (_ *replay.State, failure error) {
	for _, base := range bases {
		state, err := newState()
		if err != nil || base.directory == nil {
			return state, err
		}
		var chunkIDs []uint64
		head, err := h.readBase(base, func(id uint64, data []byte) error {
			chunkIDs = append(chunkIDs, id)
			return state.Store.LoadChunk(id, data)
		})
		if err == nil {
			err = finishLoading(state, head, chunkIDs)
		}
		if err == nil {
			return state, nil
		}
		state.Close()
		failure = errors.Join(failure, err)
	}
	return nil, failure
}

// loadBaseBefore is loadFirstIntactBase for the newest base before op.
func (h *ArchivedHistory) loadBaseBefore(op uint64, newState func() (*replay.State, error)) (*replay.State, error) {
	bases := h.findBases(h.Files[0].FirstOp, op)
	if len(bases) == 0 {
		return nil, h.newMissingBaseError(op)
	}
	slices.Reverse(bases)
	return h.loadFirstIntactBase(bases, newState)
}

// findOldestBases returns the bases from which the oldest changes of the archive can be read, oldest first.
func (h *ArchivedHistory) findOldestBases() ([]archivedBase, error) {
	firstOp := h.getKeptFiles()[0].FirstOp
	bases := h.findBases(firstOp, h.getLastOp()+1)
	// firstOp is beyond the start marker if the operator has deleted the oldest files.
	hasStartMarker := h.startOp > 0 && firstOp <= h.startOp+1
	if len(bases) == 0 || hasStartMarker && bases[0].Op > h.startOp {
		return nil, h.newMissingBaseError(max(firstOp, h.startOp+1))
	}
	return h.findBases(firstOp, max(bases[0].Op, h.startOp)+1), nil
}

func (h *ArchivedHistory) newMissingBaseError(op uint64) error {
	if later := h.findBases(max(op, h.Files[0].FirstOp), h.getLastOp()+1); len(later) > 0 {
		return fmt.Errorf("op %d is %w: the archive has no checkpoint before it, so the changes of history %s start "+
			"at op %d", op, storage.ErrNotRetained, h.ID, later[0].Op+1)
	}
	return fmt.Errorf("op %d is %w: the archive has no checkpoint of history %s", op, storage.ErrNotRetained, h.ID)
}
