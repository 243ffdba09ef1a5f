package postgressink

import (
	"context"
	_ "embed" // For the schema.
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	schemaVersion = 1
	// maxSchemaNameSize is the size at which PostgreSQL truncates an identifier.
	maxSchemaNameSize = 63
)

//go:embed schema.sql
var schemaDefinition string

//go:embed schema_additions.sql
var schemaAdditions string

// prepareSchema creates or completes the tables.
func (d *database) prepareSchema(ctx context.Context) error {
	if encoding := d.connection.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" {
		return fmt.Errorf("the database has the encoding %s, expected UTF8", encoding)
	}
	return pgx.BeginTxFunc(ctx, d.connection, shortTransaction, func(tx pgx.Tx) error {
		// The lock orders sinks that start together on an empty database.
		if err := d.execute(ctx, "SELECT pg_advisory_xact_lock(hashtext($1))", "packlog "+d.schemaName); err != nil {
			return err
		}
		var hasSchema, hasTables, hasAdditions bool
		err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1),
			EXISTS (SELECT FROM pg_tables WHERE schemaname = $1 AND tablename = 'sink'),
			EXISTS (SELECT FROM information_schema.columns
				WHERE table_schema = $1 AND table_name = 'sink' AND column_name = 'owner_generation')`,
			d.schemaName).Scan(&hasSchema, &hasTables, &hasAdditions)
		if err == nil && !hasSchema {
			_, err = tx.Exec(ctx, "CREATE SCHEMA "+pgx.Identifier{d.schemaName}.Sanitize())
		}
		if err == nil && !hasTables {
			err = d.execute(ctx, schemaDefinition)
		}
		var version int
		if err == nil {
			err = tx.QueryRow(ctx, d.expandSchema("SELECT schema_version FROM $schema.sink")).Scan(&version)
		}
		switch {
		case err != nil:
			return err
		case version != schemaVersion:
			return fmt.Errorf("its tables have version %d, expected %d", version, schemaVersion)
		case !hasAdditions:
			return d.addToSchema(ctx)
		}
		return nil
	})
}

// addToSchema first ends each statement of this role that has a write lock on the tables to alter, and still waits for
// its client after the timeout of shortTransaction. PostgreSQL applies no timeout to the COPY of a frozen sink.
func (d *database) addToSchema(ctx context.Context) error {
	err := d.execute(ctx, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE datname = current_database() AND usename = session_user AND state = 'active' AND wait_event = 'ClientRead'
		AND query_start < now() - interval '10s' AND pid IN (SELECT pid FROM pg_locks
			JOIN pg_class ON pg_class.oid = relation JOIN pg_namespace ON pg_namespace.oid = relnamespace
			WHERE mode = 'RowExclusiveLock' AND nspname = $1
			AND relname IN ('changes', 'snapshot_seats', 'abandoned_changes', 'sink'))`, d.schemaName)
	if err != nil {
		return err
	}
	return d.execute(ctx, schemaAdditions)
}

// describeLockHolders names the other server processes that have a lock in the schema.
func (d *database) describeLockHolders(ctx context.Context) (description string, err error) {
	err = d.connection.QueryRow(ctx, `SELECT coalesce(string_agg(
			concat_ws(' ', pid, backend_type, usename, nullif(application_name, '')), ', ' ORDER BY pid), '')
		FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND datname = current_database()
		AND pid IN (SELECT pid FROM pg_locks JOIN pg_class ON pg_class.oid = relation
			JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE granted AND nspname = $1)`,
		d.schemaName).Scan(&description)
	return description, err
}

func isLockTimeout(err error) bool {
	const lockNotAvailableCode = "55P03"
	failure, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && failure.Code == lockNotAvailableCode
}

// claimSchema fences every earlier sink, and sets ownerGeneration.
func (d *database) claimSchema(ctx context.Context) error {
	var generation int64
	err := pgx.BeginTxFunc(ctx, d.connection, shortTransaction, func(tx pgx.Tx) error {
		return tx.QueryRow(ctx, d.expandSchema(`UPDATE $schema.sink SET owner_token = $1,
			owner_generation = greatest(owner_generation + 1, (extract(epoch FROM now()) * 1e6)::bigint)
			RETURNING owner_generation`), d.ownerToken).Scan(&generation)
	})
	if err == nil {
		d.ownerGeneration = generation
	}
	return err
}

// restoreClaim repeats claimSchema if the database has lost it, as in a failover. It fences no later sink.
func (d *database) restoreClaim(ctx context.Context) error {
	return d.execute(ctx, "UPDATE $schema.sink SET owner_token = $1, owner_generation = $2 WHERE owner_generation < $2",
		d.ownerToken, d.ownerGeneration)
}

// clearSnapshot first ends the transactions of earlier sinks and connections on that table. PostgreSQL applies no
// timeout to a COPY that waits for its client.
func (d *database) clearSnapshot(ctx context.Context) error {
	err := d.execute(ctx, `SELECT pg_terminate_backend(pid) FROM pg_locks
		WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
		AND relation = $1::regclass AND mode = 'RowExclusiveLock' AND pid <> pg_backend_pid()`,
		d.expandSchema("$schema.snapshot_seats"))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	return d.execute(ctx, "DELETE FROM $schema.snapshot_seats")
}
