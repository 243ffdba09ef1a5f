package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestRestoreRefusesAnArchiveDirectoryThatMayBeUnmounted(t *testing.T) {
	options, mountPoint := createRestoreOptions(t), t.TempDir()
	options.Cluster = replaytest.NewCluster(wire.ClusterID{2})
	for _, options.Cluster.ArchiveDirectory = range []string{mountPoint, filepath.Join(mountPoint, "archive")} {
		_, err := restoreNewCluster(t, options)
		require.ErrorText(t, err, "--history "+wire.HistoryID{1}.String())
	}
	confirmed := options
	confirmed.HistoryID = wire.HistoryID{1}
	_, err := restoreNewCluster(t, confirmed)
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(mountPoint, "lost+found"), 0o700))
	_, err = restoreNewCluster(t, options)
	require.NoError(t, err)
}

func TestRestoreRefusesAnEmptyBindMountAndAcceptsAnEmptyVolume(t *testing.T) {
	options, mountPoint := createRestoreOptions(t), t.TempDir()
	options.Cluster = replaytest.NewCluster(wire.ClusterID{2})
	for root, isRefused := range map[string]bool{"/mnt/archive": true, "/": false, vfs.UnknownMountRoot: false} {
		// A real mount would need privileges.
		options.findMountRoot = func(path string) string { return map[string]string{mountPoint: root}[path] }
		for _, options.Cluster.ArchiveDirectory = range []string{mountPoint, filepath.Join(mountPoint, "archive")} {
			if _, err := restoreNewCluster(t, options); isRefused {
				require.ErrorText(t, err, "--history "+wire.HistoryID{1}.String())
			} else {
				require.NoError(t, err)
			}
		}
	}
}

func TestPruneOfAFullVolumeWithoutABaseFreesSpace(t *testing.T) {
	options := createRestoreOptions(t)
	plan, err := PlanPrune(options.BackupPath, options.ArchiveDirectories[0])
	require.NoError(t, err)
	for index, file := range plan.history.Files {
		plan.history.Files[index].Directory = fullFileSystem{file.Directory}
	}
	require.ErrorIs(t, plan.DeleteFiles(), vfs.ErrNoSpace, "repeat")
	if listFiles(t, options)[0].FirstOp == 1 {
		t.Fatal("the prune has deleted no file")
	}
	pruneArchive(t, options)
	requireFirstChangedOp(t, options, 0, 21)
}
