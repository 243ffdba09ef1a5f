package admin

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// All of west serves the promoted history, but only replica 3 has answered the command's survey.
func TestPromotionCountsAReplicaThatHasMissedItsSurvey(t *testing.T) {
	t.Parallel()
	f := newPromotedFixture(t)
	recovery := Recovery{
		client: f.client, nodes: &ClusterStatus{}, parentID: recoveryHistoryID, promotedIDs: westIndexes,
	}
	report := NodeReport{Node: config.NewReplicaID(3), Status: &NodeStatus{Replica: newRecoveringStatus(10)}}
	recovery.nodes.Replicas = []NodeReport{report}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := recovery.WaitForPromotedMembership(ctx)
	require.NoError(t, err)
}

// The addition of replica 6 to west has not reached that region.
func TestPromotionOmitsAListedReplicaThatIsNoMember(t *testing.T) {
	t.Parallel()
	f := newRecoveryFixture(t, eastIndexes, eastIndexes)
	cluster := f.client.cluster
	stoppedAddress := cluster.Replicas[0].AdminAddress
	cluster.Replicas = append(cluster.Replicas,
		config.Node{AdminAddress: stoppedAddress, Region: "west", Role: config.RoleLearner})
	f.getStatus = func(int, int) *replica.Status { return newRecoveringStatus(10) }
	var options RecoveryOptions
	require.NoError(t, f.runRecovery(t, "west", &options))
	if voters := options.Record.PendingForks[0].Voters; !slices.Equal(voters, westIndexes) {
		t.Fatalf("the requested voters are %v, expected %v", voters, westIndexes)
	}
}
