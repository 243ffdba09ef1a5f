package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// newReplicaWithRecycledLog returns a replica whose op 1 is only in archive.
func newReplicaWithRecycledLog(t *testing.T, archiveFiles vfs.FileSystem) *replaytest.Replica {
	replica := replaytest.NewReplica(t, 1,
		storage.Options{SegmentSize: 8 << 10, RetentionBytes: 64 << 10, Archives: storetest.NewStores(archiveFiles)})
	for replica.Source.Storage.Log.GetOldestOp() == 1 {
		executePrepares(t, replica, 10)
		replica.WriteCheckpoint()
	}
	return replica
}

// restartAndArchive archives the latest checkpoint of replica, and 10 further ops.
func restartAndArchive(t *testing.T, replica *replaytest.Replica, archiveFiles vfs.FileSystem) {
	replica.Restart()
	store := replica.Source.Storage
	executePrepares(t, replica, 10)
	store.Log.FlushArchive()
	require.NoError(t, store.ArchiveCheckpoint(t.Context(), store.Checkpoints.GetLatest(),
		objectstore.NewDirectory(archiveFiles), 0))
}

// createMovedArchive returns an archive whose storage.EarlierPathsFileName names the directory with op 1. Like that of
// a replaced disk, it begins with a checkpoint of a peer.
func createMovedArchive(t *testing.T) (_ RestoreOptions, earlierPath string) {
	earlierPath, root := filepath.Join(t.TempDir(), "replica-0"), t.TempDir()
	archiveFiles := &struct{ vfs.FileSystem }{vfs.NewArchiveFileSystem(earlierPath)}
	replica := newReplicaWithRecycledLog(t, archiveFiles)
	archiveFiles.FileSystem = vfs.NewArchiveFileSystem(filepath.Join(root, "replica-0"))
	restartAndArchive(t, replica, archiveFiles)
	peer := replaytest.NewReplica(t, 1, storage.Options{})
	executePrepares(t, peer, int(replica.Source.Storage.Log.GetOldestOp()-1))
	require.NoError(t, peer.Source.Storage.ArchiveCheckpoint(t.Context(), peer.WriteCheckpoint(),
		objectstore.NewDirectory(archiveFiles), 0))
	require.NoError(t, storage.WritePathsFile(archiveFiles, storage.EarlierPathsFileName, []string{earlierPath}))
	return RestoreOptions{Application: replica.Source.Application, ArchiveDirectories: []string{root}}, earlierPath
}

func TestArchivedChangesDoNotOmitAnEarlierDirectory(t *testing.T) {
	options, earlierPath := createMovedArchive(t)
	var violation error
	if ops, err := readChangedOps(t, options, 0); err == nil && ops[0] != 1 {
		violation = fmt.Errorf("the changes start at op %d without an error, expected op 1", ops[0])
	}
	options.ArchiveDirectories = append(options.ArchiveDirectories, earlierPath)
	requireFirstChangedOp(t, options, 0, 1)
	require.NoError(t, violation)
}

// checkRestoredFiles returns an error if a restore of an event log accepts the archive of options without op 1.
func checkRestoredFiles(t *testing.T, options RestoreOptions) error {
	histories, err := archive.ListHistories(options.ArchiveDirectories)
	require.NoError(t, err)
	options.Cluster = replaytest.NewCluster(wire.ClusterID{2})
	histories, err = options.findEventHistories(deriveLineage(histories[0]), histories)
	if err == nil && histories[0].Files[0].FirstOp != 1 {
		return fmt.Errorf("the restore copies the ops from %d on, expected 1", histories[0].Files[0].FirstOp)
	}
	return nil
}

// Release 0.3 writes no storage.EarlierPathsFileName.
func TestRestoreDoesNotOmitAnArchiveThatOnlyAnEarlierReleaseUsed(t *testing.T) {
	options, _ := createMovedArchive(t)
	require.NoError(t, checkRestoredFiles(t, options))
	require.NoError(t, os.Remove(findPaths(t, options.ArchiveDirectories[0], storage.EarlierPathsFileName)[0]))
	require.NoError(t, checkRestoredFiles(t, options))
	options.AllowsMissingEvents = true
	require.ErrorText(t, checkRestoredFiles(t, options), "the restore copies the ops from")
}

func TestArchivedChangesOfASuccessorIncludeItsPredecessor(t *testing.T) {
	const firstOp = 1
	root := t.TempDir()
	archiveFiles := vfs.NewArchiveFileSystem(filepath.Join(root, "replica-0"))
	replica := newReplicaWithRecycledLog(t, archiveFiles)
	store := replica.Source.Storage
	predecessorID := store.GetHistoryID()
	successorID := wire.NewHistoryID(1, predecessorID, replica.State.Head.Checksum)
	require.NoError(t, store.WriteMetadata(storage.Metadata{WasVerified: true, HistoryID: successorID}))
	restartAndArchive(t, replica, archiveFiles)
	histories, err := archive.ListHistories([]string{root})
	require.NoError(t, err)
	options := RestoreOptions{Application: replica.Source.Application, Cluster: replica.Cluster}
	readChanges := func(id wire.HistoryID) error {
		history, nextOp := archive.FindHistory(histories, id), uint64(firstOp)
		err := ReadChanges(t.Context(), history, options.newState, firstOp, 0,
			func(header *wire.PrepareHeader, _ executor.Changes) error {
				if nextOp++; *header != replica.Prepares[nextOp-2].PrepareHeader {
					return fmt.Errorf("op %d is not op %d of the log", header.Op, nextOp-1)
				}
				return nil
			})
		if err == nil && nextOp != history.GetLastOp()+1 {
			return fmt.Errorf("the changes end before op %d, expected op %d as the last", nextOp, history.GetLastOp())
		}
		return err
	}
	require.NoError(t, readChanges(predecessorID))
	require.NoError(t, readChanges(successorID))

	// The successor does not continue the ops of another branch.
	otherArchive := vfs.NewArchiveFileSystem(t.TempDir())
	other := replaytest.NewReplica(t, 2, storage.Options{Archives: storetest.NewStores(otherArchive)})
	executePrepares(t, other, len(replica.Prepares))
	other.Source.Storage.Log.FlushArchive()
	otherHistories, err := archive.ListHistories([]string{otherArchive.String()})
	require.NoError(t, err)
	archive.FindHistory(histories, predecessorID).Files = otherHistories[0].Files
	require.ErrorIs(t, readChanges(successorID), storage.ErrNotRetained, "op 1 is")
}
