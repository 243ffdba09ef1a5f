package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// ReadArchivedChanges executes files, which are ordered by first op and belong to one history, on state, which is at
// op 0. It visits the changes of each op from firstOp on, or from the oldest one that can be executed if firstOp is 0.
// The error is storage.ErrNotRetained if the archive starts too late, and ErrArchiveGap if it has a gap.
func ReadArchivedChanges(
	ctx context.Context, state *replay.State, files []ArchiveFile, firstOp uint64,
	visit func(*wire.PrepareHeader, executor.Changes) error,
) error {
	if err := loadArchivedBase(state, files, firstOp); err != nil {
		return err
	}
	var changes executor.Changes
	return readArchivedLog(files, state.Head, func(prepare *wire.Prepare) error {
		state.Executor.SetChangeRecording(prepare.Op >= firstOp)
		if err := errors.Join(ctx.Err(), state.Apply(prepare)); err != nil || prepare.Op < firstOp {
			return err
		}
		changes = state.Executor.SwapChanges(changes)
		return visit(&prepare.PrepareHeader, changes)
	})
}

// archivedBase is a state from which the archived log can be executed. directory is nil for the state at op 0.
type archivedBase struct {
	storage.ArchivedCheckpoint
	directory vfs.FileSystem
}

func loadArchivedBase(state *replay.State, files []ArchiveFile, firstOp uint64) error {
	bases, err := listArchivedBases(files)
	if err != nil {
		return err
	}
	if len(bases) == 0 {
		return fmt.Errorf("op %d is %w: the archive has no checkpoint", files[0].FirstOp, storage.ErrNotRetained)
	}
	base := bases[0]
	if firstOp > 0 && firstOp <= base.Op {
		return fmt.Errorf("op %d is %w: the archived changes start at op %d", firstOp, storage.ErrNotRetained,
			base.Op+1)
	}
	for _, later := range bases {
		if later.Op < firstOp {
			base = later
		}
	}
	if base.directory == nil {
		return nil
	}
	manifest, err := base.ReadManifest(base.directory)
	if err != nil {
		return err
	}
	if err := state.CheckRules(manifest.Head); err != nil {
		return err
	}
	if err := base.Load(base.directory, manifest, state.Store.LoadChunk); err != nil {
		return err
	}
	return state.FinishLoading(manifest.Head)
}

// listArchivedBases returns, ordered by op, the bases that do not precede the archived log.
func listArchivedBases(files []ArchiveFile) ([]archivedBase, error) {
	bases := []archivedBase{{}}
	isListed := map[vfs.FileSystem]bool{}
	for _, file := range files {
		if isListed[file.Directory] {
			continue
		}
		isListed[file.Directory] = true
		checkpoints, err := storage.ListArchivedCheckpoints(file.Directory)
		if err != nil {
			return nil, err
		}
		for _, checkpoint := range checkpoints {
			if checkpoint.HistoryID == file.HistoryID {
				bases = append(bases, archivedBase{checkpoint, file.Directory})
			}
		}
	}
	slices.SortFunc(bases, func(a, b archivedBase) int { return cmp.Compare(a.Op, b.Op) })
	return slices.DeleteFunc(bases, func(base archivedBase) bool { return base.Op+1 < files[0].FirstOp }), nil
}
