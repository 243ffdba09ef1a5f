package admin

import (
	"errors"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestIncompleteCopyIsAProblem(t *testing.T) {
	missing := []catalog.OpRange{{FirstOp: 5, LastOp: 19}}
	for expectedText, feed := range map[string]changestream.FeedStatus{
		"/archive of replica-1 lacks ops 5 to 19": {
			Stores: []changestream.StoreStatus{{URL: "/archive", MissingRanges: missing}},
		},
		"replica-1 has yet to list":           {Stores: []changestream.StoreStatus{{IsUnlisted: true}}},
		"replica-1 cannot replay ops 5 to 19": {MissingRanges: missing},
	} {
		var cluster ClusterStatus
		for index := range 3 {
			node := newHealthyNodeStatus(index)
			node.Replica.OldestReplayableOp, node.Replica.KeepsUnarchivedOps = 1, true
			cluster.Replicas = append(cluster.Replicas, NodeReport{Node: node.Node, Status: node})
		}
		cluster.Replicas[1].Status.Replica.Feed = feed
		cluster.evaluate()
		if cluster.Health != HealthDegraded || !strings.Contains(strings.Join(cluster.Problems, "\n"), expectedText) {
			t.Errorf("health is %s with the problems %q, expected %q", cluster.Health, cluster.Problems, expectedText)
		}
	}
}

func TestRemovalKeepsRecordedChangesAndTheOffsetsOfConsumers(t *testing.T) {
	consumers := []changestream.ConsumerStatus{{Name: "billing", NextOp: 40}}
	for _, testCase := range []struct {
		removed, remaining changestream.FeedStatus
		expectedOps        string
	}{
		{changestream.FeedStatus{OldestOp: 20}, changestream.FeedStatus{OldestOp: 900}, "20-899"},
		{changestream.FeedStatus{OldestOp: 20}, changestream.FeedStatus{OldestOp: 50}, ""},
		{changestream.FeedStatus{OldestOp: 20, Consumers: consumers}, changestream.FeedStatus{OldestOp: 50}, "40-49"},
		{changestream.FeedStatus{OldestOp: 20, Consumers: consumers}, changestream.FeedStatus{OldestOp: 30}, ""},
	} {
		check := func(allowedOps catalog.OpRange) error {
			var reports []NodeReport
			for index, feed := range []changestream.FeedStatus{testCase.removed, testCase.remaining} {
				node := newHealthyNodeStatus(index)
				node.Replica = &replica.Status{
					IsVerified: true, HasRecycledLog: true, OldestReplayableOp: 900, Feed: feed,
				}
				reports = append(reports, NodeReport{Node: node.Node, Status: node})
			}
			return checkChangesOutliveRemoval(reports, Removal{ReplicaIndexes: []int{0}, AllowedOps: allowedOps}, false)
		}
		if err := check(catalog.OpRange{}); testCase.expectedOps == "" {
			require.NoError(t, err)
		} else {
			require.ErrorText(t, err, "--allow-missing-ops "+testCase.expectedOps)
		}
		require.NoError(t, check(catalog.OpRange{FirstOp: 20, LastOp: 899}))
	}
}

func TestRemovalNeedsOnlyTheAnswersThatShowACopy(t *testing.T) {
	newAnswer := func(firstOp, lastOp uint64) (answer copyAnswer) {
		answer.UnreplayableRanges = []catalog.OpRange{{FirstOp: firstOp, LastOp: lastOp}}
		return answer
	}
	required, failed := []catalog.OpRange{{FirstOp: 1, LastOp: 100}}, copyAnswer{err: errors.New("no answer")}
	require.NoError(t, checkRemainingCopies(required, []copyAnswer{newAnswer(1, 20), failed, newAnswer(21, 40)}))
	err := checkRemainingCopies(required, []copyAnswer{newAnswer(1, 20), failed, newAnswer(11, 40)})
	require.ErrorText(t, err, "--allow-missing-ops 11-20\nno answer")
	require.ErrorText(t, checkRemainingCopies(required, []copyAnswer{failed}), "ops 1 to 100")
	damaged := newAnswer(1, 20)
	damaged.HasDamagedObjects = true
	require.ErrorText(t, checkRemainingCopies(required, []copyAnswer{{}, damaged}), "damaged objects")
}
