package operations_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestReplicaFollowsAfterNineForksAndAfterTheLossOfItsMetadata(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	d.appendTextEvent("first")
	ids := d.waitForPrimary()
	absent := ids[2]
	d.waitUntilCommitsAreExecuted()
	d.terminateNode(absent)
	for range wire.MaxForkCount + 1 {
		d.appendTextEvent("before a fork")
		d.powerOffMachine(ids[0])
		d.powerOffMachine(ids[1])
		d.forceQuorum(ids[:2]...)
	}
	d.startNode(absent)
	d.waitUntilHealthy()

	d.waitUntilCommitsAreExecuted()
	d.powerOffMachine(absent)
	d.appendTextEvent("last")
	for _, name := range []string{"metadata-0", "metadata-1", "recording-history"} {
		require.NoError(t, os.WriteFile(filepath.Join(d.getDataDirectory(absent), name), []byte("corrupt"), 0o600))
	}
	d.startNode(absent)
	d.waitUntilHealthy()
	d.compareStateHashes()
	requireSameOutput(t, d.runCommand(0, "tail", "--allow-stale", "--credential", d.getCredentialPath("consumer"),
		"--admin-addresses", d.cluster.Replicas[absent.Index].AdminAddress), d.runCommand(0, "tail"))
}
