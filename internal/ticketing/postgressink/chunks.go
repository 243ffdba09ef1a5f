package postgressink

import (
	"context"
	"errors"
	"time"

	"github.com/palomar-seats/packlog/client"
)

const (
	// A chunk ends chunkInterval after its first batch, or at its size limit.
	chunkInterval              = 100 * time.Millisecond
	minChunkSize, maxChunkSize = 128 << 10, 16 << 20
	// snapshotChunkSize is small, because the chunks of a snapshot share one commit.
	snapshotChunkSize = 1 << 20
	// targetChunkDuration is far below writeTimeout, and the idle timeout of a writer that awaits an earlier commit.
	targetChunkDuration = 2 * time.Second
)

// getNextChunkSize returns the size limit after a chunk of byteCount bytes has taken duration.
func getNextChunkSize(size, byteCount int, duration time.Duration) int {
	if duration > targetChunkDuration {
		return max(size/2, minChunkSize)
	}
	return min(max(size, 2*byteCount), maxChunkSize)
}

// chunk has the rows of consecutive batches. Those of a snapshot never share one with later changes.
type chunk struct {
	rows       []byte
	rowCount   int
	nextOffset client.Offset
	// lastTimestamp is that of the last row, or 0.
	lastTimestamp int64
}

func (c *chunk) receiveBatches(
	ctx context.Context, subscription *client.Subscription, encoder *rowEncoder, maxSize int,
) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	batch, err := subscription.Receive(ctx)
	chunkContext, cancel := context.WithTimeout(ctx, chunkInterval)
	defer cancel()
	for ; err == nil; batch, err = subscription.Receive(chunkContext) {
		for index := range batch.Changes {
			c.rows, c.lastTimestamp = encoder.appendRow(c.rows, &batch.Changes[index]), batch.Changes[index].Timestamp
		}
		c.rowCount, c.nextOffset = c.rowCount+len(batch.Changes), batch.NextOffset
		subscription.Release(batch)
		if len(c.rows) >= maxSize || batch.IsSnapshot && !batch.NextOffset.IsInSnapshot() {
			return nil
		}
	}
	if errors.Is(err, context.DeadlineExceeded) && chunkContext.Err() != nil {
		return nil
	}
	return err
}
