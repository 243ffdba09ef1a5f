package postgressink

import (
	"context"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

// A fork does not list the forks that it has abandoned, so only the stored rows show which ops it shares with one.

// isInSiblingFork reports whether the offset is in a fork that has the root of history, but is not its ancestor.
func (p position) isInSiblingFork(history logclient.History) bool {
	return !hasOffset(history, p.nextOffset) && p.nextOffset.Cluster == [4]byte(p.historyID[:]) &&
		wire.HistoryID(history.ID).IsRelatedFork(p.historyID)
}

// findCommonOp returns an op through which history has the stored changes of a sibling fork.
func (d *database) findCommonOp(ctx context.Context, history logclient.History) (op uint64, err error) {
	names, lastOps := listLastOps(history)
	err = d.connection.QueryRow(ctx, d.expandSchema(`SELECT coalesce(max(least(op, last_op)), 0) FROM $schema.changes
		JOIN (SELECT name, min(last_op) FROM unnest($1::text[], $2::bigint[]) AS kept (name, last_op) GROUP BY name)
		AS kept (history, last_op) USING (history)`), names, lastOps).Scan(&op)
	return max(op, findLastRestoreOp(history)), err
}

// relabelSiblingChanges gives the rows of the sibling fork at d.position the prefixes that their ops have in history.
func (d *database) relabelSiblingChanges(ctx context.Context, history logclient.History) error {
	names, lastOps := listLastOps(history)
	return d.execute(ctx, `UPDATE $schema.changes SET history = (
			SELECT name FROM unnest($1::text[], $2::bigint[]) WITH ORDINALITY AS kept (name, last_op, age)
			WHERE op <= last_op ORDER BY last_op, age DESC LIMIT 1
		) WHERE history = $3`, names, lastOps, formatHistory(d.position.historyID))
}
