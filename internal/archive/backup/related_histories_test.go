package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// verifyIntactBackup returns the error of CheckContinuity for options, and fails the test if it reports a problem.
func verifyIntactBackup(t *testing.T, options RestoreOptions) error {
	t.Helper()
	report, err := VerifyPath(options.BackupPath)
	require.NoError(t, err)
	reports := []*Report{report}
	for _, directory := range options.ArchiveDirectories {
		reports = append(reports, &Report{Path: directory, isArchive: true})
	}
	err = CheckContinuity(t.Context(), reports, ContinuityOptions{
		Applications: []*packlog.Application{options.Application},
		HistoryID:    options.HistoryID, ExpectedEnd: ExpectedEnd{Op: 1},
	})
	if len(report.Problems) > 0 {
		t.Fatalf("the backup has the problems %q, expected none", report.Problems)
	}
	return err
}

func writeBackupFile(t *testing.T, replica *replaytest.Replica) (path string) {
	path = filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, writeBackup(t, replica), 0o600))
	return path
}

func TestHistoryOfAnUnrelatedClusterIsRefused(t *testing.T) {
	options, other := createPrunableArchive(t), replaytest.NewReplica(t, 2, storage.Options{})
	require.NoError(t, other.Source.Storage.WriteMetadata(storage.Metadata{HistoryID: wire.HistoryID{9}}))
	executePrepares(t, other, 10)
	options.BackupPath, options.HistoryID = writeBackupFile(t, other), wire.HistoryID{1}
	_, err := restoreNewCluster(t, options)
	for command, err := range map[string]error{"restore": err, "verify": verifyIntactBackup(t, options)} {
		t.Run(command, func(t *testing.T) { require.ErrorText(t, err, "no recorded restore or forced quorum") })
	}
}

func TestCatalogConnectsAPrunedHistoryWithAnEarlierBackup(t *testing.T) {
	replica, root := replaytest.NewReplica(t, 1, storage.Options{}), t.TempDir()
	replica.CompleteHeader = func(header *wire.PrepareHeader) { header.RulesVersion = wire.RulesVersion4 }
	executePrepares(t, replica, 10)
	earlierBackupPath := writeBackupFile(t, replica)
	executePrepares(t, replica, 10)
	options := RestoreOptions{Application: replica.Source.Application, BackupPath: writeBackupFile(t, replica)}
	head, laterBackupPath := archiveRestoredHistory(t, options, root)
	options.BackupPath, options.ArchiveDirectories = laterBackupPath, []string{root}
	pruneArchive(t, options)

	options.BackupPath, options.HistoryID = earlierBackupPath, restoredHistoryID
	require.NoError(t, verifyIntactBackup(t, options))
	requireRestoredOp(t, options, head.Op+4)
}

func TestVerifyReportsNoProblemForABackupThatNeedsAHistory(t *testing.T) {
	for name, createOptions := range map[string]func(*testing.T) (RestoreOptions, wire.HistoryID){
		"two histories": func(t *testing.T) (RestoreOptions, wire.HistoryID) {
			options := createRestoreOptions(t)
			archiveRestoredHistory(t, options, options.ArchiveDirectories[0])
			return options, restoredHistoryID
		},
		"only a later history": func(t *testing.T) (RestoreOptions, wire.HistoryID) {
			options := createRestoreOptions(t)
			options.ArchiveDirectories, options.SkipsArchive = []string{t.TempDir()}, true
			archiveRestoredHistory(t, options, options.ArchiveDirectories[0])
			options.SkipsArchive = false
			return options, restoredHistoryID
		},
		"pruned after the backup": func(t *testing.T) (RestoreOptions, wire.HistoryID) {
			options := createPrunableArchive(t)
			pruneArchive(t, options)
			options.BackupPath = createRestoreOptions(t).BackupPath
			return options, wire.HistoryID{1}
		},
	} {
		t.Run(name, func(t *testing.T) {
			options, historyID := createOptions(t)
			require.ErrorText(t, verifyIntactBackup(t, options), "--history "+historyID.String())
			options.HistoryID = historyID
			require.NoError(t, verifyIntactBackup(t, options))
			_, err := restoreNewCluster(t, options)
			require.NoError(t, err)
		})
	}
}

func TestBackupOfAnAbandonedBranchIsNotContinued(t *testing.T) {
	root := t.TempDir()
	replica := replaytest.NewReplica(t, 1, storage.Options{
		Archives: storetest.NewStores(vfs.NewArchiveFileSystem(root)),
	})
	executePrepares(t, replica, 10)
	replica.Source.Storage.Log.MarkCommitted(replica.State.Head.GetPosition())
	replica.Source.Storage.Log.FlushArchive()
	options := RestoreOptions{Application: replica.Source.Application, BackupPath: writeBackupFile(t, replica)}
	options.SkipsArchive = true
	archiveRestoredHistory(t, options, root)
	options.SkipsArchive = false
	options.ArchiveDirectories, options.HistoryID = []string{root}, restoredHistoryID
	expected, err := restoreNewCluster(t, options)
	require.NoError(t, err)

	// The backups end at the op that the restore has added, within the restored history, and after its end.
	for _, opCount := range []int{1, 2, 100} {
		executePrepares(t, replica, opCount)
		options.BackupPath = writeBackupFile(t, replica)
		require.ErrorText(t, verifyIntactBackup(t, options), "does not contain the backup's last op")
		result, err := restoreNewCluster(t, options)
		require.NoError(t, err)
		if result.StateHash != expected.StateHash || !result.OmitsBackupOps || expected.OmitsBackupOps {
			t.Fatalf("the result is %+v, expected %+v with OmitsBackupOps", result, expected)
		}
	}
}
