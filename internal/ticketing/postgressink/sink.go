// Package postgressink copies the change feed of a ticketing cluster into PostgreSQL, exactly once: each transaction
// stores its changes together with the offset after them.
package postgressink

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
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
}

// Run copies changes until ctx ends. Once it has claimed the schema, it retries after every error but ErrFenced and a
// HistoryError.
func Run(ctx context.Context, config Config) error {
	if name := config.SchemaName; name == "" || len(name) > maxSchemaNameSize || strings.Contains(name, "\x00") {
		return fmt.Errorf("the schema name is %q, expected 1 to %d bytes", name, maxSchemaNameSize)
	}
	connectionConfig, err := parseDatabaseURL(config.DatabaseURL)
	if err != nil {
		return err
	}
	config.Feed.Application, config.Feed.ReportsExplicitly = wire.DefaultApplication, true
	// A sink that cannot read the cluster must not fence one that can.
	if _, err := logclient.FetchApplication(ctx, config.Feed); err != nil {
		return fmt.Errorf("read the cluster: %w", err)
	}
	s := &sink{Config: config, database: database{schemaName: config.SchemaName, ownerToken: rand.Text()}}
	s.connectionConfig = connectionConfig
	for {
		err := s.connectAndCopy(ctx)
		_, isHistoryError := errors.AsType[*HistoryError](err)
		isFinal := isHistoryError || errors.Is(err, ErrFenced) || ctx.Err() != nil
		if s.ownerGeneration == 0 || s.Feed.StopsAtEnd || isFinal {
			return err
		}
		s.Metrics.errorCount.Inc()
		s.Logger.Warn("the sink retries after an error", "error", err)
		waitForRetry(ctx)
	}
}

func (s *sink) connectAndCopy(ctx context.Context) (err error) {
	if s.connection, err = pgx.ConnectConfig(ctx, s.connectionConfig); err != nil {
		return err
	}
	defer func() { _ = s.connection.Close(ctx) }() // The server rolls back what is uncommitted.
	for err = s.prepareSchema(ctx); isLockTimeout(err); err = s.prepareSchema(ctx) {
		lockHolders, err := s.describeLockHolders(ctx)
		if err != nil {
			return fmt.Errorf("list the locks in the schema %q: %w", s.SchemaName, err)
		}
		s.Logger.Warn("the sink waits for the end of the transactions that use its tables, to upgrade them",
			"processes", lockHolders)
		waitForRetry(ctx)
	}
	if err != nil {
		return fmt.Errorf("prepare the schema %q: %w", s.SchemaName, err)
	}
	if s.ownerGeneration == 0 {
		err = s.checkAndClaim(ctx)
	} else {
		err = s.runShortTransaction(ctx, func() error { return s.restoreClaim(ctx) })
	}
	if err != nil {
		return err
	}
	return s.copyFeed(ctx)
}

// checkAndClaim fences the earlier sinks only if this one can continue their tables.
func (s *sink) checkAndClaim(ctx context.Context) error {
	err := s.runShortTransaction(ctx, func() (err error) {
		s.position, _, err = s.readPosition(ctx)
		return err
	})
	if err != nil {
		return err
	}
	history, err := s.waitForHistory(ctx)
	if err != nil {
		return err
	}
	if err := checkCluster(history, s.position.nextOffset, s.AcceptedHistory); err != nil {
		return fmt.Errorf("prepare the schema %q: %w", s.SchemaName, err)
	}
	kept, err := s.extendKeptOps(ctx, history)
	if err != nil {
		return err
	}
	if s.position.needsAcceptance(history, kept) && formatHistory(history.ID) != s.AcceptedHistory {
		loss, err := s.describeLoss(ctx, history, kept)
		return cmp.Or[error](err, loss)
	}
	return s.claimSchema(ctx)
}

// waitForHistory waits for at most the timeout of the feed, as during a view change.
func (s *sink) waitForHistory(ctx context.Context) (logclient.History, error) {
	for deadline := time.Now().Add(s.Feed.Timeout); ; {
		history, err := logclient.FetchHistory(changestream.WithKnownHistory(ctx, s.position.historyID), s.Feed)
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
func (s *sink) copyFeed(ctx context.Context) error {
	err := s.runShortTransaction(ctx, func() (err error) {
		s.position, err = s.lockPosition(ctx)
		return err
	})
	if err != nil {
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
	isValid := isInherited(history, s.position.nextOffset)
	if isValid { // An earlier run may have stopped because it read another cluster.
		err := s.runShortTransaction(ctx, func() error { return s.execute(ctx, "DELETE FROM $schema.kept_histories") })
		if err != nil {
			return err
		}
	}
	startPosition := s.position
	if !s.position.needsSnapshot {
		// A sink that continues its rows waits for every replica, unless the operator has accepted this history.
		isStarting := s.position.nextOffset == (client.Offset{}) || formatHistory(history.ID) == s.AcceptedHistory
		err := s.copySubscription(ctx, config, history)
		if !errors.Is(err, client.ErrOffsetNotRetained) && (!isStarting || !s.acceptVoterRefusal(err)) {
			return err
		}
	}
	config.From, config.Start = client.Offset{}, client.StartSnapshot
	if op := findEarliestSnapshotOp(history, s.position); isValid && op > 0 && s.position == startPosition {
		err := s.copySubscription(changestream.WithSnapshotOp(ctx, op), config, history)
		if !errors.Is(err, client.ErrOffsetNotRetained) && !s.acceptVoterRefusal(err) {
			return err
		}
	}
	if s.position != startPosition {
		return s.copyFeed(ctx) // The history may have changed meanwhile.
	}
	if isValid {
		if err := s.copySubscription(ctx, config, history); !errors.Is(err, client.ErrOffsetNotRetained) {
			return err
		}
		return errors.New("the feed does not continue the snapshot")
	}
	if err := s.enterHistory(ctx, history); err != nil {
		return err
	}
	return s.copyFeed(ctx)
}

// acceptVoterRefusal reports whether err is changestream.ErrNotRetainedByVoters, and then logs the absent replicas.
// A lost region stays in the cluster file, and may never answer.
func (s *sink) acceptVoterRefusal(err error) bool {
	isRefused := errors.Is(err, changestream.ErrNotRetainedByVoters)
	if isRefused {
		s.Logger.Warn("the sink stops waiting for changes that only an unavailable standby or learner may have",
			"error", err)
	}
	return isRefused
}

// enterHistory moves the offset into history, which refuses it. That needs AcceptedHistory if changes may be lost.
func (s *sink) enterHistory(ctx context.Context, history logclient.History) error {
	kept, err := s.extendKeptOps(ctx, history)
	if err != nil {
		return err
	}
	if !s.position.needsAcceptance(history, kept) {
		return s.acceptHistory(ctx, history, kept)
	}
	loss, err := s.describeLoss(ctx, history, kept)
	switch {
	case err != nil:
		return err
	case loss.History != s.AcceptedHistory:
		return loss
	}
	if err := s.acceptHistory(ctx, history, kept); err != nil {
		return err
	}
	s.Logger.Warn("the sink has accepted a new history", "history", loss.History, "abandoned_count", loss.lostCount)
	return nil
}

// copySubscription stores a snapshot only if that is in history.
func (s *sink) copySubscription(ctx context.Context, config client.SubscribeConfig, history logclient.History) error {
	subscription, err := client.Subscribe(changestream.WithKnownHistory(ctx, history.ID), config)
	if err != nil {
		return err
	}
	defer subscription.Close()
	defer s.Metrics.trackLag(subscription, config.From.Op)()
	if config.Start == client.StartSnapshot {
		if err := s.storeSnapshot(ctx, subscription, history); err != nil {
			return fmt.Errorf("store a snapshot: %w", err)
		}
	}
	return s.storeChanges(ctx, subscription, history)
}

// storeSnapshot replaces the table snapshot_seats in one transaction, and records the ops that the sink has skipped.
func (s *sink) storeSnapshot(ctx context.Context, subscription *client.Subscription, history logclient.History) error {
	firstMissingOp := max(s.position.nextOffset.Op, 1)
	err := s.runTransaction(ctx, snapshotTransaction, func(next *position) error {
		err := s.clearSnapshot(ctx)
		var encoder rowEncoder
		var received chunk
		for err == nil && received.nextOffset.Op == 0 {
			received.rows = received.rows[:0]
			if err = received.receiveBatches(ctx, subscription, &encoder, snapshotChunkSize); err == nil {
				err = s.copyRows(ctx, "snapshot_seats", received.rows)
			}
		}
		if err != nil {
			return err
		}
		if !isInherited(history, received.nextOffset) || received.nextOffset.Op < firstMissingOp {
			return fmt.Errorf("it ends at %s, expected history %x and at least op %d", received.nextOffset,
				history.ID, firstMissingOp)
		}
		*next = position{nextOffset: received.nextOffset, snapshotOp: received.nextOffset.Op - 1, historyID: history.ID}
		return s.execute(ctx, "INSERT INTO $schema.gaps SELECT $1::bigint, $2::bigint WHERE $1::bigint <= $2::bigint",
			firstMissingOp, next.snapshotOp)
	})
	if err == nil {
		subscription.ReportOffset(s.position.nextOffset)
		s.Metrics.snapshotCount.Inc()
		s.Metrics.recordChunk(chunk{nextOffset: s.position.nextOffset})
		s.Logger.Warn("the sink has stored a snapshot instead of changes that the cluster does not retain",
			"first_op", firstMissingOp, "last_op", s.position.snapshotOp)
	}
	return err
}
