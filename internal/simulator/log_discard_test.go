package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// largeStateDisk accepts checkpoint chunks only while half of its capacity is free, as if the state were that large.
type largeStateDisk struct{ limitedDisk }

type largeStateFile struct {
	vfs.File
	disk largeStateDisk
}

func (d largeStateDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.limitedDisk.Open(name, create)
	if err != nil || name != "checkpoint-chunks" {
		return file, err
	}
	return largeStateFile{file, d}, nil
}

func (f largeStateFile) Write(data []byte, offset int64) error {
	if f.disk.GetUsedBytes() > *f.disk.capacityBytes/2 {
		return vfs.ErrNoSpace
	}
	return f.File.Write(data, offset)
}

// newLargeStateParameters also returns the result of limitDisks.
func newLargeStateParameters() (p parameters, capacities []int) {
	p = newRepairParameters()
	p.replica.Protocol.UnsyncedBytes = 32 << 10
	capacities = p.limitDisks()
	p.wrapDisk = func(node *replicaNode) vfs.FileSystem {
		return largeStateDisk{limitedDisk{node.disk.MemoryFileSystem, &capacities[node.index]}}
	}
	return p, capacities
}

// runSmallDiskScript calls script with a backup that has just returned, and whose disk cannot hold the missing log.
func runSmallDiskScript(t *testing.T, hasOwnCheckpoint bool, script func(s *simulation, node *replicaNode)) {
	t.Helper()
	p, capacities := newLargeStateParameters()
	runScript(t, p, func(s *simulation) {
		node := s.getBackup(s.findPrimary(), 1)
		if hasOwnCheckpoint {
			s.waitUntil("the backup has a checkpoint", func() bool {
				s.requestCheckpoint()
				return node.disk.checkpointOp > 0
			})
		}
		node.stop(stopKill)
		s.measureLongestWait(8 * outageDuration)
		capacities[node.index] = 1 << 20
		node.start()
		script(s, node)
	})
}

func (n *replicaNode) hasDiscardedLog() bool {
	return n.storage.Log.GetOldestOp() > n.disk.checkpointOp+1
}

func TestRepairedLogYieldsItsSpaceToAStateTransfer(t *testing.T) {
	t.Parallel()
	runSmallDiskScript(t, true, func(s *simulation, node *replicaNode) {
		s.waitUntil("the checkpoint is installed", node.hasInstalledCheckpoint)
		s.waitForConvergence()
		node.stop(stopKill)
		node.start() // It fails if the disk reports damage.
		s.getBackup(node, 1).stop(stopKill)
		s.waitForProgress()
	})
}

func TestReplicaThatRestartsWithADiscardedLogRecoversBeforeItVotes(t *testing.T) {
	for _, kind := range []stopKind{stopClose, stopKill, stopPowerLoss} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			runSmallDiskScript(t, kind != stopClose, func(s *simulation, node *replicaNode) {
				s.waitUntil("the log is discarded", node.hasDiscardedLog)
				headOp := node.storage.Log.GetHead().Op
				node.stop(kind)
				node.disk.damageCount++
				node.start()
				if lostOp := node.storage.Recovered.Metadata.LostOp; lostOp < headOp || node.hasWatermark {
					failf("LostOp is %d and hasWatermark %t, expected at least %d and false", lostOp, node.hasWatermark,
						headOp)
				}
				s.waitUntil("the checkpoint is installed", node.hasInstalledCheckpoint)
				s.waitForConvergence()
			})
		})
	}
}

func TestDiscardedLogContinuesAfterTheLossOfEitherPeer(t *testing.T) {
	t.Parallel()
	for distance := 1; distance <= 2; distance++ {
		runSmallDiskScript(t, true, func(s *simulation, node *replicaNode) {
			s.waitUntil("the log is discarded", node.hasDiscardedLog)
			s.getBackup(node, distance).stop(stopKill)
			s.measureLongestWait(5 * time.Second)
			s.waitForProgress()
		})
	}
}

// The replica executes a confirmed checkpoint after its discarded log has stopped. That job excludes a state transfer.
func TestCheckpointAfterTheEndOfADiscardedLogDoesNotAwaitThatLog(t *testing.T) {
	t.Parallel()
	const markedOp = 1640
	p, capacities := newLargeStateParameters()
	p.replica.Protocol.UnsyncedBytes = 512 << 10
	runScript(t, p, func(s *simulation) {
		node := s.getBackup(s.findPrimary(), 1)
		node.stop(stopKill)
		for _, op := range []int{markedOp, 2 * markedOp} {
			for len(s.oracle.log) < op {
				s.measureLongestWait(50 * time.Millisecond)
			}
			s.requestCheckpoint()
		}
		s.measureLongestWait(time.Second)
		capacities[node.index] = 1 << 20
		node.start()
		// The transfer fails shortly before the execution of markedOp.
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			message.Checkpoint = wire.CheckpointSummary{}
			return 0, false
		}}
		for node.core.GetStatus().AppliedOp < markedOp-300 {
			s.runFor(time.Millisecond)
		}
		s.network.filters, node.workerTimes[replica.WorkerApply] = nil, s.now+time.Second
		s.waitUntil("the log is discarded", node.hasDiscardedLog)
		if op := node.storage.Log.GetHead().Op; op >= markedOp {
			failf("the log has synced op %d, expected it to stop before op %d", op, markedOp)
		}
		s.waitUntil("the replica has caught up", node.isCurrent)
		s.waitForConvergence()
	})
}

// runOwnCheckpointScript calls script with a backup that has just returned to a bare majority. Its disk cannot hold the
// missing log, and the primary has no later checkpoint.
func runOwnCheckpointScript(t *testing.T, script func(s *simulation, node, stopped *replicaNode)) {
	t.Helper()
	p, capacities := newLargeStateParameters()
	runScript(t, p, func(s *simulation) {
		node := s.getBackup(s.findPrimary(), 1)
		stopped := s.getBackup(node, 1)
		node.stop(stopKill)
		s.measureLongestWait(8 * outageDuration)
		stopped.stop(stopKill)
		capacities[node.index] = 1 << 20
		node.start()
		script(s, node, stopped)
	})
}

func TestRepairedLogYieldsItsSpaceToItsOwnCheckpoint(t *testing.T) {
	t.Parallel()
	runOwnCheckpointScript(t, func(s *simulation, node, _ *replicaNode) {
		s.measureLongestWait(10 * time.Second)
		for range 6 { // The log would fill the disk several times.
			opCount := len(s.oracle.log)
			if s.measureLongestWait(10 * time.Second); len(s.oracle.log) == opCount {
				failf("%s has synced op %d of %d, and no op commits", node.name, node.storage.Log.GetHead().Op, opCount)
			}
		}
		node.stop(stopKill)
		node.start() // It fails if the disk reports damage.
		s.waitForProgress()
	})
}

func TestRestartBeforeTheOwnCheckpointOfADiscardedLogLosesNoOp(t *testing.T) {
	for _, kind := range []stopKind{stopKill, stopPowerLoss} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			runOwnCheckpointScript(t, func(s *simulation, node, stopped *replicaNode) {
				s.waitUntil("the log is discarded", node.hasDiscardedLog)
				node.stop(kind)
				node.disk.damageCount++
				node.start()
				if node.storage.Recovered.Metadata.LostOp == 0 || node.hasWatermark {
					failf("%s starts as an intact disk", node.name)
				}
				stopped.start()
				s.waitForConvergence()
			})
		})
	}
}

// Only the primary has another copy of the ops in that log, so it must not be discarded.
func TestKnownBugFirstLargeCheckpointDoesNotFitInABareMajority(t *testing.T) {
	t.Parallel()
	var violation error
	p, capacities := newLargeStateParameters()
	runScript(t, p, func(s *simulation) {
		node := s.getBackup(s.findPrimary(), 1)
		s.getBackup(node, 1).stop(stopKill)
		capacities[node.index] = 1 << 20
		s.measureLongestWait(20 * time.Second)
		opCount := len(s.oracle.log)
		if s.measureLongestWait(10 * time.Second); len(s.oracle.log) == opCount {
			violation = fmt.Errorf("%s has synced op %d, and no op commits", node.name, node.storage.Log.GetHead().Op)
		}
		if node.hasDiscardedLog() {
			failf("%s has discarded ops that a majority needs", node.name)
		}
		capacities[node.index] *= 8
		node.disk.SetCapacity(capacities[node.index])
		s.waitForProgress()
	})
	knownbug.ExpectFailure(t, violation)
}

// A repair would take the space of a checkpoint again, and the replica would acknowledge ops that no restart replays.
func TestDiscardedLogIsNotRepairedAfterTheLossOfItsSource(t *testing.T) {
	t.Parallel()
	runSmallDiskScript(t, true, func(s *simulation, node *replicaNode) {
		s.waitUntil("the log is discarded", node.hasDiscardedLog)
		var source *replicaNode
		s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
			isRequest := message.Type == wire.PeerRequestManifest
			if isRequest && source == nil {
				source = s.replicas[receiver]
			}
			return 0, isRequest && receiver == source.index
		}}
		s.waitUntil("the next transfer has begun", func() bool { return source != nil })
		source.stop(stopKill)
		s.waitUntil("a checkpoint replaces the discarded log", func() bool { return !node.hasDiscardedLog() })
		s.waitForProgress()
		if count := node.core.GetStatus().StateTransferCount; count != 1 {
			failf("%s made %d state transfers, expected 1", node.name, count)
		}
	})
}

func TestDiscardedLogDoesNotGrowWithoutAPeerCheckpoint(t *testing.T) {
	t.Parallel()
	runSmallDiskScript(t, true, func(s *simulation, node *replicaNode) {
		s.waitUntil("the log is discarded", node.hasDiscardedLog)
		committedOp := uint64(len(s.oracle.log))
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			message.Checkpoint = wire.CheckpointSummary{}
			return 0, message.Type == wire.PeerRequestManifest
		}}
		headOp := node.storage.Log.GetHead().Op
		s.measureLongestWait(5 * time.Second)
		if op := node.storage.Log.GetHead().Op; op > headOp {
			failf("the log has grown from op %d to op %d of %d, expected no write before a checkpoint", headOp, op,
				committedOp)
		}
		s.network.filters = nil
		s.waitForConvergence()
	})
}
