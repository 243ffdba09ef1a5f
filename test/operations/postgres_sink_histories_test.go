package operations_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/pgtest"
)

// acceptHistory expects lost_changes to have the changes of lostShows.
func (d sinkDeployment) acceptHistory(lostShows ...string) {
	d.t.Helper()
	output := d.runSinkOnce(exitCodeNewHistory)
	d.requireRows("SELECT DISTINCT show::text FROM packlog.lost_changes ORDER BY 1", lostShows...)
	d.runSinkOnce(0, findAcceptFlag(output)...)
	d.compareTickets()
}

func TestSinkKeepsTheRowsOfARestoreToAnOpBeforeAFork(t *testing.T) {
	t.Parallel()
	archive, backupPath, database := t.TempDir(), filepath.Join(t.TempDir(), "backup"), pgtest.StartServer(t)
	d := sinkDeployment{deployCluster(t, 3, 0, "archive_directory="+archive), database}
	d.sellShow(1)
	d.runCommand(0, "backup", backupPath)
	d.sellShow(2)
	d.sellShow(3)
	d.compareStateHashes()
	ids := d.waitForPrimary()
	for _, id := range ids {
		d.powerOffMachine(id)
	}
	for _, id := range ids[1:] {
		d.replaceDataDirectory(id, t.TempDir())
	}
	d.forceQuorum(ids...)
	d.waitUntilHealthy()
	d.sellShow(4)
	d.runSinkOnce(0)
	d.compareChanges()
	historyPrefix := d.queryTexts("SELECT history FROM packlog.changes WHERE show = 4")[0]
	lastOp := d.queryTexts(
		"SELECT max(op)::text FROM packlog.changes WHERE show = 2 AND history <> '" + historyPrefix + "'")[0]
	d.terminateEveryNode()
	paths, err := filepath.Glob(filepath.Join(archive, "*", historyPrefix+"*.archive"))
	if len(paths) == 0 {
		t.Fatalf("the archive has no file of history %s: %v", historyPrefix, err)
	}

	d.deployment = restoreCluster(t, backupPath,
		"--archive", archive, "--to-op", lastOp, "--history", filepath.Base(paths[0])[:32])
	d.acceptHistory("1", "2", "3", "4") // The fork has paused the first three.
	d.requireRows("SELECT show || ' ' || count(*) FROM packlog.changes GROUP BY show ORDER BY 1", "1 6", "2 6")
}

func TestSinkOfAnotherClusterLeavesTheSchemaIntact(t *testing.T) {
	t.Parallel()
	d, backupPath := deploySink(t), filepath.Join(t.TempDir(), "backup")
	d.sellShow(1)
	d.runCommand(0, "backup", backupPath)
	d.sellShow(2)
	d.runSinkOnce(0)
	const stateQuery = "SELECT sink::text FROM packlog.sink UNION ALL SELECT op::text FROM packlog.lost_changes"
	state := d.queryTexts(stateQuery)
	other := sinkDeployment{deployCluster(t, 3, 0), d.database}
	other.sellShow(3)
	requireText(t, other.runSinkOnce(1), "of another cluster")
	d.requireRows(stateQuery, state...)

	trial := sinkDeployment{restoreCluster(t, backupPath), d.database}
	trial.runSinkOnce(exitCodeNewHistory)
	d.runSinkOnce(0)
	d.requireRows("SELECT op::text FROM packlog.lost_changes")

	other.runSinkOnce(0, findAcceptFlag(other.runSinkOnce(1))...)
	other.compareTickets()
	d.requireRows("SELECT count(*)::text FROM packlog.abandoned_changes", "12")
}

func TestKnownBugSinkBehindARestoreSkipsArchivedChanges(t *testing.T) {
	t.Parallel()
	archive, backupPath, database := t.TempDir(), filepath.Join(t.TempDir(), "backup"), pgtest.StartServer(t)
	d := sinkDeployment{deployCluster(t, 3, 0, "archive_directory="+archive), database}
	d.sellShow(1)
	d.runSinkOnce(0)
	d.sellShow(2)
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()

	d.deployment = restoreCluster(t, backupPath, "--archive", archive)
	output := d.runSinkOnce(exitCodeNewHistory)
	tailFlags := strings.Fields(requireSubmatch(t, output, `packlog tail --archive STORE (.*)`))
	requireText(t, d.runCommand(0, append([]string{"tail", "--archive", archive}, tailFlags...)...), `"show":2`)
	d.runSinkOnce(0, findAcceptFlag(output)...)
	d.compareTickets()
	var violation error
	if count := d.queryTexts("SELECT count(*)::text FROM packlog.changes WHERE show = 2")[0]; count == "0" {
		violation = errors.New("the table changes has no row of show 2")
	}
	knownbug.ExpectFailure(t, violation)
}
