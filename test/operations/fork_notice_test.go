package operations_test

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The regions do not reach each other, and the repetition of the command reaches two replicas of east, which serves.
func TestPromotionStopsARegionThatOnlyTheOperatorReaches(t *testing.T) {
	t.Parallel()
	d, east := deployRegions(t)
	setBlocked := d.installRegionFirewalls()
	d.createTenSeats()
	d.waitUntilCommitIsReplicated()
	setBlocked(true)
	d.signalNodes(east, syscall.SIGSTOP)
	d.runCommand(0, "recover", "--promote-region", "west")
	d.signalNodes(east, syscall.SIGCONT)
	d.loadCluster()
	cluster, path := *d.cluster, filepath.Join(filepath.Dir(d.getConfigPath()), "partial.toml")
	cluster.Replicas = slices.Clone(cluster.Replicas)
	cluster.Replicas[2].AdminAddress = allocateHost() + ":7402" // With a second silent one the repetition refuses.
	require.NoError(t, cluster.Save(path))
	output := d.runCommand(0, "recover", "--promote-region", "west", "--config", path)
	requireText(t, output, "[replica-0")
	d.waitUntilFenced(east)
}
