package operations_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestReplicaRebuildsTheDeletedFirstCheckpointOfAPrunedStore(t *testing.T) {
	t.Parallel()
	store, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "sale.packlog")
	d := deployCluster(t, 3, 1, getArchiveStoresSetting(store))
	load := d.startLoad()
	load.waitForProgress()
	d.waitUntilCommitsAreArchived()
	d.compareStateHashes() // It writes a checkpoint, which has the cached replies of the sessions.
	d.runCommand(0, "backup", backupPath)
	load.waitForProgress()
	load.stopAndVerify()
	d.waitUntilCommitsAreArchived()
	d.runCommand(0, "prune-archive", backupPath, store)
	d.compareStateHashes()
	expected := d.runCommand(0, "tail", "--from", "oldest")
	for _, flags := range [][]string{nil, {"--archive", store, expectAnyOpFlag}} {
		requireText(t, d.runCommand(2, append([]string{"tail"}, flags...)...), "--from oldest")
	}
	requireText(t, d.callHTTP(http.StatusGone, "consumer", "GET /v1/changes", ""), "from=oldest")

	markers, err := filepath.Glob(filepath.Join(store, "*.start"))
	require.NoError(t, err)
	findBases := func() []string {
		paths, err := filepath.Glob(strings.TrimSuffix(markers[0], ".start") + "-*.checkpoint")
		require.NoError(t, err)
		return paths
	}
	for _, path := range findBases() {
		require.NoError(t, os.Remove(path))
	}
	d.compareStateHashes() // Each replica lists the store after a checkpoint.
	waitUntil(t, func() error {
		if len(findBases()) == 0 {
			return fmt.Errorf("the store has no checkpoint at %s", markers[0])
		}
		return nil
	})
	requireSameOutput(t, d.runCommand(0, "tail", "--from", "oldest", "--archive", store, expectAnyOpFlag), expected)
}
