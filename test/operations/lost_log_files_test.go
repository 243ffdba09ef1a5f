package operations_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const firstFileText, laterFileText = "first-file", "later-file"

// deployEventLogWithLostFiles returns an event log without an archive. Each replica has lost the log file with its
// element of lostTexts. restoreFile returns the file of replica 0.
func deployEventLogWithLostFiles(t *testing.T, lostTexts ...string) (d *deployment, restoreFile func()) {
	const minEventCount = 40_000 // More than one segment.
	d = deployCluster(t, 3, 0, eventLogFlag, "retention_bytes=1MiB")
	d.appendTextEvent(firstFileText)
	load := d.startAppendLoad()
	fillSegment := func() {
		for endCount := load.getEventCount() + minEventCount; load.getEventCount() < endCount; {
			load.waitForProgress()
		}
	}
	fillSegment()
	d.appendTextEvent(laterFileText)
	fillSegment()
	load.stopClients()
	d.compareStateHashes() // It writes a checkpoint.
	d.terminateEveryNode()
	for index, text := range lostTexts {
		id, movedPath := config.NewReplicaID(index), filepath.Join(t.TempDir(), "log")
		path, _ := d.waitForLoggedText(id, text)
		require.NoError(t, os.Rename(path, movedPath))
		if index == 0 {
			restoreFile = func() { require.NoError(t, os.Rename(movedPath, path)) }
		}
	}
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.waitForReplicaStatuses(func(status *replica.Status) bool { return status.State == "normal" })
	d.appendTextEvent("after the loss")
	return d, restoreFile
}

func TestReadFromOldestFailsUntilALostLogFileIsBack(t *testing.T) {
	t.Parallel()
	d, restoreFile := deployEventLogWithLostFiles(t, firstFileText, firstFileText, firstFileText)
	requireText(t, d.runCommand(2, "tail"), "not retained")
	id := config.NewReplicaID(0)
	d.terminateNode(id)
	restoreFile()
	d.startAndWaitUntilVerified(id)
	d.waitForWholeLogs()
	output := d.runCommand(0, "tail")
	requireText(t, output, firstFileText)
	requireText(t, output, laterFileText)
}

func TestEventsOfLostLogFilesStayGivenUpAfterARestart(t *testing.T) {
	t.Parallel()
	d, _ := deployEventLogWithLostFiles(t, firstFileText, firstFileText, firstFileText)
	d.giveUpEarlierEvents()
	for _, id := range d.cluster.GetNodeIDs() {
		d.terminateNode(id)
		d.startAndWaitUntilVerified(id)
	}
	d.appendTextEvent("newest")
	requireText(t, d.runCommand(0, "tail", fromOldestFlag), "newest")
}

func (d *deployment) waitForWholeLogs() {
	d.waitForReplicaStatuses(func(status *replica.Status) bool { return status.OldestOp == 1 })
	d.waitUntilHealthy()
}

// Each op is on at least one disk, but no disk has all.
func TestLostLogFilesAreFetchedFromPeers(t *testing.T) {
	t.Parallel()
	d, _ := deployEventLogWithLostFiles(t, firstFileText, firstFileText, laterFileText)
	d.waitForWholeLogs()
	output := d.runCommand(0, "tail")
	requireText(t, output, firstFileText)
	requireText(t, output, laterFileText)
	d.terminateEveryNode()
	for _, id := range d.cluster.GetNodeIDs() {
		d.runCommand(0, "verify", d.getDataDirectory(id))
	}
}

// Version 0.5 restarts its log at the checkpoint if the file with that op is lost, as after a state transfer.
func TestUpgradeFillsTheGapThatTheFifthReleaseHasLeftInALog(t *testing.T) {
	t.Parallel()
	d := deployReleasedCluster(t, fifthReleaseCommit, 3, 0, eventLogFlag, "retention_bytes=1MiB")
	d.appendBeyondRetention(false)
	d.appendTextEvent(laterFileText)
	d.compareStateHashes() // It writes a checkpoint.
	damagedID := config.NewReplicaID(0)
	d.waitForReplicaStatuses(func(status *replica.Status) bool { return status.CheckpointOp+2 >= status.CommitOp })
	d.terminateNode(damagedID)
	path, _ := d.waitForLoggedText(damagedID, laterFileText)
	require.NoError(t, os.Remove(path))
	d.startAndWaitUntilVerified(damagedID)
	d.waitForStatusText(2, "lacks unarchived events")
	d.terminateEveryNode()
	d.upgradeStoppedCluster()
	d.waitForWholeLogs()
	d.terminateEveryNode()
	d.runCommand(0, "verify", d.getDataDirectory(damagedID))
}
