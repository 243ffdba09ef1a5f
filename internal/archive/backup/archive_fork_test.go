package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

const lastCommonOp = 40

// addAbandonedBranch adds a directory with opCount other ops after lastCommonOp. It is listed first.
func addAbandonedBranch(t *testing.T, options RestoreOptions, opCount int) (directory string) {
	directory = filepath.Join(options.ArchiveDirectories[0], "diverged")
	replica := replaytest.NewReplica(t, 1, storage.Options{
		Archives: storetest.NewStores(vfs.NewArchiveFileSystem(directory)),
	})
	executePrepares(t, replica, lastCommonOp)
	replica.HasOnlyLookups = true
	executePrepares(t, replica, opCount)
	replica.Source.Storage.Log.MarkCommitted(replica.State.Head.GetPosition())
	replica.Source.Storage.Log.FlushArchive()
	return directory
}

func TestOpsOfTwoBranchesAreRefused(t *testing.T) {
	options := createRestoreOptions(t)
	directory := addAbandonedBranch(t, options, 10)
	for _, stopPoint := range []StopPoint{
		{LastOp: lastCommonOp + 1}, {LastOp: lastCommonOp + 10}, {LastTime: time.Unix(lastCommonOp+5, 0)},
	} {
		options.StopPoint = stopPoint
		_, err := restoreNewCluster(t, options)
		require.ErrorText(t, err, "abandoned branch")
	}
	ops, err := readChangedOps(t, options, 0)
	require.ErrorText(t, err, "abandoned branch")
	if len(ops) != lastCommonOp {
		t.Errorf("the changes have %d ops, expected the %d common ones", len(ops), lastCommonOp)
	}
	options.StopPoint = StopPoint{LastOp: lastCommonOp}
	requireRestoredOp(t, options, options.LastOp)

	require.NoError(t, os.RemoveAll(directory))
	options.LastOp = lastCommonOp + 10
	requireRestoredOp(t, options, options.LastOp)
}

func TestBranchWhoseFilesBeginAfterTheStopPointIsRefused(t *testing.T) {
	options := createRestoreOptions(t)
	files := listFiles(t, options)
	addAbandonedBranch(t, options, 10)
	for _, file := range files {
		if file.FirstOp <= lastCommonOp+1 {
			require.NoError(t, os.Remove(getPath(file)))
		}
	}
	options.LastOp = lastCommonOp + 1
	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, "abandoned branch")
	ops, err := readChangedOps(t, options, 0)
	require.ErrorText(t, err, "abandoned branch")
	if len(ops) > 0 {
		t.Errorf("the changes have ops %v, expected none", ops)
	}
}

// Both directories have the replica index 0.
func TestOpsAfterTheEndOfAnotherBranchAreRefused(t *testing.T) {
	options := createRestoreOptions(t)
	addAbandonedBranch(t, options, 100)
	for _, options.LastOp = range []uint64{0, lastCommonOp + 95} {
		_, err := restoreNewCluster(t, options)
		require.ErrorText(t, err, "abandoned branch")
	}
	_, err := readChangedOps(t, options, options.LastOp)
	require.ErrorText(t, err, "abandoned branch")
}
