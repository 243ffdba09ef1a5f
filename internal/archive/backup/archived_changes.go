package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// ReadChanges executes the archive on a state from newState. It visits the changes of each op from firstOp on, or
// from the oldest one that can be executed if firstOp is 0. The error is storage.ErrNotRetained if the archive starts
// too late or, after the visits, if older ops were not pruned. It is archive.ErrGap if it lacks a later op.
// It fails before an op on which the files may disagree. It ends after lastOp, unless that is 0.
func ReadChanges(
	ctx context.Context, h *archive.History, newState func() (*replay.State, error), firstOp, lastOp uint64,
	visit func(*wire.PrepareHeader, executor.Changes) error,
) error {
	source := h.AddRelatedFiles(ctx)
	if firstOp > 0 || h.FindPrunedOp() == 0 { // Otherwise the other histories may have pruned ops.
		h = source
	}
	state, err := loadBaseOrOrigin(ctx, h, firstOp, newState)
	if err != nil {
		return cmp.Or(h.Listing.GetReadError(), err)
	}
	defer state.Close()
	baseOp := state.Head.Op
	fork := source.FindFork(ctx, max(firstOp, state.Head.Op+1))
	if err := h.Listing.GetReadError(); err != nil {
		return err
	}
	var changes executor.Changes
	err = archive.ReadLog(source.Files, state.Head, func(prepare *wire.Prepare) error {
		if lastOp > 0 && prepare.Op > lastOp {
			return errStopPoint
		}
		if fork.Err != nil && prepare.Op >= fork.Op {
			return fork.Err
		}
		state.Executor.SetChangeRecording(prepare.Op >= firstOp)
		if err := errors.Join(ctx.Err(), state.Apply(prepare)); err != nil || prepare.Op < firstOp {
			return err
		}
		if _, hasEnded := state.Executor.GetSystemState().GetCatalog().FindHistory(h.ID); hasEnded {
			return errStopPoint // Version 0.5 has stored the first ops of a successor as h.
		}
		changes = state.Executor.SwapChanges(changes)
		if err := visit(&prepare.PrepareHeader, changes); err != nil || prepare.Op != lastOp {
			return err
		}
		return errStopPoint
	})
	if err != nil && !errors.Is(err, errStopPoint) {
		return err
	}
	if firstOp > 0 {
		return nil
	}
	err = checkOldestBase(h, source, baseOp, state.Executor.GetSystemState().GetCatalog())
	return cmp.Or(h.Listing.GetReadError(), err)
}

// checkOldestBase fails with storage.ErrNotRetained if the changes after baseOp omit an op that the log should have.
// source is h with its related files.
func checkOldestBase(h, source *archive.History, baseOp uint64, lastCatalog *catalog.Catalog) error {
	oldestOp := max(h.Files[0].FirstOp, h.FindPrunedOp()+1, lastCatalog.GetRequiredRanges()[0].FirstOp)
	if oldestOp <= baseOp {
		return h.NewMissingBaseError(oldestOp)
	}
	lineage, histories := deriveLineage(source), slices.Clone(h.Listing.GetHistories())
	if ended, hasEnded := lastCatalog.FindHistory(h.ID); hasEnded {
		lineage[0].LastOp = ended.LastOp
	}
	histories[slices.IndexFunc(histories, func(other *archive.History) bool { return other.ID == h.ID })] = source
	if err := (logExtent{lineage, lastCatalog}).checkHasEvents(histories); err != nil {
		return fmt.Errorf("%w; give --archive once per directory or, to omit those events, start from an offset", err)
	}
	return nil
}

func loadBaseForChanges(
	h *archive.History, firstOp uint64, newState func() (*replay.State, error),
) (*replay.State, error) {
	if firstOp > 0 {
		return h.LoadBaseBefore(firstOp, newState)
	}
	bases, err := h.FindOldestBases()
	if err != nil {
		return nil, err
	}
	return h.LoadFirstIntactBase(bases, newState)
}
