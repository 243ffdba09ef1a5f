package operations_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestKnownBugBackupOfAForkPrunesNoRefilledFileOfItsParent(t *testing.T) {
	t.Parallel()
	oldStore, newStore, backupPath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "fork.packlog")
	d, _ := deployRecycledEventLog(t, getArchiveStoresSetting(oldStore))
	d.compareStateHashes() // It writes a checkpoint.
	d.forkEventLog()
	d.runCommand(0, "backup", backupPath)
	d.appendBeyondRetention(true)
	d.moveArchiveStore(newStore, d.getReplicaIDs()...)
	d.runCommand(0, "archive", "remove", oldStore)
	d.waitUntilCommitsAreArchived()
	output := d.runCommand(0, "prune-archive", backupPath, newStore)
	paths, err := filepath.Glob(filepath.Join(newStore, firstFilePattern))
	require.NoError(t, err)
	var violation error
	if len(paths) > 0 {
		violation = fmt.Errorf("the store has op 1 after the prune, which has printed %q", output)
	}
	knownbug.ExpectFailure(t, violation)
}
