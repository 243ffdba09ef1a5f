package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// backUpEventLog returns the backup and the archive of a stopped event log, and the line of its only event.
func backUpEventLog(t *testing.T) (backupPath, archive, eventLine string) {
	backupPath, archive = filepath.Join(t.TempDir(), "events.packlog"), t.TempDir()
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	eventLine = d.runCommand(0, "tail", "--from", d.appendTextEvent("earlier"))
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	return backupPath, archive, eventLine
}

func TestRestoredEventsSurviveTheLossOfOneReplicaWithItsArchive(t *testing.T) {
	t.Parallel()
	backupPath, first, eventLine := backUpEventLog(t)
	second, id := filepath.Join(filepath.Dir(backupPath), "archive"), config.NewReplicaID(0)
	d := startRestoredEventLog(t, second, backupPath, "--archive", first)
	requireSameOutput(t, d.runCommand(0, "tail"), eventLine)
	d.terminateEveryNode() // No replica keeps a listing of the removed files.
	require.NoError(t, os.RemoveAll(d.getDataDirectory(id)))
	require.NoError(t, os.RemoveAll(filepath.Join(second, id.String())))
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.waitForStatusText(2, "packlog archive remove")
	requireSameOutput(t, d.runCommand(0, "tail"), eventLine)
	d.runCommand(0, "archive", "remove", filepath.Join(second, id.String()))
	d.waitUntilHealthy()
	requireSameOutput(t, d.runCommand(0, "tail"), eventLine)
}

func TestRestoreOfAnEventLogNeedsAnArchiveDirectory(t *testing.T) {
	t.Parallel()
	backupPath, archive, _ := backUpEventLog(t)
	d := initializeCluster(t, 3, 0, eventLogFlag)
	requireText(t, d.runCommand(1, "restore", expectAnyOpFlag, backupPath, "--archive", archive),
		"has no archive_directory")
	d = startRestoredEventLog(t, "", backupPath, "--archive", archive, "--allow-missing-events")
	laterLine := d.runCommand(0, "tail", "--from", d.appendTextEvent("later"))
	requireSameOutput(t, d.runCommand(0, "tail", fromOldestFlag), laterLine)
}

func TestReplicasRestoredWithAndWithoutAGapFormNoCluster(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	d = initializeCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	for id, m := range d.machines {
		d.runCommand(0, "restore", backupPath, expectAnyOpFlag, fmt.Sprint("--allow-missing-events=", id.Index == 2),
			"--index", strconv.Itoa(id.Index), "--config", filepath.Join(m.directory, config.FileName))
		d.startNode(id)
	}
	d.waitForStatusText(exitCodeUnavailable, "restored to different ops")
}
