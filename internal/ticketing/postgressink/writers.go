package postgressink

import (
	"context"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
)

// writerCount is the number of connections. One process of the server copies about 500,000 rows/s.
const writerCount = 3

// writer stores one chunk at a time. Writers copy concurrently, and commit in the order of the feed.
type writer struct {
	database
	chunk
}

// storeChanges returns nil at the end of subscription. After an error of the feed, s.position is committed and
// s.connection remains usable.
func (s *sink) storeChanges(ctx context.Context, subscription *client.Subscription) error {
	idleWriters := make(chan *writer, writerCount)
	for idleWriters <- (&writer{database: s.database}); len(idleWriters) < writerCount; {
		connection, err := s.openConnection(ctx)
		if err != nil {
			return err
		}
		defer func() { _ = connection.Close(ctx) }() // The server rolls back what is uncommitted.
		added := &writer{database: s.database}
		added.connection = connection
		idleWriters <- added
	}
	group, groupContext := errgroup.WithContext(ctx)
	var encoder rowEncoder
	var lastCommitted chan struct{}
	var feedError error
	for feedError == nil {
		w := <-idleWriters
		w.chunk = chunk{rows: w.rows[:0]}
		if feedError = w.receiveBatches(groupContext, subscription, &encoder); w.nextOffset == (client.Offset{}) {
			break
		}
		w.position = s.position
		s.position.nextOffset = w.nextOffset
		previousCommitted, committed := lastCommitted, make(chan struct{})
		lastCommitted = committed
		group.Go(func() error {
			defer func() { idleWriters <- w }()
			if err := w.storeChunk(groupContext, previousCommitted); err != nil {
				return err
			}
			if s.Metrics.recordChunk(w.chunk); previousCommitted == nil {
				s.Logger.Info("the sink is copying changes", "schema", s.SchemaName, "next_offset", w.nextOffset)
			}
			close(committed)
			return nil
		})
	}
	if err := group.Wait(); err != nil || feedError == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure.
		return err
	}
	return feedError
}

// storeChunk commits after previousCommitted is closed. That is nil for the first chunk of a subscription.
func (w *writer) storeChunk(ctx context.Context, previousCommitted <-chan struct{}) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return w.runTransaction(ctx, shortTransaction, func(next *position) error {
		next.nextOffset = w.nextOffset
		if err := w.copyRows(ctx, "changes", w.rows); err != nil {
			return err
		}
		if previousCommitted == nil {
			return nil
		}
		select {
		case <-previousCommitted:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}
