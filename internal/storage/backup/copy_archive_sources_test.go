package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// copyLatestHistory copies directories for a state that records only the latest history, and returns the new archive.
func copyLatestHistory(t *testing.T, directories ...string) string {
	histories, err := ListHistories(directories)
	require.NoError(t, err)
	options := RestoreOptions{Cluster: replaytest.NewCluster(wire.ClusterID{4}), ReplicaIndexes: []int{0}}
	options.Cluster.ArchiveDirectory = t.TempDir()
	latest := histories[len(histories)-1]
	lineage := changestream.Lineage{{ID: latest.ID, LastOp: latest.getLastOp()}}
	require.NoError(t, options.copyEarlierHistories(t.Context(), lineage, histories))
	return options.Cluster.ArchiveDirectory
}

func TestArchiveCopyIncludesAHistoryThatTheStateDoesNotRecord(t *testing.T) {
	options, root := createRestoreOptions(t), t.TempDir()
	archiveRestoredHistory(t, options, root)
	histories, err := ListHistories([]string{copyLatestHistory(t, append(options.ArchiveDirectories, root)...)})
	require.NoError(t, err)
	if len(histories) != 2 || histories[0].Files[0].FirstOp != 1 {
		t.Fatalf("the copy has %d histories from op %d, expected 2 from op 1", len(histories),
			histories[0].Files[0].FirstOp)
	}
	options.otherArchives = []otherArchive{{histories[:1], os.ErrInvalid}}
	lineage := changestream.Lineage{{ID: restoredHistoryID, LastOp: histories[1].getLastOp()}}
	require.NoError(t, options.checkOtherArchives(lineage, histories))
}

func TestArchiveCopyPrefersTheIntactFileOfOneName(t *testing.T) {
	intactDirectory := t.TempDir()
	archive := vfs.NewArchiveFileSystem(filepath.Join(intactDirectory, "replica-0"))
	restartAndArchive(t, newReplicaWithRecycledLog(t, archive), archive)
	for _, pattern := range []string{"*.archive", "*.checkpoint"} {
		corruptDirectory := t.TempDir()
		require.NoError(t, os.CopyFS(corruptDirectory, os.DirFS(intactDirectory)))
		path := findPaths(t, corruptDirectory, pattern)[0]
		expected, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(path, expected.Size()/2))
		copied := copyLatestHistory(t, corruptDirectory, intactDirectory)
		actual, err := os.Stat(findPaths(t, copied, expected.Name())[0])
		require.NoError(t, err)
		if actual.Size() != expected.Size() {
			t.Errorf("the copy of %s has %d bytes, expected %d", expected.Name(), actual.Size(), expected.Size())
		}
	}
}
