package operations_test

import (
	"errors"
	"os"
	"path/filepath"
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
