package vsr

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const (
	maxMessageCountPerTick = 5000
	forkSearchStepCount    = 150
)

// forkSearch erases any number of disks and forces quorums on any side of a partition. Unlike in the simulator,
// committed ops are lost, and several histories serve at once.
type forkSearch struct {
	generationSearch
	logs    map[wire.HistoryID][]wire.Checksum
	records map[wire.HistoryID]wire.ForkRecord
	// blocksBulkMessages keeps founders from fetching the inherited log.
	blocksBulkMessages bool
	// refusalCount counts the forks that needed ForkOptions.AbandonsInheritedLog.
	refusalCount int
}

func TestForksKeepTheirCommonOps(t *testing.T) {
	searchForks(t, *searchSeedCount/4, func(t *testing.T, seed uint64) *testCluster {
		return newTestCluster(t, 3+int(seed%4))
	})
}

func TestPromotionsKeepTheirCommonOps(t *testing.T) {
	searchForks(t, *searchSeedCount/8, func(t *testing.T, _ uint64) *testCluster { return newClusterWithStandbys(t) })
}

func TestForksGiveUpAnInheritedLogOnlyWithTheOption(t *testing.T) {
	refusalCount := 0
	for seed := range uint64(8) {
		s := newForkSearch(newTestCluster(t, 3+int(seed%4)), seed)
		for stepIndex := range forkSearchStepCount {
			s.blocksBulkMessages = stepIndex%30 >= 10
			s.runStep()
		}
		refusalCount += s.refusalCount
	}
	if refusalCount == 0 {
		t.Fatal("no fork needed AbandonsInheritedLog, expected at least 1")
	}
}

func searchForks(t *testing.T, seedCount uint64, newCluster func(*testing.T, uint64) *testCluster) {
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newForkSearch(newCluster(t, seed), seed)
			for range forkSearchStepCount {
				s.runStep()
			}
		})
	}
}

func newForkSearch(cluster *testCluster, seed uint64) *forkSearch {
	s := &forkSearch{logs: map[wire.HistoryID][]wire.Checksum{}, records: map[wire.HistoryID]wire.ForkRecord{}}
	s.testCluster, s.random = cluster, rand.New(rand.NewPCG(seed, 0))
	s.startCount = seed<<32 + 100
	// The network has no delay, so a ring of one-way links would change views without end within one tick.
	messageCounts := map[time.Duration]int{}
	s.shouldHold = func(m envelope) bool {
		messageCounts[s.now]++
		return s.isBlocked[m.from][m.to] || messageCounts[s.now] > maxMessageCountPerTick ||
			s.blocksBulkMessages && m.Type.IsBulk()
	}
	return s
}

func (s *forkSearch) runStep() {
	s.injectForkFault(s.nodes[s.random.IntN(len(s.nodes))])
	s.advance(s.random.IntN(20))
	s.checkHistories()
}

func (s *forkSearch) injectForkFault(node *testNode) {
	for _, other := range s.nodes {
		other.isDiverged, other.Limits.RepairTicks = true, 10
		if other.IsServing() {
			other.Prepare(nil, 0, 0, wire.LoggedResults{})
		}
	}
	switch s.random.IntN(12) {
	case 0:
		node.start()
	case 1:
		node.reboot(node.disk)
	case 2:
		node.reboot(testDisk{})
	case 3:
		s.held = s.held[max(len(s.held)-200, 0):]
		s.release(func(m envelope) bool { return m.to == node.index })
	case 4, 5:
		s.drawPartition()
	default:
		var promotedIDs []int
		if len(s.nodes) > s.initialCount {
			promotedIDs = [][]int{{0, 1, 2}, {3, 4, 5}}[node.index/3]
		}
		s.requestFork(node, promotedIDs)
	}
}

// requestFork gives up an inherited log only after the refusal to do so. Most calls are refused for other reasons.
func (s *forkSearch) requestFork(node *testNode, promotedIDs []int) {
	head, inheritedHead := node.log.getHead().GetPosition(), node.GetForkRecord().Forks[0].Head
	err := node.ForceQuorum(ForkOptions{PromotedIDs: promotedIDs})
	if err == nil && head.IsBefore(inheritedHead) {
		s.t.Fatalf("replica %d forks at op %d, before the inherited op %d", node.index, head.Op, inheritedHead.Op)
	}
	if err == nil || !strings.Contains(err.Error(), "--abandon-inherited-log") {
		return
	}
	s.refusalCount++
	require.NoError(s.t, node.ForceQuorum(ForkOptions{
		PromotedIDs: promotedIDs, AbandonsInheritedLog: true, ExcludesOldDisks: true,
	}))
	s.expectLossFlag(node, true)
}

func (s *forkSearch) checkHistories() {
	for _, node := range s.nodes {
		id, record := node.GetHistoryID(), *node.GetForkRecord()
		if expected, exists := s.records[id]; exists && expected != record {
			s.t.Fatalf("replica %d has the record %+v, expected %+v", node.index, record, expected)
		}
		s.records[id] = record
		for op := uint64(1); op <= node.commit; op++ {
			if checksum := node.log.getHeader(op).Checksum; op > uint64(len(s.logs[id])) {
				s.logs[id] = append(s.logs[id], checksum)
			} else if checksum != s.logs[id][op-1] {
				s.t.Fatalf("history %s has committed two prepares at op %d", id, op)
			}
		}
	}
	for id, record := range s.records {
		for _, fork := range record.GetForks() {
			own, parent := s.logs[id], s.logs[fork.ParentID]
			if op := min(len(own), len(parent), int(fork.Common.Op)); op > 0 && own[op-1] != parent[op-1] {
				s.t.Fatalf("histories %s and %s differ at the common op %d", id, fork.ParentID, op)
			}
		}
	}
}
