package postgressink

import (
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

// HistoryError stops a sink whose offset is not in the cluster's history.
type HistoryError struct {
	// History is the value of Config.AcceptedHistory with which the sink continues.
	History    string
	nextOffset client.Offset
	// isRelated says that the new history descends from that of nextOffset, or is its sibling.
	isRelated, losesSnapshot bool
	lostCount, lostSaleCount int64
	firstLostOp, lastLostOp  uint64
	// lastSkippedOp is 0, or the last op before a restore that the sink has not reached.
	lastSkippedOp uint64
	query         string
}

func (e *HistoryError) Error() string {
	message := fmt.Sprintf("the sink is at offset %s, but the cluster has history %s, as after a restore or a "+
		"forced quorum. That history lacks %d stored changes", e.nextOffset, e.History, e.lostCount)
	if e.lostCount > 0 {
		message += fmt.Sprintf(" of ops %d to %d, with %d sold seats:\n  %s\n", e.firstLostOp, e.lastLostOp,
			e.lostSaleCount, e.query)
	} else {
		message += ".\n"
	}
	if !e.isRelated {
		message += "It does not descend from that offset's history, so check that this is the expected cluster.\n"
	}
	if e.losesSnapshot {
		message += "It may also lack seats of the table snapshot_seats, which the sink will replace: copy that first.\n"
	}
	if e.lastSkippedOp > 0 {
		message += fmt.Sprintf("It serves no change before its restore, so a snapshot will replace the unstored ones "+
			"through op %d. Read those with:\n  packlog tail --archive STORE --from %s --to-op %[1]d\n",
			e.lastSkippedOp, e.nextOffset)
	}
	return message + "To move the lost changes to the table abandoned_changes and continue, add --accept-history " +
		e.History
}

func formatHistory(id [16]byte) string { return hex.EncodeToString(id[:len(client.Offset{}.Cluster)]) }

// checkCluster refuses a cluster that has never had another history than its own, which is not that of offset.
func checkCluster(history logclient.History, offset client.Offset, acceptedHistory string) error {
	name := formatHistory(history.ID)
	if offset == (client.Offset{}) || offset.Cluster == [4]byte(history.ID[:]) || len(history.Earlier) > 0 ||
		name == acceptedHistory {
		return nil
	}
	return fmt.Errorf("it is at offset %s of another cluster: this one has history %s, without a restore or a forced "+
		"quorum. Use another --schema, or add --accept-history %[2]s to move the changes that this cluster lacks to "+
		"the table abandoned_changes", offset, name)
}

// findEarlierHistory returns the history of offset, if history descends from it.
func findEarlierHistory(
	history logclient.History, offset client.Offset,
) (earlier logclient.EarlierHistory, isRelated bool) {
	index := slices.IndexFunc(history.Earlier, func(earlier logclient.EarlierHistory) bool {
		return [4]byte(earlier.ID[:]) == offset.Cluster
	})
	if index < 0 {
		return logclient.EarlierHistory{}, false
	}
	return history.Earlier[index], true
}

// isInherited reports whether history has every change before offset, with no restore in between.
func isInherited(history logclient.History, offset client.Offset) bool {
	if offset == (client.Offset{}) || offset.Cluster == [4]byte(history.ID[:]) {
		return true
	}
	earlier, isRelated := findEarlierHistory(history, offset)
	return isRelated && wire.HistoryID(history.ID).IsRelatedFork(earlier.ID) &&
		(offset.Op <= earlier.LastOp || offset.Op == earlier.LastOp+1 && offset.Index == 0)
}

// mayLoseSnapshot reports whether the stored snapshot follows an op that history may lack.
func (p position) mayLoseSnapshot(history logclient.History) bool {
	earlier, _ := findEarlierHistory(history, p.nextOffset)
	return !isInherited(history, p.nextOffset) && p.snapshotOp > earlier.LastOp
}

// needsAcceptance reports whether history may lack a stored row. kept is the result of extendKeptOps.
func (p position) needsAcceptance(history, kept logclient.History) bool {
	return !isInherited(kept, p.nextOffset) || p.mayLoseSnapshot(history)
}

// findEarliestSnapshotOp returns the op of the snapshot that skips the fewest changes of history after stored. It
// returns 0 if only the retention can prevent the sink from continuing without a snapshot.
func findEarliestSnapshotOp(history logclient.History, stored position) (op uint64) {
	next := stored.nextOffset
	if stored.needsSnapshot && next.Op > 0 {
		op = next.Op - 1 + uint64(min(next.Index, 1))
	}
	if restoreOp := findLastRestoreOp(history); restoreOp >= next.Op {
		return restoreOp
	}
	return op
}

// findLastRestoreOp returns the op that the last restore has added, or 0.
func findLastRestoreOp(history logclient.History) (op uint64) {
	for _, earlier := range history.Earlier {
		if earlier.NextOp > earlier.LastOp+1 {
			op = max(op, earlier.LastOp+1)
		}
	}
	return op
}

// relabelInheritedChanges precedes the step of the position to nextOffset. A subscription can follow a fork from beyond
// its LastOp, if the fork has the same changes. Under their earlier history, those would count as lost at the next one.
func (d *database) relabelInheritedChanges(
	ctx context.Context, history logclient.History, nextOffset client.Offset,
) error {
	if d.position.nextOffset.Cluster == nextOffset.Cluster {
		return nil
	}
	left, _ := findEarlierHistory(history, d.position.nextOffset)
	for _, earlier := range history.Earlier {
		if earlier.LastOp < left.LastOp || earlier.LastOp >= nextOffset.Op ||
			!wire.HistoryID(history.ID).IsRelatedFork(earlier.ID) {
			continue
		}
		// A published table without a replica identity refuses even an update of no row.
		const condition = " WHERE history = $1 AND op > $2"
		name, exists := formatHistory(earlier.ID), false
		err := d.connection.QueryRow(ctx, d.expandSchema("SELECT EXISTS (SELECT FROM $schema.changes"+condition+")"),
			name, earlier.LastOp).Scan(&exists)
		if exists {
			err = d.execute(ctx, "UPDATE $schema.changes SET history = $3"+condition, name, earlier.LastOp,
				hex.EncodeToString(nextOffset.Cluster[:]))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findLastSkippedOp returns HistoryError.lastSkippedOp for a sink at offset.
func findLastSkippedOp(history logclient.History, offset client.Offset) (lastOp uint64) {
	own, isRelated := findEarlierHistory(history, offset)
	for _, earlier := range history.Earlier {
		if isRelated && !wire.HistoryID(history.ID).IsRelatedFork(earlier.ID) &&
			earlier.LastOp >= min(offset.Op, own.NextOp) {
			lastOp = max(lastOp, earlier.LastOp)
		}
	}
	return lastOp
}

// listLastOps returns the prefixes of history and of its ancestors, and the last op that it has of each.
func listLastOps(history logclient.History) (names []string, lastOps []int64) {
	names, lastOps = []string{formatHistory(history.ID)}, []int64{math.MaxInt64}
	for _, earlier := range history.Earlier {
		names, lastOps = append(names, formatHistory(earlier.ID)), append(lastOps, int64(earlier.LastOp))
	}
	return names, lastOps
}

// fillKeptHistories fills the view lost_changes for history. It locks the table sink until the end of the transaction.
func (d *database) fillKeptHistories(ctx context.Context, history logclient.History) error {
	names, lastOps := listLastOps(history)
	stored, _, err := d.readPosition(ctx)
	if err != nil {
		return err
	}
	if err := d.execute(ctx, "DELETE FROM $schema.kept_histories"); err != nil {
		return err
	}
	err = d.execute(ctx, `INSERT INTO $schema.kept_histories
		SELECT name, min(last_op) FROM unnest($1::text[], $2::bigint[]) AS kept (name, last_op) GROUP BY name`,
		names, lastOps)
	if err == nil {
		// The stored changes are one sequence, so all that precede a kept op are kept. The cluster does not list
		// their history after a restore to an op before a fork.
		err = d.execute(ctx, `WITH stored (history, op) AS (
				SELECT history, max(op) FROM $schema.changes GROUP BY history UNION ALL SELECT $1::text, $2::bigint
			) INSERT INTO $schema.kept_histories SELECT history, (
				SELECT coalesce(max(least(op, last_op)), 0) FROM stored JOIN $schema.kept_histories USING (history)
			) FROM stored ON CONFLICT DO NOTHING`,
			hex.EncodeToString(stored.nextOffset.Cluster[:]), stored.nextOffset.Op)
	}
	return err
}

// describeLoss calls fillKeptHistories. It needs no claim of the schema, so that the sink of a trial restore fences
// no other. The next transaction of that other sink empties the view.
func (d *database) describeLoss(ctx context.Context, history, kept logclient.History) (*HistoryError, error) {
	_, isRelated := findEarlierHistory(history, d.position.nextOffset)
	loss := &HistoryError{
		History: formatHistory(history.ID), nextOffset: d.position.nextOffset,
		isRelated:     isRelated || d.position.isInSiblingFork(history),
		losesSnapshot: d.position.mayLoseSnapshot(history),
		lastSkippedOp: findLastSkippedOp(kept, d.position.nextOffset),
		query:         d.expandSchema("SELECT * FROM $schema.lost_changes ORDER BY op, change_index"),
	}
	return loss, pgx.BeginTxFunc(ctx, d.connection, shortTransaction, func(pgx.Tx) error {
		ctx, cancel := context.WithTimeout(ctx, scanTimeout)
		defer cancel()
		if err := d.fillKeptHistories(ctx, kept); err != nil {
			return err
		}
		return d.connection.QueryRow(ctx, d.expandSchema(`
			SELECT count(*), count(*) FILTER (WHERE operation = 'confirm'),
			coalesce(min(op), 0), coalesce(max(op), 0) FROM $schema.lost_changes`),
		).Scan(&loss.lostCount, &loss.lostSaleCount, &loss.firstLostOp, &loss.lastLostOp)
	})
}

// acceptHistory moves the lost changes, and the offset into history. kept is the result of extendKeptOps.
func (d *database) acceptHistory(ctx context.Context, history, kept logclient.History) error {
	return d.runTransaction(ctx, shortTransaction, func(next *position) error {
		ctx, cancel := context.WithTimeout(ctx, scanTimeout)
		defer cancel()
		if err := d.fillKeptHistories(ctx, kept); err != nil {
			return err
		}
		err := d.execute(ctx, `WITH lost AS (DELETE FROM $schema.lost_changes RETURNING *)
			INSERT INTO $schema.abandoned_changes SELECT * FROM lost`)
		earlier, isRelated := findEarlierHistory(kept, next.nextOffset)
		if err == nil && !isRelated {
			err = d.connection.QueryRow(ctx,
				d.expandSchema("SELECT coalesce(max(op), 0) + 1 FROM $schema.changes")).Scan(&earlier.NextOp)
		}
		if err == nil && next.isInSiblingFork(history) {
			err = d.relabelSiblingChanges(ctx, history)
		}
		if err != nil {
			return err
		}
		next.needsSnapshot = next.needsSnapshot || !isRelated || next.mayLoseSnapshot(history)
		if next.nextOffset.Op > earlier.LastOp {
			next.nextOffset = client.Offset{Op: earlier.NextOp}
		}
		next.nextOffset.Cluster, next.historyID = [4]byte(history.ID[:]), history.ID
		if err := d.relabelInheritedChanges(ctx, history, next.nextOffset); err != nil {
			return err
		}
		if err := d.execute(ctx, "DELETE FROM $schema.gaps WHERE first_op >= $1", next.nextOffset.Op); err != nil {
			return err
		}
		if next.needsSnapshot && next.nextOffset.Op == 1 { // No row is kept, so it starts like a new sink.
			next.needsSnapshot, next.snapshotOp = false, 0
			return d.clearSnapshot(ctx)
		}
		return d.execute(ctx, "UPDATE $schema.gaps SET last_op = least(last_op, $1)", next.nextOffset.Op-1)
	})
}
