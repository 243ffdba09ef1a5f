package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// findUnverifiableLog starts node, and returns an error if it waits for the operator instead of catching up.
func (s *simulation) findUnverifiableLog(node *replicaNode) error {
	node.start()
	s.runFor(5 * time.Second)
	if node.hasWaitingReason("too old to compare") {
		return fmt.Errorf("%s does not rejoin: %s", node.name, node.core.GetStatus().WaitingReason)
	}
	s.waitUntil("the replica has caught up", node.isCurrent)
	return nil
}

func TestKnownBugReplicaIsTooOldToCompareAfterManyViews(t *testing.T) {
	t.Parallel()
	// Each function returns a stopped replica whose log has not diverged.
	for name, stopReplica := range map[string]func(s *simulation) *replicaNode{
		"old copy of the disk": func(s *simulation) *replicaNode {
			node := s.replicas[0]
			node.disk.images = append(node.disk.images, node.disk.Clone())
			s.evictViewStarts()
			s.restoreOldDisk(node)
			return node
		},
		"commits that no peer has received": func(s *simulation) *replicaNode {
			node := s.getBackup(s.findPrimary(), 1)
			s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
				return 0, int(message.Sender) == node.index
			}}
			for range 4 {
				s.changeView()
				s.waitForProgress()
				s.runFor(100 * time.Millisecond)
			}
			node.stop(stopKill)
			s.network.filters = nil
			s.evictViewStarts()
			return node
		},
		"commits that are not synced": func(s *simulation) *replicaNode {
			node := s.getBackup(s.findPrimary(), 2)
			node.workerTimes[replica.WorkerLog] = s.now + time.Hour
			for range 4 {
				s.changeView()
				s.runFor(100 * time.Millisecond)
			}
			node.stop(stopPowerLoss)
			s.evictViewStarts()
			return node
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var violation error
			runScript(t, newViewStartParameters(), func(s *simulation) {
				violation = s.findUnverifiableLog(stopReplica(s))
			})
			knownbug.ExpectFailure(t, violation)
		})
	}
}

// The replica repairs ops of views whose starts the peers have evicted, restarts, and then needs a state transfer.
func TestKnownBugInterruptedCatchUpIsTooOldToCompare(t *testing.T) {
	t.Parallel()
	p := newViewStartParameters()
	p.storage.RetentionBytes, p.replica.Protocol.KeepsDataInLog = 256<<10, true
	p.replica.Protocol.RepairResponseBytes = 1 << 10
	var violation error
	runScript(t, p, func(s *simulation) {
		node := s.getBackup(s.findPrimary(), 1)
		node.stop(stopKill)
		for range 6 {
			s.changeView()
			s.waitForProgress()
		}
		repairedOp := uint64(len(s.oracle.log))
		s.evictViewStarts()
		s.evictViewStarts()
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			return 0, message.Type == wire.PeerRequestPrepares && message.Commit >= repairedOp
		}}
		node.start()
		s.waitUntil("the replica has repaired six views", func() bool {
			return node.core.GetStatus().CommitOp >= repairedOp
		})
		s.runFor(100 * time.Millisecond)
		nextOp := node.core.GetHeadOp() + 1
		node.stop(stopKill)
		s.network.filters = nil
		s.loadUntilRecycled(nextOp)
		violation = s.findUnverifiableLog(node)
	})
	knownbug.ExpectFailure(t, violation)
}
