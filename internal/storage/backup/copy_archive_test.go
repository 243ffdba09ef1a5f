package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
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
		storage.EndMarker{HistoryID: id}.GetName(): true, storage.StartMarker{HistoryID: id, Op: 10}.GetName(): false,
	} {
		source, target := t.TempDir(), t.TempDir()
		// A directory can be neither hard-linked nor read.
		require.NoError(t, os.Symlink(t.TempDir(), filepath.Join(source, unreadableName)))
		for _, name := range readableNames {
			require.NoError(t, os.WriteFile(filepath.Join(source, name), nil, 0o600))
		}
		history := &ArchivedHistory{ID: id, directories: []vfs.FileSystem{vfs.NewArchiveFileSystem(source)}}
		err := archiveCopier{targetDirectory: target, isPresent: map[string]bool{}}.copyHistory(t.Context(), history)
		if !isRedundant {
			require.ErrorText(t, err, unreadableName)
			continue
		}
		require.NoError(t, err)
		for _, name := range readableNames {
			_, err := os.Stat(filepath.Join(target, name))
			require.NoError(t, err)
		}
	}
}
