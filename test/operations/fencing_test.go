package operations_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// copyDataDirectory returns a copy of the data directory of a stopped replica.
func (d *deployment) copyDataDirectory(id config.NodeID) string {
	directory := filepath.Join(d.t.TempDir(), "copy")
	require.NoError(d.t, os.CopyFS(directory, os.DirFS(d.getDataDirectory(id))))
	return directory
}

// snapshotMachine copies the data directory and the watermark of a stopped replica, as a snapshot with memory does.
func (d *deployment) snapshotMachine(id config.NodeID) (restoreMachine func()) {
	path := storage.GetWatermarkPath(storage.DefaultWatermarkDirectory, d.cluster.ClusterID, id.Index)
	watermark, err := os.ReadFile(path)
	require.NoError(d.t, err)
	directory := d.copyDataDirectory(id)
	return func() {
		d.replaceDataDirectory(id, directory)
		require.NoError(d.t, os.WriteFile(path, watermark, 0o600))
	}
}

// recreateContainer stops a replica gracefully and deletes its watermark.
func (d *deployment) recreateContainer(id config.NodeID) {
	d.terminateNode(id)
	require.NoError(d.t, server.DeleteWatermark(d.cluster, id.Index))
}

func (d *deployment) waitForLogText(id config.NodeID, expected string) {
	d.t.Helper()
	waitUntil(d.t, func() error {
		if !strings.Contains(d.machines[id].readLog(), expected) {
			return fmt.Errorf("the log of %s lacks %q", id, expected)
		}
		return nil
	})
}

// replacePausedReplica pauses a replica, starts it empty at a new address, and returns its old machine.
func (d *deployment) replacePausedReplica(id config.NodeID) *machine {
	oldMachine := d.machines[id]
	require.NoError(d.t, oldMachine.process.Process.Signal(syscall.SIGSTOP))
	require.NoError(d.t, server.DeleteWatermark(d.cluster, id.Index))
	d.changeHost(id)
	d.provisionMachine(id)
	d.copyFiles(d.cluster.GetNodeIDs()...)
	d.startNode(id)
	d.waitUntilHealthy()
	return oldMachine
}

func TestBareMajorityServesBesideAResumedOldProcess(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	ids := d.waitForPrimary()
	oldMachine := d.replacePausedReplica(ids[0])
	d.killNode(ids[1])
	require.NoError(t, oldMachine.process.Process.Signal(syscall.SIGCONT))
	for range 20 {
		load.waitForProgress()
	}
	load.stopAndVerify()
	if count := d.getStatus().Replicas[ids[0].Index].Status.Replica.SupersededCount; count != 0 {
		t.Fatalf("the old process has superseded its replacement %d times", count)
	}
}

func TestResumedOldProcessOfAMovedReplicaDoesNotVote(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	ids := d.waitForPrimary()
	moved, current, lagging := ids[0], ids[1], ids[2]
	oldConfig, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	oldMachine := d.replacePausedReplica(moved)

	// From here on, only the replacement and current have the acknowledged requests.
	d.killNode(lagging)
	load.waitForProgress()
	d.killNode(current)
	d.killNode(moved)
	d.machines[moved] = oldMachine
	require.NoError(t, os.WriteFile(d.getConfigPath(), oldConfig, 0o600))
	d.loadCluster()
	d.copyFiles(d.cluster.GetNodeIDs()...)
	require.NoError(t, oldMachine.process.Process.Signal(syscall.SIGCONT))
	d.startNode(lagging)
	d.waitForLogText(moved, "this process no longer votes")
	d.waitForStatusText(exitCodeUnavailable, fmt.Sprintf("%s cannot be verified without %s", moved, current))

	d.startNode(current)
	d.waitUntilHealthy()
	load.stopAndVerify()
}

func TestReplicaWithAConflictingCommittedLogStops(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	load := d.startLoad()
	ids := d.waitForPrimary()
	survivor, rolledBack, lagging := ids[0], ids[1], ids[2]
	d.killNode(rolledBack)
	restoreMachine := d.snapshotMachine(rolledBack)
	d.startNode(rolledBack)
	d.waitUntilHealthy()
	d.killNode(lagging)
	load.stopAndVerify()
	d.killNode(survivor)
	d.killNode(rolledBack)

	// An old disk reaches its watermark, so the cluster loses requests that survivor has committed.
	restoreMachine()
	d.startNode(rolledBack)
	d.startNode(lagging)
	d.waitForPrimary()
	d.runCommand(0, "sale", "pause", "--show", strconv.Itoa(loadShow))

	for range 2 {
		output, exitCode := runPacklog(t, d.machines[survivor].directory, getNodeArguments(survivor)...)
		requireText(t, output, "conflicts with the log that replica")
		if exitCode != 1 {
			t.Fatalf("the exit code is %d, expected 1", exitCode)
		}
	}
	d.waitForStatusText(exitCodeDegraded, survivor.String()+" gives no status")
	d.replaceDataDirectory(survivor, t.TempDir())
	d.startNode(survivor)
	d.waitUntilHealthy()
	d.compareStateHashes()
}

func TestBareMajorityResumesAfterEachContainerIsRecreated(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{3, 5} {
		t.Run(strconv.Itoa(replicaCount), func(t *testing.T) {
			d := deployCluster(t, replicaCount, 1)
			load := d.startLoad()
			ids := d.waitForPrimary()
			for _, id := range ids[replicaCount/2+1:] {
				d.powerOffMachine(id)
			}
			for _, id := range ids[:replicaCount/2+1] {
				d.recreateContainer(id)
				d.startNode(id)
				d.waitForPrimary()
				load.waitForProgress()
			}
			load.stopAndVerify()
		})
	}
}

func TestOldCopyOfASealedDirectoryDoesNotVote(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	ids := d.waitForPrimary()
	witness, sealed, lagging := ids[0], ids[1], ids[2]
	d.killNode(lagging)
	d.recreateContainer(sealed)
	firstCopy, secondCopy := d.copyDataDirectory(sealed), d.copyDataDirectory(sealed)
	d.startNode(sealed)
	d.waitForPrimary()
	load.waitForProgress()

	d.powerOffMachine(sealed)
	d.replaceDataDirectory(sealed, firstCopy)
	d.startNode(sealed)
	d.waitForStatusText(exitCodeUnavailable, fmt.Sprintf("%s is not ready: the disk is unverified", sealed))

	d.killNode(witness)
	d.powerOffMachine(sealed)
	d.replaceDataDirectory(sealed, secondCopy)
	d.startNode(sealed)
	d.startNode(lagging)
	d.waitForStatusText(exitCodeUnavailable, fmt.Sprintf("waits for its witnesses, replicas [%d]", witness.Index))
	requireText(t, d.runCommand(exitCodeUnavailable, "status", "--wait", "1s"), "No majority")

	d.startNode(witness)
	d.waitUntilHealthy()
	load.stopAndVerify()
}

func TestAnyMajorityResumesAfterStopsInTurnThatKeepTheWatermark(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "replica.keep_watermark_at_stop=true")
	d.createSeats()
	ids := d.cluster.GetNodeIDs()
	for _, id := range ids {
		d.terminateNode(id)
	}
	d.startNode(ids[0])
	d.startNode(ids[1])
	// A command fails at once if no node listens yet. Its own timeout bounds the resumption.
	waitUntil(t, func() error {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", d.cluster.Replicas[0].ClientAddress)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	d.holdSeat(1)
}
