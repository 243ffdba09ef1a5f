package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// copyLatestHistory copies directories for a state that records only the latest history, and returns the new archive.
func copyLatestHistory(t *testing.T, directories ...string) string {
	histories, err := archive.ListHistories(directories)
	require.NoError(t, err)
	options := RestoreOptions{Cluster: replaytest.NewCluster(wire.ClusterID{4}), ReplicaIndexes: []int{0}}
	options.Cluster.ArchiveDirectory = t.TempDir()
	latest := histories[len(histories)-1]
	lineage := changestream.Lineage{{ID: latest.ID, LastOp: latest.GetLastOp()}}
	require.NoError(t, options.copyEarlierHistories(t.Context(), lineage, histories))
	return options.Cluster.ArchiveDirectory
}

func TestArchiveCopyIncludesAHistoryThatTheStateDoesNotRecord(t *testing.T) {
	options, root := createRestoreOptions(t), t.TempDir()
	archiveRestoredHistory(t, options, root)
	histories, err := archive.ListHistories([]string{copyLatestHistory(t, append(options.ArchiveDirectories, root)...)})
	require.NoError(t, err)
	if len(histories) != 2 || histories[0].Files[0].FirstOp != 1 {
		t.Fatalf("the copy has %d histories from op %d, expected 2 from op 1", len(histories),
			histories[0].Files[0].FirstOp)
	}
	options.otherArchives = []otherArchive{{histories[:1], os.ErrInvalid}}
	lineage := changestream.Lineage{{ID: restoredHistoryID, LastOp: histories[1].GetLastOp()}}
	require.NoError(t, options.checkOtherArchives(lineage, histories))
}

func TestArchiveCopyPrefersTheIntactFileOfOneName(t *testing.T) {
	intactDirectory := t.TempDir()
	archiveFiles := vfs.NewArchiveFileSystem(filepath.Join(intactDirectory, "replica-0"))
	restartAndArchive(t, newReplicaWithRecycledLog(t, archiveFiles), archiveFiles)
	for _, pattern := range []string{"*.archive", "*.checkpoint"} {
		corruptDirectory := t.TempDir()
		require.NoError(t, os.CopyFS(corruptDirectory, os.DirFS(intactDirectory)))
		path := findPaths(t, corruptDirectory, pattern)[0]
		expected, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(path, 100)) // The second half of a file may be padding.
		copied := copyLatestHistory(t, corruptDirectory, intactDirectory)
		actual, err := os.Stat(findPaths(t, copied, expected.Name())[0])
		require.NoError(t, err)
		if actual.Size() != expected.Size() {
			t.Errorf("the copy of %s has %d bytes, expected %d", expected.Name(), actual.Size(), expected.Size())
		}
	}
}

func TestArchiveCopyLinksOnlyAnEqualFileOfAPeer(t *testing.T) {
	const sourcePath = "/proc/version" // A file of another file system cannot be linked.
	expected, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	for _, peerContent := range [][]byte{expected, expected[1:]} {
		peerPath := filepath.Join(t.TempDir(), "version")
		require.NoError(t, os.WriteFile(peerPath, peerContent, 0o600))
		copier := archiveCopier{targetDirectory: t.TempDir(), peerPaths: map[string]string{"version": peerPath}}
		require.NoError(t, copier.copyObject(objectstore.Open(filepath.Dir(sourcePath)), "version"))
		targetPath := filepath.Join(copier.targetDirectory, "version")
		actual, err := os.ReadFile(targetPath)
		require.NoError(t, err)
		isLinked := isSameFile(targetPath, peerPath)
		actual = bytes.TrimRight(actual, "\x00") // A store pads its objects.
		if !bytes.Equal(actual, expected) || isLinked != bytes.Equal(peerContent, expected) {
			t.Errorf("the copy has %q with isLinked=%t, expected %q", actual, isLinked, expected)
		}
	}
}

func TestArchiveCopyRefusesACorruptFileInItsTarget(t *testing.T) {
	options := createRestoreOptions(t)
	source, target := options.ArchiveDirectories[0], t.TempDir()
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
	corruptPath := findPaths(t, target, "*.archive")[0]
	require.NoError(t, os.Truncate(corruptPath, 100))
	histories, err := archive.ListHistories([]string{source, target})
	require.NoError(t, err)
	options.Cluster, options.ReplicaIndexes = replaytest.NewCluster(wire.ClusterID{4}), []int{0}
	options.Cluster.ArchiveDirectory = target
	lineage := changestream.Lineage{{ID: histories[0].ID, LastOp: histories[0].GetLastOp()}}
	require.ErrorText(t, options.copyEarlierHistories(t.Context(), lineage, histories), corruptPath)
}
