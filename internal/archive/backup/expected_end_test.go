package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestOldCopyOfTheArchiveIsRefused(t *testing.T) {
	directory, oldCopy := t.TempDir(), t.TempDir()
	replica := replaytest.NewReplica(t, 1, storage.Options{
		Archives: storetest.NewStores(vfs.NewArchiveFileSystem(directory)),
	})
	backupPath := filepath.Join(t.TempDir(), "backup")
	_, err := Save(bytes.NewReader(writeBackup(t, replica)), backupPath, 0)
	require.NoError(t, err)
	executePrepares(t, replica, 6) // The last op is not committed.
	replica.Source.Storage.Log.FlushArchive()
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
	executePrepares(t, replica, 5)
	replica.Source.Storage.Log.FlushArchive()

	runRestore := func(archiveFiles string, expectedEnd ExpectedEnd, stopPoint StopPoint) error {
		cluster := replaytest.NewCluster(wire.ClusterID{2})
		cluster.DataDirectory = t.TempDir()
		result, err := Restore(t.Context(), RestoreOptions{Application: replica.Source.Application, Cluster: cluster,
			BackupPath: backupPath, ArchiveDirectories: []string{archiveFiles}, ExpectedEnd: expectedEnd,
			StopPoint: stopPoint})
		if err == nil && result.Head.Op != 10 {
			t.Errorf("the restore ends at op %d, expected 10", result.Head.Op)
		}
		if err != nil && strings.Contains(strings.ReplaceAll(err.Error(), backupPath, ""), "5") {
			t.Errorf("the error names the op or the time at which the copy ends: %v", err)
		}
		return err
	}
	require.ErrorIs(t, runRestore(oldCopy, ExpectedEnd{}, StopPoint{}), ErrNoExpectedEnd, "")
	for _, expectedEnd := range []ExpectedEnd{{Op: 6}, {Op: 10}, {Time: time.Unix(6, 0)}, {Time: time.Unix(10, 0)}} {
		require.ErrorText(t, runRestore(oldCopy, expectedEnd, StopPoint{}), "before the expected")
		require.ErrorText(t, runRestore(oldCopy, ExpectedEnd{}, StopPoint{expectedEnd.Op, expectedEnd.Time}),
			"before the requested")
		require.NoError(t, runRestore(directory, expectedEnd, StopPoint{}))
	}
}

func TestExpectedEndAppliesToABackupOrAnArchiveAlone(t *testing.T) {
	options := createRestoreOptions(t)
	files := listFiles(t, options)
	for path, lastOp := range map[string]uint64{
		options.BackupPath: 30, options.ArchiveDirectories[0]: files[len(files)-1].LastOp,
	} {
		for expectedCount, op := range []uint64{lastOp, lastOp + 1} {
			report, err := VerifyPath(path)
			require.NoError(t, err)
			require.NoError(t, CheckContinuity(t.Context(), []*Report{report},
				ContinuityOptions{ExpectedEnd: ExpectedEnd{Op: op}}))
			if len(report.Problems) != expectedCount {
				t.Errorf("%s has the problems %q through op %d, expected %d", path, report.Problems, op, expectedCount)
			}
		}
	}
	options.SkipsArchive, options.ExpectedEnd.Op = true, 31
	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, "before the expected op 31")
}
