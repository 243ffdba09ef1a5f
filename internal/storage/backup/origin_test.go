package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// restoredHistoryID does not encode its origin, like the IDs of release 2c04144.
var restoredHistoryID = wire.HistoryID{2}

// archiveRestoredHistory restores options, and archives 3 further ops below root in a file each, but no checkpoint.
// It returns the restored op, and a backup with a checkpoint at the last op.
func archiveRestoredHistory(t *testing.T, options RestoreOptions, root string) (wire.PrepareHeader, string) {
	options.Cluster = replaytest.NewCluster(wire.ClusterID{3})
	result, err := restoreNewCluster(t, options)
	require.NoError(t, err)
	fileSystem, err := vfs.NewOSFileSystem(result.Directories[0])
	require.NoError(t, err)
	archive := vfs.NewArchiveFileSystem(filepath.Join(root, "replica-0"))
	store, err := storage.Open(fileSystem, replay.GetIdentity(options.Cluster, 0), storage.Options{Archive: archive})
	require.NoError(t, err)
	require.NoError(t, store.WriteMetadata(storage.Metadata{WasVerified: true, HistoryID: restoredHistoryID}))
	source := &replay.Source{
		ClusterID: options.Cluster.ClusterID, Application: options.Application, Limits: options.Cluster.Limits,
		Storage:           store,
		GetCommittedRange: func() (uint64, uint64, error) { return 1, store.Log.GetHead().Op, nil },
	}
	state, err := source.LoadStateBefore(result.Head.Op + 2)
	require.NoError(t, err)
	defer state.Close()
	for range 3 {
		header := replay.NewRestoreHeader(state.Head, false)
		header.View = 1
		prepare := wire.NewPrepare(header, nil)
		require.NoError(t, errors.Join(store.Log.Append([]*wire.Prepare{prepare}), state.Apply(prepare)))
		store.Log.MarkCommitted(prepare.GetPosition())
		require.NoError(t, store.Close())
		store, err = storage.Open(fileSystem, replay.GetIdentity(options.Cluster, 0), storage.Options{Archive: archive})
		require.NoError(t, err)
	}
	defer store.Close()
	addPeerEndMarker(t, archive.String(), restoredHistoryID)
	_, err = WriteCheckpoint(t.Context(), store, state, state.Head)
	require.NoError(t, err)
	file, err := os.Create(filepath.Join(t.TempDir(), "backup"))
	require.NoError(t, err)
	source.Storage = store
	store.Log.FlushArchive()
	require.NoError(t, errors.Join(Write(t.Context(), source, 0, file), file.Close()))
	return result.Head, file.Name()
}

func TestRestoreRebuildsAnUnarchivedOrigin(t *testing.T) {
	for _, hasParentArchive := range []bool{true, false} {
		options, root := createRestoreOptions(t), t.TempDir()
		if !hasParentArchive {
			options.ArchiveDirectories, options.SkipsArchive = nil, true
		}
		_, laterBackupPath := archiveRestoredHistory(t, options, root)
		expected, err := restoreNewCluster(t,
			RestoreOptions{Application: options.Application, BackupPath: laterBackupPath, SkipsArchive: true})
		require.NoError(t, err)
		options.ArchiveDirectories = append(options.ArchiveDirectories, root)
		options.HistoryID, options.SkipsArchive = restoredHistoryID, false
		result, err := restoreNewCluster(t, options)
		require.NoError(t, err)
		if result.Head != expected.Head || result.StateHash != expected.StateHash {
			t.Fatalf("restored op %d with state hash %s, expected op %d with %s", result.Head.Op, result.StateHash,
				expected.Head.Op, expected.StateHash)
		}
	}
}

// checkPrunedOrigin returns an error unless the restored op of a history is known after a prune. Release 2c04144
// prunes without an origin marker.
func checkPrunedOrigin(t *testing.T, hasOriginMarker bool) error {
	options := createRestoreOptions(t)
	options.LastOp = 50
	root := options.ArchiveDirectories[0]
	var restoredHead wire.PrepareHeader
	restoredHead, options.BackupPath = archiveRestoredHistory(t, options, root)
	pruneArchive(t, options)
	if !hasOriginMarker {
		require.NoError(t, os.Remove(findPaths(t, root, "*.origin")[0]))
	}
	histories, err := ListHistories(options.ArchiveDirectories)
	require.NoError(t, err)
	if !findHistory(histories, restoredHistoryID).IsRestoredTo(restoredHead) {
		return fmt.Errorf("the archive does not show that the ops after %d were discarded", restoredHead.Op)
	}
	return nil
}

func TestPruneKeepsTheOriginOfARestoreByAnEarlierRelease(t *testing.T) {
	require.NoError(t, checkPrunedOrigin(t, true))
}

func TestKnownBugPruneByAnEarlierReleaseLosesTheRestoredOp(t *testing.T) {
	knownbug.ExpectFailure(t, checkPrunedOrigin(t, false))
}
