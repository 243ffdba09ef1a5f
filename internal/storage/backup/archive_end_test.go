package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func checkEndOfArchive(t *testing.T, directory string) error {
	histories, err := ListHistories([]string{directory})
	require.NoError(t, err)
	return histories[0].checkEnd(true)
}

func TestStopWithUncommittedOpsNeedsTheMarkersOfAllReplicas(t *testing.T) {
	directory := t.TempDir()
	replica := replaytest.NewReplica(t, 1, storage.Options{Archive: vfs.NewArchiveFileSystem(directory)})
	historyID := replica.Source.Storage.GetHistoryID()
	executePrepares(t, replica, 10)
	lastPrepare := wire.NewPrepare(wire.PrepareHeader{
		Parent: replica.State.Head.Checksum, View: replica.State.Head.View, Op: 11, Commit: 10,
	}, nil)
	require.NoError(t, replica.Source.Storage.Log.Append([]*wire.Prepare{lastPrepare}))
	require.NoError(t, replica.Source.Storage.Close())
	replica.Restart() // A start without a majority learns nothing about op 11.
	replica.Source.Storage.Log.FlushArchive()

	addPeerEndMarker(t, directory, historyID)
	require.ErrorText(t, checkEndOfArchive(t, directory), "may continue after op 10")
	require.NoError(t, os.Link(filepath.Join(directory, storage.EndMarker{HistoryID: historyID}.GetName()),
		filepath.Join(directory, storage.EndMarker{HistoryID: historyID, ReplicaIndex: 2}.GetName())))
	require.NoError(t, checkEndOfArchive(t, directory))
}

func TestFilesOfARevertedReplicaOverrideItsContinuedMarker(t *testing.T) {
	directory := t.TempDir()
	replica := replaytest.NewReplica(t, 1, storage.Options{Archive: vfs.NewArchiveFileSystem(directory)})
	executePrepares(t, replica, 2)
	replica.Source.Storage.Log.MarkHistoryContinued()
	replica.Source.Storage.Log.FlushArchive()

	root, name := t.TempDir(), storage.EndMarker{HistoryID: replica.Source.Storage.GetHistoryID()}.GetName()
	require.NoError(t, os.CopyFS(root, os.DirFS(filepath.Join(releaseFixtureRoot, "v3", "archive"))))
	require.NoError(t, os.Link(filepath.Join(directory, name), filepath.Join(root, "replica-0", name)))
	require.NoError(t, checkEndOfArchive(t, root))
}

func TestEventLogNeedsItsArchiveForAnOpWithinTheBackup(t *testing.T) {
	fixture := filepath.Join(releaseFixtureRoot, "v3-eventlog")
	cluster := loadReleasedEventLogCluster(t)
	cluster.ClusterID, cluster.ArchiveDirectory = wire.ClusterID{2}, t.TempDir()
	options := RestoreOptions{Application: eventlogapp.NewApplication(), Cluster: cluster,
		BackupPath: filepath.Join(fixture, "backup.packlog"), StopPoint: StopPoint{LastOp: 5}}
	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, "name its archive with --archive")

	archive := t.TempDir()
	require.NoError(t, os.CopyFS(archive, os.DirFS(filepath.Join(fixture, "archive"))))
	options.ArchiveDirectories = []string{archive}
	runRestore := func() error {
		_, err := restoreNewCluster(t, options)
		return err
	}
	files := listFiles(t, options)
	hiddenPath := filepath.Join(t.TempDir(), "hidden")
	require.NoError(t, os.Rename(getPath(files[len(files)-1]), hiddenPath))
	require.ErrorText(t, runRestore(), "the archive ends before")
	require.NoError(t, os.Rename(hiddenPath, getPath(files[len(files)-1])))
	require.NoError(t, runRestore())
}
