package postgressink

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/pgtest"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestLostClaimIsRepeatedUnlessALaterSinkHasStarted(t *testing.T) {
	t.Parallel()
	url, ctx := pgtest.StartServer(t).URL, t.Context()
	first, second := openDatabase(t, url, "first"), openDatabase(t, url, "second")
	loseClaims := func() {
		require.NoError(t, first.execute(ctx, "UPDATE $schema.sink SET owner_token = 'old', owner_generation = 1"))
	}
	require.NoError(t, first.claimSchema(ctx))
	loseClaims()
	_, err := first.lockPosition(ctx)
	require.ErrorText(t, err, "has lost the sink's claim")
	require.NoError(t, first.restoreClaim(ctx))
	_, err = first.lockPosition(ctx)
	require.NoError(t, err)

	loseClaims()
	require.NoError(t, second.claimSchema(ctx))
	require.NoError(t, first.restoreClaim(ctx))
	_, err = first.lockPosition(ctx)
	require.ErrorIs(t, err, ErrFenced, "")
}

func TestSnapshotEndsTheCopyOfAFrozenSink(t *testing.T) {
	t.Parallel()
	url := pgtest.StartServer(t).URL
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	frozen, successor := openDatabase(t, url, "first"), openDatabase(t, url, "second")
	require.NoError(t, frozen.execute(ctx, `INSERT INTO $schema.snapshot_seats
		(op, time, change_index, history, operation) VALUES (0, now(), 0, '', '')`))
	require.NoError(t, frozen.execute(ctx, "BEGIN"))
	require.NoError(t, frozen.clearSnapshot(ctx))
	input, output := io.Pipe()
	copyEnd := make(chan struct{})
	go func() {
		defer close(copyEnd)
		_, _ = frozen.connection.PgConn().CopyFrom(ctx, input, "COPY packlog.snapshot_seats FROM STDIN")
	}()
	_, err := output.Write([]byte("1"))
	require.NoError(t, err)
	err = successor.clearSnapshot(ctx)
	require.NoError(t, output.Close())
	<-copyEnd
	require.NoError(t, err)
}

func TestTablesOfTheLastReleaseAcceptDeletionsBesideAPublication(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t)
	earlier := openDatabase(t, server.URL, "")
	earlier.schemaName = "released"
	require.NoError(t, earlier.execute(t.Context(), "CREATE PUBLICATION everything FOR ALL TABLES"))
	require.NoError(t, earlier.execute(t.Context(), "CREATE SCHEMA released; "+schemaDefinition))
	require.NoError(t, earlier.prepareSchema(t.Context()))
	for _, table := range []string{"changes", "snapshot_seats", "abandoned_changes", "gaps", "kept_histories"} {
		require.NoError(t, earlier.execute(t.Context(), "DELETE FROM $schema."+table))
	}
}

func TestUpgradeOfTheTablesDoesNotQueueBehindAReader(t *testing.T) {
	t.Parallel()
	url := pgtest.StartServer(t).URL
	reader, upgrading := openDatabase(t, url, ""), openDatabase(t, url, "")
	reader.schemaName, upgrading.schemaName = "released", "released"
	require.NoError(t, reader.execute(t.Context(), "CREATE SCHEMA released; "+schemaDefinition))
	require.NoError(t, reader.execute(t.Context(), "BEGIN; SELECT FROM $schema.tickets"))
	if err := upgrading.prepareSchema(t.Context()); !isLockTimeout(err) {
		t.Fatalf("the upgrade ends with %v, expected a lock timeout", err)
	}
	lockHolders, err := upgrading.describeLockHolders(t.Context())
	require.NoError(t, err)
	if expected := fmt.Sprint(reader.connection.PgConn().PID(), " client backend test"); lockHolders != expected {
		t.Errorf("the lock holders are %q, expected %q", lockHolders, expected)
	}
	require.NoError(t, reader.execute(t.Context(), "COMMIT"))
	require.NoError(t, upgrading.prepareSchema(t.Context()))
}

func TestUpgradeOfTheTablesCancelsAnAutovacuum(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	upgrading := openDatabase(t, pgtest.StartServer(t).URL, "")
	upgrading.schemaName = "released"
	for _, statement := range []string{
		"CREATE SCHEMA released; " + schemaDefinition,
		// These costs make the autovacuum of a small table last for many minutes.
		`ALTER TABLE $schema.sink SET (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)`,
		`DO 'BEGIN FOR number IN 1..5000 LOOP
			UPDATE $schema.sink SET owner_token = repeat(number::text, 300); END LOOP; END'`,
		"ALTER SYSTEM SET autovacuum_naptime = 1", "SELECT pg_reload_conf()",
	} {
		require.NoError(t, upgrading.execute(ctx, statement))
	}
	for isVacuuming := false; !isVacuuming; time.Sleep(20 * time.Millisecond) {
		require.NoError(t, upgrading.connection.QueryRow(ctx,
			"SELECT EXISTS (SELECT FROM pg_stat_progress_vacuum WHERE relid = 'released.sink'::regclass)",
		).Scan(&isVacuuming))
	}
	require.NoError(t, upgrading.prepareSchema(ctx))
}

func TestUpgradeOfTheTablesEndsTheCopyOfAFrozenSink(t *testing.T) {
	t.Parallel()
	url := pgtest.StartServer(t).URL
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	frozen, upgrading := openDatabase(t, url, ""), openDatabase(t, url, "")
	frozen.schemaName, upgrading.schemaName = "released", "released"
	require.NoError(t, frozen.execute(ctx, "CREATE SCHEMA released; "+schemaDefinition))
	require.NoError(t, frozen.execute(ctx, shortTransaction.BeginQuery+"; DELETE FROM $schema.changes"))
	input, output := io.Pipe()
	copyEnd := make(chan struct{})
	go func() {
		defer close(copyEnd)
		_, _ = frozen.connection.PgConn().CopyFrom(t.Context(), input, "COPY released.changes FROM STDIN")
	}()
	_, err := output.Write([]byte("1"))
	require.NoError(t, err)
	if err = upgrading.prepareSchema(ctx); !isLockTimeout(err) {
		t.Errorf("the upgrade beside a recent COPY ends with %v, expected a lock timeout", err)
	}
	for isLockTimeout(err) {
		err = upgrading.prepareSchema(ctx)
	}
	require.NoError(t, output.Close())
	<-copyEnd
	require.NoError(t, err)
}
