package operations_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

// frequentCheckpoints gives a checkpoint at least every 256 ops.
const frequentCheckpoints = "replica.checkpoint_interval_bytes=1MiB"

// rollingUpgrade is a cluster under load whose nodes run this build or the previous release.
type rollingUpgrade struct {
	*deployment
	load     *load
	httpLoad *httpLoad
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

// waitForTwoLogCopies runs the load until two replicas have filled their retention. Until then, only one donor
// of a second replaceDisk has op 1, so the empty replica would copy that log instead of a checkpoint.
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

func installSixthRelease(t *testing.T, directory string) {
	installRelease(t, directory, sixthReleaseCommit)
}

// upgradeReplica also tests the mixed cluster. upgradedCount includes this replica.
func (u rollingUpgrade) upgradeReplica(id config.NodeID, upgradedCount int, lastID config.NodeID) {
	u.restartNode(id, uninstallRelease)
	switch upgradedCount {
	case 1:
		u.replaceDisk(id) // Both donors run the release.
		u.rotatePrimary()
		// The release must open what this build has written.
		u.restartNode(id, installSixthRelease)
		u.restartNode(id, uninstallRelease)
	case 2:
		u.waitForTwoLogCopies()
		u.replaceDisk(lastID) // Both donors run this build.
		u.rotatePrimary()
		// A member that is merely absent holds the new rules back too, so the others can still be reverted.
		u.restartNode(lastID, func(*testing.T, string) {})
		u.restartNode(id, installSixthRelease)
		u.restartNode(id, uninstallRelease)
		u.waitForRulesVersion(wire.RulesVersion5)
	default:
		u.waitForRulesVersion(wire.LatestRulesVersion)
	}
}

func TestRollingUpgradeFailsNoRequest(t *testing.T) {
	t.Parallel()
	r, g := config.NewReplicaID, config.NewGatewayID
	for replication, order := range map[string][]config.NodeID{
		"star":    {r(0), r(1), r(2), g(0), g(1)},
		"fan_out": {g(0), r(1), r(0), r(2), g(1)},
	} {
		t.Run(replication, func(t *testing.T) {
			t.Parallel()
			d := deployReleasedCluster(t, sixthReleaseCommit, 3, 2, frequentCheckpoints,
				"replica.replication="+replication)
			waitForSales, stopReleaseClient := d.startFeedConsumer(), d.startReleaseClient(sixthReleaseCommit)
			u := rollingUpgrade{d, d.startLoad(), d.startHTTPLoad()}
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

func TestRollingUpgradeKeepsTheBackupAndTheArchive(t *testing.T) {
	t.Parallel()
	backupPath := filepath.Join(t.TempDir(), "backup.packlog")
	d := deployReleasedCluster(t, sixthReleaseCommit, 3, 0, frequentCheckpoints, "archive_directory="+t.TempDir())
	waitForSales, stopReleaseClient := d.startFeedConsumer(), d.startReleaseClient(sixthReleaseCommit)
	u := rollingUpgrade{d, d.startLoad(), d.startHTTPLoad()}
	u.waitForProgress()
	d.runCommand(0, "backup", backupPath)
	for _, id := range d.cluster.GetNodeIDs() {
		u.restartNode(id, uninstallRelease)
	}
	uninstallRelease(t, d.directory)
	d.waitForRulesVersion(wire.LatestRulesVersion)
	stopReleaseClient()
	u.httpLoad.stopAndVerify()
	u.load.stopAndVerify()
	waitForSales(u.httpLoad.soldCount.Load())
	d.requireRestoredSales(backupPath, u.load, u.httpLoad)
}

func TestRollingUpgradeOfAnEventLogLosesNoEvent(t *testing.T) {
	t.Parallel()
	d := deployReleasedCluster(t, sixthReleaseCommit, 3, 0, eventLogFlag, "retention_bytes=1MiB",
		"archive_directory="+t.TempDir())
	readFollowerOutput, load := d.startTail(), d.startAppendLoad()
	// The operator's machine keeps the release, so its client appends and consumes throughout.
	appendWithBothVersions := func(text string) {
		positions := make([]eventlog.Position, 1)
		require.NoError(t, json.Unmarshal([]byte(d.runCommand(0, "append", "--json", text)), &positions[0]))
		events := make([]eventlog.Event, 1)
		copy(events[0][:], text)
		load.recordAppend(events, positions)
		load.waitForProgress()
	}
	for oldestLogOp := uint64(0); oldestLogOp <= 10; _, oldestLogOp = d.getFeedStatuses() {
		load.waitForProgress() // Until only the release's archive has the first events.
	}
	for _, id := range d.cluster.GetNodeIDs() {
		d.terminateNode(id)
		appendWithBothVersions("without " + id.String())
		uninstallRelease(t, d.machines[id].directory)
		d.startNode(id)
		d.waitUntilHealthy()
		appendWithBothVersions("with " + id.String())
	}
	d.waitForRulesVersion(wire.LatestRulesVersion)
	appendWithBothVersions("with the new rules")
	load.stopClients()

	entries := d.readEventLog(logclient.Offset{})
	load.requireWholeLog(entries)
	expectedOutput := d.runCommand(0, "tail")
	if lineCount := strings.Count(expectedOutput, "\n"); lineCount != len(entries) {
		t.Fatalf("the release's tail prints %d events, expected %d", lineCount, len(entries))
	}
	waitUntil(t, func() error {
		if output := readFollowerOutput(); output != expectedOutput {
			return fmt.Errorf("the follower's %d bytes differ from the expected %d; they end with %s", len(output),
				len(expectedOutput), output[max(len(output)-500, 0):])
		}
		return nil
	})
	uninstallRelease(t, d.directory)
	d.waitUntilHealthy()
	requireSameOutput(t, d.runCommand(0, "tail"), expectedOutput)
	d.compareStateHashes()
}

// The log has rules version 4, because replica 2 still runs 0.5.
func TestRollingUpgradeFinishesThatFromTheFifthRelease(t *testing.T) {
	t.Parallel()
	requireReleaseBuild(t, sixthReleaseCommit)
	d := deployReleasedCluster(t, fifthReleaseCommit, 3, 0)
	u, ids := rollingUpgrade{d, d.startLoad(), d.startHTTPLoad()}, d.cluster.GetNodeIDs()
	for _, id := range ids[:2] {
		u.restartNode(id, func(t *testing.T, directory string) {
			uninstallRelease(t, directory)
			installSixthRelease(t, directory)
		})
	}
	d.waitForRulesVersion(wire.RulesVersion4)
	uninstallRelease(t, d.directory)
	d.waitForStatusText(exitCodeDegraded, "replica-2 runs packlog 0.5")
	for _, id := range slices.Backward(ids) { // The replica of 0.5 is first.
		u.restartNode(id, uninstallRelease)
	}
	d.waitForRulesVersion(wire.LatestRulesVersion)
	d.compareStateHashes()
	u.httpLoad.stopAndVerify()
	u.load.stopAndVerify()
}
