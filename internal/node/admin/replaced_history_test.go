package admin

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestStatusDescribesTheLatestHistory(t *testing.T) {
	oldID := wire.NewBootstrapHistoryID(1<<20, 4)
	for _, oldView := range []uint64{3, 4, 5} {
		status := &ClusterStatus{}
		for index := range 6 {
			node, role := newHealthyNodeStatus(index), config.RoleVoter
			node.Replica.IsPrimary, node.Replica.HistoryID = index%3 == 0, wire.NewForkHistoryID(2<<20, oldID, 0)
			node.Replica.Membership = replica.MembershipStatus{Voters: []int{3, 4, 5}, Learners: []int{0, 1, 2}}
			if index < 3 {
				old := node.Replica
				old.HistoryID, old.View, old.CommitOp, old.StateHash = oldID, oldView, 60_000, "bb"
				role = config.RoleLearner
			}
			status.Replicas = append(status.Replicas, NodeReport{Node: node.Node, Status: node, listedRole: role})
		}
		status.evaluate()
		if status.Health != HealthDegraded || status.Primary.Index != 3 || status.VoterCount != 3 ||
			status.CommitOp != 50_000 || status.Replicas[4].Lag != 0 || status.Replicas[0].Role != roleReplaced ||
			len(status.Problems) != 1 || !strings.Contains(status.Problems[0], "of replica-0, replica-1, replica-2,") {
			t.Errorf("with view %d in the old region, the status is %+v, expected that of the fork", oldView, status)
		}
	}
}
