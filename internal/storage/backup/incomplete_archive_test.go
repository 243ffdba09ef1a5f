package backup

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func removeFileOfOp(t *testing.T, options RestoreOptions, op uint64) {
	for _, file := range listFiles(t, options) {
		if file.FirstOp <= op && op <= file.LastOp {
			require.NoError(t, os.Remove(getPath(file)))
		}
	}
}

func TestRestoreResumesFromACheckpointAfterAGap(t *testing.T) {
	options := createPrunableArchive(t)
	removeFileOfOp(t, options, 62)
	options.LastOp = 95
	_, err := restoreNewCluster(t, options)
	options.HistoryID = wire.HistoryID{1}
	require.ErrorIs(t, err, ErrArchiveGap, "--history "+options.HistoryID.String())
	result, err := restoreNewCluster(t, options)
	require.NoError(t, err)
	if result.StateHash != computeExpectedHash(t, 95) {
		t.Errorf("restored op %d with state hash %s, expected the state of op 95", result.Head.Op, result.StateHash)
	}
	options.LastOp = 89
	_, err = restoreNewCluster(t, options)
	require.ErrorIs(t, err, ErrArchiveGap, "but continues after it")
}

func TestHistoryWithOnlyEndMarkersIsReported(t *testing.T) {
	options := createRestoreOptions(t)
	root := options.ArchiveDirectories[0]
	archive := vfs.NewArchiveFileSystem(filepath.Join(root, "replica-0"))
	later := replaytest.NewReplica(t, 2, storage.Options{Archive: archive})
	laterID := wire.HistoryID{7}
	require.NoError(t, later.Source.Storage.WriteMetadata(storage.Metadata{WasVerified: true, HistoryID: laterID}))
	executePrepares(t, later, 5)
	later.Source.Storage.Log.FlushArchive()
	require.NoError(t, os.Remove(findPaths(t, root, laterID.String()+"*.archive")[0]))

	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, laterID.String())
	requireProblem(t, laterID.String(), options.BackupPath, root)
	options.HistoryID = wire.HistoryID{1}
	_, err = restoreNewCluster(t, options)
	require.NoError(t, err)
}

func TestOpsBeforeTheOldestBaseAreReported(t *testing.T) {
	options := createPrunableArchive(t)
	removeFileOfOp(t, options, 1)
	ops, err := readChangedOps(t, options, 0)
	require.ErrorIs(t, err, storage.ErrNotRetained, "start at op 31")
	if len(ops) == 0 || ops[0] != 31 {
		t.Errorf("read the changes of ops %v, expected those from op 31", ops)
	}
	requireFirstChangedOp(t, options, 31, 31)
}

func TestVerifyReportsTheDirectoryOfAnInterruptedRestore(t *testing.T) {
	replica := replaytest.NewReplica(t, 1, storage.Options{})
	executePrepares(t, replica, 5)
	options, directory := RestoreOptions{Cluster: replaytest.NewCluster(wire.ClusterID{2})}, t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	head := replay.NewRestoreHeader(replica.State.Head, false)
	_, err := options.writeDirectory(ctx, directory, 0, replica.State, head)
	require.ErrorIs(t, err, context.Canceled, "")
	requireProblem(t, "counts as an empty disk", directory)
}
