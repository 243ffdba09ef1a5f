package postgressink

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/palomar-seats/packlog/internal/testsupport/pgtest"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func openDatabase(t *testing.T, url, ownerToken string) *database {
	config, err := parseDatabaseURL(url)
	require.NoError(t, err)
	connection, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(context.Background()) })
	d := &database{connection: connection, schemaName: "packlog", ownerToken: ownerToken}
	require.NoError(t, d.prepareSchema(t.Context()))
	return d
}

func TestSilentFirstHostLeavesTimeForTheSecond(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	_, directory, _ := strings.Cut(server.URL, "host=")
	openDatabase(t, "user=test dbname=postgres sslmode=disable host=127.0.0.1,"+directory+" port="+port+",5432", "")
}

// After a switchover, the first host of the URL is a standby.
func TestReadOnlyFirstHostIsSkipped(t *testing.T) {
	t.Parallel()
	standby, primary := pgtest.StartServer(t), pgtest.StartServer(t)
	const statement = "ALTER DATABASE postgres SET default_transaction_read_only = on"
	require.NoError(t, openDatabase(t, standby.URL, "").execute(t.Context(), statement))
	_, primaryDirectory, _ := strings.Cut(primary.URL, "host=")
	_, standbyDirectory, _ := strings.Cut(standby.URL, "host=")
	url := "user=test dbname=postgres sslmode=disable host=" + standbyDirectory + "," + primaryDirectory
	require.NoError(t, openDatabase(t, url, "first").claimSchema(t.Context()))
}

// A statement waits as a commit does without its synchronous standby.
func TestEveryStatementHasADeadline(t *testing.T) {
	t.Parallel()
	config, err := parseDatabaseURL(pgtest.StartServer(t).URL)
	require.NoError(t, err)
	if config.Tracer != (statementDeadline{writeTimeout}) {
		t.Fatalf("the tracer is %v, expected the deadline", config.Tracer)
	}
	config.Tracer = statementDeadline{100 * time.Millisecond}
	connection, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer func() { _ = connection.Close(t.Context()) }()
	options := pgx.TxOptions{CommitQuery: "SELECT pg_sleep(60); COMMIT"}
	if err := pgx.BeginTxFunc(t.Context(), connection, options, func(pgx.Tx) error { return nil }); err == nil {
		t.Fatal("the commit has had no deadline")
	}
}

// Behind a pooler in transaction mode, the next transaction has another connection.
func TestNoStatementStaysPrepared(t *testing.T) {
	t.Parallel()
	d := openDatabase(t, pgtest.StartServer(t).URL, "first")
	require.NoError(t, d.claimSchema(t.Context()))
	var statementCount int
	row := d.connection.QueryRow(t.Context(), "SELECT count(*) FROM pg_prepared_statements")
	if require.NoError(t, row.Scan(&statementCount)); statementCount > 0 {
		t.Fatalf("the connection has %d prepared statements, expected 0", statementCount)
	}
}

func TestChunksFitTheRateOfTheDatabase(t *testing.T) {
	for _, bytesPerSecond := range []int{20_000, 125_000, 1 << 30} {
		size := minChunkSize
		for range 20 {
			duration := time.Duration(writerCount*size) * time.Second / time.Duration(bytesPerSecond)
			if duration > writeTimeout/2 {
				t.Fatalf("at %d bytes/s a chunk of %d bytes takes %v", bytesPerSecond, size, duration)
			}
			size = getNextChunkSize(size, size, duration)
		}
		if (size == maxChunkSize) != (bytesPerSecond == 1<<30) {
			t.Errorf("at %d bytes/s the chunks have %d bytes", bytesPerSecond, size)
		}
	}
}
