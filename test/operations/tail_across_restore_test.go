package operations_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestTailFromAnOffsetChecksNoEndAfterARestore(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	first := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	first.runCommand(0, "backup", backupPath)
	firstOffset := first.appendTextEvent("first")
	for range 20 { // The restore discards these ops, which have no events.
		first.compareStateHashes()
	}
	first.terminateEveryNode()
	second := startRestoredEventLog(t, archive, backupPath, "--to-op", firstOffset)
	expectedEnd := "--expect-through=" + second.appendTextEvent("second")
	second.terminateEveryNode()

	second.runCommand(0, "tail", "--archive", archive, "--from", firstOffset, "--expect-through", firstOffset)
	output := second.runCommand(1, "tail", "--archive", archive, "--from", firstOffset, expectedEnd)
	nextOffset := requireSubmatch(t, output, `continues with --from (\S+)`)
	requireText(t, second.runCommand(1, "tail", "--archive", archive, "--from", firstOffset), nextOffset)
	requireText(t, second.runCommand(0, "tail", "--archive", archive, "--from", firstOffset, expectAnyOpFlag),
		nextOffset)
	requireText(t, second.runCommand(0, "tail", "--archive", archive, "--from", nextOffset, expectedEnd), `"second"`)
}

// Only a copy of the archive from before the restore remains. Its abandoned ops reach the last op of the later history.
func TestAbandonedOpSatisfiesNoExpectedEnd(t *testing.T) {
	t.Parallel()
	archive, earlierCopy, backupPath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	first := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	first.runCommand(0, "backup", backupPath)
	restoredOffset := first.appendTextEvent("first")
	for range 20 {
		first.compareStateHashes()
	}
	first.terminateEveryNode()
	require.NoError(t, os.CopyFS(earlierCopy, os.DirFS(archive)))
	second := startRestoredEventLog(t, archive, backupPath, "--to-op", restoredOffset)
	offset := second.appendTextEvent("second")
	second.terminateEveryNode()

	lastOp := strings.Split(offset, "-")[1]
	for _, arguments := range [][]string{
		{"tail", "--archive", earlierCopy}, {"verify", backupPath, earlierCopy},
		{"restore", backupPath, "--archive", earlierCopy},
	} {
		requireText(t, second.runCommand(1, append(arguments, "--expect-through", lastOp)...), "names no history")
	}
	requireText(t, second.runCommand(1, "tail", "--archive", earlierCopy, "--expect-through", offset),
		"expected history")
}

func TestTailReadsARestoredHistoryWhoseFirstFileIsPruned(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	first := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	first.runCommand(0, "backup", backupPath)
	first.terminateEveryNode()
	second := startRestoredEventLog(t, archive, backupPath)
	second.appendTextEvent("pruned")
	second.terminateEveryNode() // Each start begins an archive file.
	for _, id := range second.cluster.GetNodeIDs() {
		second.startNode(id)
	}
	second.waitUntilHealthy()
	second.compareStateHashes() // It writes a checkpoint.
	backupPath = filepath.Join(t.TempDir(), "events.packlog")
	second.runCommand(0, "backup", backupPath)
	second.runCommand(0, "prune-archive", backupPath, archive)
	offset := second.appendTextEvent("kept")
	second.terminateEveryNode()
	requireText(t, second.runCommand(0, "tail", fromOldestFlag, "--archive", archive, "--expect-through", offset),
		`"kept"`)
}
