package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

// The survivor's recording is ahead of its log, as after a stop with pending writes or the loss of the log's end.
func TestFeedOfAForkHasNoLostEvent(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	ids := d.waitForPrimary()
	survivor := ids[1]
	d.runAppend(0, "kept\n")
	d.readEventLog(logclient.Offset{}) // It starts the recording.
	d.waitUntilCommitsAreExecuted()
	d.terminateNode(survivor)
	earlierCopy := d.copyDataDirectory(survivor)
	d.startNode(survivor)
	d.waitUntilHealthy()
	d.readEventLog(logclient.Offset{})
	for index := range 10 {
		d.runAppend(0, fmt.Sprintln("lost", index))
	}
	d.waitUntilCommitsAreExecuted()
	d.terminateNode(survivor)
	recordedPaths, err := filepath.Glob(filepath.Join(d.getDataDirectory(survivor), "changes-*"))
	require.NoError(t, err)
	if len(recordedPaths) == 0 {
		t.Fatal("the survivor has recorded no changes")
	}
	for _, path := range recordedPaths {
		require.NoError(t, os.Rename(path, filepath.Join(earlierCopy, filepath.Base(path))))
	}
	d.replaceDataDirectory(survivor, earlierCopy)
	for _, id := range slices.Delete(slices.Clone(ids), 1, 2) {
		d.powerOffMachine(id)
		d.replaceDataDirectory(id, t.TempDir())
	}
	d.forceQuorum(survivor, ids[0])
	expected := []string{"kept"}
	for index := range 20 {
		expected = append(expected, fmt.Sprint("new ", index))
		d.runAppend(0, expected[index+1]+"\n")
	}
	d.killNode(ids[0]) // Only the survivor serves the feed.
	subscription, err := d.subscribeToEvents(logclient.SubscribeConfig{StopsAtEnd: true, AllowsStaleEnd: true})
	require.NoError(t, err)
	var actual []string
	for _, entry := range receiveEntries(t, subscription, len(expected)) {
		actual = append(actual, string(entry.Event[:slices.Index(entry.Event[:], 0)]))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the feed has the events %q, expected %q", actual, expected)
	}
}

// waitUntilCommitsAreExecuted waits until every replica has executed the ops that are committed now.
func (d *deployment) waitUntilCommitsAreExecuted() {
	var commitOp uint64
	for _, report := range d.getStatus().Replicas {
		commitOp = max(commitOp, report.Status.Replica.CommitOp)
	}
	d.waitForReplicaStatuses(func(status *replica.Status) bool { return status.AppliedOp >= commitOp })
}
