package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// newReplicaWithRecycledLog returns a replica whose op 1 is only in archive.
func newReplicaWithRecycledLog(t *testing.T, archive vfs.FileSystem) *replaytest.Replica {
	replica := replaytest.NewReplica(t, 1,
		storage.Options{SegmentSize: 8 << 10, RetentionBytes: 64 << 10, Archive: archive})
	for replica.Source.Storage.Log.GetOldestOp() == 1 {
		executePrepares(t, replica, 10)
		replica.WriteCheckpoint()
	}
	return replica
}

// restartAndArchive archives the latest checkpoint of replica, and 10 further ops.
func restartAndArchive(t *testing.T, replica *replaytest.Replica, archive vfs.FileSystem) {
	replica.Restart()
	store := replica.Source.Storage
	executePrepares(t, replica, 10)
	store.Log.FlushArchive()
	require.NoError(t, store.ArchiveCheckpoint(t.Context(), store.Checkpoints.GetLatest(), archive, 0))
}

// createMovedArchive returns an archive whose storage.EarlierPathsFileName names the directory with op 1. Like that of
// a replaced disk, it begins with a checkpoint of a peer.
func createMovedArchive(t *testing.T) (_ RestoreOptions, earlierPath string) {
	earlierPath, root := filepath.Join(t.TempDir(), "replica-0"), t.TempDir()
	archive := &struct{ vfs.FileSystem }{vfs.NewArchiveFileSystem(earlierPath)}
	replica := newReplicaWithRecycledLog(t, archive)
	archive.FileSystem = vfs.NewArchiveFileSystem(filepath.Join(root, "replica-0"))
	restartAndArchive(t, replica, archive)
	peer := replaytest.NewReplica(t, 1, storage.Options{})
	executePrepares(t, peer, int(replica.Source.Storage.Log.GetOldestOp()-1))
	require.NoError(t, peer.Source.Storage.ArchiveCheckpoint(t.Context(), peer.WriteCheckpoint(), archive, 0))
	require.NoError(t, storage.WritePathsFile(archive, storage.EarlierPathsFileName, []string{earlierPath}))
	return RestoreOptions{Application: replica.Source.Application, ArchiveDirectories: []string{root}}, earlierPath
}

func TestKnownBugArchivedChangesOmitAnEarlierDirectory(t *testing.T) {
	options, earlierPath := createMovedArchive(t)
	var violation error
	if ops, err := readChangedOps(t, options, 0); err == nil && ops[0] != 1 {
		violation = fmt.Errorf("the changes start at op %d without an error, expected op 1", ops[0])
	}
	options.ArchiveDirectories = append(options.ArchiveDirectories, earlierPath)
	requireFirstChangedOp(t, options, 0, 1)
	knownbug.ExpectFailure(t, violation)
}

// checkRestoredFiles returns an error if a restore of an event log accepts the archive of options without op 1.
func checkRestoredFiles(t *testing.T, options RestoreOptions) error {
	histories, err := ListHistories(options.ArchiveDirectories)
	require.NoError(t, err)
	histories, err = addEarlierDirectories(histories[0].deriveLineage(), histories)
	if err == nil && histories[0].Files[0].FirstOp != 1 {
		return fmt.Errorf("the restore copies the ops from %d on, expected 1", histories[0].Files[0].FirstOp)
	}
	return nil
}

// Release 2c04144 writes no storage.EarlierPathsFileName.
func TestKnownBugRestoreOmitsAnArchiveThatOnlyAnEarlierReleaseUsed(t *testing.T) {
	options, _ := createMovedArchive(t)
	require.NoError(t, checkRestoredFiles(t, options))
	require.NoError(t, os.Remove(findPaths(t, options.ArchiveDirectories[0], storage.EarlierPathsFileName)[0]))
	knownbug.ExpectFailure(t, checkRestoredFiles(t, options))
}

func TestKnownBugArchivedChangesOfASuccessorOmitItsPredecessor(t *testing.T) {
	const firstOp = 1
	root := t.TempDir()
	archive := vfs.NewArchiveFileSystem(filepath.Join(root, "replica-0"))
	replica := newReplicaWithRecycledLog(t, archive)
	store := replica.Source.Storage
	predecessorID := store.GetHistoryID()
	successorID := wire.NewHistoryID(1, predecessorID, replica.State.Head.Checksum)
	require.NoError(t, store.WriteMetadata(storage.Metadata{WasVerified: true, HistoryID: successorID}))
	restartAndArchive(t, replica, archive)
	histories, err := ListHistories([]string{root})
	require.NoError(t, err)
	options := RestoreOptions{Application: replica.Source.Application, Cluster: replica.Cluster}
	readChanges := func(id wire.HistoryID) error {
		return findHistory(histories, id).ReadChanges(t.Context(), options.newState, firstOp,
			func(*wire.PrepareHeader, executor.Changes) error { return nil })
	}
	require.NoError(t, readChanges(predecessorID))
	violation := readChanges(successorID)
	if violation != nil {
		require.ErrorIs(t, violation, storage.ErrNotRetained, "op 1 is")
	}
	knownbug.ExpectFailure(t, violation)
}
