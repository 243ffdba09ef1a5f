package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// ErrForeignBase means that a checkpoint belongs to another branch than the op after it.
var ErrForeignBase = errors.New("the log does not continue it")

// Base is a state from which the archived log can be executed. Store is nil for the state at op 0.
type Base struct {
	storage.ArchivedCheckpoint
	Store objectstore.Store
}

// FindBases returns, ordered by op, the bases whose next op lies from firstOp to lastOp.
func (h *History) FindBases(firstOp, lastOp uint64) []Base {
	return slices.DeleteFunc(append([]Base{{}}, h.Checkpoints...), func(base Base) bool {
		return base.Op+1 < firstOp || base.Op >= lastOp
	})
}

// readBase calls loadChunk for each chunk of base, and returns its head. It fails if the archived log does not
// continue base.
func (h *History) readBase(
	base Base, loadChunk func(id uint64, data []byte) error,
) (wire.PrepareHeader, error) {
	if base.Store == nil {
		return wire.PrepareHeader{}, nil
	}
	manifest, err := base.ReadManifest(base.Store)
	if next, exists := h.ReadHeader(base.Op + 1); err == nil && exists {
		if err = replay.CheckSuccessor(manifest.Head, next); err != nil {
			err = fmt.Errorf("%w: %w", ErrForeignBase, err)
		}
	}
	if err == nil {
		err = base.Load(base.Store, manifest, loadChunk)
	}
	if err != nil {
		return wire.PrepareHeader{}, fmt.Errorf("archived checkpoint %s: %w", base.GetName(), err)
	}
	return manifest.Head, nil
}

// VerifyBase reads all of base.
func (h *History) VerifyBase(base Base) error {
	_, err := h.readBase(base, func(uint64, []byte) error { return nil })
	return err
}

// FindUnusedName returns checkpoint with a name that store does not have. The replacement of a corrupt copy must not
// reuse its name, because a delayed request to delete that name would remove the replacement.
func (h *History) FindUnusedName(store objectstore.Store, checkpoint storage.ArchivedCheckpoint) Base {
	existing := h.SelectStore(store.String()).Checkpoints
	for slices.ContainsFunc(existing, func(base Base) bool { return base.ArchivedCheckpoint == checkpoint }) {
		checkpoint.ReplicaIndex++
	}
	return Base{checkpoint, store}
}

// DeleteOtherCopies deletes the listed checkpoints that have the store and the op of intact.
func (h *History) DeleteOtherCopies(intact Base) (err error) {
	for _, base := range h.SelectStore(intact.Store.String()).Checkpoints {
		if base.Op == intact.Op && base.ArchivedCheckpoint != intact.ArchivedCheckpoint {
			err = errors.Join(err, intact.Store.DeleteObject(base.GetName()))
		}
	}
	return err
}

// LoadFirstIntactBase returns a state from newState with one of bases, which is not empty. All its chunks are
// dirty. The caller closes it.
func (h *History) LoadFirstIntactBase(
	bases []Base, newState func() (*replay.State, error),
) (_ *replay.State, failure error) {
	for _, base := range bases {
		state, err := newState()
		if err != nil || base.Store == nil {
			return state, err
		}
		var chunkIDs []uint64
		head, err := h.readBase(base, func(id uint64, data []byte) error {
			chunkIDs = append(chunkIDs, id)
			return state.Store.LoadChunk(id, data)
		})
		if err == nil {
			err = FinishLoading(state, head, chunkIDs)
		}
		if err == nil {
			return state, nil
		}
		state.Close()
		failure = errors.Join(failure, err)
	}
	return nil, failure
}

// LoadBaseBefore is LoadFirstIntactBase for the newest base before op.
func (h *History) LoadBaseBefore(op uint64, newState func() (*replay.State, error)) (*replay.State, error) {
	bases := h.FindBases(h.Files[0].FirstOp, op)
	if len(bases) == 0 {
		return nil, h.NewMissingBaseError(op)
	}
	slices.Reverse(bases)
	return h.LoadFirstIntactBase(bases, newState)
}

// FindOldestBases returns the bases from which the oldest changes of the archive can be read, oldest first.
func (h *History) FindOldestBases() ([]Base, error) {
	firstOp := h.GetKeptFiles()[0].FirstOp
	bases := h.FindBases(firstOp, h.GetLastOp()+1)
	// firstOp is beyond the start marker if the operator has deleted the oldest files.
	hasStartMarker := h.StartOp > 0 && firstOp <= h.StartOp+1
	if len(bases) == 0 || hasStartMarker && bases[0].Op > h.StartOp {
		return nil, h.NewMissingBaseError(max(firstOp, h.StartOp+1))
	}
	return h.FindBases(firstOp, max(bases[0].Op, h.StartOp)+1), nil
}

// NewMissingBaseError returns the storage.ErrNotRetained for an op that no base precedes.
func (h *History) NewMissingBaseError(op uint64) error {
	if later := h.FindBases(max(op, h.Files[0].FirstOp), h.GetLastOp()+1); len(later) > 0 {
		return fmt.Errorf("op %d is %w: the archive has no checkpoint before it, so the changes of history %s start "+
			"at op %d", op, storage.ErrNotRetained, h.ID, later[0].Op+1)
	}
	return fmt.Errorf("op %d is %w: the archive has no checkpoint of history %s", op, storage.ErrNotRetained, h.ID)
}

// FinishLoading completes the state at head, and marks its chunks for the checkpoint of a restore.
func FinishLoading(state *replay.State, head wire.PrepareHeader, chunkIDs []uint64) error {
	if err := state.CheckRules(head); err != nil {
		return err
	}
	for _, id := range chunkIDs {
		state.Store.MarkChunkDirty(id)
	}
	return state.FinishLoading(head)
}
