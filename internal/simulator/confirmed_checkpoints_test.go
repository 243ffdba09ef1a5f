package simulator

import (
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// waitUntilOutvoted requests checkpoints until the process of node has ended.
func (s *simulation) waitUntilOutvoted(node *replicaNode) {
	s.waitUntil("the damaged replica has exited", func() bool {
		s.requestCheckpoint()
		return !node.hasDamagedState
	})
}

func TestOutvotedReplicaRejoinsFromItsConfirmedCheckpoint(t *testing.T) {
	for distance := range 2 {
		runScript(t, newScriptedParameters(3, 2), func(s *simulation) {
			node := s.getBackup(s.findPrimary(), distance)
			node.damageState(100)
			s.measureLongestWait(time.Second)
			s.waitUntilOutvoted(node)
			s.waitForConvergence()
			if s.outvotedCount != 1 || node.hasInstalledCheckpoint() {
				failf("outvotedCount is %d, expected 1 and no state transfer", s.outvotedCount)
			}
		})
	}
}

// The state of the primary differs, its results do not, and the only correct replica stops before its checkpoint.
func TestCopyOfADivergedStateCompletesNoMajority(t *testing.T) {
	t.Parallel()
	runScript(t, newTransferParameters(), func(s *simulation) {
		primary := s.findPrimary()
		lagging, correct := s.stopBackupBeyondRetention()
		confirmedOp := primary.core.GetStatus().CheckpointOp
		primary.damageState(100)
		correct.workerTimes[replica.WorkerCheckpoint] = s.now + time.Hour
		s.requestCheckpoint()
		s.runFor(time.Second)
		correct.stop(stopKill)
		lagging.start()
		s.waitUntil("the checkpoint is installed", lagging.hasInstalledCheckpoint)
		s.measureLongestWait(2 * time.Second) // The oracle checks each result.
		if status := primary.core.GetStatus(); status.CheckpointOp != confirmedOp || status.DisagreementOp == 0 {
			failf("expected a disagreement, and the checkpoint of op %d\n%s", confirmedOp, s.describeNodes())
		}
		correct.start()
		s.waitForProgress()
		s.waitUntilOutvoted(primary)
		s.waitForConvergence()
	})
}

// The primary of five reaches two backups. It or one of them has diverged, and that backup may reach the others.
func TestPrimaryWithoutAnAgreeingMajorityInReachIsReplaced(t *testing.T) {
	for _, test := range []struct{ divergedDistance, blockedDistance int }{{0, 0}, {1, 0}, {1, 1}} {
		runScript(t, newScriptedParameters(5, 2), func(s *simulation) {
			primary := s.findPrimary()
			diverged, isBlocked := s.getBackup(primary, test.divergedDistance), s.network.isBlocked
			for _, peer := range []*replicaNode{s.getBackup(primary, 3), s.getBackup(primary, 4)} {
				for _, node := range []*replicaNode{primary, s.getBackup(primary, test.blockedDistance)} {
					isBlocked[node.node][peer.node], isBlocked[peer.node][node.node] = true, true
				}
			}
			diverged.damageState(100)
			s.runFor(time.Second)
			s.requestCheckpoint()
			s.runFor(time.Second)
			s.waitForProgress()
		})
	}
}

func TestMajorityConfirmsACheckpointThatThePrimaryLacks(t *testing.T) {
	t.Parallel()
	runScript(t, newRetentionParameters(), func(s *simulation) {
		primary := s.findPrimary()
		primary.workerTimes[replica.WorkerCheckpoint] = s.now + time.Hour
		for range 2 {
			previous := primary.core.GetSystemState().ConfirmedCheckpoint
			s.loadUntil("the log confirms a checkpoint", time.Minute, func() bool {
				return primary.core.GetSystemState().ConfirmedCheckpoint != previous
			})
		}
	})
}

func TestStatusReportsThatNoMajorityWritesCheckpoints(t *testing.T) {
	t.Parallel()
	runScript(t, newTransferParameters(), func(s *simulation) {
		primary := s.findPrimary()
		s.runFor(time.Second)
		checkpointOp := primary.disk.checkpointOp
		s.getBackup(primary, 1).stop(stopKill)
		s.getBackup(primary, 2).workerTimes[replica.WorkerCheckpoint] = s.now + 70*time.Second
		s.measureLongestWait(time.Second)
		s.waitForProgress()
		s.runFor(time.Minute)
		s.requireMajorityWait(primary, "cannot recycle its log")
		if oldestOp := primary.storage.Log.GetOldestOp(); oldestOp > checkpointOp+1 {
			failf("the log starts at op %d, after the confirmed checkpoint of op %d", oldestOp, checkpointOp)
		}
		s.waitUntil("the wait has ended", func() bool { return primary.core.GetStatus().MajorityWait == "" })
	})
}

// The checkpoints of a replay would take the space that the transfer needs.
func TestSmallDiskFetchesACheckpointBeforeItHasExecutedItsLog(t *testing.T) {
	t.Parallel()
	p := newRepairParameters()
	p.replica.Protocol.UnsyncedBytes = 32 << 10
	capacities := p.limitDisks()
	runScript(t, p, func(s *simulation) {
		node := s.getBackup(s.findPrimary(), 1)
		node.stop(stopKill)
		s.measureLongestWait(8 * outageDuration)
		s.requestCheckpoint()
		capacities[node.index] = 1 << 20
		node.start()
		node.stallExecution(time.Hour)
		s.waitUntil("the checkpoint is installed", node.hasInstalledCheckpoint)
	})
}

// fullLogDisk refuses the writes to the log of a node in fullOps, until it has a checkpoint after that op.
type fullLogDisk struct {
	vfs.FileSystem
	node    *replicaNode
	fullOps map[*replicaNode]uint64
}

type fullLogFile struct {
	vfs.File
	disk fullLogDisk
}

func (d fullLogDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.FileSystem.Open(name, create)
	if err != nil || !strings.HasPrefix(name, "log-0") {
		return file, err
	}
	return fullLogFile{file, d}, nil
}

func (f fullLogFile) WriteDurably(data []byte, offset int64) error {
	if op, isFull := f.disk.fullOps[f.disk.node]; isFull && f.disk.node.disk.checkpointOp <= op {
		return vfs.ErrNoSpace
	}
	return f.File.WriteDurably(data, offset)
}

// A stalled peer executes nothing, and a lagging one starts after the disks are full.
const roleFull, roleDown, roleStalled, roleLagging, roleHealthy = "full", "down", "stalled", "lagging", "healthy"

func TestFullDiskStopsNoMajority(t *testing.T) {
	for _, roles := range [][]string{ // The primary is first.
		{roleFull, roleFull, roleFull},
		{roleFull, roleHealthy, roleDown},
		{roleHealthy, roleFull, roleDown},
		{roleFull, roleFull, roleDown},
		{roleFull, roleLagging, roleDown},
		{roleFull, roleLagging, roleStalled},
		{roleHealthy, roleFull, roleStalled},
		{roleHealthy, roleFull, roleHealthy},
		{roleFull, roleHealthy, roleFull, roleDown, roleDown},
	} {
		t.Run(strings.Join(roles, " "), func(t *testing.T) {
			t.Parallel()
			runFullDiskScript(t, roles, 0)
		})
	}
}

// With some timings, the ops in the full replica's memory commit before its checkpoint has started.
func TestBlockedLogCheckpointsAfterFurtherCommits(t *testing.T) {
	t.Parallel()
	for index := range time.Duration(8) {
		runFullDiskScript(t, []string{roleFull, roleLagging, roleStalled}, (1+index)*20*time.Millisecond)
	}
}

func runFullDiskScript(t *testing.T, roles []string, extraLoadDuration time.Duration) {
	p, fullOps := newRepairParameters(), map[*replicaNode]uint64{}
	p.replicaCount, p.storage.RetentionBytes, p.replica.Protocol.UnsyncedBytes = len(roles), 32<<10, 8<<10
	p.wrapDisk = func(node *replicaNode) vfs.FileSystem {
		return fullLogDisk{node.disk.MemoryFileSystem, node, fullOps}
	}
	runScript(t, p, func(s *simulation) {
		primary := s.findPrimary()
		forEachNode := func(role string, visit func(*replicaNode)) {
			for distance := range roles {
				if roles[distance] == role {
					visit(s.getBackup(primary, distance))
				}
			}
		}
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			message.CheckpointReport.IsBusy = true // The primary then marks no op.
			return 0, false
		}}
		forEachNode(roleLagging, func(node *replicaNode) { node.stop(stopKill) })
		s.measureLongestWait(2*time.Second + extraLoadDuration)
		forEachNode(roleDown, func(node *replicaNode) { node.stop(stopKill) })
		forEachNode(roleStalled, func(node *replicaNode) { node.stallExecution(time.Hour) })
		forEachNode(roleFull, func(node *replicaNode) { fullOps[node] = node.disk.checkpointOp })
		s.measureLongestWait(time.Second)
		s.network.filters = nil
		forEachNode(roleLagging, (*replicaNode).start)
		s.waitForProgress()
		forEachNode(roleFull, func(node *replicaNode) {
			s.waitUntil("the log has space", func() bool {
				return node.storage.Log.GetHead().Op >= uint64(len(s.oracle.log))
			})
		})
	})
}

// The reports of a majority do not help, because the checkpoint does not fit either.
func TestDiskWithoutSpaceForACheckpointRollsNoPeerBackAgain(t *testing.T) {
	t.Parallel()
	p, fullOps := newRepairParameters(), map[*replicaNode]uint64{}
	p.storage.RetentionBytes, p.replica.Protocol.UnsyncedBytes = 32<<10, 8<<10
	p.wrapDisk = func(node *replicaNode) vfs.FileSystem {
		return fullCheckpointDisk{fullLogDisk{node.disk.MemoryFileSystem, node, fullOps}}
	}
	runScript(t, p, func(s *simulation) {
		primary := s.findPrimary()
		full := s.getBackup(primary, 1)
		var awaitedOp, maxAwaitedOp uint64
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			message.CheckpointReport.IsBusy = true // The primary then marks no op.
			if int(message.Sender) == full.index {
				awaitedOp = message.CheckpointReport.AwaitedOp
				maxAwaitedOp = max(maxAwaitedOp, awaitedOp)
			}
			return 0, false
		}}
		s.measureLongestWait(2 * time.Second)
		s.getBackup(primary, 2).stop(stopKill)
		fullOps[full] = full.disk.checkpointOp
		s.measureLongestWait(10 * time.Second)
		if maxAwaitedOp == 0 {
			failf("%s has awaited no op", full.name)
		}
		for range 100 {
			s.runFor(100 * time.Millisecond)
			if wait := full.core.GetStatus().MajorityWait; awaitedOp != 0 || wait != "" {
				failf("%s awaits the hashes of op %d, which it has, and reports %q", full.name, awaitedOp, wait)
			}
		}
		clear(fullOps)
		s.network.filters = nil
		s.waitForProgress()
	})
}

// fullCheckpointDisk also refuses the manifests of a node in fullOps.
type fullCheckpointDisk struct{ fullLogDisk }

type fullManifestFile struct{ fullLogFile }

func (d fullCheckpointDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.fullLogDisk.Open(name, create)
	if err != nil || !strings.HasPrefix(name, "checkpoint-manifest") {
		return file, err
	}
	return fullManifestFile{fullLogFile{file, d.fullLogDisk}}, nil
}

func (f fullManifestFile) Write(data []byte, offset int64) error {
	if _, isFull := f.disk.fullOps[f.disk.node]; isFull {
		return vfs.ErrNoSpace
	}
	return f.File.Write(data, offset)
}

func TestSeedsWithDivergingReplicas(t *testing.T) {
	for _, application := range []string{"ticketing-diverging", "eventlog-diverging"} {
		t.Run(application, func(t *testing.T) {
			t.Parallel()
			outvotedCount := 0
			for seed := range uint64(fixedSeedCount / 20) {
				result, err := Run(seed, optionsByApplication[application])
				if outvotedCount += result.OutvotedCount; err != nil {
					t.Errorf("%v\nreplay: "+replayCommand, err, application, seed)
				}
			}
			if outvotedCount == 0 {
				t.Error("no replica was outvoted")
			}
		})
	}
}

func (s *simulation) requireMajorityWait(node *replicaNode, text string) {
	s.waitUntil("the status says "+text, func() bool {
		return strings.Contains(node.core.GetStatus().MajorityWait, text)
	})
}

// The healthy backup has agreed results for its whole log, but no view can start before it rolls back.
func TestIdlePeerRollsBackForABlockedLogDuringAViewChange(t *testing.T) {
	t.Parallel()
	for distance := 1; distance <= 2; distance++ {
		p, fullOps := newRepairParameters(), map[*replicaNode]uint64{}
		p.storage.RetentionBytes, p.replica.Protocol.UnsyncedBytes = 32<<10, 8<<10
		p.wrapDisk = func(node *replicaNode) vfs.FileSystem {
			return fullLogDisk{node.disk.MemoryFileSystem, node, fullOps}
		}
		runScript(t, p, func(s *simulation) {
			var full *replicaNode
			var maxCommit uint64
			s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
				message.CheckpointReport.IsBusy = true // The primary then marks no op.
				return 0, s.replicas[receiver] == full && message.Commit > maxCommit
			}}
			s.measureLongestWait(2 * time.Second)
			s.waitForProgress()
			s.runFor(time.Second)
			primary := s.findPrimary()
			full = s.getBackup(primary, distance)
			fullOps[full], maxCommit = full.disk.checkpointOp, uint64(len(s.oracle.log))
			s.clients[0].submit(s.workload.GenerateRequest(), 0)
			s.runFor(50 * time.Millisecond)
			primary.stop(stopKill)
			s.network.filters = nil
			s.clients[0].submit(s.workload.GenerateRequest(), 0)
			s.waitForProgress()
		})
	}
}
