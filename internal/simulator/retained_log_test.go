package simulator

import (
	"math"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// newRetentionParameters makes outageDuration span many checkpoints and segments.
func newRetentionParameters() parameters {
	p := newScriptedParameters(3, 2)
	p.replica.Protocol.CheckpointIntervalBytes, p.replica.Protocol.CacheBytes = 256<<10, 64<<10
	p.replica.Protocol.RepairResponseBytes, p.replica.Protocol.WriteBytes = 8<<10, 32<<10
	p.storage.SegmentSize = 16 << 10
	return p
}

// restartAfterOutage runs the load while node is down, and then until it has caught up.
func (s *simulation) restartAfterOutage(node *replicaNode, isErased bool) {
	node.stop(stopKill)
	if isErased {
		s.eraseDisk(node)
	}
	s.measureLongestWait(outageDuration)
	node.start()
	timeout := livenessTimeout
	if isErased {
		timeout += 2 * s.now // It may execute the whole log, which grows with s.now, while the load continues.
	}
	s.loadUntil("the replica has caught up", timeout, node.isCurrent)
	s.waitForConvergence()
}

// requireLogCopies requires that minCount replicas can replay every op from op on.
func (s *simulation) requireLogCopies(op uint64, minCount int) {
	copyCount := 0
	for _, node := range s.replicas {
		if node.feed.GetOldestOp() <= op {
			copyCount++
		}
	}
	if copyCount < minCount {
		failf("%d replicas retain op %d, expected at least %d\n%s", copyCount, op, minCount, s.describeNodes())
	}
}

func TestRetainedLogSurvivesRestartsAndReplacedDisks(t *testing.T) {
	t.Parallel()
	for keepsDataInLog, minCopyCount := range map[bool]int{false: 2, true: 3} {
		p := newRetentionParameters()
		p.replica.Protocol.KeepsDataInLog = keepsDataInLog
		runScript(t, p, func(s *simulation) {
			for _, isErased := range []bool{false, true} {
				for _, node := range s.replicas {
					s.restartAfterOutage(node, isErased)
					s.requireLogCopies(1, minCopyCount)
				}
			}
		})
	}
}

// loadUntilRecycled runs the load until no running replica has op.
func (s *simulation) loadUntilRecycled(op uint64) {
	for _, node := range s.replicas {
		s.loadUntil("the log is recycled", time.Minute, func() bool {
			return node.core == nil || node.storage.Log.GetOldestOp() > op
		})
	}
}

func TestRecycledLogSurvivesTheReplacementOfEachDisk(t *testing.T) {
	t.Parallel()
	p := newRetentionParameters()
	p.storage.RetentionBytes = 4 << 20
	runScript(t, p, func(s *simulation) {
		s.loadUntilRecycled(1)
		var oldestOp uint64
		for _, node := range s.replicas {
			oldestOp = max(oldestOp, node.feed.GetOldestOp())
		}
		for _, node := range s.replicas {
			node.stop(stopKill)
			s.eraseDisk(node)
			node.start()
			s.waitUntil("the replica has caught up", node.isCurrent)
			s.waitForConvergence()
			s.requireLogCopies(oldestOp, 2)
		}
	})
}

func TestKillDuringCatchUpKeepsTheLog(t *testing.T) {
	t.Parallel()
	p := newRetentionParameters()
	p.replica.Protocol.CheckpointIntervalBytes = 1 << 30
	runScript(t, p, func(s *simulation) {
		node := s.getBackup(s.findPrimary(), 1)
		node.stop(stopKill)
		s.measureLongestWait(outageDuration)
		s.requestCheckpoint()
		s.waitForProgress()
		checkpointOp := node.disk.checkpointOp
		node.slowdown.syncDelay = 20 * time.Millisecond
		node.start()
		s.waitUntil("the replica has a new checkpoint", func() bool { return node.disk.checkpointOp > checkpointOp })
		node.stop(stopKill)
		node.start()
		s.requireLogCopies(1, len(s.replicas))
	})
}

// limitedDisk is a vfs.SpaceReporter with the capacity that capacityBytes refers to.
type limitedDisk struct {
	*vfs.MemoryFileSystem
	capacityBytes *int
}

func (d limitedDisk) GetAvailableBytes() (int64, error) {
	d.SetCapacity(*d.capacityBytes)
	return int64(*d.capacityBytes - d.GetUsedBytes()), nil
}

// limitDisks returns the capacity of each replica's disk, which the script may change.
func (p *parameters) limitDisks() []int {
	capacities := []int{math.MaxInt32, math.MaxInt32, math.MaxInt32}
	p.wrapDisk = func(node *replicaNode) vfs.FileSystem {
		return limitedDisk{node.disk.MemoryFileSystem, &capacities[node.index]}
	}
	return capacities
}

func TestCatchUpDoesNotFillASmallDisk(t *testing.T) {
	t.Parallel()
	p := newRetentionParameters()
	p.replica.Protocol.CheckpointIntervalBytes = 1 << 30
	capacities := p.limitDisks()
	runScript(t, p, func(s *simulation) {
		node := s.getBackup(s.findPrimary(), 1)
		node.stop(stopKill)
		s.measureLongestWait(8 * outageDuration)
		capacities[node.index] = 1 << 20
		s.delayCheckpointJobs(time.Second)
		node.start()
		s.waitUntil("the replica has synced the log", func() bool {
			if text := node.core.GetStatus().StorageError; text != "" {
				failf("the replica has filled its disk: %s", text)
			}
			return node.storage.Log.GetHead().Op >= uint64(len(s.oracle.log))
		})
		if node.storage.Log.GetOldestOp() == 1 {
			failf("the whole log fits the disk")
		}
	})
}

func TestFullLogsOfAMajorityStopRequestsUntilThereIsSpace(t *testing.T) {
	t.Parallel()
	p := newRetentionParameters()
	p.storage.RetentionBytes, p.storage.KeepsUnarchivedOps = 256<<10, true
	capacities := p.limitDisks()
	runScript(t, p, func(s *simulation) {
		var fullMask uint8
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			if message.HasFlag(wire.StateLogFull) {
				fullMask |= 1 << message.Sender
			}
			return 0, false
		}}
		first, second := s.getBackup(s.findPrimary(), 1), s.getBackup(s.findPrimary(), 2)
		capacities[first.index], capacities[second.index] = 2<<20, 3<<20
		s.loadUntil("two logs are full", time.Minute, func() bool { return fullMask&(1<<second.index) != 0 })
		if wait := s.measureLongestWait(4 * outageDuration); wait < 3*outageDuration {
			failf("the longest wait of a request is %v, expected that requests are refused", wait)
		}
		if text := second.core.GetStatus().StorageError; text != "" {
			failf("the disks of a majority are full: %s", text)
		}
		capacities[second.index] *= 2
		s.waitUntil("the log has measured its disk", func() bool {
			s.requestCheckpoint() // Without goroutines, only a segment switch does that, so it needs prepares.
			return !second.core.GetStatus().IsLogFull
		})
		s.waitForProgress()
		s.requireLogCopies(1, len(s.replicas))
	})
}

func (s *simulation) commitMembershipChange(change wire.MembershipChange) {
	s.waitForMembershipChange(change)
	s.waitForConvergence()
}

func (s *simulation) waitForMembershipChange(change wire.MembershipChange) {
	change.Epoch = s.getMembership().GetEpoch()
	s.loadUntil("the members have changed", livenessTimeout, func() bool {
		if primary := s.findPrimary(); primary != nil && primary.core.ChangeMembership(change) == nil {
			primary.finishCall()
		}
		return s.getMembership().GetEpoch() > change.Epoch
	})
}

func TestRetainedLogSurvivesTheReplacementOfAllVoters(t *testing.T) {
	t.Parallel()
	p := newRetentionParameters()
	p.spareSlotCount = 3
	runScript(t, p, func(s *simulation) {
		s.measureLongestWait(outageDuration)
		s.commitMembershipChange(wire.MembershipChange{Add: []int{3, 4, 5}})
		s.commitMembershipChange(wire.MembershipChange{Promote: []int{3, 4, 5}, Demote: []int{0, 1, 2}})
		s.requireLogCopies(1, len(s.replicas))
	})
}

// That is the remedy which packlog status names for a single copy.
func TestErasedVoterFetchesTheLogThatOnlyALearnerHas(t *testing.T) {
	t.Parallel()
	p := newRetentionParameters()
	p.replicaCount = 5
	runScript(t, p, func(s *simulation) {
		for _, node := range s.replicas[:3] {
			s.restartAfterOutage(node, true)
		}
		s.commitMembershipChange(wire.MembershipChange{Demote: []int{3, 4}})
		s.restartAfterOutage(s.replicas[0], true)
		s.requireLogCopies(1, 3)
	})
}
