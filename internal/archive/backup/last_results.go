package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The log has the digests of only some ops. A digest covers all earlier results, so a later one checks a stop point
// that has none.

// checkLastResults executes the log after state.Head up to the next op with a digest, if the results up to the head are
// unchecked. readLog may also visit earlier prepares. It returns the last op up to the former head whose results are
// checked.
func checkLastResults(ctx context.Context, state *replay.State, readLog logReader) (checkedOp uint64, err error) {
	stopOp, checkedOp := state.Head.Op, state.GetCheckedOp()
	if checkedOp == stopOp {
		return checkedOp, nil
	}
	// After the stop point, an unreadable log, later rules or a panic leave the results unchecked.
	witness := findLoggedDigest(ctx, readLog, stopOp)
	digestOp := witness.Op - uint64(witness.Results.Distance)
	if op := state.EarlierResults.Op; op > stopOp && (witness.Op == 0 || op < digestOp) {
		witness, digestOp = wire.PrepareHeader{}, op
	}
	if digestOp > stopOp {
		err = readLog(func(prepare *wire.Prepare) error {
			switch {
			case prepare.Op <= stopOp:
				return ctx.Err()
			case prepare.Op > digestOp:
				return errStopPoint
			}
			return errors.Join(ctx.Err(), applyExcludedOp(state, prepare))
		})
	}
	if witness.Op > 0 && state.Head.Op == digestOp && !errors.Is(err, executor.ErrResultsChanged) {
		err = state.CheckLoggedResults(&witness)
	}
	if errors.Is(err, executor.ErrResultsChanged) {
		return 0, fmt.Errorf("%w\nthe results are unchanged up to op %d, but the log has no digest that separates "+
			"ops %d to %d from the excluded ones", err, checkedOp, checkedOp+1, stopOp)
	}
	return min(state.GetCheckedOp(), stopOp), ctx.Err()
}

// applyExcludedOp returns a panic as an error. It then clears state.Head, since the state is partly changed.
func applyExcludedOp(state *replay.State, prepare *wire.Prepare) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			state.Head, err = wire.PrepareHeader{}, fmt.Errorf("op %d panics: %v", prepare.Op, cause)
		}
	}()
	return state.Apply(prepare)
}

// findLoggedDigest returns the first prepare with the digest of minOp or a later op, or zero.
func findLoggedDigest(ctx context.Context, readLog logReader, minOp uint64) (witness wire.PrepareHeader) {
	_ = readLog(func(prepare *wire.Prepare) error {
		if distance := uint64(prepare.Results.Distance); distance > 0 && prepare.Op >= minOp+distance {
			witness = prepare.PrepareHeader
			return errStopPoint
		}
		return ctx.Err()
	})
	return witness
}

// rebuildCheckedState is rebuildState with the checks of its last op. It sets result.Backup and result.CheckedOp.
func (o *RestoreOptions) rebuildCheckedState(
	ctx context.Context, file io.ReadSeeker, header Header, history *archive.History, result *RestoreResult,
) (state *replay.State, err error) {
	if o.Application.KeepsDataInLog && !o.Cluster.HasArchive() && len(history.Files) > 0 && !o.AllowsMissingEvents {
		return nil, errors.New("the cluster file has no archive_directory or archive_stores, from which a restored " +
			"event log serves its earlier events; set one or, to give up those events, pass --allow-missing-events")
	}
	if state, result.Backup, err = o.rebuildState(ctx, file, header, history); err != nil {
		return state, err
	}
	head, digest := state.Head, state.Executor.GetResultsDigest()
	readLog := func(visit func(*wire.Prepare) error) error { return archive.ReadLog(history.Files, head, visit) }
	if history.ID == header.HistoryID && head.Op <= header.LastOp {
		readLog = newBackupLogReader(file, result.Backup, history.Files)
	} else if o.StopPoint != (StopPoint{}) { // Otherwise the chain of checksums has reached the end of the archive.
		if fork := history.FindFork(ctx, head.Op); fork.Err != nil && fork.Op <= head.Op {
			return state, fork.Err
		}
	}
	if result.CheckedOp, err = checkLastResults(ctx, state, readLog); err != nil || state.Head == head {
		return state, err
	}
	state.Close() // A second execution needs no memory for a copy of the state.
	if state, _, err = o.rebuildState(ctx, file, header, history); err != nil {
		return state, err
	}
	if state.Head != head || state.Executor.GetResultsDigest() != digest {
		return state, executor.NewResultsChangedError(head.Op)
	}
	return state, nil
}
