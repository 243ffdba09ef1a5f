package admin

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// An absent replica returns between an interrupted command and its repetition.
func TestRepeatedTrustDoesNotChooseAForkOverALaterLog(t *testing.T) {
	parentID := wire.NewBootstrapHistoryID(1<<20, wire.RulesVersion4)
	forked := &replica.Status{
		HistoryID: wire.NewForkHistoryID(2<<20, parentID, 0), ParentHistoryID: parentID,
		HeadView: 1, HeadOp: 10, MaxRulesVersion: wire.RulesVersion4,
	}
	returned := &replica.Status{HistoryID: parentID, HeadView: 1, HeadOp: 10, MaxRulesVersion: wire.RulesVersion4}
	status := &ClusterStatus{Replicas: []NodeReport{
		{Status: &NodeStatus{Replica: forked}}, {}, {Status: &NodeStatus{Replica: returned}},
	}}
	for index := range status.Replicas {
		status.Replicas[index].Node.Index = index
	}
	requireSelection := func(replicaIndex int, expected wire.HistoryID) {
		t.Helper()
		if id, err := status.selectTrustedHistory(replicaIndex); id != expected {
			t.Fatalf("index %d selects history %s with the error %v, expected %s", replicaIndex, id, err, expected)
		}
	}
	requireSelection(AnyReplica, forked.HistoryID)

	returned.HeadOp++
	_, err := status.selectTrustedHistory(AnyReplica)
	require.ErrorText(t, err, "pass the --index")
	requireSelection(0, forked.HistoryID)
	requireSelection(2, parentID)
}
