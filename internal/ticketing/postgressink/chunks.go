package postgressink

import (
	"context"
	"errors"
	"time"

	"github.com/palomar-seats/packlog/client"
)

const (
	// A chunk ends chunkInterval after its first batch, or at chunkSize bytes.
	chunkInterval = 100 * time.Millisecond
	chunkSize     = 16 << 20
)

// chunk has the rows of consecutive batches. Those of a snapshot never share one with later changes.
type chunk struct {
	rows       []byte
	rowCount   int
	nextOffset client.Offset
	// lastTimestamp is that of the last row, or 0.
	lastTimestamp int64
}

func (c *chunk) receiveBatches(ctx context.Context, subscription *client.Subscription, encoder *rowEncoder) error {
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
		if len(c.rows) >= chunkSize || batch.IsSnapshot && !batch.NextOffset.IsInSnapshot() {
			return nil
		}
	}
	if errors.Is(err, context.DeadlineExceeded) && chunkContext.Err() != nil {
		return nil
	}
	return err
}
