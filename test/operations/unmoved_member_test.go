package operations_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The prune deletes the catalog's entries of the replicas that have left the old store.
func TestArchiveRemoveRefusesBesideAnUnmovedReplicaAfterAPrune(t *testing.T) {
	t.Parallel()
	oldStore, newStore, backupPath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(oldStore))
	d.moveArchiveStore(newStore, config.NewReplicaID(0), config.NewReplicaID(1))
	d.waitUntilSomeStoreHas(newStore, d.appendTextEvent("after the move"))
	d.compareStateHashes() // It writes a checkpoint.
	d.runCommand(0, "backup", backupPath)
	d.waitUntilCommitsAreArchived()
	d.runCommand(0, "prune-archive", backupPath, newStore)
	d.terminateNode(config.NewReplicaID(2))
	d.appendTextEvent("after the stop")
	requireText(t, d.runCommand(1, "archive", "remove", oldStore), "replica-2 may still write the archive")
}

func TestArchiveRemoveRefusesAClusterFileThatLacksAMember(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(store))
	earlierContent, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	d.addLearner()
	d.waitUntilHealthy()
	require.NoError(t, os.WriteFile(d.getConfigPath(), earlierContent, 0o600))
	requireText(t, d.runCommand(1, "archive", "remove", store), "lacks the member replica-3")
}

// The command resolves archive_directory against its own copy of the cluster file, which is on no replica's machine.
func TestArchiveRemoveTakesNoRelativePathForAMove(t *testing.T) {
	t.Parallel()
	d, lostID := deployCluster(t, 3, 0, eventLogFlag, "archive_directory=archive"), config.NewReplicaID(2)
	d.appendTextEvent("before the loss")
	d.waitUntilCommitsAreArchived()
	store := requireSubmatch(t, d.waitForArchiveStatusText("Archive of replica-2"), `Archive of replica-2: ([^\s,]+)`)
	d.terminateNode(lostID)
	require.NoError(t, os.RemoveAll(filepath.Join(d.machines[lostID].directory, "archive")))
	d.appendTextEvent("after the loss")
	requireText(t, d.runCommand(0, "archive", "remove", store), "Removed the archive")
}
