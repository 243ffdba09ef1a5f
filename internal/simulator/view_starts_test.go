package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

func newViewStartParameters() parameters {
	p := newScriptedParameters(3, 1)
	p.storage = storage.Options{SegmentSize: 1 << 10}
	return p
}

// changeView restarts the primary, and returns once a later view has a primary.
func (s *simulation) changeView() {
	previous := s.findPrimary()
	view := previous.role.View
	previous.stop(stopKill)
	previous.start()
	s.waitUntil("a later view has a primary", func() bool {
		primary := s.findPrimary()
		return primary != nil && primary.role.View > view
	})
}

// evictViewStarts makes the running replicas recycle their logs, and evict every view start that they do not reserve.
func (s *simulation) evictViewStarts() {
	for range wire.MaxViewStartCount + 5 {
		s.changeView()
		s.waitForProgress()
		s.requestCheckpoint()
	}
}

// A restart takes the commit from the synced headers, so it can precede the commit that the peers have recorded.
func TestReplicaWithAnIntactDiskRejoinsAfterManyViews(t *testing.T) {
	for name, prepareStop := range map[string]func(s *simulation) *replicaNode{
		"commit after the last header": func(s *simulation) *replicaNode {
			s.changeView()
			return s.getBackup(s.findPrimary(), 1)
		},
		"view start committed before its sync": func(s *simulation) *replicaNode {
			node := s.getBackup(s.findPrimary(), 2)
			node.workerTimes[replica.WorkerLog] = s.now + time.Hour
			s.changeView()
			return node
		},
		"several views without a commit": func(s *simulation) *replicaNode {
			s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
				return 0, message.Type == wire.PeerPrepareOK
			}}
			for range 4 {
				s.changeView()
			}
			s.network.filters = nil
			return s.getBackup(s.findPrimary(), 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, newViewStartParameters(), func(s *simulation) {
				absent := prepareStop(s)
				s.runFor(100 * time.Millisecond)
				absent.stop(stopPowerLoss)
				s.evictViewStarts()
				absent.start()
				s.waitForConvergence()
			})
		})
	}
}

// The replica repairs ops of views whose starts the peers have evicted, and they then recycle its next op.
func TestReplacedReplicaResumesAnInterruptedCatchUpAfterManyViews(t *testing.T) {
	t.Parallel()
	p := newViewStartParameters()
	p.storage.RetentionBytes, p.replica.Protocol.KeepsDataInLog = 256<<10, true
	p.replica.Protocol.RepairResponseBytes = 1 << 10
	runScript(t, p, func(s *simulation) {
		s.evictViewStarts()
		replaced := s.getBackup(s.findPrimary(), 1)
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			return 0, message.Type == wire.PeerRequestPrepares && message.Commit > 0
		}}
		s.eraseDisk(replaced)
		replaced.start()
		s.waitUntil("the replica has committed an op", func() bool { return replaced.core.GetStatus().CommitOp > 0 })
		s.runFor(100 * time.Millisecond)
		nextOp := replaced.core.GetHeadOp() + 1
		replaced.stop(stopKill)
		s.network.filters = nil
		s.loadUntilRecycled(nextOp)
		replaced.start()
		s.waitUntil("the replica has caught up", replaced.isCurrent)
	})
}
