package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestArchiveOmitsAForkThatItsSiblingHasReplaced(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(store))
	ids, firstOffset := d.getReplicaIDs(), d.appendTextEvent("first")
	forkFromDisk := func(directory string, flags ...string) {
		d.waitUntilCommitsAreArchived()
		for _, id := range ids {
			d.loseMachine(id)
		}
		d.replaceDataDirectory(ids[0], directory)
		d.forceQuorumWithFlags(ids, flags...)
		d.waitUntilHealthy()
	}
	copyDisk := func() string {
		d.waitUntilCommitsAreArchived()
		d.terminateNode(ids[0])
		defer d.waitUntilHealthy()
		defer d.startNode(ids[0])
		return d.copyDataDirectory(ids[0])
	}
	earlierDisk := copyDisk()
	d.appendTextEvent("only the later fork has this")
	laterDisk := copyDisk()
	forkFromDisk(earlierDisk)
	abandonedOffset := d.appendTextEvent("abandoned")
	forkFromDisk(laterDisk, "--abandon-inherited-log")
	lastOffset := d.appendTextEvent("last")
	expected := d.runCommand(0, "tail")
	d.terminateEveryNode()

	requireSameOutput(t, d.runCommand(0, "tail", "--archive", store, "--expect-through", lastOffset), expected)
	output := d.runCommand(0, "tail", "--archive", store, "--from", firstOffset, expectAnyOpFlag)
	requireText(t, output, "only the later fork has this")
	requireText(t, output, "continues with --from "+lastOffset[:8])
	requireText(t, d.runCommand(0, "tail", "--archive", store, "--from", abandonedOffset, expectAnyOpFlag),
		`"abandoned"`)
}

// The store has the files that a refill leaves if the retention of the fork overtakes it.
func TestArchiveSkipsParentFilesBeforeThePruneOfTheFork(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	store := objectstore.Open(directory)
	d, _ := deployRecycledEventLog(t, getArchiveStoresSetting(directory))
	d.appendBeyondRetention(true)
	d.waitUntilCommitsAreArchived()
	checkpoints, err := storage.ListArchivedCheckpoints(store)
	require.NoError(t, err)
	prunedOp := checkpoints[len(checkpoints)-1].Op
	d.appendTextEvent("inherited")
	d.forkEventLog()
	lastOffset := d.appendTextEvent("last")
	expected := d.runCommand(0, "tail", "--from", fmt.Sprintf("%.8s-%d-0", checkpoints[0].HistoryID, prunedOp+1))
	marker := storage.StartMarker{HistoryID: d.getStatus().Replicas[0].Status.Replica.HistoryID, Op: prunedOp}
	d.terminateEveryNode()
	require.NoError(t, marker.CreateFile(store))
	paths, err := filepath.Glob(filepath.Join(directory, firstFilePattern))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	requireSameOutput(t, d.runCommand(0, "tail", fromOldestFlag, "--archive", directory, "--expect-through",
		lastOffset), expected)
}
