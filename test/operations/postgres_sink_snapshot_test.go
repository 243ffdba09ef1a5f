package operations_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// requireSoldShows expects the table changes of schemaName to have the hold and the sale of sellShow for each of shows,
// once, and no other change of a seat.
func (d sinkDeployment) requireSoldShows(schemaName string, shows ...int) {
	d.t.Helper()
	var expected []string
	for _, show := range shows {
		expected = append(expected, fmt.Sprint(show, " 4"))
	}
	d.requireRows("SELECT show || ' ' || count(*) FROM "+schemaName+
		".changes WHERE state IS NOT NULL GROUP BY show ORDER BY show", expected...)
}

func (d *deployment) forkWithoutLoss() {
	d.compareStateHashes()
	ids := d.waitForPrimary()
	for _, id := range ids {
		d.powerOffMachine(id)
	}
	d.forceQuorum(ids[:2]...)
	d.startNode(ids[2])
	d.waitUntilHealthy()
}

// restoreBehindSink returns a restored cluster that has sold shows 1 and 2 before the restore, and show 3 after it.
// The schema packlog has only show 1.
func restoreBehindSink(t *testing.T, overrides ...string) sinkDeployment {
	d, backupPath := deploySink(t), filepath.Join(t.TempDir(), "backup")
	d.sellShow(1)
	d.runSinkOnce(0)
	d.sellShow(2)
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	d.deployment = restoreReplicas(initializeCluster(t, 3, 0, overrides...), backupPath)
	d.sellShow(3)
	return d
}

func TestSinkCopiesEveryChangeAfterARestore(t *testing.T) {
	t.Parallel()
	for name, hasFork := range map[string]bool{"restore": false, "restore and fork": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := restoreBehindSink(t)
			if hasFork {
				d.forkWithoutLoss()
			}
			d.sellShow(4)
			d.runSinkOnce(0, findAcceptFlag(d.runSinkOnce(exitCodeNewHistory))...)
			d.runSinkOnce(0)
			d.requireSoldShows("packlog", 1, 3, 4)
			d.requireRows(`SELECT op::text FROM packlog.changes, packlog.gaps WHERE op BETWEEN first_op AND last_op`)
			d.compareTickets()
			d.runSinkOnce(0, "--schema", "fresh")
			d.requireSoldShows("fresh", 3, 4)
		})
	}
}

func TestSinkStoresTheLatestSnapshotOnceARestoreIsRecycled(t *testing.T) {
	t.Parallel()
	d := restoreBehindSink(t, "retention_bytes=2MiB")
	from, err := client.ParseOffset(requireSubmatch(t, d.runCommand(0, "tail", fromOldestFlag), `"offset":"([^"]+)"`))
	require.NoError(t, err)
	d.newSeatCyclerInShow(4).cycleUntil(func() bool {
		subscription := d.subscribe(client.SubscribeConfig{From: from})
		defer subscription.Close()
		_, err := subscription.Receive(t.Context())
		return errors.Is(err, client.ErrOffsetNotRetained)
	})
	d.runSinkOnce(0, findAcceptFlag(d.runSinkOnce(exitCodeNewHistory))...)
	d.compareTickets()
	d.requireRows(fmt.Sprintf("SELECT (max(last_op) > %d)::text FROM packlog.gaps", from.Op), "true")
}

// forkBeforeSnapshot leaves the tables as if the sink had stored a snapshot with shows 1 and 2, and then the changes of
// show 3, all in the history before a fork whose last_op precedes show 2.
func forkBeforeSnapshot(t *testing.T) sinkDeployment {
	d := deploySink(t)
	d.sellShow(1)
	d.runSinkOnce(0)
	earlierID := d.queryTexts("SELECT encode(history_id, 'hex') FROM packlog.sink")[0]
	d.forkWithoutLoss()
	d.sellShow(2)
	d.sellShow(3)
	d.runSinkOnce(0)
	d.queryTexts(fmt.Sprintf(`DO $$ BEGIN
		UPDATE packlog.changes SET history = '%[2]s';
		UPDATE packlog.sink SET history_id = decode('%[1]s', 'hex'), next_offset = '%[2]s' || substr(next_offset, 9),
			snapshot_op = (SELECT max(op) FROM packlog.changes WHERE show = 2);
		INSERT INTO packlog.gaps SELECT 1, snapshot_op FROM packlog.sink;
		INSERT INTO packlog.snapshot_seats SELECT * FROM packlog.changes WHERE show < 3 AND state = 'sold';
		UPDATE packlog.snapshot_seats SET op = 0;
		DELETE FROM packlog.changes WHERE show < 3;
	END $$`, earlierID, earlierID[:8]))
	return d
}

func TestSinkKeepsTheInheritedChangesAfterItsSnapshot(t *testing.T) {
	t.Parallel()
	d := forkBeforeSnapshot(t)
	d.sellShow(4)
	requireText(t, d.runSinkOnce(exitCodeNewHistory), "may also lack seats of the table snapshot_seats")
	d.acceptHistory()
	d.requireSoldShows("packlog", 3, 4)
	d.requireRows("SELECT op::text FROM packlog.abandoned_changes")
}

func TestSinkCopiesEveryChangeOfAForkThatLacksItsSnapshot(t *testing.T) {
	t.Parallel()
	d := forkBeforeSnapshot(t)
	d.queryTexts("UPDATE packlog.changes SET credential = 'lost'")
	d.acceptHistory("3")
	d.requireSoldShows("packlog", 2, 3)
}
