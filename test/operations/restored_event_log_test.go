package operations_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func requireSameOutput(t *testing.T, output, expected string) {
	t.Helper()
	if output != expected {
		t.Fatalf("the output is\n%s\nexpected\n%s", output, expected)
	}
}

// findHistoryFiles returns the files with suffix that archive has of the history of offset.
func findHistoryFiles(t *testing.T, archive, offset, suffix string) []string {
	paths, err := filepath.Glob(filepath.Join(archive, "*", strings.Split(offset, "-")[0]+"*"+suffix))
	require.NoError(t, err)
	return paths
}

func TestEventLogKeepsItsEventsAndOffsetsAcrossTwoRestores(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	first := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	first.runCommand(0, "backup", backupPath)
	firstOffset, keptOffset := first.appendTextEvent("first"), first.appendTextEvent("kept")
	firstLines, discardedOffset := first.runCommand(0, "tail", fromOldestFlag), first.appendTextEvent("mistake")
	first.terminateEveryNode()
	second := startRestoredEventLog(t, archive, backupPath, "--to-op", keptOffset)
	laterLines := second.runCommand(0, "tail", "--from", second.appendTextEvent("second"))
	second.runCommand(0, "backup", backupPath+"2")
	second.terminateEveryNode()
	third := startRestoredEventLog(t, archive, backupPath+"2")
	laterLines += third.runCommand(0, "tail", "--from", third.appendTextEvent("third"))

	requireSameOutput(t, third.runCommand(0, "tail", fromOldestFlag), firstLines+laterLines)
	requireSameOutput(t, third.runCommand(0, "tail", "--from", firstOffset), firstLines+laterLines)
	requireSameOutput(t, third.runCommand(0, "tail", "--after", keptOffset), laterLines)
	requireText(t, third.runCommand(2, "tail", "--after", discardedOffset), "another cluster or history")
	response := third.callEvents(http.StatusOK, eventsRequest{credentialName: "consumer"})
	for line := range strings.Lines(firstLines + laterLines) {
		requireText(t, response, line)
	}

	for _, path := range findHistoryFiles(t, archive, firstOffset, "") {
		require.NoError(t, os.Remove(path))
	}
	third.giveUpEarlierEvents()
	requireSameOutput(t, third.runCommand(0, "tail", fromOldestFlag), laterLines)
	third.runCommand(2, "tail", "--from", firstOffset)
}

func TestOldestStartOmitsTheHistoryBeforeAPrunedOne(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	first := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	firstOffset := first.appendTextEvent("first")
	first.runCommand(0, "backup", backupPath)
	first.terminateEveryNode()
	second := startRestoredEventLog(t, archive, backupPath)
	second.appendTextEvent("pruned")
	second.terminateEveryNode() // Each start begins a new archive file.
	for _, id := range second.cluster.GetNodeIDs() {
		second.startNode(id)
	}
	second.waitUntilHealthy()
	second.compareStateHashes() // It writes a checkpoint.
	second.runCommand(0, "backup", backupPath+"2")
	second.runCommand(0, "prune-archive", backupPath+"2", archive)
	keptLine := second.runCommand(0, "tail", "--from", second.appendTextEvent("kept"))
	second.terminateEveryNode()
	third := startRestoredEventLog(t, archive, backupPath+"2")

	requireSameOutput(t, third.runCommand(0, "tail", fromOldestFlag), keptLine)
	if output := third.runCommand(2, "tail", "--from", firstOffset); !strings.Contains(output, `"first"`) ||
		strings.Contains(output, `"kept"`) {
		t.Errorf("expected only the event before the pruned ops in:\n%s", output)
	}
}

func TestRestoredHistoryNeedsNoArchivedCheckpoint(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	d.runCommand(0, "backup", backupPath)
	var expectedLines string
	for _, text := range []string{"first", "second", "third"} {
		offset := d.appendTextEvent(text)
		line := d.runCommand(0, "tail", "--from", offset)
		expectedLines += line
		d.terminateEveryNode()
		// A cluster that fails during the copy of its first checkpoint leaves these files out.
		for _, path := range findHistoryFiles(t, archive, offset, ".checkpoint") {
			require.NoError(t, os.Remove(path))
		}
		file, _ := storage.ParseArchiveName(filepath.Base(findHistoryFiles(t, archive, offset, ".archive")[0]))
		d = startRestoredEventLog(t, archive, backupPath, "--history", file.HistoryID.String())
		output := d.runCommand(0, "tail", expectAnyOpFlag, "--archive", archive, "--from", offset)
		events, _, _ := strings.Cut(output, "warning: a restore") // The new history may have a file by now.
		requireSameOutput(t, events, line)
	}
	requireSameOutput(t, d.runCommand(0, "tail"), expectedLines)
	d.runCommand(0, "verify", archive, expectAnyOpFlag)
}

func TestRestoredEventLogServesEarlierEventsFromItsNewArchive(t *testing.T) {
	t.Parallel()
	oldArchive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	newArchive := filepath.Join(filepath.Dir(backupPath), "archive")
	first := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+oldArchive)
	first.runCommand(0, "backup", backupPath)
	expectedLine := first.runCommand(0, "tail", "--from", first.appendTextEvent("earlier"))
	first.terminateEveryNode()
	second := startRestoredEventLog(t, newArchive, backupPath, "--archive", oldArchive)
	require.NoError(t, os.RemoveAll(oldArchive))
	requireSameOutput(t, second.runCommand(0, "tail"), expectedLine)
	second.runCommand(0, "verify", newArchive, expectAnyOpFlag)
}
