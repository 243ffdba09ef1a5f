package bench

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/tools/bench/report"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

func TestRunNamesAReplicaThatWasDownThroughout(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{GatewayCount: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	setupContext, cancelSetup := context.WithTimeout(t.Context(), agreementTimeout)
	defer cancelSetup()
	primaryIndex, err := cluster.Admin.FindPrimary(setupContext)
	require.NoError(t, err)
	stoppedID := config.NewReplicaID((primaryIndex + 1) % len(cluster.Config.Replicas))
	require.NoError(t, cluster.Terminate(stoppedID))

	w := loadScaledWorkload(t, "smoke", 0.05, 1000)
	w.Faults = nil
	result := requirePass(t, Options{Workload: w, RunningCluster: cluster.Config, IsExclusive: true})
	if !slices.ContainsFunc(result.Checks, func(check report.Check) bool {
		return check.Number == int(checker.CheckReplicas) && check.Status == report.StatusNotTested &&
			strings.Contains(check.Reason, stoppedID.String())
	}) {
		t.Errorf("the checks are %+v, expected check 5 not tested because of %s", result.Checks, stoppedID)
	}

	// A replica that is back at the end is compared, and one that has failed during the run is not excused.
	target, err := describeRunningCluster(&Options{RunningCluster: cluster.Config})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, target.close()) })
	target.unreachableIDs = target.findUnreachableReplicas(t.Context(), target.nodeIDs)
	require.NoError(t, cluster.Restart(stoppedID))
	_, err = cluster.CompareStateHashes(setupContext)
	require.NoError(t, err)
	require.NoError(t, cluster.Terminate(config.NewReplicaID(primaryIndex)))
	if indexes, omittedIDs := target.selectComparedReplicas(t.Context()); len(indexes) != len(cluster.Config.Replicas) {
		t.Errorf("the comparison omits %v, expected no replica", omittedIDs)
	}
}
