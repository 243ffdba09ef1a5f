package operations_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// deployPrunedRestore restores an event log of several files in store, and prunes the restored history with a backup.
func deployPrunedRestore(t *testing.T, store string) (d *deployment, backupPath string) {
	settings := []string{eventLogFlag, getArchiveStoresSetting(store)}
	original := deployCluster(t, 3, 0, settings...)
	original.appendTextEvent("first")
	original.waitUntilCommitsAreArchived()
	restoredOffset := original.appendTextEvent("second")
	original.terminateEveryNode()
	d, backupPath = initializeCluster(t, 3, 0, settings...), filepath.Join(t.TempDir(), "events.packlog")
	d.restoreEachReplica("--to-op", restoredOffset)
	d.appendTextEvent("pruned")
	d.compareStateHashes() // It writes a checkpoint.
	d.runCommand(0, "backup", backupPath)
	d.waitUntilCommitsAreArchived()
	d.runCommand(0, "prune-archive", backupPath, store)
	return d, backupPath
}

func (d *deployment) expectFailedVerification(backupPath, store, lastOffset, expectedText string) {
	var violation error
	output, exitCode := runPacklog(d.t, d.directory, "verify", backupPath, store, "--expect-through", lastOffset)
	if exitCode != 0 {
		requireText(d.t, output, expectedText)
		violation = errors.New(output)
	}
	knownbug.ExpectFailure(d.t, violation)
}

// The logs still begin at the restore, so the new store has the marker of the restore and none of the prune.
func TestKnownBugMovedStoreOfARestoredLogLacksTheMarkerOfItsPrune(t *testing.T) {
	t.Parallel()
	d, backupPath := deployPrunedRestore(t, t.TempDir())
	newStore := t.TempDir()
	d.moveArchiveStore(newStore, d.getReplicaIDs()...)
	lastOffset := d.appendTextEvent("kept")
	d.terminateEveryNode()
	d.expectFailedVerification(backupPath, newStore, lastOffset, "were not pruned")
}

// A refill copies the last files first, so one that a prune has ended leaves the earlier history without its first.
func TestKnownBugPartlyRefilledEarlierHistoryIsCorruptAfterAPrune(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	d, backupPath := deployPrunedRestore(t, store)
	lastOffset := d.appendTextEvent("kept")
	d.terminateEveryNode()
	paths, err := filepath.Glob(filepath.Join(store, firstFilePattern))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	d.expectFailedVerification(backupPath, store, lastOffset, "has no checkpoint")
}

// The catalog of the backup precedes set-first-op, and a cluster creates no start marker of an earlier history.
func TestKnownBugGivenUpOpsOfAnEarlierHistoryAreMissingForAnOlderBackup(t *testing.T) {
	t.Parallel()
	store, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "restored.packlog")
	settings := []string{eventLogFlag, getArchiveStoresSetting(store)}
	original := deployCluster(t, 3, 0, settings...)
	original.appendTextEvent("lost")
	original.waitUntilCommitsAreArchived()
	original.compareStateHashes() // It writes a checkpoint.
	original.runCommand(0, "backup", backupPath)
	offset := original.appendTextEvent("kept")
	original.terminateEveryNode()
	prunedStore := t.TempDir()
	require.NoError(t, os.CopyFS(prunedStore, os.DirFS(store)))
	original.runCommand(0, "prune-archive", backupPath, prunedStore, "--offline")

	d := initializeCluster(t, 3, 0, settings...)
	d.restoreEachReplica("--to-op", offset)
	require.NoError(t, os.Remove(backupPath))
	d.runCommand(0, "backup", backupPath)
	// The store loses the files before the checkpoint, and has that checkpoint but no marker.
	paths, err := filepath.Glob(filepath.Join(store, offset[:8]+"*.archive"))
	require.NoError(t, err)
	for _, path := range paths {
		if _, err := os.Stat(filepath.Join(prunedStore, filepath.Base(path))); errors.Is(err, os.ErrNotExist) {
			require.NoError(t, os.Remove(path))
		}
	}
	paths, err = filepath.Glob(filepath.Join(prunedStore, "*.checkpoint"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Rename(path, filepath.Join(store, filepath.Base(path))))
	}
	d.runCommand(0, "archive", "set-first-op", strings.Split(offset, "-")[1], "--yes")
	lastOffset := d.appendTextEvent("later")
	d.compareStateHashes() // Each replica lists the store after a checkpoint.
	laterPath := filepath.Join(t.TempDir(), "later.packlog")
	d.runCommand(0, "backup", laterPath)
	d.terminateEveryNode()
	d.runCommand(0, "verify", laterPath, store, "--expect-through", lastOffset)
	d.expectFailedVerification(backupPath, store, lastOffset, "were not pruned")
}
