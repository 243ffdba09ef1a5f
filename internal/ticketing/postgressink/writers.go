package postgressink

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/logclient"
)

// writerCount is the number of connections. One process of the server copies about 500,000 rows/s.
const writerCount = 3

// writer stores one chunk at a time. Writers copy concurrently, and commit in the order of the feed.
type writer struct {
	database
	chunk
	// duration is that of the last storeChunk.
	duration time.Duration
}

// storeChanges returns nil at the end of subscription. After an error of the feed, s.position is committed and
// s.connection remains usable.
func (s *sink) storeChanges(ctx context.Context, subscription *client.Subscription, history logclient.History) error {
	idleWriters := make(chan *writer, writerCount)
	for idleWriters <- (&writer{database: s.database}); len(idleWriters) < writerCount; {
		connection, err := pgx.ConnectConfig(ctx, s.connectionConfig)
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
	for chunkSize := minChunkSize; feedError == nil; {
		w := <-idleWriters
		chunkSize = getNextChunkSize(chunkSize, len(w.rows), w.duration)
		w.chunk = chunk{rows: w.rows[:0]}
		feedError = w.receiveBatches(groupContext, subscription, &encoder, chunkSize)
		if w.nextOffset == (client.Offset{}) {
			break
		}
		if err := s.followHistory(groupContext, &history, w.nextOffset); err != nil {
			feedError = err
			break
		}
		w.position = s.position
		s.position.nextOffset, s.position.historyID = w.nextOffset, history.ID
		chunkHistory := history
		previousCommitted, committed := lastCommitted, make(chan struct{})
		lastCommitted = committed
		group.Go(func() error {
			defer func() { idleWriters <- w }()
			startTime := time.Now()
			if err := w.storeChunk(groupContext, chunkHistory, previousCommitted); err != nil {
				return err
			}
			w.duration = time.Since(startTime)
			subscription.ReportOffset(w.nextOffset)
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

// followHistory replaces history if the subscription has followed a fork to offset, which has only a part of its ID.
func (s *sink) followHistory(ctx context.Context, history *logclient.History, offset client.Offset) (err error) {
	if hasOffset(*history, offset) {
		return nil
	}
	if *history, err = s.waitForHistory(ctx); err == nil && !hasOffset(*history, offset) {
		err = fmt.Errorf("the feed is at offset %s, but the replicas report history %x", offset, history.ID)
	}
	return err
}

func hasOffset(history logclient.History, offset client.Offset) bool {
	_, isEarlier := findEarlierHistory(history, offset)
	return isEarlier || offset.Cluster == [4]byte(history.ID[:])
}

// storeChunk commits after previousCommitted is closed. That is nil for the first chunk of a subscription.
func (w *writer) storeChunk(ctx context.Context, history logclient.History, previousCommitted <-chan struct{}) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return w.runTransaction(ctx, shortTransaction, func(next *position) error {
		next.nextOffset, next.historyID = w.nextOffset, history.ID
		if err := w.copyRows(ctx, "changes", w.rows); err != nil {
			return err
		}
		if previousCommitted != nil {
			select {
			case <-previousCommitted:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return w.relabelInheritedChanges(ctx, history, w.nextOffset)
	})
}
