package operations_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// hideDirectory moves the directory at path away, which it first creates if necessary.
func hideDirectory(t *testing.T, path string) (restoreDirectory func()) {
	require.NoError(t, os.MkdirAll(path, 0o700))
	require.NoError(t, os.Rename(path, path+"-hidden"))
	return func() {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(path+"-hidden", path))
	}
}

// loseOps makes a majority serve without the last committed ops of survivor, which disconnect must separate from its
// peers. from is the offset before those changes, and lossTime the time after the last of them.
func (d *deployment) loseOps(
	disconnect func(survivor config.NodeID),
) (survivor config.NodeID, from client.Offset, lossTime time.Time) {
	_, from = d.receiveToEnd(client.SubscribeConfig{})
	ids := d.waitForPrimary()
	survivor, rolledBack, lagging := ids[0], ids[1], ids[2]
	d.killNode(rolledBack)
	restoreMachine := d.snapshotMachine(rolledBack)
	d.startNode(rolledBack)
	d.waitUntilHealthy()
	d.killNode(lagging)
	d.startLoad().stopAndVerify()
	d.killNode(rolledBack)
	disconnect(survivor)
	lossTime = time.Now()

	restoreMachine()
	d.startNode(rolledBack)
	d.startNode(lagging)
	d.waitForPrimary()
	return survivor, from, lossTime
}

// recyclePeerLogs runs requests until no peer of survivor has the op after lostOp.
func (d *deployment) recyclePeerLogs(survivor config.NodeID, lostOp uint64) {
	d.newSeatCycler().cycleUntil(func() bool { return d.havePeersRecycled(survivor, lostOp+1) })
}

func (d *deployment) havePeersRecycled(id config.NodeID, op uint64) bool {
	return !slices.ContainsFunc(d.getStatus().Replicas, func(report admin.NodeReport) bool {
		return report.Node != id && (report.Status == nil || report.Status.Replica.OldestOp <= op)
	})
}

// stopWithLostOps is loseOps with a survivor that is stopped, and whose log is too old to compare.
func (d *deployment) stopWithLostOps() (survivor config.NodeID, from client.Offset, lossTime time.Time) {
	var lostOp uint64
	survivor, from, lossTime = d.loseOps(func(survivor config.NodeID) {
		lostOp = d.getStatus().Replicas[survivor.Index].Status.Replica.HeadOp
		d.terminateNode(survivor) // It stores its recording, and completes its archive.
	})
	// The peers keep the view starts that an absent replica needs, so it runs with another disk meanwhile.
	divergedDisk := d.copyDataDirectory(survivor)
	d.loseMachine(survivor)
	restoreStore := hideDirectory(d.t, d.getMachineStore(survivor))
	d.startAndWaitUntilVerified(survivor)
	d.recyclePeerLogs(survivor, lostOp)
	for range wire.MaxViewStartCount + 5 {
		d.runCommand(0, "transfer-primary")
	}
	d.powerOffMachine(survivor)
	d.replaceDataDirectory(survivor, divergedDisk)
	restoreStore()
	return survivor, from, lossTime
}

// rejoinWithLostOps is stopWithLostOps, after which that replica serves again.
func (d *deployment) rejoinWithLostOps() (survivor config.NodeID, from client.Offset, lossTime time.Time) {
	survivor, from, lossTime = d.stopWithLostOps()
	d.startAndWaitUntilVerified(survivor)
	d.waitForLogText(survivor, "too old to compare")
	d.waitUntilCommitsAreExecuted()
	return survivor, from, lossTime
}

func (d *deployment) requireNoLostChange(id config.NodeID, from client.Offset, lossTime time.Time) (isComplete bool) {
	isComplete, violation := d.findLostChange(id, from, lossTime)
	require.NoError(d.t, violation)
	return isComplete
}

// findLostChange reads from the replica id alone, and reports whether that has reached the end of the feed.
func (d *deployment) findLostChange(
	id config.NodeID, from client.Offset, lossTime time.Time,
) (isComplete bool, violation error) {
	return d.findChangeBefore(lossTime, client.SubscribeConfig{
		AdminAddresses: []string{d.cluster.Replicas[id.Index].AdminAddress},
		From:           from, StopsAtEnd: true, AllowsStaleEnd: true,
	})
}

// findChangeBefore is findLostChange for any subscription that stops at the end.
func (d *deployment) findChangeBefore(
	lossTime time.Time, options client.SubscribeConfig,
) (isComplete bool, violation error) {
	subscription := d.subscribe(options)
	defer subscription.Close()
	for {
		batch, err := subscription.Receive(d.t.Context())
		if errors.Is(err, io.EOF) || errors.Is(err, client.ErrOffsetNotRetained) {
			return errors.Is(err, io.EOF), nil
		}
		require.NoError(d.t, err)
		for _, change := range batch.Changes {
			if change.Timestamp < lossTime.UnixNano() {
				return false, fmt.Errorf("a replica serves the lost change at %s", change.Offset)
			}
		}
	}
}

func TestDivergedReplicaThatIsTooOldToCompareServesNoLostChange(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "retention_bytes=1MiB")
	survivor, from, lossTime := d.rejoinWithLostOps()
	d.requireNoLostChange(survivor, from, lossTime)
	d.terminateNode(survivor)
	d.startAndWaitUntilVerified(survivor)
	d.requireNoLostChange(survivor, from, lossTime)
}

func TestDivergedReplicaThatIsTooOldToCompareReplacesItsArchivedOps(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "retention_bytes=1MiB", "archive_directory="+machineStore)
	survivor, from, lossTime := d.rejoinWithLostOps()
	waitUntil(t, func() error {
		if isComplete := d.requireNoLostChange(survivor, from, lossTime); !isComplete {
			return errors.New("the store is not refilled")
		}
		return nil
	})
	d.terminateNode(survivor) // A running uploader compares its store with the log only every few minutes.
	d.startAndWaitUntilVerified(survivor)
	waitUntil(t, func() error {
		output, exitCode := runPacklog(t, d.directory, "verify", d.getMachineStore(survivor), expectAnyOpFlag)
		if exitCode != 0 {
			return errors.New(output)
		}
		return nil
	})
}

func TestKnownBugDivergedReplicaServesLostChangesUntilItReachesAPeer(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "retention_bytes=1MiB")
	survivor, from, lossTime := d.stopWithLostOps()
	for index := range d.cluster.Replicas {
		if peer := survivor; index != survivor.Index {
			peer.Index = index
			d.killNode(peer)
		}
	}
	d.startNode(survivor)
	waitUntil(t, func() error {
		if output, _ := runPacklog(t, d.directory, "tail", "--allow-stale", "--from", from.String()); !strings.Contains(
			output, `"offset"`) {
			return errors.New(output)
		}
		return nil
	})
	_, violation := d.findLostChange(survivor, from, lossTime)
	knownbug.ExpectFailure(t, violation)
}

// The consumer also reaches the serving replicas, which have recycled its offset.
func TestKnownBugDivergedReplicaThatIsCutOffServesLostChangesBesideAMajority(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 0, "retention_bytes=1MiB")
	firewalls := d.installFirewalls(time.Hour)
	d.startAllNodes()
	survivor, from, lossTime := d.loseOps(func(survivor config.NodeID) {
		for id, nodeFirewalls := range firewalls {
			for index, f := range nodeFirewalls {
				f.isBlocked.Store(id == survivor || index == survivor.Index)
			}
		}
	})
	d.recyclePeerLogs(survivor, d.getStatus().Replicas[survivor.Index].Status.Replica.HeadOp)
	_, violation := d.findChangeBefore(lossTime, client.SubscribeConfig{From: from, StopsAtEnd: true})
	knownbug.ExpectFailure(t, violation)
}
