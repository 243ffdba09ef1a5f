package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// archiveRandomRequests logs over 1 MiB of random IDs, and waits until that is archived. It exceeds the size at which
// an archive file is complete, and two checkpoint intervals of a retention of 1 MiB.
func (d *deployment) archiveRandomRequests() {
	const randomBytesPerEvent = 2 * len(reservation.ID{})
	events := make([]reservation.Event, 1<<20/randomBytesPerEvent+1)
	for index := range events {
		events[index] = reservation.NewHold(
			reservation.Seats{Show: loadShow + 1, Quantity: 1}, reservation.NewID(), reservation.NewID(), 0)
	}
	session := d.connectClient("sales")
	var calls []*client.Call
	for request := range slices.Chunk(events, client.MaxEventCount) {
		calls = append(calls, session.SubmitAsync(d.t.Context(), request...))
	}
	for _, call := range calls {
		_, err := call.Wait()
		require.NoError(d.t, err)
	}
	d.waitUntilCommitsAreArchived()
}

func TestPrunedArchiveStillRestoresItsBackup(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	d := deployCluster(t, 3, 0, "retention_bytes=1MiB", "archive_directory="+archive)
	backupPath, load := filepath.Join(d.directory, "sale.packlog"), d.startLoad()
	d.archiveRandomRequests() // It completes a file.
	d.archiveRandomRequests() // It causes a checkpoint after that file.
	waitUntil(t, func() error {
		load.waitForProgress()
		require.NoError(t, os.RemoveAll(backupPath))
		d.runCommand(0, "backup", backupPath)
		output, exitCode := runPacklog(t, d.directory, "prune-archive", backupPath, archive, "--dry-run")
		if exitCode != 0 || !strings.Contains(output, ".archive") {
			return fmt.Errorf("no file is obsolete yet: %s", output)
		}
		return nil
	})
	requireText(t, d.runCommand(1, "prune-archive", d.getConfigPath(), archive), "cluster.toml")
	if output := d.runCommand(0, "prune-archive", backupPath, archive); strings.Contains(output, "Deleted files: 0") {
		t.Fatal("the dry run has deleted the files")
	}
	requireText(t, d.runCommand(0, "prune-archive", backupPath, archive), "Deleted files: 0")
	load.stopAndVerify()
	for _, id := range d.cluster.GetNodeIDs() {
		d.terminateNode(id)
	}
	d.runCommand(0, "verify", expectAnyOpFlag, backupPath, archive)
	initializeCluster(t, 3, 0).runCommand(0, "restore", expectAnyOpFlag, backupPath, "--archive", archive)
}

func TestPruneCommitsItsFirstOpOnlyForTheClustersArchive(t *testing.T) {
	t.Parallel()
	archive, archiveCopy, backupPath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	d.appendTextEvent("pruned")
	d.terminateEveryNode() // Each start begins a new archive file.
	d.startWithArchiveDirectory(archive)
	d.appendTextEvent("pruned")
	d.compareStateHashes() // It writes a checkpoint.
	output := d.runCommand(0, "backup", backupPath)
	checkpointOp, err := strconv.Atoi(requireSubmatch(t, output, `with a checkpoint at op (\d+)`))
	require.NoError(t, err)
	d.terminateEveryNode()
	require.NoError(t, os.CopyFS(archiveCopy, os.DirFS(archive)))
	requireText(t, d.runCommand(1, "prune-archive", backupPath, archive), "no file was deleted")
	d.startWithArchiveDirectory(archive)

	requireText(t, d.runCommand(1, "prune-archive", backupPath, archiveCopy), "--offline for a copy")
	requireSubmatch(t, d.runCommand(0, "prune-archive", backupPath, archiveCopy, "--offline"), "files: ([1-9])")
	requireText(t, d.runCommand(0, "tail"), `"sequence":0,`)
	requireSubmatch(t, d.runCommand(0, "prune-archive", backupPath, archive), "files: ([1-9])")
	requireText(t, d.runCommand(0, "archive", "status", "--json"), fmt.Sprintf(`"first_op":%d,`, checkpointOp+1))
}

func TestMovedArchiveIsRetiredByAPruneOfTheNewStore(t *testing.T) {
	t.Parallel()
	first, second, backupPath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+first)
	d.appendTextEvent("pruned")
	for range 2 { // Each start begins an archive file.
		d.terminateEveryNode()
		d.startWithArchiveDirectory(second)
		d.appendTextEvent("pruned")
	}
	d.compareStateHashes() // It writes a checkpoint.
	d.runCommand(0, "backup", backupPath)
	requireText(t, d.runCommand(1, "prune-archive", backupPath, first), "prune its present stores")
	d.runCommand(0, "prune-archive", backupPath, second)
	require.NoError(t, os.RemoveAll(first))
	expected := d.runCommand(0, "tail", "--from", d.appendTextEvent("kept"))
	requireSameOutput(t, d.runCommand(0, "tail", fromOldestFlag), expected)
	d.waitUntilHealthy()
}
