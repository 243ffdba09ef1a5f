package admin

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
)

func TestStatusReportsProblemsOfTheRetainedLog(t *testing.T) {
	for name, testCase := range map[string]struct {
		oldestOps       [4]uint64
		change          func(status *replica.Status)
		expectedProblem string
	}{
		"one copy":         {[4]uint64{900, 1, 500, 700}, nil, "Only replica-1 has the retained log from op 1 on"},
		"two copies":       {[4]uint64{900, 1, 1, 700}, nil, ""},
		"earlier release":  {[4]uint64{0, 1, 500, 700}, nil, ""},
		"at the retention": {[4]uint64{9, 1, 5, 7}, func(s *replica.Status) { s.HasRecycledLog = true }, ""},
		"archive":          {[4]uint64{900, 1, 500, 700}, func(s *replica.Status) { s.ArchivedOp = 950 }, ""},
		"full log":         {[4]uint64{1, 1, 1, 1}, func(s *replica.Status) { s.IsLogFull = true }, "is full"},
		"uncompared log": {
			[4]uint64{1, 1, 1, 1}, func(s *replica.Status) { s.UncomparedLogOps = []uint64{7} }, "uncompared-7-*",
		},
		"read error": {[4]uint64{1, 1, 1, 1}, func(s *replica.Status) { s.ReadError = "EIO" }, "EIO"},
	} {
		var cluster ClusterStatus
		for index, oldestOp := range testCase.oldestOps {
			node := newHealthyNodeStatus(index)
			node.Replica.OldestReplayableOp = oldestOp
			if testCase.change != nil {
				testCase.change(node.Replica)
			}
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

func TestRemovalKeepsACopyOfTheRetainedLog(t *testing.T) {
	const stopped = 0
	for _, testCase := range []struct {
		oldestOps [4]uint64
		isRefused bool
	}{
		{[4]uint64{1, 1, 500, 700}, true}, {[4]uint64{1, 500, 700, stopped}, true},
		{[4]uint64{1, 1, 500, 1}, false}, {[4]uint64{stopped, stopped, 500, 700}, false},
	} {
		var reports []NodeReport
		for index, oldestOp := range testCase.oldestOps {
			node := newHealthyNodeStatus(index)
			node.Replica.OldestReplayableOp = oldestOp
			if reports = append(reports, NodeReport{Node: node.Node}); oldestOp != stopped {
				reports[index].Status = node
			}
		}
		err := checkChangesOutliveRemoval(reports, Removal{ReplicaIndexes: []int{0, 1}}, false)
		if (err != nil) != testCase.isRefused {
			t.Errorf("the removal of replicas 0 and 1 returns %v, expected %+v", err, testCase)
		}
	}
}
