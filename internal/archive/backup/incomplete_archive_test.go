package backup

import (
	"context"
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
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
	require.ErrorIs(t, err, archive.ErrGap, "--history "+options.HistoryID.String())
	result, err := restoreNewCluster(t, options)
	require.NoError(t, err)
	if result.StateHash != computeExpectedHash(t, 95) {
		t.Errorf("restored op %d with state hash %s, expected the state of op 95", result.Head.Op, result.StateHash)
	}
	options.LastOp = 89
	_, err = restoreNewCluster(t, options)
	require.ErrorIs(t, err, archive.ErrGap, "but continues after it")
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
