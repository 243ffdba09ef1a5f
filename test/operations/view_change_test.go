package operations_test

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestCommandsWaitThroughViewChanges(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	adminClient := admin.NewClient(d.cluster, d.loadCredential("admin"))
	defer adminClient.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		for ctx.Err() == nil {
			_, _, _ = adminClient.TransferPrimary(ctx)
			time.Sleep(10 * time.Millisecond) // The rate of the fault.
		}
	})
	for index := range 40 {
		if status := adminClient.GetClusterStatus(ctx); status.Health == admin.HealthUnavailable {
			t.Errorf("the cluster is %s during a handover: %q", status.Health, status.Problems)
		}
		d.runCommand(0, "backup", filepath.Join(t.TempDir(), fmt.Sprint(index)))
	}
}

func TestCommandsWaitForTheReplacementOfAPausedPrimary(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "replica.min_failure_timeout=5s", "replica.failure_timeout=5s")
	require.NoError(t, d.machines[d.waitForPrimary()[0]].process.Process.Signal(syscall.SIGSTOP))
	d.runCommand(0, "backup", filepath.Join(t.TempDir(), "backup"))
}

func TestClusterThatSellsWithoutAMajorityOfAdminListenersIsDegraded(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	for index := range 2 {
		d.cluster.Replicas[index].AdminAddress = d.startFirewall(d.cluster.Replicas[index].AdminAddress, 0).address
	}
	require.NoError(t, d.cluster.Save(d.getConfigPath()))
	requireText(t, d.runCommand(exitCodeDegraded, "status"), "Test writes succeed")
}
