package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestRestoreRefusesEarlierEventsWithoutAnIntactCopy(t *testing.T) {
	fixture, archiveFiles := filepath.Join(releaseFixtureRoot, "v3-eventlog"), t.TempDir()
	intactArchive := t.TempDir()
	for _, directory := range []string{archiveFiles, intactArchive} {
		require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(fixture, "archive"))))
	}
	file := listFiles(t, RestoreOptions{ArchiveDirectories: []string{archiveFiles}})[0]
	lastHeader, _ := (&archive.History{Files: []archive.File{file}}).ReadHeader(file.LastOp)
	content, err := os.ReadFile(getPath(file))
	require.NoError(t, err)
	content[bytes.LastIndex(content, lastHeader.Checksum[:])] ^= 1
	require.NoError(t, os.WriteFile(getPath(file), content, 0o600))
	runRestore := func(allowsMissingEvents bool, directories ...string) error {
		cluster := loadReleasedEventLogCluster(t)
		cluster.ClusterID, cluster.ArchiveDirectory = wire.ClusterID{2}, t.TempDir()
		_, err := restoreNewCluster(t, RestoreOptions{Application: eventlogapp.NewApplication(), Cluster: cluster,
			BackupPath: filepath.Join(fixture, "backup.packlog"), ArchiveDirectories: directories,
			AllowsMissingEvents: allowsMissingEvents})
		return err
	}
	err = runRestore(false, archiveFiles) // No checkpoint follows op 3, so the later events are unreadable too.
	for _, expected := range []string{"ops 3 to 6", file.GetName(), "--allow-missing-events"} {
		require.ErrorIs(t, err, storage.ErrNotRetained, expected)
	}
	require.NoError(t, runRestore(true, archiveFiles))
	require.NoError(t, runRestore(false, archiveFiles, intactArchive))
}

func TestRestoreRefusesEarlierEventsWithoutAnIntactCheckpoint(t *testing.T) {
	options := createPrunableArchive(t)
	pruneArchive(t, options)
	options.Cluster = replaytest.NewCluster(wire.ClusterID{2})
	options.Cluster.ArchiveDirectory = t.TempDir()
	restoreEvents := func() error {
		histories, err := archive.ListHistories(options.ArchiveDirectories)
		require.NoError(t, err)
		_, err = options.restoreEvents(t.Context(), deriveLineage(histories[0]), histories)
		return err
	}
	require.NoError(t, restoreEvents())
	basePath := findPaths(t, options.ArchiveDirectories[0], "*.checkpoint")[0]
	require.NoError(t, os.Truncate(basePath, 100))
	require.ErrorIs(t, restoreEvents(), storage.ErrNotRetained, "ops 61 to 90")
	require.NoError(t, os.Remove(basePath))
	require.ErrorIs(t, restoreEvents(), storage.ErrNotRetained, "ops 61 to 90")
}

// After two forced quorums, the second history precedes the first among the parts.
func TestPrunedCheckpointIsFoundInAnyPart(t *testing.T) {
	options := createPrunableArchive(t)
	pruneArchive(t, options)
	histories, err := archive.ListHistories(options.ArchiveDirectories)
	require.NoError(t, err)
	pruned := histories[0]
	forked := &archive.History{ID: pruned.ID, Files: pruned.Files, Checkpoints: pruned.Checkpoints[1:]}
	ranges, failures := findOpsWithoutBase([]logPart{{forked, 120}, {pruned, 90}},
		catalog.OpRange{FirstOp: 61, LastOp: 120}, 60)
	if err := errors.Join(failures...); err != nil || len(ranges) > 0 {
		t.Errorf("the ops %v have no base, with error %v; expected none", ranges, err)
	}
}
