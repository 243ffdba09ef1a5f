package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// ReadChanges executes the archive on a state from newState. It visits the changes of each op from firstOp on, or
// from the oldest one that can be executed if firstOp is 0. The error is storage.ErrNotRetained if the archive starts
// too late or, after the visits, if older ops were not pruned. It is ErrArchiveGap if it lacks a later op.
// It fails before an op on which the files may disagree. It ends after lastOp, unless that is 0.
func (h *ArchivedHistory) ReadChanges(
	ctx context.Context, newState func() (*replay.State, error), firstOp, lastOp uint64,
	visit func(*wire.PrepareHeader, executor.Changes) error,
) error {
	source := h
	if firstOp > 0 && len(h.findBases(h.Files[0].FirstOp, firstOp)) == 0 {
		source = h.addPredecessorFiles()
	}
	state, err := source.loadBaseOrOrigin(ctx, firstOp, newState)
	if err != nil {
		return err
	}
	defer state.Close()
	baseOp := state.Head.Op
	fork := source.findFork(ctx, max(firstOp, state.Head.Op+1))
	var changes executor.Changes
	err = readArchivedLog(source.Files, state.Head, func(prepare *wire.Prepare) error {
		if lastOp > 0 && prepare.Op > lastOp {
			return errStopPoint
		}
		if fork.err != nil && prepare.Op >= fork.op {
			return fork.err
		}
		state.Executor.SetChangeRecording(prepare.Op >= firstOp)
		if err := errors.Join(ctx.Err(), state.Apply(prepare)); err != nil || prepare.Op < firstOp {
			return err
		}
		changes = state.Executor.SwapChanges(changes)
		if err := visit(&prepare.PrepareHeader, changes); err != nil || prepare.Op != lastOp {
			return err
		}
		return errStopPoint
	})
	if err == nil {
		err = h.checkEndMarkers()
	}
	if err != nil && !errors.Is(err, errStopPoint) {
		return err
	}
	if firstOp > 0 {
		return nil
	}
	return h.checkOldestBase(baseOp, state.Executor.GetSystemState().GetCatalog())
}

// checkOldestBase fails with storage.ErrNotRetained if the changes after baseOp omit an op that the log should have.
func (h *ArchivedHistory) checkOldestBase(baseOp uint64, lastCatalog *catalog.Catalog) error {
	oldestOp := max(h.Files[0].FirstOp, h.startOp+1, lastCatalog.GetRequiredRanges()[0].FirstOp)
	if oldestOp <= baseOp {
		return h.newMissingBaseError(oldestOp)
	}
	if err := (logExtent{h.deriveLineage(), lastCatalog}).checkHasEvents(h.listedHistories); err != nil {
		return fmt.Errorf("%w; give --archive once per directory or, to omit those events, start from an offset", err)
	}
	return nil
}

func (h *ArchivedHistory) loadBaseForChanges(
	firstOp uint64, newState func() (*replay.State, error),
) (*replay.State, error) {
	if firstOp > 0 {
		return h.loadBaseBefore(firstOp, newState)
	}
	bases, err := h.findOldestBases()
	if err != nil {
		return nil, err
	}
	return h.loadFirstIntactBase(bases, newState)
}
