package bench

import (
	"os"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

func TestRestoreCheckFindsAnotherStateAndAMissingArchive(t *testing.T) {
	t.Parallel()
	ctx, w := t.Context(), loadScaledWorkload(t, "trickle", 1, 1)
	w.HasArchive = true
	options := &Options{Workload: w}
	cluster, err := startLocalCluster(ctx, options, plan{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.close()) })
	c := &coordinator{options: options, workload: w, cluster: cluster}
	_, err = c.saveBackup(ctx, initialBackupName)
	require.NoError(t, err)
	manager, err := venue.Connect(ctx, cluster.local.GetClientConfig(), venue.NewLayout(w.Inventory, 1),
		venue.Catalog{}, 0, func(*history.Chunk) {})
	require.NoError(t, err)
	require.NoError(t, manager.CreateShows(ctx))
	beforeSales, err := cluster.local.CompareStateHashes(ctx)
	require.NoError(t, err)
	require.NoError(t, manager.SellSeats(ctx, 0.1, 1))
	manager.Close()
	require.NoError(t, c.checkRestore(ctx))

	if err := c.compareRestores(ctx, beforeSales.Op); err == nil || !strings.Contains(err.Error(), "state hash") {
		t.Errorf("a restore without the sales returned %v, expected another state hash", err)
	}
	require.NoError(t, cluster.local.Kill(cluster.nodeIDs...))
	require.NoError(t, os.RemoveAll(cluster.local.Config.ArchiveStores[0]))
	if err := c.compareRestores(ctx, beforeSales.Op); err == nil || strings.Contains(err.Error(), "state hash") {
		t.Errorf("a restore without the archive returned %v, expected a failure to restore", err)
	}
}
