package operations_test

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestTailFromAnOffsetChecksNoEndAfterARestore(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	first := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	first.runCommand(0, "backup", backupPath)
	firstOffset := first.appendTextEvent("first")
	restoredOp := strings.Split(firstOffset, "-")[1]
	for range 20 { // The restore discards these ops, which have no events.
		first.compareStateHashes()
	}
	first.terminateEveryNode()
	second := startRestoredEventLog(t, archive, backupPath, "--to-op", restoredOp)
	expectedEnd := "--expect-through=" + strings.Split(second.appendTextEvent("second"), "-")[1]
	second.terminateEveryNode()

	second.runCommand(0, "tail", "--archive", archive, "--from", firstOffset, "--expect-through", restoredOp)
	output := second.runCommand(1, "tail", "--archive", archive, "--from", firstOffset, expectedEnd)
	nextOffset := requireSubmatch(t, output, `continues with --from (\S+)`)
	requireText(t, second.runCommand(1, "tail", "--archive", archive, "--from", firstOffset), nextOffset)
	requireText(t, second.runCommand(0, "tail", "--archive", archive, "--from", nextOffset, expectedEnd), `"second"`)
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
	lastOp := strings.Split(second.appendTextEvent("kept"), "-")[1]
	second.terminateEveryNode()
	requireText(t, second.runCommand(0, "tail", "--archive", archive, "--expect-through", lastOp), `"kept"`)
}
