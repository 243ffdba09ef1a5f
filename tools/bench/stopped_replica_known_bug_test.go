package bench

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

// The test makes the comparison of runFinalChecks, with a timeout of 5 s instead of agreementTimeout.
func TestKnownBugStoppedReplicaFailsTheComparisonOfARunningCluster(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	setupContext, cancelSetup := context.WithTimeout(t.Context(), agreementTimeout)
	defer cancelSetup()
	primaryIndex, err := cluster.Admin.FindPrimary(setupContext)
	require.NoError(t, err)
	stoppedID := config.NewReplicaID((primaryIndex + 1) % len(cluster.Config.Replicas))
	require.NoError(t, cluster.Terminate(stoppedID))
	_, err = cluster.CompareStateHashes(setupContext) // The running replicas agree.
	require.NoError(t, err)

	target, err := describeRunningCluster(&Options{RunningCluster: cluster.Config})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, target.close()) })
	var violation error
	if indexes := target.getReplicaIndexes(); slices.Contains(indexes, stoppedID.Index) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := target.admin.CompareStateHashes(ctx, indexes); ctx.Err() != nil {
			violation = err
		} else if err != nil && !strings.Contains(err.Error(), stoppedID.String()) {
			t.Fatalf("the comparison gives error %v, expected nil or one that names %s", err, stoppedID)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
