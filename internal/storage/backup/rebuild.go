package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// StopPoint ends a restore early. The zero value restores every available op.
type StopPoint struct {
	// LastOp, if not 0, and LastTime, if not zero, exclude every later op.
	LastOp   uint64
	LastTime time.Time
}

func (p StopPoint) isExcluded(header wire.PrepareHeader) bool {
	return p.LastOp != 0 && header.Op > p.LastOp || !p.LastTime.IsZero() && GetLoggedTime(header).After(p.LastTime)
}

// isReached reports whether every op after head is excluded.
func (p StopPoint) isReached(head wire.PrepareHeader) bool {
	return p.LastOp != 0 && head.Op == p.LastOp || !p.LastTime.IsZero() && GetLoggedTime(head).Equal(p.LastTime)
}

// RebuildState loads a backup into state, which is at op 0, and executes the log of the backup and
// then that of archiveFiles, which are ordered by first op and belong to the backup's history. It
// fails unless it reaches stopPoint, or the last op of all files if stopPoint is zero.
func RebuildState(
	ctx context.Context, state *replay.State, input io.ReadSeeker, archiveFiles []ArchiveFile, stopPoint StopPoint,
) (*Summary, error) {
	summary, err := loadCheckpoint(ctx, state, input)
	if err != nil {
		return nil, err
	}
	if err := state.CheckRules(summary.Checkpoint); err != nil {
		return nil, err
	}
	if stopPoint.isExcluded(summary.Checkpoint) {
		return nil, fmt.Errorf("the backup cannot restore a point before its checkpoint, %s; use an older backup",
			DescribePrepare(summary.Checkpoint))
	}
	applyPrepare := func(prepare *wire.Prepare) error {
		if stopPoint.isExcluded(prepare.PrepareHeader) {
			return errStopPoint
		}
		return errors.Join(ctx.Err(), state.Apply(prepare))
	}
	if _, err = readBackupFromStart(input, visitor{visitPrepare: applyPrepare}); err == nil {
		err = readArchivedLog(archiveFiles, state.Head, applyPrepare)
	}
	switch {
	case errors.Is(err, errStopPoint) || stopPoint.isReached(state.Head):
		return summary, ctx.Err()
	case err != nil:
		return nil, err
	case stopPoint.LastOp != 0:
		return nil, fmt.Errorf("the backup and the archive end at op %d, before the requested op %d",
			state.Head.Op, stopPoint.LastOp)
	case !stopPoint.LastTime.IsZero():
		return nil, fmt.Errorf("the backup and the archive end at %s, before the requested time %s; "+
			"add the archive that has the later ops, or omit --to-time if there were none",
			DescribePrepare(state.Head), stopPoint.LastTime.UTC().Format(time.RFC3339Nano))
	}
	return summary, nil
}

func readBackupFromStart(input io.ReadSeeker, visit visitor) (*Summary, error) {
	if _, err := input.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	return readBackup(input, visit)
}

// loadCheckpoint verifies the whole backup and loads its checkpoint into state.
func loadCheckpoint(ctx context.Context, state *replay.State, input io.ReadSeeker) (*Summary, error) {
	var chunkIDs []uint64
	summary, err := readBackupFromStart(input, visitor{visitChunk: func(id uint64, data []byte) error {
		chunkIDs = append(chunkIDs, id)
		return errors.Join(ctx.Err(), state.Store.LoadChunk(id, data))
	}})
	if err != nil {
		return nil, err
	}
	for _, id := range chunkIDs {
		state.Store.MarkChunkDirty(id)
	}
	return summary, state.FinishLoading(summary.Checkpoint)
}
