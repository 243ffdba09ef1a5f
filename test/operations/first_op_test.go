package operations_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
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

// giveUpEarlierEvents requires that reads from oldest fail, and then applies the remedy of the message.
func (d *deployment) giveUpEarlierEvents() {
	d.waitForStatusText(2, storage.FirstOpMarkerName)
	requireText(d.t, d.runCommand(1, "tail", "--timeout", "2s"), storage.FirstOpMarkerName)
	for _, id := range d.cluster.GetNodeIDs() {
		require.NoError(d.t, os.WriteFile(filepath.Join(d.getDataDirectory(id), storage.FirstOpMarkerName), nil, 0o600))
	}
	d.waitUntilHealthy()
}

func TestReadFromOldestFailsWithoutAnEarlierArchiveThatNoReplicaKnows(t *testing.T) {
	t.Parallel()
	first, second := filepath.Join(t.TempDir(), "archive"), t.TempDir()
	backupPath := filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+first)
	d.appendTextEvent("earlier")
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	d = startRestoredEventLog(t, first, backupPath) // No log has the event now.
	laterOffset := d.appendTextEvent("later")
	d.setArchiveDirectory(second)
	for _, id := range d.cluster.GetNodeIDs() { // A new machine has no mount of the earlier archive.
		d.restartWithEmptyDisk(id, filepath.Join(first, id.String()))
	}
	laterLine := d.runCommand(0, "tail", "--from", laterOffset)
	d.giveUpEarlierEvents()
	requireSameOutput(t, d.runCommand(0, "tail"), laterLine)

	id := config.NewReplicaID(0)
	d.restartWithEmptyDisk(id)
	waitUntil(t, func() error { // The peers have confirmed the first op.
		_, err := os.Stat(filepath.Join(d.getDataDirectory(id), storage.FirstOpMarkerName))
		return err
	})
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

func TestUpgradedEventLogServesTheRestOfAPrunedArchive(t *testing.T) {
	t.Parallel()
	d, laterLine := upgradeWithoutFirstEvent(t)
	d.waitUntilHealthy()
	requireSameOutput(t, d.runCommand(0, "tail"), laterLine)
	d.terminateEveryNode()
	d.startWithArchiveDirectory(d.cluster.ArchiveDirectory)
	requireSameOutput(t, d.runCommand(0, "tail"), laterLine)
}

// Release 0.3 records neither a change of archive_directory nor a prune.
func TestKnownBugFeedOmitsAnArchiveThatOnlyAnEarlierReleaseUsed(t *testing.T) {
	t.Parallel()
	d, laterLine := upgradeWithoutFirstEvent(t)
	d.waitUntilHealthy()
	var violation error
	if output, exitCode := runPacklog(t, d.directory, "tail"); exitCode == 0 && output == laterLine {
		violation = errors.New(`tail exits with 0 without the event "earlier"`)
	}
	knownbug.ExpectFailure(t, violation)
}
