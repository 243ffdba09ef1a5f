package postgressink

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// shortTransaction ends on the server if this process is paused, which frees the table sink for a successor.
var shortTransaction = pgx.TxOptions{
	BeginQuery: "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = '10s'",
}

// snapshotTransaction waits for the replay that produces the snapshot.
var snapshotTransaction = pgx.TxOptions{
	BeginQuery: "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = '5min'",
}

// position is the row of the table sink.
type position struct {
	// nextOffset is zero before the first transaction.
	nextOffset    client.Offset
	needsSnapshot bool
	snapshotOp    uint64
	// historyID is the latest history that the sink has followed, or zero. It reads none that this has replaced.
	historyID wire.HistoryID
}

// owner is the sink that has last claimed the schema.
type owner struct {
	token      string
	generation int64
}

// database is one connection of a sink.
type database struct {
	connection *pgx.Conn
	schemaName string
	ownerToken string
	// ownerGeneration is 0 until the sink has claimed the schema.
	ownerGeneration int64
	// position is the last one that this connection has read or committed.
	position position
}

func (d *database) expandSchema(statement string) string {
	return strings.ReplaceAll(statement, "$schema.", pgx.Identifier{d.schemaName}.Sanitize()+".")
}

func (d *database) execute(ctx context.Context, statement string, arguments ...any) error {
	_, err := d.connection.Exec(ctx, d.expandSchema(statement), arguments...)
	return err
}

// runShortTransaction makes the statements of run independent of default_transaction_isolation.
func (d *database) runShortTransaction(ctx context.Context, run func() error) error {
	return pgx.BeginTxFunc(ctx, d.connection, shortTransaction, func(pgx.Tx) error { return run() })
}

// readPosition reads the table sink. It waits for a commit of an earlier connection that is still in progress.
func (d *database) readPosition(ctx context.Context) (stored position, storedOwner owner, err error) {
	var offsetText, historyText string
	err = d.connection.QueryRow(ctx, d.expandSchema(`SELECT owner_token, owner_generation, next_offset, needs_snapshot,
		snapshot_op, coalesce(encode(history_id, 'hex'), '') FROM $schema.sink FOR UPDATE`),
	).Scan(&storedOwner.token, &storedOwner.generation, &offsetText, &stored.needsSnapshot, &stored.snapshotOp,
		&historyText)
	historyID, _ := hex.DecodeString(historyText) // The text of a bytea would depend on bytea_output.
	if copy(stored.historyID[:], historyID); err == nil && offsetText != "" {
		stored.nextOffset, err = client.ParseOffset(offsetText)
	}
	return stored, storedOwner, err
}

// lockPosition is readPosition for the owner of the schema.
func (d *database) lockPosition(ctx context.Context) (position, error) {
	stored, storedOwner, err := d.readPosition(ctx)
	switch {
	case err != nil || storedOwner.token == d.ownerToken:
	case storedOwner.generation < d.ownerGeneration: // A connection to a pooler outlasts a failover.
		err = errors.New("the database has lost the sink's claim of the schema")
	default:
		err = ErrFenced
	}
	return stored, err
}

// runTransaction commits the writes of update with the position that it sets, unless the sink has been fenced.
// That position is in the cluster's history, so it empties the view lost_changes.
func (d *database) runTransaction(ctx context.Context, options pgx.TxOptions, update func(*position) error) error {
	next := d.position
	err := pgx.BeginTxFunc(ctx, d.connection, options, func(pgx.Tx) error {
		if err := update(&next); err != nil {
			return err
		}
		if stored, err := d.lockPosition(ctx); err != nil {
			return err
		} else if stored != d.position {
			return errors.New("the table sink has changed during a transaction")
		}
		return d.execute(ctx, `WITH cleared AS (DELETE FROM $schema.kept_histories)
			UPDATE $schema.sink SET next_offset = $1, needs_snapshot = $2, snapshot_op = $3, history_id = $4`,
			next.nextOffset.String(), next.needsSnapshot, next.snapshotOp, next.historyID[:])
	})
	if err == nil {
		d.position = next
	}
	return err
}

// copyRows takes the output of a rowEncoder.
func (d *database) copyRows(ctx context.Context, tableName string, rows []byte) error {
	if len(rows) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	input := io.MultiReader(strings.NewReader(copyHeader), bytes.NewReader(rows), strings.NewReader(copyTrailer))
	_, err := d.connection.PgConn().CopyFrom(ctx, input,
		d.expandSchema("COPY $schema."+tableName+" ("+columnNames+") FROM STDIN (FORMAT binary)"))
	return err
}
