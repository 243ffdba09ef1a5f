package backup

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestArchiveCopyOmitsOnlyAnUnreadableFileThatOthersReplace(t *testing.T) {
	id := wire.HistoryID{1}
	formatLogName := func(firstOp, lastOp uint64, index int) string {
		return storage.ArchiveFile{HistoryID: id, FirstOp: firstOp, LastOp: lastOp, ReplicaIndex: index}.GetName()
	}
	formatBaseName := func(op uint64) string { return storage.ArchivedCheckpoint{HistoryID: id, Op: op}.GetName() }
	readableNames := []string{formatLogName(11, 20, 1), formatLogName(21, 30, 2), formatBaseName(15)}
	for unreadableName, isRedundant := range map[string]bool{
		formatLogName(11, 30, 0): true, formatLogName(10, 30, 0): false, formatLogName(11, 31, 0): false,
		formatBaseName(25): true, formatBaseName(10): false,
		storage.StartMarker{HistoryID: id, Op: 10}.GetName(): true,
	} {
		source, target := t.TempDir(), t.TempDir()
		// A directory can be neither hard-linked nor read.
		require.NoError(t, os.Symlink(t.TempDir(), filepath.Join(source, unreadableName)))
		for _, name := range readableNames {
			require.NoError(t, os.WriteFile(filepath.Join(source, name), nil, 0o600))
		}
		history := &archive.History{ID: id, Stores: []objectstore.Store{objectstore.Open(source)}}
		err := archiveCopier{targetDirectory: target, isPresent: map[string]bool{}}.copyHistory(t.Context(), history)
		if !isRedundant {
			require.ErrorText(t, err, unreadableName)
			continue
		}
		require.NoError(t, err)
		if filepath.Ext(unreadableName) == startSuffix {
			_, err := os.Stat(filepath.Join(target, unreadableName))
			require.NoError(t, err)
		}
		for _, name := range readableNames {
			_, err := os.Stat(filepath.Join(target, name))
			require.NoError(t, err)
		}
	}
}

func TestArchiveCopyTakesOnlyTheMissingOpsFromAPeerDirectory(t *testing.T) {
	options := RestoreOptions{Cluster: replaytest.NewCluster(wire.ClusterID{2}), ReplicaIndexes: []int{0}}
	options.Cluster.ArchiveDirectory = t.TempDir()
	options.Cluster.Replicas = slices.Repeat(options.Cluster.Replicas[:1], 2)
	id := wire.HistoryID{1}
	isExpected := map[storage.ArchiveFile]bool{
		{HistoryID: id, FirstOp: 1, LastOp: 10}:                   true,
		{HistoryID: id, FirstOp: 1, LastOp: 10, ReplicaIndex: 1}:  false,
		{HistoryID: id, FirstOp: 11, LastOp: 20, ReplicaIndex: 1}: true,
	}
	for file := range isExpected {
		directory := options.Cluster.GetArchiveDirectory(file.ReplicaIndex)
		require.NoError(t, os.MkdirAll(directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, file.GetName()), nil, 0o600))
	}
	histories, err := archive.ListHistories([]string{options.Cluster.ArchiveDirectory})
	require.NoError(t, err)
	require.NoError(t, options.copyEarlierHistories(t.Context(), changestream.Lineage{{ID: id, LastOp: 20}}, histories))
	for file, expected := range isExpected {
		_, err := os.Stat(filepath.Join(options.Cluster.GetArchiveDirectory(0), file.GetName()))
		if actual := err == nil; actual != expected {
			t.Errorf("the directory of replica 0 has %s: %t, expected %t", file.GetName(), actual, expected)
		}
	}
}

func TestRestoreOfAnEventLogRefusesAGapAndAMissingStart(t *testing.T) {
	options := RestoreOptions{Cluster: replaytest.NewCluster(wire.ClusterID{2})}
	id, directory := wire.HistoryID{1}, t.TempDir()
	checkWithFile := func(firstOp, lastOp uint64) error {
		name := storage.ArchiveFile{HistoryID: id, FirstOp: firstOp, LastOp: lastOp}.GetName()
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
		histories, err := archive.ListHistories([]string{directory})
		require.NoError(t, err)
		_, err = options.findEventHistories(changestream.Lineage{{ID: id, LastOp: 30}}, histories)
		return err
	}
	require.ErrorText(t, checkWithFile(21, 30), "--allow-missing-events")
	require.ErrorText(t, checkWithFile(1, 10), "--allow-missing-events")
	require.NoError(t, checkWithFile(11, 20))
}

func TestArchiveCopyFailsIfItCannotListATarget(t *testing.T) {
	options := createRestoreOptions(t)
	histories, err := archive.ListHistories(options.ArchiveDirectories)
	require.NoError(t, err)
	options.Cluster, options.ReplicaIndexes = replaytest.NewCluster(wire.ClusterID{2}), []int{0}
	unreadablePath := options.BackupPath // A regular file cannot be listed.
	options.Cluster.ArchiveStores = []string{histories[0].Stores[0].String(), unreadablePath}
	lineage := changestream.Lineage{{ID: histories[0].ID, LastOp: histories[0].GetLastOp()}}
	require.ErrorText(t, options.copyEarlierHistories(t.Context(), lineage, histories), unreadablePath)
}
