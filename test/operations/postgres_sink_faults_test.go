package operations_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/pgtest"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestSinkReportsOnlyTheOffsetThatItHasStored(t *testing.T) {
	t.Parallel()
	d := deploySink(t)
	d.sellShow(1)
	d.runSinkOnce(0)
	d.queryTexts("ALTER TABLE packlog.changes ADD CHECK (show <> 2)")
	d.sellShow(2)
	d.sellShow(3)
	d.runSinkOnce(1)
	storedOffset := d.queryTexts("SELECT next_offset FROM packlog.sink")[0]
	consumers := d.getStatus().Consumers
	if len(consumers) != 1 || fmt.Sprint(consumers[0].NextOp) != strings.Split(storedOffset, "-")[1] {
		t.Fatalf("the cluster tracks %+v, expected the offset %s", consumers, storedOffset)
	}
}

func TestSinkOfATrialRestoreFencesNoOther(t *testing.T) {
	t.Parallel()
	d, backupPath := deploySink(t), filepath.Join(t.TempDir(), "backup")
	d.sellShow(1)
	d.runCommand(0, "backup", backupPath)
	d.sellShow(2)
	d.runSinkOnce(0)
	const ownerQuery = "SELECT owner_token FROM packlog.sink"
	owner := d.queryTexts(ownerQuery)
	trial := sinkDeployment{restoreCluster(t, backupPath), d.database}
	trial.runSinkOnce(exitCodeNewHistory)
	d.requireRows(ownerQuery, owner...)

	// No transaction of a restarted sink leaves the view empty.
	d.queryTexts(`CREATE FUNCTION require_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		ASSERT EXISTS (SELECT FROM packlog.kept_histories); RETURN NULL; END $$`)
	d.queryTexts(`CREATE CONSTRAINT TRIGGER require_rows AFTER DELETE ON packlog.kept_histories INITIALLY DEFERRED
		FOR EACH ROW EXECUTE FUNCTION require_rows()`)
	trial.runSinkOnce(exitCodeNewHistory)
}

func TestSinkStoresASnapshotForAGapWithALosslessFork(t *testing.T) {
	t.Parallel()
	d := sinkDeployment{deployCluster(t, 3, 0), pgtest.StartServer(t)}
	d.sellShow(1)
	d.runSinkOnce(0)
	d.sellShow(2)
	d.compareStateHashes()
	ids := d.waitForPrimary()
	for _, id := range ids {
		d.powerOffMachine(id)
	}
	d.forceQuorum(ids[:2]...)
	d.queryTexts("UPDATE packlog.sink SET needs_snapshot = true") // As if the next change were not retained.
	requireText(t, d.runSinkOnce(0), "snapshot")
	d.compareTickets()
}

func TestSinkNeverReturnsToAReplacedHistory(t *testing.T) {
	t.Parallel()
	cluster, east := deployRegions(t)
	d, west := sinkDeployment{cluster, pgtest.StartServer(t)}, cluster.cluster.GetNodeIDs()[3:]
	setBlocked := d.installRegionFirewalls()
	d.sellShow(1)
	d.waitUntilCommitIsReplicated()
	setBlocked(true)
	d.signalNodes(east, syscall.SIGSTOP)
	d.runCommand(0, "recover", "--promote-region", "west")
	d.loadCluster()
	d.sellShow(2)
	d.runSinkOnce(0)
	d.signalNodes(west, syscall.SIGSTOP)
	d.signalNodes(east, syscall.SIGCONT)
	waitUntil(t, func() error {
		command := newCommand(t.Context(), d.directory, append(d.listSinkArguments("--timeout", "3s"), "--once")...)
		output, _ := command.CombinedOutput()
		if strings.Contains(string(output), "--accept-history") {
			t.Fatalf("the sink proposes the replaced history:\n%s", output)
		}
		if !strings.Contains(string(output), "it has the earlier history") {
			return fmt.Errorf("the sink has not reached the replaced region:\n%s", output)
		}
		return nil
	})
	d.signalNodes(west, syscall.SIGCONT)
	d.requireRows("SELECT op::text FROM packlog.lost_changes")
}

func TestSinkDoesNotDependOnTheDefaultsOfItsDatabase(t *testing.T) {
	t.Parallel()
	d := deploySink(t)
	d.queryTexts("ALTER DATABASE postgres SET bytea_output = 'escape'")
	d.queryTexts("ALTER DATABASE postgres SET default_transaction_isolation = 'serializable'")
	d.sellShow(1)
	d.runSinkOnce(0)
	d.sellShow(2)

	// Like an earlier sink, this transaction updates the row while the next sink waits for it.
	updateResult := make(chan error, 1)
	go func() {
		_, err := d.database.QueryTexts(`DO $$ BEGIN
			UPDATE packlog.sink SET owner_token = 'earlier';
			PERFORM pg_advisory_xact_lock(1);
			FOR attempt IN 1..12000 LOOP
				EXIT WHEN EXISTS (SELECT FROM pg_locks WHERE NOT granted);
				PERFORM pg_sleep(0.01);
			END LOOP;
		END $$`)
		updateResult <- err
	}()
	d.waitForCondition("SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory')::text")
	d.runSinkOnce(0)
	require.NoError(t, <-updateResult)
	d.compareTickets()
}

func TestSinkCopiesEveryChangeOfAnAcceptedOtherCluster(t *testing.T) {
	t.Parallel()
	d := deploySink(t)
	d.sellShow(1)
	d.runSinkOnce(0)
	d.deployment = deployCluster(t, 3, 0)
	d.sellShow(2)
	d.runSinkOnce(0, findAcceptFlag(d.runSinkOnce(1))...)
	d.compareChanges()
	d.compareTickets()
	d.requireRows("SELECT first_op::text FROM packlog.gaps")
}
