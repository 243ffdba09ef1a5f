package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const firstFileText, laterFileText = "first-file", "later-file"

// deployEventLogWithLostFiles returns an event log without an archive. Replicas 0 and 1 have lost the log file with
// firstFileText, and replica 2 that with laterFileText. restoreFile returns the file of replica 0.
func deployEventLogWithLostFiles(t *testing.T) (d *deployment, restoreFile func()) {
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
	for index, text := range []string{firstFileText, firstFileText, laterFileText} {
		id, movedPath := config.NewReplicaID(index), filepath.Join(t.TempDir(), "log")
		d.terminateNode(id)
		path, _ := d.waitForLoggedText(id, text)
		require.NoError(t, os.Rename(path, movedPath))
		if index == 0 {
			restoreFile = func() { require.NoError(t, os.Rename(movedPath, path)) }
		}
		d.startAndWaitUntilVerified(id)
	}
	return d, restoreFile
}

func TestReadFromOldestFailsUntilALostLogFileIsBack(t *testing.T) {
	t.Parallel()
	d, restoreFile := deployEventLogWithLostFiles(t)
	requireText(t, d.runCommand(2, "tail"), "not retained")
	id := config.NewReplicaID(0)
	d.terminateNode(id)
	restoreFile()
	d.startAndWaitUntilVerified(id)
	d.waitForStatusText(2, "Only replica-0 has the retained log from op 1 on")
	output := d.runCommand(0, "tail")
	requireText(t, output, firstFileText)
	requireText(t, output, laterFileText)
}

func TestEventsOfLostLogFilesStayGivenUpAfterARestart(t *testing.T) {
	t.Parallel()
	d, _ := deployEventLogWithLostFiles(t)
	d.giveUpEarlierEvents()
	for _, id := range d.cluster.GetNodeIDs() {
		d.terminateNode(id)
		d.startAndWaitUntilVerified(id)
	}
	d.appendTextEvent("newest")
	requireText(t, d.runCommand(0, "tail"), "newest")
}

// Each op is on at least one disk, but a replica neither serves nor fetches the ops before a gap in its log.
func TestKnownBugLostLogFileIsNotFetchedFromAPeer(t *testing.T) {
	t.Parallel()
	d, _ := deployEventLogWithLostFiles(t)
	var violation error
	if output, exitCode := runPacklog(t, d.directory, "tail", "--timeout", "2s"); exitCode != 0 {
		requireText(t, output, "not retained")
		violation = fmt.Errorf("tail exits with %d: %s", exitCode, output)
	}
	knownbug.ExpectFailure(t, violation)
}
