package operations_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// frequentCheckpoints gives a checkpoint at least every 256 ops.
const frequentCheckpoints = "replica.checkpoint_interval_bytes=1MiB"

// rollingUpgrade is a cluster under load whose nodes run this build or the release.
type rollingUpgrade struct {
	*deployment
	load     *load
	httpLoad *httpLoad
	// commit and rulesVersion are those of the release.
	commit       string
	rulesVersion wire.RulesVersion
}

// restartNode calls whileStopped between the node's graceful stop and its start.
func (u rollingUpgrade) restartNode(id config.NodeID, whileStopped func(t *testing.T, directory string)) {
	u.t.Logf("restarting %s", id)
	u.httpLoad.excludeNode(id)
	u.terminateNode(id)
	u.waitForProgress()
	whileStopped(u.t, u.machines[id].directory)
	u.startNode(id)
	u.waitUntilHealthy()
	u.httpLoad.excludeNode(config.NodeID{})
	u.waitForProgress()
}

func (u rollingUpgrade) waitForProgress() {
	u.load.waitForProgress()
	u.httpLoad.waitForProgress()
}

// replaceDisk makes a replica fetch a checkpoint from its peers.
func (u rollingUpgrade) replaceDisk(id config.NodeID) {
	u.waitForReplicaStatuses(func(status *replica.Status) bool { return status.CheckpointOp > 3*256 })
	u.restartNode(id, func(t *testing.T, _ string) {
		require.NoError(t, os.RemoveAll(u.getDataDirectory(id)))
		require.NoError(t, server.DeleteWatermark(u.cluster, id.Index))
	})
	if status := u.getStatus().Replicas[id.Index].Status.Replica; status.StateTransferCount == 0 {
		u.t.Fatalf("%s has recovered without a state transfer", id)
	}
}

// rotatePrimary makes each replica the primary, and compares the state hashes each time.
func (u rollingUpgrade) rotatePrimary() {
	const maxTransferCount = 12
	primaries := map[config.NodeID]bool{}
	for range maxTransferCount {
		primaries[u.waitForPrimary()[0]] = true
		u.waitForProgress()
		u.compareStateHashes()
		if len(primaries) == len(u.cluster.Replicas) {
			return
		}
		u.runCommand(0, "transfer-primary")
		u.waitUntilHealthy()
	}
	u.t.Fatalf("the primaries of %d transfers were %v, expected every replica", maxTransferCount, primaries)
}

func (d *deployment) waitForRulesVersion(expected wire.RulesVersion) {
	d.t.Helper()
	d.waitForReplicaStatuses(func(status *replica.Status) bool { return status.RulesVersion == expected })
}

// upgradeReplica also tests the mixed cluster. upgradedCount includes this replica.
func (u rollingUpgrade) upgradeReplica(id config.NodeID, upgradedCount int, lastID config.NodeID) {
	u.restartNode(id, uninstallRelease)
	switch upgradedCount {
	case 1:
		u.replaceDisk(id) // Both donors run the release.
		u.rotatePrimary()
		// The release must open what this build has written.
		u.restartNode(id, func(t *testing.T, directory string) { installRelease(t, directory, u.commit) })
		u.restartNode(id, uninstallRelease)
	case 2:
		u.replaceDisk(lastID) // Both donors run this build.
		u.rotatePrimary()
		u.waitForRulesVersion(u.rulesVersion)
	default:
		u.waitForRulesVersion(wire.LatestRulesVersion)
	}
}

func TestRollingUpgradeFailsNoRequest(t *testing.T) {
	t.Parallel()
	testRollingUpgrade(t, releaseCommit, wire.RulesVersion1)
}

func TestRollingUpgradeOfTheThirdReleaseFailsNoRequest(t *testing.T) {
	t.Parallel()
	testRollingUpgrade(t, thirdReleaseCommit, wire.RulesVersion2)
}

func testRollingUpgrade(t *testing.T, commit string, rulesVersion wire.RulesVersion) {
	r, g := config.NewReplicaID, config.NewGatewayID
	for replication, order := range map[string][]config.NodeID{
		"star":    {r(0), r(1), r(2), g(0), g(1)},
		"fan_out": {g(0), r(1), r(0), r(2), g(1)},
	} {
		t.Run(replication, func(t *testing.T) {
			t.Parallel()
			d := deployReleasedCluster(t, commit, 3, 2, frequentCheckpoints, "replica.replication="+replication)
			waitForSales, stopReleaseClient := d.startFeedConsumer(), d.startReleaseClient(commit)
			u := rollingUpgrade{d, d.startLoad(), d.startHTTPLoad(), commit, rulesVersion}
			upgradedCount := 0
			for index, id := range order {
				if index == 1 {
					uninstallRelease(t, d.directory) // So the commands of both versions meet a mixed cluster.
				}
				if id.Kind == config.KindGateway {
					u.restartNode(id, uninstallRelease)
				} else {
					upgradedCount++
					u.upgradeReplica(id, upgradedCount, r(2))
				}
			}
			stopReleaseClient()
			u.httpLoad.stopAndVerify()
			u.load.stopAndVerify()
			waitForSales(u.httpLoad.soldCount.Load())
		})
	}
}

func TestKilledClusterOfTheSecondReleaseUpgradesAndRestores(t *testing.T) {
	t.Parallel()
	testUpgradeAfterKill(t, releaseCommit)
}

func TestKilledClusterOfTheThirdReleaseUpgradesAndRestores(t *testing.T) {
	t.Parallel()
	testUpgradeAfterKill(t, thirdReleaseCommit)
}

func testUpgradeAfterKill(t *testing.T, commit string) {
	for name, killReplica := range map[string]func(*deployment, config.NodeID){
		"same boot": (*deployment).killNode, "after a reboot": (*deployment).powerOffMachine,
	} {
		t.Run(name, func(t *testing.T) {
			archiveDirectory, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "backup.packlog")
			d := deployReleasedCluster(t, commit, 3, 0, frequentCheckpoints, "archive_directory="+archiveDirectory)
			stopReleaseClient, load, httpLoad := d.startReleaseClient(commit), d.startLoad(), d.startHTTPLoad()
			d.compareStateHashes()
			d.runCommand(0, "backup", backupPath)
			httpLoad.stopAndVerify()

			for _, id := range d.cluster.GetNodeIDs() {
				killReplica(d, id)
			}
			uninstallRelease(t, d.directory)
			for _, id := range d.cluster.GetNodeIDs() {
				uninstallRelease(t, d.machines[id].directory)
				d.startNode(id)
			}
			d.waitUntilHealthy()
			d.waitForRulesVersion(wire.LatestRulesVersion)
			stopReleaseClient()
			load.stopAndVerify()
			require.NoError(t, httpLoad.buyNextSeat(t.Context()))
			d.waitForReplicaStatuses(isFullyArchived)
			d.killAllNodes()

			// The backup is the release's, and the archive has files of both versions.
			d.runCommand(0, "verify", backupPath, archiveDirectory)
			restored := initializeCluster(t, 3, 0, "archive_directory="+archiveDirectory)
			for _, id := range restored.cluster.GetNodeIDs() {
				restored.runCommand(0, "restore", backupPath, "--index", strconv.Itoa(id.Index),
					"--config", filepath.Join(restored.machines[id].directory, config.FileName))
				restored.startNode(id)
			}
			restored.waitUntilHealthy()
			restored.requireSeatCounts(httpLoadShow, 0, httpLoad.soldCount.Load())
			load.deployment = restored
			load.verifySeats()
		})
	}
}
