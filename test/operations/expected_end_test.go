package operations_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestNoReaderAcceptsAnArchiveWithoutItsNewestFiles(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(archive))
	d.appendTextEvent("first")
	d.terminateEveryNode()
	earlierCopy := t.TempDir()
	require.NoError(t, os.CopyFS(earlierCopy, os.DirFS(archive)))
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.waitUntilHealthy()
	expectedEnd := "--expect-through=" + d.appendTextEvent("second")
	d.terminateEveryNode()
	requireText(t, d.runCommand(0, "tail", "--archive", archive, expectedEnd), "second")
	d.runCommand(0, "verify", archive, expectedEnd)
	require.NoError(t, fs.WalkDir(os.DirFS(archive), ".", func(name string, entry fs.DirEntry, err error) error {
		if _, statError := os.Stat(filepath.Join(earlierCopy, name)); err == nil && statError != nil && !entry.IsDir() {
			return os.Remove(filepath.Join(archive, name))
		}
		return err
	}))
	// A merge may have replaced earlier files by one of the removed ones.
	require.NoError(t, fs.WalkDir(os.DirFS(earlierCopy), ".", func(name string, entry fs.DirEntry, err error) error {
		if _, statError := os.Stat(filepath.Join(archive, name)); err == nil && statError != nil && !entry.IsDir() {
			return os.Rename(filepath.Join(earlierCopy, name), filepath.Join(archive, name))
		}
		return err
	}))
	requireText(t, d.runCommand(1, "verify", archive), "pass --expect-through")
	requireText(t, d.runCommand(1, "tail", "--archive", archive), "pass --expect-through")
	requireText(t, d.runCommand(exitCodeCorrupt, "verify", archive, expectedEnd), "before the expected op")
}
