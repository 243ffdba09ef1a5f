package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// findUnverifiableLog returns an error if node waits for the operator instead of catching up.
func (s *simulation) findUnverifiableLog(node *replicaNode) error {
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
				node := stopReplica(s)
				node.start()
				violation = s.findUnverifiableLog(node)
			})
			knownbug.ExpectFailure(t, violation)
		})
	}
}

// The replica repairs ops of views whose starts the peers have evicted, is interrupted, and then needs a transfer.
func TestKnownBugInterruptedCatchUpIsTooOldToCompare(t *testing.T) {
	t.Parallel()
	for name, interruptRepair := range map[string]func(s *simulation, node *replicaNode){
		"restart": func(s *simulation, node *replicaNode) {
			node.stop(stopKill)
			node.start()
		},
		"loss of all peers": func(s *simulation, node *replicaNode) {
			filters := s.network.filters
			s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
				return 0, receiver == node.index || int(message.Sender) == node.index
			}}
			s.runFor(5 * time.Second)
			s.network.filters = filters
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, findWaitAfterPartialRepair(t, interruptRepair))
		})
	}
}

func findWaitAfterPartialRepair(t *testing.T, interruptRepair func(*simulation, *replicaNode)) (violation error) {
	p := newViewStartParameters()
	p.storage.RetentionBytes, p.replica.Protocol.KeepsDataInLog = 320<<10, true
	p.replica.Protocol.RepairResponseBytes = 1 << 10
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
			return 0, message.Type == wire.PeerRequestPrepares && message.Commit >= repairedOp ||
				message.Type == wire.PeerRequestManifest
		}}
		node.start()
		s.waitUntil("the replica has repaired six views", func() bool {
			return node.core.GetStatus().CommitOp >= repairedOp
		})
		s.runFor(100 * time.Millisecond)
		nextOp := node.core.GetHeadOp() + 1
		interruptRepair(s, node)
		for _, peer := range []*replicaNode{s.getBackup(node, 1), s.getBackup(node, 2)} {
			s.loadUntil("the log is recycled", time.Minute, func() bool {
				return peer.storage.Log.GetOldestOp() > nextOp
			})
		}
		s.network.filters = nil
		violation = s.findUnverifiableLog(node)
	})
	return violation
}
