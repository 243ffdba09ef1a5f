package admin

import (
	"context"
	"testing"
	"time"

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
