package operations_test

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestKilledClusterOfTheSecondReleaseUpgradesAndRestores(t *testing.T) {
	t.Parallel()
	testUpgradeAfterKill(t, secondReleaseCommit)
}

func TestKilledClusterOfTheThirdReleaseUpgradesAndRestores(t *testing.T) {
	t.Parallel()
	testUpgradeAfterKill(t, thirdReleaseCommit)
}

func TestKilledClusterOfTheFourthReleaseUpgradesAndRestores(t *testing.T) {
	t.Parallel()
	testUpgradeAfterKill(t, fourthReleaseCommit)
}

func TestKilledClusterOfTheFifthReleaseUpgradesAndRestores(t *testing.T) {
	t.Parallel()
	testUpgradeAfterKill(t, fifthReleaseCommit)
}

// createReleaseBackup runs the backup command of commit. That of secondReleaseCommit does not wait through a view
// change, so it is repeated if it fails while the view changes. Any other failure ends the test.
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
		if commit != secondReleaseCommit || getServingView() == view {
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
			d.upgradeStoppedCluster()
			d.waitUntilHealthy()
			d.waitForRulesVersion(wire.LatestRulesVersion)
			stopReleaseClient()
			load.stopAndVerify()
			require.NoError(t, httpLoad.buyNextSeat(t.Context()))
			d.requireRestoredSales(backupPath, load, httpLoad)
		})
	}
}

// requireRestoredSales restores the upgraded cluster from the release's backup and the archive files of both versions.
func (d *deployment) requireRestoredSales(backupPath string, load *load, httpLoad *httpLoad) {
	archiveDirectory := d.cluster.ArchiveDirectory
	d.waitForReplicaStatuses(isFullyArchived)
	d.killAllNodes()
	d.runCommand(0, "verify", expectAnyOpFlag, backupPath, archiveDirectory)
	restored := initializeCluster(d.t, 3, 0, "archive_directory="+archiveDirectory)
	for _, id := range restored.cluster.GetNodeIDs() {
		restored.runCommand(0, "restore", expectAnyOpFlag, backupPath, "--index", strconv.Itoa(id.Index),
			"--config", filepath.Join(restored.machines[id].directory, config.FileName))
		restored.startNode(id)
	}
	restored.waitUntilHealthy()
	restored.requireSeatCounts(httpLoadShow, 0, httpLoad.soldCount.Load())
	load.deployment = restored
	load.verifySeats()
}

func TestReplicaOfAnOlderReleaseIsRefusedUntilItsUpgrade(t *testing.T) {
	t.Parallel()
	for version, commit := range map[string]string{
		"0.4 or earlier": fourthReleaseCommit, "0.5": fifthReleaseCommit,
	} {
		t.Run(version, func(t *testing.T) {
			d := deployReleasedCluster(t, commit, 3, 0)
			httpLoad, ids := d.startHTTPLoad(), d.cluster.GetNodeIDs()
			httpLoad.stopAndVerify()
			upgradeNode := func(id config.NodeID) {
				d.terminateNode(id)
				uninstallRelease(t, d.machines[id].directory)
				d.startNode(id)
			}
			uninstallRelease(t, d.directory)
			upgradeNode(ids[0])
			waitUntil(t, func() error {
				if !strings.Contains(d.machines[ids[1]].readLog(), "docs/guide/upgrade.md") {
					return fmt.Errorf("%s has logged no refusal", ids[1])
				}
				return nil
			})
			d.waitForStatusText(exitCodeDegraded, "replica-1 runs packlog "+version)
			if status := d.getStatus().Replicas[0].Status; status != nil && status.Replica.IsVerified {
				t.Fatalf("replicas of version %s have verified %s", version, ids[0])
			}
			upgradeNode(ids[1])
			upgradeNode(ids[2])
			d.waitUntilHealthy()
			d.requireSeatCounts(httpLoadShow, 0, httpLoad.soldCount.Load())
		})
	}
}
