package postgressink

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// defaultConnectTimeout applies to each address of each host.
	defaultConnectTimeout = 10 * time.Second
	// writeTimeout bounds one chunk or statement, so that the sink leaves a server that is gone or cannot commit.
	writeTimeout = time.Minute
	// scanTimeout bounds the statements that read or delete a whole table.
	scanTimeout = time.Hour
)

func parseDatabaseURL(url string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["client_encoding"] = "UTF8"
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, defaultConnectTimeout)
	config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite // Skips the standbys among the hosts.
	// A pooler may give each transaction another connection, which lacks a prepared statement or has it already.
	config.DefaultQueryExecMode = pgx.QueryExecModeExec
	config.Tracer = statementDeadline{writeTimeout}
	return config, nil
}

// statementDeadline gives each statement without a deadline one, also BEGIN and COMMIT. It is a pgx.QueryTracer.
type statementDeadline struct{ timeout time.Duration }

type cancelKey struct{}

func (d statementDeadline) TraceQueryStart(
	ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryStartData,
) context.Context {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx
	}
	ctx, cancel := context.WithTimeout(ctx, d.timeout)
	return context.WithValue(ctx, cancelKey{}, cancel)
}

func (statementDeadline) TraceQueryEnd(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryEndData) {
	if cancel, exists := ctx.Value(cancelKey{}).(context.CancelFunc); exists {
		cancel()
	}
}
