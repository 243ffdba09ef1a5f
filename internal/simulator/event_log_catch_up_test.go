package simulator

import (
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

func newEventLogCatchUpParameters() parameters {
	p, defaults := newRetentionParameters(), replica.GetDefaultLimits()
	p.replica.Protocol.KeepsDataInLog = true
	p.replica.TransferTicks, p.replica.Protocol.RepairTicks = defaults.TransferTicks, defaults.Protocol.RepairTicks
	return p
}

func TestEventLogWaitsForTheAbsentPeerWithTheIntactRecord(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ isErased, isRecycled bool }{{}, {isErased: true}, {isRecycled: true}} {
		p := newEventLogCatchUpParameters()
		if testCase.isRecycled {
			p.storage.RetentionBytes = 4 << 20
		}
		runScript(t, p, func(s *simulation) {
			if testCase.isRecycled {
				s.loadUntilRecycled(1)
			}
			primary := s.findPrimary()
			lagging, intact := s.getBackup(primary, 1), s.getBackup(primary, 2)
			corruptOp := primary.core.GetHeadOp() + 200
			lagging.stop(stopKill)
			if testCase.isErased {
				s.eraseDisk(lagging)
			}
			s.measureLongestWait(outageDuration)
			primary.corruptRecord(corruptOp)
			s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
				return 0, int(message.Sender) == intact.index && message.Type == wire.PeerRepairResponse
			}}
			lagging.start()
			s.waitUntil("the replica has joined the history", func() bool { return lagging.core.GetHeadOp() > 0 })
			intact.stop(stopKill)
			s.runFor(15 * time.Second)
			if status := lagging.core.GetStatus(); !strings.Contains(status.WaitingReason, "may have the only") {
				failf("the replica does not wait for the absent peer\n%s", s.describeNodes())
			}
			s.network.filters = nil
			intact.start()
			s.waitUntil("the replica has caught up", lagging.isCurrent)
			s.requireLogCopies(corruptOp, len(s.replicas))
		})
	}
}

func TestEventLogMajorityResumesOnceTheOperatorStartsTheAwaitedPeer(t *testing.T) {
	t.Parallel()
	p := newRepairParameters()
	p.replica.Protocol.KeepsDataInLog = true
	runScript(t, p, func(s *simulation) {
		primary, lagging, missedOp := s.leavePrimaryAlone(false)
		primary.corruptRecord(missedOp)
		s.hasCorruptedDisk = true
		lagging.start()
		startTime := s.now
		s.waitForMajorityProgress([]*replicaNode{primary, lagging})
		if duration := s.now - startTime; duration < livenessTimeout/2 {
			failf("the majority has resumed after %v, without the only intact copy of op %d", duration, missedOp)
		}
		s.waitForConvergence()
		s.requireLogCopies(missedOp, len(s.replicas))
	})
}

func TestEventLogOutlastsTheDamageReportsOfBothPeers(t *testing.T) {
	t.Parallel()
	runScript(t, newEventLogCatchUpParameters(), func(s *simulation) {
		s.measureLongestWait(outageDuration)
		s.waitForConvergence()
		primary := s.findPrimary()
		node, other := s.getBackup(primary, 1), s.getBackup(primary, 2)
		corruptOps := map[int]uint64{primary.index: 100, other.index: 140}
		primary.corruptRecord(corruptOps[primary.index])
		other.corruptRecord(corruptOps[other.index])
		// Each peer reads its corrupt record before the replica has the ops that precede it.
		s.network.filters = []messageFilter{func(index int, message *wire.PeerMessage) (time.Duration, bool) {
			if message.OldestOp > 1 {
				delete(corruptOps, int(message.Sender))
			}
			if op := corruptOps[index]; op != 0 && message.Type == wire.PeerRequestPrepares && message.Head.Op > 0 {
				message.First, message.Last = op, op
			}
			return 0, false
		}}
		node.stop(stopKill)
		s.eraseDisk(node)
		node.start()
		s.runFor(20 * time.Second)
		s.waitUntil("the replica has caught up", node.isCurrent)
		s.requireLogCopies(1, len(s.replicas))
	})
}

func TestEventLogFetchesTheOldestCheckpointAfterFailedTransfers(t *testing.T) {
	t.Parallel()
	p := newEventLogCatchUpParameters()
	p.storage.RetentionBytes = 4 << 20
	runScript(t, p, func(s *simulation) {
		primary := s.findPrimary()
		node := s.getBackup(primary, 1)
		node.stop(stopKill)
		s.loadUntilRecycled(primary.core.GetHeadOp() + 1)
		s.getBackup(primary, 2).stop(stopKill)
		s.runFor(time.Second)
		oldestOp := primary.core.GetStatus().OldestReplayableOp
		failureCount := 0
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			if message.Type == wire.PeerManifest && failureCount < 5 {
				message.Body = nil
				failureCount++
			}
			return 0, false
		}}
		node.start()
		s.waitUntil("the replica has caught up", node.isCurrent)
		if actualOp := node.core.GetStatus().OldestOp; actualOp > oldestOp {
			failf("the log starts at op %d, expected %d", actualOp, oldestOp)
		}
	})
}

// These replicas recycle their logs, so they need not keep the awaited ops.
func TestMajorityOfReplacedEventLogReplicasResumes(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		p := newEventLogCatchUpParameters()
		p.replicaCount, p.storage.RetentionBytes = 5, 4<<20
		runScript(t, p, func(s *simulation) {
			lagging := s.replicas[4]
			lagging.stop(stopKill)
			s.runFor(5 * time.Second)
			s.loadUntilRecycled(s.findPrimary().core.GetHeadOp() + 1)
			for _, node := range s.replicas[2:4] {
				node.stop(stopKill)
				s.eraseDisk(node)
				node.start()
				s.waitUntil("the replica has caught up", node.isCurrent)
				if isRestarted {
					node.stop(stopKill)
					node.start()
					s.waitUntil("the replica has caught up", node.isCurrent)
				}
			}
			s.replicas[0].stop(stopKill)
			s.replicas[1].stop(stopKill)
			lagging.start()
			s.runFor(15 * time.Second)
			if reason := lagging.core.GetStatus().WaitingReason; strings.Contains(reason, "may have the only") {
				failf("a majority with the whole retained log waits: %s", reason)
			}
			s.waitForProgress()
		})
	}
}

func TestEventLogMajorityPassesACorruptRecordThatIsArchived(t *testing.T) {
	t.Parallel()
	p := newRepairParameters()
	p.replica.Protocol.KeepsDataInLog, p.storage.KeepsUnarchivedOps = true, true
	p.archive = vfs.NewMemoryFileSystem(32, 0)
	runScript(t, p, func(s *simulation) {
		primary, lagging, missedOp := s.leavePrimaryAlone(false)
		primary.storage.Log.FlushArchive()
		primary.corruptRecord(missedOp)
		requireNoError(s.findStall(lagging), "resume with an archive")
		s.startServers()
		s.waitForConvergence()
		s.requireLogCopies(missedOp, len(s.replicas))
	})
}
