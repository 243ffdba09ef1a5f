package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// restartWithEmptyDisk does not wait for a healthy status.
func (d *deployment) restartWithEmptyDisk(id config.NodeID, otherDirectories ...string) {
	d.terminateNode(id)
	for _, directory := range append(otherDirectories, d.getDataDirectory(id)) {
		require.NoError(d.t, os.RemoveAll(directory))
	}
	d.startAndWaitUntilVerified(id)
}

func (d *deployment) startAndWaitUntilVerified(id config.NodeID) {
	d.startNode(id)
	waitUntil(d.t, func() error {
		status := d.getStatus()
		if node := status.Replicas[id.Index].Status; node == nil || !node.Replica.IsVerified {
			return fmt.Errorf("%s is not verified: %q", id, status.Problems)
		}
		return nil
	})
}

// missingOpsText is part of the problem that status reports for required ops that no replica has.
const missingOpsText = "packlog archive --help"

// giveUpEarlierEvents requires that reads from oldest fail, and then applies the remedy of the message.
func (d *deployment) giveUpEarlierEvents() {
	requireText(d.t, d.runCommand(2, "tail"), "not retained")
	d.waitForStatusText(2, missingOpsText)
	missing := requireSubmatch(d.t, d.runCommand(2, "archive", "status"), `Missing ops: (1-\d+)`)
	requireText(d.t, d.runCommand(1, "archive", "accept-loss", missing+"0"), "are not missing")
	d.runCommand(0, "archive", "accept-loss", missing)
}

func TestReadFromOldestFailsUntilALostEarlierArchiveIsGivenUp(t *testing.T) {
	t.Parallel()
	first, second := filepath.Join(t.TempDir(), "archive"), t.TempDir()
	backupPath := filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+first)
	d.appendTextEvent("earlier")
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	d = startRestoredEventLog(t, first, backupPath) // No log has the event now.
	laterOffset := d.appendTextEvent("later")
	hideFirstFiles(t, filepath.Join(first, "replica-*"))
	d.setArchiveDirectory(second)
	for _, id := range d.cluster.GetNodeIDs() { // A new machine has no mount of the earlier archive.
		d.restartWithEmptyDisk(id, filepath.Join(first, id.String()))
	}
	laterLine := d.runCommand(0, "tail", "--from", laterOffset)
	d.waitForStatusText(2, "packlog archive remove")
	d.runCommand(1, "tail", fromOldestFlag, "--timeout", "2s")
	d.removeArchiveWithItsOps(first)
	d.giveUpEarlierEvents()
	for _, id := range d.cluster.GetNodeIDs() {
		d.restartWithEmptyDisk(id)
	}
	d.waitUntilHealthy()
	requireSameOutput(t, d.runCommand(0, "tail", fromOldestFlag), laterLine)
}

// upgradeWithoutFirstEvent returns an upgraded event log. Its event "earlier" was moved to another directory while
// it ran release 0.3, so its archive equals a pruned one.
func upgradeWithoutFirstEvent(t *testing.T) (d *deployment, laterLine string) {
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	d = deployReleasedCluster(t, thirdReleaseCommit, 3, 0, eventLogFlag, "archive_directory="+archive)
	earlierOffset := d.appendTextEvent("earlier")
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	d = restoreEventLogWithRelease(t, archive, backupPath)
	laterLine = d.runCommand(0, "tail", "--from", d.appendTextEvent("later"))
	for _, path := range findHistoryFiles(t, archive, earlierOffset, "") {
		require.NoError(t, os.Rename(path, filepath.Join(filepath.Dir(backupPath), filepath.Base(path))))
	}
	d.terminateEveryNode()
	d.upgradeStoppedCluster()
	d.waitForPrimary()
	return d, laterLine
}

// Version 0.3 records neither a change of archive_directory nor a prune.
func TestUpgradedEventLogAsksOnceAboutItsMissingFirstEvents(t *testing.T) {
	t.Parallel()
	d, laterLine := upgradeWithoutFirstEvent(t)
	d.giveUpEarlierEvents()
	d.waitUntilHealthy()
	requireSameOutput(t, d.runCommand(0, "tail", fromOldestFlag), laterLine)
	d.terminateEveryNode()
	d.startWithArchiveDirectory(d.cluster.ArchiveDirectory)
	requireSameOutput(t, d.runCommand(0, "tail", fromOldestFlag), laterLine)
}
