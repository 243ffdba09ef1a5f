package backup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func listFiles(t *testing.T, options RestoreOptions) (files []archive.File) {
	histories, err := archive.ListHistories(options.ArchiveDirectories)
	require.NoError(t, err)
	for _, history := range histories {
		files = append(files, history.Files...)
	}
	return files
}

func getPath(file archive.File) string { return filepath.Join(file.Store.String(), file.GetName()) }

func requireRestoredOp(t *testing.T, options RestoreOptions, expectedOp uint64) {
	t.Helper()
	result, err := restoreNewCluster(t, options)
	require.NoError(t, err)
	if result.Head.Op != expectedOp {
		t.Fatalf("restored op %d, expected %d", result.Head.Op, expectedOp)
	}
}

func requireProblem(t *testing.T, expectedText string, paths ...string) {
	t.Helper()
	var reports []*Report
	for _, path := range paths {
		report, err := VerifyPath(path)
		require.NoError(t, err)
		reports = append(reports, report)
	}
	var options ContinuityOptions
	if len(paths) > 1 || reports[0].isArchive {
		options.ExpectedEnd.Op = 1
	}
	require.NoError(t, CheckContinuity(t.Context(), reports, options))
	if problems := strings.Join(reports[0].Problems, "\n"); !strings.Contains(problems, expectedText) {
		t.Fatalf("problems are %q, expected %q", problems, expectedText)
	}
}

func TestRestoreUsesTheArchiveOfTheClusterFile(t *testing.T) {
	options := createRestoreOptions(t)
	files, archiveDirectory := listFiles(t, options), options.ArchiveDirectories[0]
	options.Cluster, options.ArchiveDirectories = replaytest.NewCluster(wire.ClusterID{2}), nil
	for _, directory := range []string{"", t.TempDir(), filepath.Join(t.TempDir(), "unmounted")} {
		options.Cluster.ArchiveDirectory = directory
		_, err := restoreNewCluster(t, options)
		require.ErrorText(t, err, "--no-archive")
	}
	options.Cluster.ArchiveDirectory = archiveDirectory
	requireRestoredOp(t, options, files[len(files)-1].LastOp)
	options.SkipsArchive = true
	requireRestoredOp(t, options, 30)
}

func TestArchiveIsFoundBehindLinksAndSubdirectories(t *testing.T) {
	options := createRestoreOptions(t)
	files, root, volume := listFiles(t, options), options.ArchiveDirectories[0], t.TempDir()
	last := files[len(files)-1]
	require.NoError(t, os.Mkdir(filepath.Join(volume, "2027"), 0o700))
	require.NoError(t, os.Rename(getPath(last), filepath.Join(volume, "2027", last.GetName())))
	require.NoError(t, os.Symlink(volume, filepath.Join(root, "replica-1")))
	require.NoError(t, os.Symlink(root, filepath.Join(volume, "cycle")))
	requireRestoredOp(t, options, last.LastOp)

	require.NoError(t, os.Truncate(filepath.Join(volume, "2027", last.GetName()), 100))
	requireProblem(t, last.GetName(), root)
	require.NoError(t, os.RemoveAll(volume))
	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, "symbolic link")
	_, err = VerifyPath(root)
	require.ErrorText(t, err, "symbolic link")
}

func TestRenamedArchiveFileIsNotSkipped(t *testing.T) {
	options := createRestoreOptions(t)
	files := listFiles(t, options)
	last := files[len(files)-1]
	require.NoError(t, os.WriteFile(getPath(last)+".sha256", nil, 0o600))
	requireRestoredOp(t, options, last.LastOp)
	require.NoError(t, os.Rename(getPath(last), getPath(last)+".gz"))
	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, ".archive.gz")
}

func TestForeignFileWithTheNameOfAMergedFileIsIgnored(t *testing.T) {
	options := createRestoreOptions(t)
	files := listFiles(t, options)
	merged := files[0]
	merged.FirstOp++
	require.NoError(t, os.WriteFile(getPath(merged)+".sha256", nil, 0o600))
	requireRestoredOp(t, options, files[len(files)-1].LastOp)
}

func TestStopTimeBeyondTheEndIsRefused(t *testing.T) {
	options := createRestoreOptions(t)
	files := listFiles(t, options)
	lastOp := files[len(files)-1].LastOp
	options.LastTime = time.Unix(int64(lastOp), 0)
	requireRestoredOp(t, options, lastOp)
	options.LastTime = options.LastTime.Add(time.Nanosecond)
	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, "before the requested time")
}

func TestVerifyFindsGapBetweenBackupAndArchive(t *testing.T) {
	options := createRestoreOptions(t)
	for _, file := range listFiles(t, options) {
		if file.FirstOp <= 31 {
			require.NoError(t, os.Remove(getPath(file)))
		}
	}
	requireProblem(t, "no archive file holds ops 31 to", options.BackupPath, options.ArchiveDirectories[0])
}

func TestVerifyFindsContradictingArchives(t *testing.T) {
	root := createRestoreOptions(t).ArchiveDirectories[0]
	archiveFiles := vfs.NewArchiveFileSystem(filepath.Join(root, "other"))
	executePrepares(t, replaytest.NewReplica(t, 2, storage.Options{SegmentSize: 16 << 10,
		Archives: storetest.NewStores(archiveFiles)}), 40)
	requireProblem(t, "contradicts another file", root)
}

func TestRestoreIgnoresAnotherHistoryOfTheCluster(t *testing.T) {
	options := createRestoreOptions(t)
	files, directory := listFiles(t, options), filepath.Join(options.ArchiveDirectories[0], "other")
	archiveFiles := vfs.NewArchiveFileSystem(directory)
	other := replaytest.NewReplica(t, 2, storage.Options{
		SegmentSize: 16 << 10, Archives: storetest.NewStores(archiveFiles),
	})
	require.NoError(t, other.Source.Storage.WriteMetadata(storage.Metadata{HistoryID: wire.HistoryID{9}}))
	executePrepares(t, other, 200)
	if !slices.ContainsFunc(listFiles(t, options), func(file archive.File) bool { return file.LastOp > 150 }) {
		t.Fatal("the other history has no archive file beyond op 150")
	}
	requireRestoredOp(t, options, files[len(files)-1].LastOp)
	options.ArchiveDirectories = []string{directory}
	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, "has no archive file of history")
}

func TestArchiveThatEndsBeforeTheBackupIsRefused(t *testing.T) {
	options := createRestoreOptions(t)
	for _, file := range listFiles(t, options) {
		if file.LastOp >= 30 {
			require.NoError(t, os.Remove(getPath(file)))
		}
	}
	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, "the archive ends before the backup's op 30")
}
