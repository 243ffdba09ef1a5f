package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestEventLogNeedsItsArchiveForAnOpWithinTheBackup(t *testing.T) {
	fixture := filepath.Join(releaseFixtureRoot, "v3-eventlog")
	cluster := loadReleasedEventLogCluster(t)
	cluster.ClusterID, cluster.ArchiveDirectory = wire.ClusterID{2}, t.TempDir()
	options := RestoreOptions{Application: eventlogapp.NewApplication(), Cluster: cluster,
		BackupPath: filepath.Join(fixture, "backup.packlog"), StopPoint: StopPoint{LastOp: 5}}
	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, "name its archive with --archive")

	archiveFiles := t.TempDir()
	require.NoError(t, os.CopyFS(archiveFiles, os.DirFS(filepath.Join(fixture, "archive"))))
	options.ArchiveDirectories = []string{archiveFiles}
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
