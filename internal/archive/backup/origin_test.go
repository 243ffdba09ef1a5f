package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// restoredHistoryID does not encode its origin, like the IDs of release 0.3.
var restoredHistoryID = wire.HistoryID{2}

// archiveRestoredHistory restores options, and archives 3 further ops below root in a file each, but no checkpoint.
// It returns the restored op, and a backup with a checkpoint at the last op.
func archiveRestoredHistory(t *testing.T, options RestoreOptions, root string) (wire.PrepareHeader, string) {
	options.Cluster = replaytest.NewCluster(wire.ClusterID{3})
	result, err := restoreNewCluster(t, options)
	require.NoError(t, err)
	fileSystem, err := vfs.NewOSFileSystem(result.Directories[0])
	require.NoError(t, err)
	archiveFiles := vfs.NewArchiveFileSystem(filepath.Join(root, "replica-0"))
	store, err := storage.Open(fileSystem, replay.GetIdentity(options.Cluster, 0), storage.Options{
		Archives: storetest.NewStores(archiveFiles),
	})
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
		header.View, header.Timestamp = 1, header.Timestamp+int64(200*time.Second)
		prepare := wire.NewPrepare(header, nil)
		require.NoError(t, errors.Join(store.Log.Append([]*wire.Prepare{prepare}), state.Apply(prepare)))
		store.Log.MarkCommitted(prepare.GetPosition())
		require.NoError(t, store.Close())
		store, err = storage.Open(fileSystem, replay.GetIdentity(options.Cluster, 0), storage.Options{
			Archives: storetest.NewStores(archiveFiles),
		})
		require.NoError(t, err)
	}
	defer store.Close()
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

// findPrunedRestorePoints prunes a history that was restored to op 50. Version 0.3 prunes without an origin marker.
func findPrunedRestorePoints(t *testing.T, hasOriginMarker bool) ([]RestorePoint, error) {
	options := createRestoreOptions(t)
	options.LastOp = 50
	root := options.ArchiveDirectories[0]
	_, options.BackupPath = archiveRestoredHistory(t, options, root)
	pruneArchive(t, options)
	if !hasOriginMarker {
		require.NoError(t, os.Remove(findPaths(t, root, "*.origin")[0]))
	}
	histories, err := archive.ListHistories(options.ArchiveDirectories)
	require.NoError(t, err)
	return FindRestorePoints(t.Context(), archive.FindHistory(histories, wire.HistoryID{1}))
}

func TestPruneKeepsTheOriginOfARestoreByAnEarlierRelease(t *testing.T) {
	points, err := findPrunedRestorePoints(t, true)
	require.NoError(t, err)
	if len(points) != 1 || points[0].LastOp != 50 {
		t.Fatalf("the restore points are %v, expected one at op 50", points)
	}
}

func TestRestoreThatAnEarlierReleasePrunedIsReported(t *testing.T) {
	_, err := findPrunedRestorePoints(t, false)
	require.ErrorText(t, err, "may be a restore that discarded events")
}

func TestStopPointThatTwoHistoriesHaveIsRefused(t *testing.T) {
	for _, restoredOp := range []uint64{25, 50} { // The backup ends at op 30.
		options := createRestoreOptions(t)
		options.LastOp = restoredOp
		archiveRestoredHistory(t, options, options.ArchiveDirectories[0])
		requireRestoredOp(t, options, restoredOp)
		options.LastOp += 3
		_, err := restoreNewCluster(t, options)
		require.ErrorText(t, err, "--history "+restoredHistoryID.String())
		for _, options.HistoryID = range []wire.HistoryID{{1}, restoredHistoryID} {
			requireRestoredOp(t, options, options.LastOp)
		}
	}
}

func TestRestoreNeedsTheParentOfARestoreByAnEarlierRelease(t *testing.T) {
	options, root := createRestoreOptions(t), t.TempDir()
	options.LastOp = 50
	head, _ := archiveRestoredHistory(t, options, root)
	// An upgraded replica archives the restored checkpoint, with a start marker.
	replica := replaytest.NewReplica(t, 1, storage.Options{})
	store := replica.Source.Storage
	require.NoError(t, store.WriteMetadata(storage.Metadata{WasVerified: true, HistoryID: restoredHistoryID}))
	manifest, err := WriteCheckpoint(t.Context(), store, replica.State, replay.NewRestoreHeader(head, false))
	require.NoError(t, err)
	archiveFiles := vfs.NewArchiveFileSystem(filepath.Join(root, "replica-0"))
	require.NoError(t, store.ArchiveCheckpoint(t.Context(), manifest, objectstore.NewDirectory(archiveFiles), 0))

	options.Cluster = replaytest.NewCluster(wire.ClusterID{4})
	checkDirectories := func(directories ...string) error {
		histories, err := archive.ListHistories(directories)
		require.NoError(t, err)
		_, err = options.findEventHistories(changestream.Lineage{{ID: restoredHistoryID, LastOp: 54}}, histories)
		return err
	}
	require.ErrorText(t, checkDirectories(root), "--allow-missing-events")
	require.NoError(t, checkDirectories(root, options.ArchiveDirectories[0]))
}

func TestRestoreNeedsTheFirstFileOfALaterHistory(t *testing.T) {
	options := createRestoreOptions(t)
	options.LastOp = 50
	root := options.ArchiveDirectories[0]
	archiveRestoredHistory(t, options, root)
	require.NoError(t, os.Remove(findPaths(t, root, restoredHistoryID.String()+"*.archive")[0]))
	histories, err := archive.ListHistories([]string{root})
	require.NoError(t, err)
	options.Cluster = replaytest.NewCluster(wire.ClusterID{4})
	_, err = options.findEventHistories(
		changestream.Lineage{{ID: restoredHistoryID, LastOp: 54}, {ID: wire.HistoryID{1}, LastOp: 50}}, histories)
	require.ErrorText(t, err, "--allow-missing-events")
}
