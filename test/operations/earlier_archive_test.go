package operations_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// deployMovedEventLog returns a restored cluster that archives to second. It has copied its event "earlier"
// from first.
func deployMovedEventLog(t *testing.T) (d *deployment, first, second string) {
	first, second = filepath.Join(t.TempDir(), "archive"), t.TempDir()
	backupPath := filepath.Join(t.TempDir(), "events.packlog")
	d = deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+first)
	d.appendTextEvent("earlier")
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	d = startRestoredEventLog(t, first, backupPath)
	d.terminateEveryNode()
	d.startWithArchiveDirectory(second)
	d.appendTextEvent("later")
	return d, first, second
}

// deleteFirstHistory deletes the objects of the history with op 1 from an archive_directory.
func deleteFirstHistory(t *testing.T, archive string) {
	firstPaths, err := filepath.Glob(filepath.Join(archive, "replica-*", firstFilePattern))
	require.NoError(t, err)
	historyID, _, _ := strings.Cut(filepath.Base(firstPaths[0]), "-")
	paths, err := filepath.Glob(filepath.Join(archive, "replica-*", historyID+"-*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
}

func TestRestoredEventLogReportsAMissingEarlierArchive(t *testing.T) {
	t.Parallel()
	d, first, second := deployMovedEventLog(t)
	expectedLines := d.runCommand(0, "tail")
	requireText(t, expectedLines, "earlier")
	d.terminateEveryNode()
	deleteFirstHistory(t, second)
	require.NoError(t, os.Rename(first, first+"-unmounted"))
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.waitForStatusText(2, "packlog archive remove")
	d.runCommand(1, "tail", "--timeout", "2s")
	require.NoError(t, os.Rename(first+"-unmounted", first))
	requireSameOutput(t, d.runCommand(0, "tail"), expectedLines)
}

func TestRestoreNeedsTheEventsOfAnEarlierArchive(t *testing.T) {
	t.Parallel()
	d, first, second := deployMovedEventLog(t)
	backupPath, expectedLines := filepath.Join(t.TempDir(), "events.packlog"), d.runCommand(0, "tail", fromOldestFlag)
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	deleteFirstHistory(t, second)
	third := filepath.Join(filepath.Dir(backupPath), "archive")
	restored := startRestoredEventLog(t, third, backupPath, "--archive", second)
	requireText(t, d.runCommand(exitCodeCorrupt, "verify", expectAnyOpFlag, backupPath, second), first)

	require.NoError(t, os.Rename(first, first+"-unmounted"))
	requireSameOutput(t, restored.runCommand(0, "tail", fromOldestFlag), expectedLines)
	restored.terminateEveryNode()
	d.runCommand(0, "verify", expectAnyOpFlag, backupPath, second, first+"-unmounted")
	refused := initializeCluster(t, 3, 0, eventLogFlag, "archive_directory="+second)
	output := refused.runCommand(1, "restore", expectAnyOpFlag, backupPath)
	requireText(t, output, first)
	requireText(t, output, "--allow-missing-events")
	restored = startRestoredEventLog(t, second, backupPath, "--allow-missing-events")
	restored.runCommand(0, "tail", fromOldestFlag)
}

func TestRestoreAcceptsTheArchiveOfAnEarlierHistoryButNoUnrelatedOne(t *testing.T) {
	t.Parallel()
	first, unrelated := t.TempDir(), t.TempDir()
	deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+unrelated).terminateEveryNode()
	backupPath := filepath.Join(t.TempDir(), "events.packlog")
	second := filepath.Join(filepath.Dir(backupPath), "archive")
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+first)
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	d = startRestoredEventLog(t, second, backupPath, "--archive", first)
	d.runCommand(0, "backup", backupPath+"2")
	d.terminateEveryNode()
	d = initializeCluster(t, 3, 0, eventLogFlag, "archive_directory="+second)
	requireText(t, d.runCommand(1, "restore", expectAnyOpFlag, backupPath+"2", "--archive", unrelated),
		"has no archive file of history")
	d.runCommand(0, "restore", expectAnyOpFlag, backupPath+"2", "--archive", first)
}

func TestNewDiskWithANewArchiveLearnsTheEarlierOneFromItsPeers(t *testing.T) {
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	backupPath := filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+first)
	expectedLine := d.runCommand(0, "tail", "--from", d.appendTextEvent("earlier"))
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	d = startRestoredEventLog(t, first, backupPath) // No log has the event now.
	d.setArchiveDirectory(second)
	for _, id := range d.cluster.GetNodeIDs() {
		d.terminateNode(id)
		require.NoError(t, os.RemoveAll(d.getDataDirectory(id)))
		d.startNode(id)
		d.waitUntilHealthy()
	}
	requireSameOutput(t, d.runCommand(0, "tail"), expectedLine)
}
