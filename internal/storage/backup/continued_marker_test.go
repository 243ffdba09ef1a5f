package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestOlderFinalMarkerDoesNotOverrideAContinuedOne(t *testing.T) {
	directory := t.TempDir()
	replica := replaytest.NewReplica(t, 1, storage.Options{Archive: vfs.NewArchiveFileSystem(directory)})
	store := replica.Source.Storage
	getMarkerPath := func(index int) string {
		return filepath.Join(directory, fmt.Sprintf("%s-replica-%d.end", store.GetHistoryID(), index))
	}
	checkArchiveEnd := func() error {
		histories, err := ListHistories([]string{directory})
		require.NoError(t, err)
		return histories[0].checkEnd(true)
	}
	executePrepares(t, replica, 10)
	store.Log.FlushArchive()
	require.NoError(t, os.Link(getMarkerPath(0), getMarkerPath(1))) // Replica 1 is killed.
	executePrepares(t, replica, 10)
	store.Log.FlushArchive()
	finalMarker, err := os.ReadFile(getMarkerPath(0))
	require.NoError(t, err)
	store.Log.MarkHistoryContinued()
	store.Log.FlushArchive()
	require.ErrorText(t, checkArchiveEnd(), "another archive directory")
	require.NoError(t, os.WriteFile(getMarkerPath(2), finalMarker, 0o600))
	require.NoError(t, checkArchiveEnd())
}
