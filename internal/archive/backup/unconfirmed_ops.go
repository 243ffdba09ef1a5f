package backup

import (
	"context"
	"errors"
	"io"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// UnconfirmedPath is the admin endpoint of WriteUnconfirmed.
const UnconfirmedPath = "/v1/unconfirmed-log"

// WriteUnconfirmed is Write up to the end of the log on disk, of whose commit the replica may not know. The result
// shows what a replaced history may have acknowledged, and must not be restored.
func WriteUnconfirmed(ctx context.Context, source *replay.Source, output io.Writer) error {
	whole, application := *source, *source.Application
	application.KeepsDataInLog = false // No archive has such ops.
	whole.Application = &application
	whole.GetCommittedRange = func() (firstOp, lastOp uint64, err error) {
		status := source.Storage.Log.GetStatus()
		return status.OldestOp, status.HeadOp, nil
	}
	return Write(ctx, &whole, 0, output)
}

// ReadBackupChanges executes the backup in input on state, which is at op 0, and visits the changes of each op from
// firstOp on. The checkpoint must precede firstOp.
func ReadBackupChanges(
	ctx context.Context, input io.ReadSeeker, state *replay.State, firstOp uint64,
	visit func(*wire.PrepareHeader, executor.Changes) error,
) (*Summary, error) {
	summary, err := loadCheckpoint(ctx, state, input)
	if err != nil {
		return nil, err
	} else if summary.Checkpoint.Op >= firstOp {
		return nil, errors.New("the replica has committed further ops meanwhile")
	}
	var changes executor.Changes
	return readBackupFromStart(input, visitor{visitPrepare: func(prepare *wire.Prepare) error {
		state.Executor.SetChangeRecording(prepare.Op >= firstOp)
		if err := errors.Join(ctx.Err(), state.Apply(prepare)); err != nil || prepare.Op < firstOp {
			return err
		}
		changes = state.Executor.SwapChanges(changes)
		return visit(&prepare.PrepareHeader, changes)
	}})
}
