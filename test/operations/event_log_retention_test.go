package operations_test

import (
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

func TestEventLogWithoutAnArchiveKeepsEveryEventThroughReplacedDisks(t *testing.T) {
	t.Parallel()
	const minEventCount = 40_000 // More than one segment.
	d := deployCluster(t, 3, 0, eventLogFlag, "retention_bytes=1MiB")
	load := d.startAppendLoad()
	for load.getEventCount() < minEventCount {
		load.waitForProgress()
	}
	load.stopClients()
	for _, id := range d.cluster.GetNodeIDs() {
		d.terminateNode(id)
		require.NoError(t, os.RemoveAll(d.getDataDirectory(id)))
		d.startNode(id)
		d.waitUntilHealthy()
	}
	load.requireWholeLog(d.readEventLog(logclient.Offset{}))
}

func TestEventLogDeletesUnarchivedEventsIfTheOperatorChoosesThat(t *testing.T) {
	t.Parallel()
	const maxEventCount = 1_000_000
	d := deployCluster(t, 3, 0, eventLogFlag, "retention_bytes=1MiB", "delete_unarchived_events=true")
	load := d.startAppendLoad()
	for oldestLogOp := uint64(0); oldestLogOp <= 1; _, oldestLogOp = d.getFeedStatuses() {
		if load.waitForProgress(); load.getEventCount() > maxEventCount {
			t.Fatalf("the log starts at op 1 after %d events", maxEventCount)
		}
	}
	load.stopClients()
}
