package vsr

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

var searchSeedCount = flag.Uint64("seed-count", 200, "number of seeds of TestSupersededGenerationIsNeverVerified")

// generationSearch overlaps many more moves and recoveries than the simulator does.
type generationSearch struct {
	*testCluster
	random    *rand.Rand
	isBlocked [wire.MaxReplicaCount][wire.MaxReplicaCount]bool
	// isFaulty marks the nodes that have not been verified since their disk was replaced.
	isFaulty    [wire.MaxReplicaCount]bool
	formerDisks [wire.MaxReplicaCount][]testDisk
	verified    wire.RecoveryGenerations
}

func TestSupersededGenerationIsNeverVerified(t *testing.T) {
	for seed := range *searchSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &generationSearch{testCluster: newTestCluster(t, []int{3, 4, 5, 5, 5, 6}[seed%6]),
				random: rand.New(rand.NewPCG(seed, 0))}
			s.startCount = seed << 32
			s.shouldHold = func(m envelope) bool {
				s.checkGeneration(m)
				return s.isBlocked[m.from][m.to]
			}
			for range 150 {
				s.injectFault(s.nodes[s.random.IntN(len(s.nodes))])
				s.advance(s.random.IntN(6))
			}
			s.expectConvergence()
		})
	}
}

func (s *generationSearch) checkGeneration(m envelope) {
	if m.Status == wire.StatusRecovering || m.Incarnation != s.nodes[m.from].incarnation {
		return
	}
	if m.Generations[m.from] < s.verified[m.from] {
		s.t.Fatalf("replica %d is verified in generation %#x, expected at least %#x", m.from, m.Generations[m.from],
			s.verified[m.from])
	}
	s.verified[m.from], s.isFaulty[m.from] = m.Generations[m.from], false
}

func (s *generationSearch) injectFault(node *testNode) {
	switch s.random.IntN(10) {
	case 0:
		node.start()
	case 1:
		if s.random.IntN(4) == 0 {
			node.reboot(node.disk)
		}
	case 2:
		s.release(func(m envelope) bool { return m.to == node.index && m.Sequence%2 == 0 })
	case 3, 4, 5:
		s.drawPartition()
	default:
		s.moveNode(node)
	}
}

// drawPartition cuts off some nodes, and blocks a few other links in one direction.
func (s *generationSearch) drawPartition() {
	sides, lossCount := s.random.Uint64()&s.random.Uint64(), s.random.IntN(3)
	for from := range s.nodes {
		for to := range s.nodes {
			s.isBlocked[from][to] = sides>>from&1 != sides>>to&1 || s.random.IntN(10) < lossCount
		}
	}
}

func (s *generationSearch) moveNode(node *testNode) {
	faultyCount := 0
	for index := range s.nodes {
		if s.isFaulty[index] || index == node.index {
			faultyCount++
		}
	}
	if faultyCount > (len(s.nodes)-1)/2 {
		return
	}
	s.isFaulty[node.index] = true
	formerDisks := &s.formerDisks[node.index]
	if node.isWatermarkStored {
		*formerDisks = append(*formerDisks, node.disk.clone())
	}
	if index := len(*formerDisks) - 1 - s.random.IntN(4); index >= 0 && s.random.IntN(3) > 0 {
		node.returnToMachine((*formerDisks)[index])
		*formerDisks = slices.Delete(*formerDisks, index, index+1)
	} else {
		node.reboot(testDisk{})
	}
}
