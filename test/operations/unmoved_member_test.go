package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// deployPrunedMove moves two replicas from oldStore, prunes their new store, and stops the third. The prune deletes the
// catalog's entries of the replicas that have left oldStore.
func deployPrunedMove(t *testing.T) (_ *deployment, oldStore string) {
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
	return d, oldStore
}

func TestArchiveRemoveRefusesBesideAnUnmovedReplicaAfterAPrune(t *testing.T) {
	t.Parallel()
	d, oldStore := deployPrunedMove(t)
	requireText(t, d.runCommand(1, "archive", "remove", oldStore), "replica-2 may still write the archive")
}

func TestKnownBugArchiveRemovePassesWithTheClusterFileFromBeforeAMove(t *testing.T) {
	t.Parallel()
	d, oldStore := deployPrunedMove(t)
	d.setArchiveStore(oldStore)
	var violation error
	if output, exitCode := runPacklog(t, d.directory, "archive", "remove", oldStore); exitCode == 0 {
		violation = fmt.Errorf("archive remove exits with 0, although replica-2 has not moved: %s", output)
	}
	knownbug.ExpectFailure(t, violation)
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
