package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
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

const maxRotationTransferCount = 12

// rotatePrimary makes each replica the primary, and compares the state hashes each time.
func (u rollingUpgrade) rotatePrimary() {
	primaries, ids := map[config.NodeID]bool{}, u.cluster.GetNodeIDs()[:len(u.cluster.Replicas)]
	for range maxRotationTransferCount {
		primaries[u.waitForPrimary()[0]] = true
		u.waitForProgress()
		u.compareStateHashes()
		if len(primaries) == len(ids) {
			return
		}
		u.runCommand(0, "transfer-primary")
		u.waitUntilHealthy()
	}
	// A transfer skips a backup that is clearly slower than another, so that other one must be down.
	for _, id := range ids {
		if primaries[id] {
			continue
		}
		backups := slices.DeleteFunc(u.waitForPrimary()[1:], func(other config.NodeID) bool { return other == id })
		u.restartNode(backups[0], func(*testing.T, string) { u.transferPrimaryTo(id) })
		u.compareStateHashes()
	}
}

// transferPrimaryTo requires that only id and one other replica run.
func (u rollingUpgrade) transferPrimaryTo(id config.NodeID) {
	for range maxRotationTransferCount {
		isPrimary := u.waitForPrimary()[0] == id
		u.waitForProgress()
		if isPrimary {
			return
		}
		u.runCommand(0, "transfer-primary")
	}
	u.t.Fatalf("%s is not the primary after %d transfers between two replicas", id, maxRotationTransferCount)
}

func (d *deployment) waitForRulesVersion(expected wire.RulesVersion) {
	d.t.Helper()
	d.waitForReplicaStatuses(func(status *replica.Status) bool { return status.RulesVersion == expected })
}

// waitForTwoLogCopies runs the load until two replicas have filled their retention. After two calls of replaceDisk with
// the release's state transfer only one has the whole retained log, for which an upgraded cluster is degraded.
func (u rollingUpgrade) waitForTwoLogCopies() {
	const maxRoundCount = 1000
	for round := range maxRoundCount {
		copyCount := 0
		for _, report := range u.getStatus().Replicas {
			if report.Status != nil && report.Status.Replica.HasRecycledLog {
				copyCount++
			}
		}
		if copyCount >= 2 {
			u.t.Logf("two replicas have recycled their logs after %d rounds", round)
			return
		}
		u.waitForProgress()
	}
	u.t.Fatalf("fewer than two replicas have recycled their logs after %d rounds of the load", maxRoundCount)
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
		u.waitForTwoLogCopies()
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

// createReleaseBackup runs the backup command of commit. That of releaseCommit does not wait through a view change, so
// it is repeated if it fails while the view changes. Any other failure ends the test.
func (d *deployment) createReleaseBackup(commit, path string) {
	getServingView := func() (view uint64) {
		waitUntil(d.t, func() error {
			status := d.getStatus()
			if view = status.View; status.Primary == nil {
				return fmt.Errorf("no primary: %q", status.Problems)
			}
			return nil
		})
		return view
	}
	waitUntil(d.t, func() error {
		view := getServingView()
		output, exitCode := runPacklog(d.t, d.directory, "backup", path)
		if exitCode == 0 {
			return nil
		}
		err := fmt.Errorf("packlog backup exited with %d, starting in view %d:\n%s", exitCode, view, output)
		if commit != releaseCommit || getServingView() == view {
			d.t.Fatal(err)
		}
		d.t.Log(err)
		return err
	})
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
			d.createReleaseBackup(commit, backupPath)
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
