package admin

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

func TestStatusReportsEachReplicaThatLacksUnarchivedEvents(t *testing.T) {
	for name, testCase := range map[string]struct {
		oldestOps       [3]uint64
		hasRecycled     [3]bool
		archivedOp      uint64
		expectedProblem string
	}{
		"two copies":       {[3]uint64{1, 1, 737}, [3]bool{}, 0, "replica-2 lacks unarchived events before op 737"},
		"lagging archive":  {[3]uint64{236, 478, 478}, [3]bool{true}, 353, "Only replica-0 has"},
		"current archive":  {[3]uint64{236, 478, 478}, [3]bool{true}, 477, ""},
		"copy of recycled": {[3]uint64{100, 120, 120}, [3]bool{true, true}, 0, ""},
	} {
		var cluster ClusterStatus
		for index, oldestOp := range testCase.oldestOps {
			node := newHealthyNodeStatus(index)
			node.Replica.OldestReplayableOp, node.Replica.HasRecycledLog = oldestOp, testCase.hasRecycled[index]
			node.Replica.ArchivedOp, node.Replica.KeepsUnarchivedOps = testCase.archivedOp, true
			cluster.Replicas = append(cluster.Replicas, NodeReport{Node: node.Node, Status: node})
		}
		cluster.evaluate()
		problems := strings.Join(cluster.Problems, "\n")
		isHealthy := cluster.Health == HealthOK
		if isHealthy != (testCase.expectedProblem == "") || !strings.Contains(problems, testCase.expectedProblem) {
			t.Errorf("%s: the problems are %q, expected %q", name, problems, testCase.expectedProblem)
		}
	}
}

func TestStatusAdvisesNoErasureIfEveryLogIsIncomplete(t *testing.T) {
	for _, oldestOps := range [][3]uint64{{949, 949, 1875}, {500, 949, 1875}} {
		var cluster ClusterStatus
		for index, oldestOp := range oldestOps {
			node := newHealthyNodeStatus(index)
			node.Replica.OldestReplayableOp = oldestOp
			node.Replica.Feed.MissingRanges = []catalog.OpRange{{FirstOp: 1, LastOp: oldestOp - 1}}
			node.Replica.KeepsUnarchivedOps = true
			cluster.Replicas = append(cluster.Replicas, NodeReport{Node: node.Node, Status: node})
		}
		cluster.evaluate()
		problems := strings.Join(cluster.Problems, "\n")
		if strings.Contains(problems, "erase") || !strings.Contains(problems, "Keep every data directory") {
			t.Errorf("oldest ops %v: the problems are %q, expected advice to keep every directory", oldestOps, problems)
		}
	}
}
