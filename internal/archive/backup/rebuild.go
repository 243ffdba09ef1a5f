package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/executor"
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
	ctx context.Context, state *replay.State, input io.ReadSeeker, archiveFiles []archive.File, stopPoint StopPoint,
) (*Summary, error) {
	summary, err := loadCheckpoint(ctx, state, input)
	if err != nil {
		return nil, err
	}
	return summary, stopPoint.applyLog(ctx, state, newBackupLogReader(input, summary, archiveFiles))
}

// logReader visits consecutive prepares.
type logReader func(visit func(*wire.Prepare) error) error

// newBackupLogReader visits the log of the backup, and then that of archiveFiles.
func newBackupLogReader(input io.ReadSeeker, summary *Summary, archiveFiles []archive.File) logReader {
	return func(visit func(*wire.Prepare) error) error {
		if _, err := readBackupFromStart(input, visitor{visitPrepare: visit}); err != nil {
			return err
		}
		return archive.ReadLog(archiveFiles, summary.Head, visit)
	}
}

// errStopPoint ends a replay at the requested op or time.
var errStopPoint = errors.New("reached the stop point")

var errAmbiguousTime = errors.New("the cluster's time was set back, so the requested time selects no single op")

// applyLog executes the prepares that readLog visits, which follow state.Head, up to p.
func (p StopPoint) applyLog(ctx context.Context, state *replay.State, readLog logReader) error {
	if p.isExcluded(state.Head) {
		return fmt.Errorf("it cannot restore a point before its checkpoint, %s; use an older backup",
			DescribePrepare(state.Head))
	}
	// The calendar time can step back, so the log after the first later time is searched for earlier ones.
	var firstExcluded, lastIncluded wire.PrepareHeader
	pipeline := state.StartPipeline()
	err := readLog(func(prepare *wire.Prepare) error {
		switch {
		case p.isExcluded(prepare.PrepareHeader):
			firstExcluded = cmp.Or(firstExcluded, prepare.PrepareHeader)
			if err := pipeline.WaitUntilIdle(); err != nil {
				return err
			}
			if err := state.CheckLoggedResults(&prepare.PrepareHeader); err != nil {
				return err
			}
		case firstExcluded.Op > 0:
			lastIncluded = prepare.PrepareHeader
		default:
			return errors.Join(ctx.Err(), pipeline.SubmitPrepare(prepare))
		}
		if p.LastOp != 0 && prepare.Op > p.LastOp && prepare.Op-uint64(prepare.Results.Distance) >= p.LastOp {
			return errStopPoint
		}
		return ctx.Err()
	})
	err = cmp.Or(pipeline.Close(), err)
	switch requestedTime := p.LastTime.UTC().Format(time.RFC3339Nano); {
	case errors.Is(err, executor.ErrResultsChanged):
		return err
	case lastIncluded.Op > 0:
		return fmt.Errorf("%w: both %s and %s are the last op before it; select one with --to-op",
			errAmbiguousTime, DescribePrepare(state.Head), DescribePrepare(lastIncluded))
	case firstExcluded.Op == 1:
		return fmt.Errorf("the requested time %s precedes the first op, %s",
			requestedTime, DescribePrepare(firstExcluded))
	case err != nil && !errors.Is(err, errStopPoint) && firstExcluded.CalendarStep.Seconds > 0:
		return fmt.Errorf("the cluster's time steps over %s after op %d, and may return to it: %w",
			requestedTime, state.Head.Op, err)
	case firstExcluded.Op > 0 || p.isReached(state.Head):
		return ctx.Err()
	case err != nil:
		return err
	case p.LastOp != 0:
		return fmt.Errorf("the backup and the archive end before the requested op %d; add the archive that has the "+
			"later ops", p.LastOp)
	case !p.LastTime.IsZero():
		return fmt.Errorf("the backup and the archive end %s before the requested time %s; add the archive that has "+
			"the later ops", describeShortfall(p.LastTime.Sub(GetLoggedTime(state.Head))), requestedTime)
	}
	return nil
}

func (p StopPoint) applyArchivedLog(ctx context.Context, state *replay.State, history *archive.History) error {
	return p.applyLog(ctx, state, func(visit func(*wire.Prepare) error) error {
		return archive.ReadLog(history.Files, state.Head, visit)
	})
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
	return summary, archive.FinishLoading(state, summary.Checkpoint, chunkIDs)
}
