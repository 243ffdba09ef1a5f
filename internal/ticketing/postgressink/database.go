package postgressink

import (
	"bytes"
	"context"
	_ "embed" // For schema.sql.
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/palomar-seats/packlog/client"
)

const (
	schemaVersion = 1
	// maxSchemaNameSize is the size at which PostgreSQL truncates an identifier.
	maxSchemaNameSize = 63
	connectTimeout    = 10 * time.Second
	// writeTimeout bounds one chunk, so that the sink replaces a connection to a server that has disappeared.
	writeTimeout = time.Minute
)

//go:embed schema.sql
var schemaDefinition string

// shortTransaction ends on the server if this process is paused, which frees the table sink for a successor.
var shortTransaction = pgx.TxOptions{
	BeginQuery: "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = '10s'",
}

// position is the row of the table sink.
type position struct {
	// nextOffset is zero before the first transaction.
	nextOffset    client.Offset
	needsSnapshot bool
	snapshotOp    uint64
}

// database is one connection of a sink.
type database struct {
	connection *pgx.Conn
	schemaName string
	ownerToken string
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

// claimSchema creates the tables if necessary, and fences every earlier sink unless checkOffset refuses its offset.
func (d *database) claimSchema(ctx context.Context, checkOffset func(client.Offset) error) error {
	if encoding := d.connection.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" {
		return fmt.Errorf("the database has the encoding %s, expected UTF8", encoding)
	}
	return pgx.BeginTxFunc(ctx, d.connection, shortTransaction, func(tx pgx.Tx) error {
		// The lock orders sinks that start together on an empty database.
		if err := d.execute(ctx, "SELECT pg_advisory_xact_lock(hashtext($1))", "packlog "+d.schemaName); err != nil {
			return err
		}
		var hasSchema, hasTables bool
		err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1),
			EXISTS (SELECT FROM pg_tables WHERE schemaname = $1 AND tablename = 'sink')`,
			d.schemaName).Scan(&hasSchema, &hasTables)
		if err == nil && !hasSchema {
			_, err = tx.Exec(ctx, "CREATE SCHEMA "+pgx.Identifier{d.schemaName}.Sanitize())
		}
		if err == nil && !hasTables {
			err = d.execute(ctx, schemaDefinition)
		}
		if err != nil {
			return err
		}
		var version int
		err = tx.QueryRow(ctx, d.expandSchema("UPDATE $schema.sink SET owner_token = $1 RETURNING schema_version"),
			d.ownerToken).Scan(&version)
		if err != nil {
			return err
		} else if version != schemaVersion {
			return fmt.Errorf("its tables have version %d, expected %d", version, schemaVersion)
		}
		stored, err := d.lockPosition(ctx)
		if err == nil {
			err = checkOffset(stored.nextOffset)
		}
		if err != nil {
			return err
		}
		// An earlier run may have stopped because it read another cluster.
		return d.execute(ctx, "DELETE FROM $schema.kept_histories")
	})
}

// lockPosition reads the table sink. It waits for a commit of an earlier connection that is still in progress.
func (d *database) lockPosition(ctx context.Context) (stored position, err error) {
	var ownerToken, offsetText string
	err = d.connection.QueryRow(ctx,
		d.expandSchema("SELECT owner_token, next_offset, needs_snapshot, snapshot_op FROM $schema.sink FOR UPDATE"),
	).Scan(&ownerToken, &offsetText, &stored.needsSnapshot, &stored.snapshotOp)
	switch {
	case err != nil:
	case ownerToken != d.ownerToken:
		err = ErrFenced
	case offsetText != "":
		stored.nextOffset, err = client.ParseOffset(offsetText)
	}
	return stored, err
}

// runTransaction commits the writes of update with the position that it sets, unless the sink has been fenced.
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
		return d.execute(ctx, "UPDATE $schema.sink SET next_offset = $1, needs_snapshot = $2, snapshot_op = $3",
			next.nextOffset.String(), next.needsSnapshot, next.snapshotOp)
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
