// Package postgressink copies the change feed of a ticketing cluster into PostgreSQL, exactly once: each transaction
// stores its changes together with the offset after them.
package postgressink

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

const retryDelay = time.Second

// ErrFenced stops a sink after another one has started on its schema.
var ErrFenced = errors.New("another sink has taken over the schema")

// Config describes a sink.
type Config struct {
	// Feed has no From, Start or Filter. With StopsAtEnd, Run returns at the end of the feed or at its first error.
	Feed client.SubscribeConfig
	// DatabaseURL is a connection string of libpq.
	DatabaseURL string
	SchemaName  string
	// AcceptedHistory is empty, or the HistoryError.History of an earlier run.
	AcceptedHistory string
	Logger          *slog.Logger
	Metrics         *Metrics
}

type sink struct {
	Config
	database
	connectionConfig *pgx.ConnConfig
	hasClaimed       bool
}

// Run copies changes until ctx ends. Once it has claimed the schema, it retries after every error but ErrFenced and a
// HistoryError.
func Run(ctx context.Context, config Config) error {
	if name := config.SchemaName; name == "" || len(name) > maxSchemaNameSize || strings.Contains(name, "\x00") {
		return fmt.Errorf("the schema name is %q, expected 1 to %d bytes", name, maxSchemaNameSize)
	}
	connectionConfig, err := pgx.ParseConfig(config.DatabaseURL)
	if err != nil {
		return err
	}
	connectionConfig.RuntimeParams["client_encoding"] = "UTF8"
	config.Feed.Application = wire.DefaultApplication
	// A sink that cannot read the cluster must not fence one that can.
	if _, err := logclient.FetchApplication(ctx, config.Feed); err != nil {
		return fmt.Errorf("read the cluster: %w", err)
	}
	s := &sink{Config: config, database: database{schemaName: config.SchemaName, ownerToken: rand.Text()}}
	s.connectionConfig = connectionConfig
	for {
		err := s.connectAndCopy(ctx)
		_, isHistoryError := errors.AsType[*HistoryError](err)
		if !s.hasClaimed || s.Feed.StopsAtEnd || isHistoryError || errors.Is(err, ErrFenced) || ctx.Err() != nil {
			return err
		}
		s.Metrics.errorCount.Inc()
		s.Logger.Warn("the sink retries after an error", "error", err)
		waitForRetry(ctx)
	}
}

func (s *sink) openConnection(ctx context.Context) (*pgx.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return pgx.ConnectConfig(ctx, s.connectionConfig)
}

func (s *sink) connectAndCopy(ctx context.Context) (err error) {
	if s.connection, err = s.openConnection(ctx); err != nil {
		return err
	}
	defer func() { _ = s.connection.Close(ctx) }() // The server rolls back what is uncommitted.
	if !s.hasClaimed {
		history, err := s.waitForHistory(ctx)
		if err != nil {
			return err
		}
		checkOffset := func(offset client.Offset) error { return checkCluster(history, offset, s.AcceptedHistory) }
		if err := s.claimSchema(ctx, checkOffset); err != nil {
			return fmt.Errorf("prepare the schema %q: %w", s.SchemaName, err)
		}
		s.hasClaimed = true
	}
	return s.copyFeed(ctx)
}

// waitForHistory waits for at most the timeout of the feed, as during a view change.
func (s *sink) waitForHistory(ctx context.Context) (logclient.History, error) {
	for deadline := time.Now().Add(s.Feed.Timeout); ; {
		history, err := logclient.FetchHistory(ctx, s.Feed)
		if err == nil {
			return history, nil
		} else if ctx.Err() != nil || time.Now().After(deadline) {
			return history, fmt.Errorf("read the cluster: %w", err)
		}
		waitForRetry(ctx)
	}
}

func waitForRetry(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(retryDelay):
	}
}

// copyFeed returns nil at the end of a subscription that stops there.
func (s *sink) copyFeed(ctx context.Context) (err error) {
	if s.position, err = s.lockPosition(ctx); err != nil {
		return err
	}
	history, err := s.waitForHistory(ctx)
	if err != nil {
		return err
	}
	prefix, config := [4]byte(history.ID[:]), s.Feed
	if config.From = s.position.nextOffset; config.From == (client.Offset{}) {
		config.From = client.Offset{Cluster: prefix, Op: 1}
	}
	if !s.position.needsSnapshot {
		startPosition := s.position
		if err := s.copySubscription(ctx, config, prefix); !errors.Is(err, client.ErrOffsetNotRetained) {
			return err
		}
		if s.position != startPosition {
			return s.copyFeed(ctx) // The history may have changed meanwhile.
		}
	}
	if config.From.Cluster == prefix {
		config.From, config.Start = client.Offset{}, client.StartSnapshot
		if err := s.copySubscription(ctx, config, prefix); !errors.Is(err, client.ErrOffsetNotRetained) {
			return err
		}
		return errors.New("the feed does not continue the snapshot")
	}
	loss, err := s.describeLoss(ctx, history)
	switch {
	case err != nil:
		return err
	case loss.History != s.AcceptedHistory:
		return loss
	}
	if err := s.acceptHistory(ctx, history); err != nil {
		return err
	}
	s.Logger.Warn("the sink has accepted a new history", "history", loss.History, "abandoned_count", loss.lostCount)
	return s.copyFeed(ctx)
}

// copySubscription stores a snapshot only if that is in the history with expectedPrefix.
func (s *sink) copySubscription(ctx context.Context, config client.SubscribeConfig, expectedPrefix [4]byte) error {
	subscription, err := client.Subscribe(ctx, config)
	if err != nil {
		return err
	}
	defer subscription.Close()
	defer s.Metrics.trackLag(subscription, config.From.Op)()
	if config.Start == client.StartSnapshot {
		if err := s.storeSnapshot(ctx, subscription, expectedPrefix); err != nil {
			return fmt.Errorf("store a snapshot: %w", err)
		}
	}
	return s.storeChanges(ctx, subscription)
}

// storeSnapshot replaces the table snapshot_seats in one transaction, and records the ops that the sink has skipped.
func (s *sink) storeSnapshot(ctx context.Context, subscription *client.Subscription, expectedPrefix [4]byte) error {
	firstMissingOp := max(s.position.nextOffset.Op, 1)
	err := s.runTransaction(ctx, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(next *position) error {
		err := s.execute(ctx,
			"SET LOCAL idle_in_transaction_session_timeout = '5min'; DELETE FROM $schema.snapshot_seats")
		var encoder rowEncoder
		var received chunk
		for err == nil && received.nextOffset.Op == 0 {
			received.rows = received.rows[:0]
			if err = received.receiveBatches(ctx, subscription, &encoder); err == nil {
				err = s.copyRows(ctx, "snapshot_seats", received.rows)
			}
		}
		if err != nil {
			return err
		}
		if received.nextOffset.Cluster != expectedPrefix || received.nextOffset.Op < firstMissingOp {
			return fmt.Errorf("it ends at %s, expected history %x and at least op %d", received.nextOffset,
				expectedPrefix, firstMissingOp)
		}
		*next = position{nextOffset: received.nextOffset, snapshotOp: received.nextOffset.Op - 1}
		return s.execute(ctx, "INSERT INTO $schema.gaps SELECT $1::bigint, $2::bigint WHERE $1::bigint <= $2::bigint",
			firstMissingOp, next.snapshotOp)
	})
	if err == nil {
		s.Metrics.snapshotCount.Inc()
		s.Metrics.recordChunk(chunk{nextOffset: s.position.nextOffset})
		s.Logger.Warn("the sink has stored a snapshot instead of changes that the cluster does not retain",
			"first_op", firstMissingOp, "last_op", s.position.snapshotOp)
	}
	return err
}
