package changefeed

import (
	"context"
	"io"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// minWriteInterval separates the writes to a consumer that has caught up, so that it does not cost a
// wake-up and a write per prepare. The first change after a pause is not delayed.
const minWriteInterval = time.Millisecond

// Stream writes blocks to output until an error or the end of ctx. from is the
// value of changestream.FromParameter. An empty write announces a wait for a commit. The
// error is storage.ErrNotRetained if the next op is no longer available.
func (f *Feed) Stream(ctx context.Context, from string, output io.Writer) error {
	cursor, err := f.OpenCursor(from, changestream.GetCredentialName(ctx))
	if err != nil {
		return err
	}
	defer cursor.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.ctx, cancel)()
	if from == changestream.FromSnapshot {
		f.RegisterConsumer()
	}
	for ctx.Err() == nil {
		wasReplaying := cursor.replayer != nil
		blocks, mustWait, err := cursor.Read()
		if wasReplaying && cursor.replayer == nil {
			f.storeEmptyRanges(0) // A restart cannot derive the replay's ranges once the log has recycled their ops.
		}
		if err == nil && len(blocks) > 0 {
			_, err = output.Write(blocks)
		}
		if err == nil && mustWait {
			err = f.waitForProgress(ctx, cursor.nextOp, len(blocks) > 0, output)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// waitForProgress returns when nextOp may have become available.
func (f *Feed) waitForProgress(ctx context.Context, nextOp uint64, hasWritten bool, output io.Writer) error {
	var progress <-chan struct{}
	if !hasWritten {
		progress = f.getProgressChannel(nextOp)
	}
	if progress == nil {
		// minWriteInterval is also the poll interval of a replay that waits for a log write.
		time.Sleep(minWriteInterval)
		return nil
	}
	if _, err := output.Write(nil); err != nil {
		return err
	}
	select {
	case <-progress:
	case <-time.After(maintenanceInterval): // The next read extends the recording and detects a state transfer.
	case <-ctx.Done():
	}
	return nil
}
