package packlognode_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/packlognode"
)

const changedResultsText = "the log replays to other results than it gave before"

func TestReplicaRefusesAReplayWithOtherResults(t *testing.T) {
	t.Parallel()
	f, changed := newFixture(t, newApplication(sumMachine{})), newApplication(sumMachine{resultError: 1})
	f.submitAmount(f.bootstrapAndConnect(), 1)
	f.compareStateHashes()
	require.NoError(t, f.replicas[2].stop())
	// Without its checkpoint the replica replays from op 1, whenever that checkpoint was written.
	paths, err := filepath.Glob(filepath.Join(f.cluster.GetDataDirectory(2), "checkpoint-*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	for range 2 {
		requireErrorText(t, packlognode.RunReplica(ctx, changed, f.getOptions(2)), changedResultsText)
	}
	f.startReplica(2, f.application)
	f.compareStateHashes()
}

func TestRestoreRefusesAReplayWithOtherResults(t *testing.T) {
	t.Parallel()
	f, changed := newFixture(t, newApplication(sumMachine{})), newApplication(sumMachine{resultError: 1})
	client, backupPath := f.bootstrapAndConnect(), ""
	waitUntil(t, "a backup has results after its checkpoint", func() bool {
		f.submitAmount(client, 1)
		backupPath = filepath.Join(t.TempDir(), "backup")
		_, err := f.runCommand("backup", backupPath)
		require.NoError(t, err)
		file, err := os.Open(backupPath)
		require.NoError(t, err)
		defer file.Close()
		summary, err := backup.Verify(file)
		require.NoError(t, err)
		return summary.Results.Op > summary.Checkpoint.Op
	})
	_, err := newFixture(t, f.application).runCommand("restore", backupPath)
	require.NoError(t, err)
	restored := newFixture(t, changed)
	_, err = restored.runCommand("restore", backupPath)
	requireErrorText(t, err, changedResultsText)
	_, err = restored.runCommand("restore", backupPath, "--allow-changed-results")
	require.NoError(t, err)
}
