package admin

import (
	"context"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// All of west serves the promoted history, but only replica 3 has answered the command's survey.
func TestKnownBugPromotionIgnoresAReplicaThatHasMissedItsSurvey(t *testing.T) {
	t.Parallel()
	f := newPromotedFixture(t)
	recovery := Recovery{
		client: f.client, nodes: &ClusterStatus{}, parentID: recoveryHistoryID, promotedIDs: westIndexes,
	}
	waitAfterSurveyOf := func(index int, timeout time.Duration) error {
		report := NodeReport{Node: config.NewReplicaID(index), Status: &NodeStatus{Replica: newRecoveringStatus(10)}}
		recovery.nodes.Replicas = append(recovery.nodes.Replicas, report)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := recovery.WaitForPromotedMembership(ctx)
		return err
	}
	knownbug.ExpectFailure(t, waitAfterSurveyOf(3, 3*time.Second))
	require.NoError(t, waitAfterSurveyOf(4, time.Minute))
}
