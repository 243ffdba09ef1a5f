package simulator

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// readFault fails the reads of node from the files whose names have namePrefix. Its zero value fails none.
type readFault struct {
	node         *replicaNode
	namePrefix   string
	failureCount int
}

type readFaultDisk struct {
	vfs.FileSystem
	node  *replicaNode
	fault *readFault
}

type readFaultFile struct {
	vfs.File
	disk readFaultDisk
	name string
}

func (d readFaultDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.FileSystem.Open(name, create)
	if err != nil {
		return nil, err
	}
	return readFaultFile{file, d, name}, nil
}

func (f readFaultFile) Read(buffer []byte, offset int64) (int, error) {
	if fault := f.disk.fault; fault.node == f.disk.node && strings.HasPrefix(f.name, fault.namePrefix) {
		fault.failureCount++
		return 0, syscall.EIO
	}
	return f.File.Read(buffer, offset)
}

func (p *parameters) addReadFault() *readFault {
	fault := &readFault{}
	p.wrapDisk = func(node *replicaNode) vfs.FileSystem {
		return readFaultDisk{node.disk.MemoryFileSystem, node, fault}
	}
	return fault
}

func (s *simulation) delayCheckpointJobs(meanDelay time.Duration) {
	s.parameters.meanWorkerDelays[replica.WorkerCheckpoint] = meanDelay
}

// newTransferParameters retains no log before the latest checkpoint.
func newTransferParameters() parameters {
	p := newRetentionParameters()
	p.storage.RetentionBytes, p.replica.TransferChunkCount = 0, 1
	return p
}

// stopBackupBeyondRetention returns a stopped backup that needs a state transfer, and the other backup.
func (s *simulation) stopBackupBeyondRetention() (lagging, other *replicaNode) {
	lagging, other = s.getBackup(s.findPrimary(), 1), s.getBackup(s.findPrimary(), 2)
	nextOp := lagging.core.GetHeadOp() + 1
	lagging.stop(stopKill)
	s.loadUntilRecycled(nextOp)
	s.runFor(time.Second)
	return lagging, other
}

func (n *replicaNode) hasInstalledCheckpoint() bool { return n.core.GetStatus().StateTransferCount > 0 }

func TestStateTransferOutlastsSlowLocalReads(t *testing.T) {
	t.Parallel()
	runScript(t, newTransferParameters(), func(s *simulation) {
		lagging, _ := s.stopBackupBeyondRetention()
		s.parameters.wrapDisk = func(node *replicaNode) vfs.FileSystem { return slowChunkDisk{node.disk, node} }
		lagging.start()
		s.runFor(15 * time.Second)
		s.waitUntil("the checkpoint is installed", lagging.hasInstalledCheckpoint)
	})
}

// slowChunkDisk makes a job of WorkerCheckpoint that reads chunks outlast a lease.
type slowChunkDisk struct {
	vfs.FileSystem
	node *replicaNode
}

type slowChunkFile struct {
	vfs.File
	node *replicaNode
}

func (d slowChunkDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.FileSystem.Open(name, create)
	if err != nil || name != "checkpoint-chunks" {
		return file, err
	}
	return slowChunkFile{file, d.node}, nil
}

func (f slowChunkFile) Read(buffer []byte, offset int64) (int, error) {
	if f.node.core != nil {
		f.node.completionTimes[replica.WorkerCheckpoint] = f.node.now + 10*time.Second
	}
	return f.File.Read(buffer, offset)
}

func TestStateTransferEndsOnASlowLink(t *testing.T) {
	t.Parallel()
	for _, responseDuration := range []time.Duration{700 * time.Millisecond, 3 * time.Second} {
		runScript(t, newTransferParameters(), func(s *simulation) {
			lagging, other := s.stopBackupBeyondRetention()
			var idleTime time.Duration
			s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
				if message.Type != wire.PeerChunks {
					return 0, false
				}
				idleTime = max(idleTime, s.now) + responseDuration
				return idleTime - s.now, false
			}}
			lagging.start()
			chunkCount := len(other.storage.Checkpoints.GetLatest().Chunks)
			for deadline := s.now + 3*time.Duration(chunkCount)*responseDuration; !lagging.hasInstalledCheckpoint(); {
				if s.runFor(time.Second); s.now > deadline {
					failf("%d chunks are not installed after three times their transmission time", chunkCount)
				}
			}
		})
	}
}

func TestStateTransferLeavesASourceThatCannotRead(t *testing.T) {
	t.Parallel()
	runScript(t, newTransferParameters(), func(s *simulation) {
		lagging, other := s.stopBackupBeyondRetention()
		hasFailed := false
		s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
			isChunkRequest := message.Type == wire.PeerRequestChunks
			hasFailed = hasFailed || isChunkRequest && receiver == other.index
			return 0, isChunkRequest && (receiver == other.index || !hasFailed)
		}}
		lagging.start()
		s.waitUntil("the checkpoint is installed", lagging.hasInstalledCheckpoint)
	})
}

// leavePrimaryAlone stops one backup, logs many ops after the last checkpoint, and stops the other backup. It returns
// an op that the first backup can get only from the primary's disk.
func (s *simulation) leavePrimaryAlone(hasUncommittedOp bool) (primary, lagging *replicaNode, missedOp uint64) {
	primary = s.findPrimary()
	lagging = s.getBackup(primary, 1)
	missedOp = lagging.core.GetHeadOp() + 10
	lagging.stop(stopKill)
	s.measureLongestWait(outageDuration)
	s.stopLastBackup(s.getBackup(primary, 2), hasUncommittedOp)
	return primary, lagging, missedOp
}

func (s *simulation) stopLastBackup(backup *replicaNode, hasUncommittedOp bool) {
	s.waitForProgress()
	if !hasUncommittedOp {
		backup.stop(stopKill)
	} else {
		backup.stop(stopPowerLoss)
		s.clients[0].submit(s.workload.GenerateRequest(), 0)
	}
	s.runFor(time.Second)
}

func newRepairParameters() parameters {
	p := newRetentionParameters()
	p.replica.Protocol.CheckpointIntervalBytes, p.replica.ReplayTime = 1<<30, time.Hour
	return p
}

func TestRepairResumesAfterATransientReadError(t *testing.T) {
	t.Parallel()
	p := newRepairParameters()
	fault := p.addReadFault()
	runScript(t, p, func(s *simulation) {
		primary, lagging, _ := s.leavePrimaryAlone(true)
		*fault = readFault{node: primary, namePrefix: "log-"}
		lagging.start()
		s.runFor(2 * time.Second)
		if fault.node = nil; fault.failureCount == 0 {
			failf("no read has failed")
		}
		s.waitForProgress()
		if lagging.hasInstalledCheckpoint() {
			failf("the replica has discarded its log")
		}
	})
}

func (n *replicaNode) corruptRecord(op uint64) {
	prepares, err := n.storage.Log.Read(op, op, 0)
	requireNoError(err, "read the record")
	names, err := n.disk.List()
	requireNoError(err, "list the disk")
	for _, name := range names {
		content := n.disk.GetContent(name)
		if offset := bytes.Index(content, prepares[0].Bytes); offset >= 0 {
			content[offset+len(prepares[0].Bytes)-1] ^= 1
		}
	}
}

// Only the primary can compute a state after the corrupt record.
func TestMajorityPassesACorruptRecordAfterTheCheckpointOnlyByTrustState(t *testing.T) {
	t.Parallel()
	runScript(t, newRepairParameters(), func(s *simulation) {
		primary, lagging, missedOp := s.leavePrimaryAlone(false)
		if primary.core.TrustState() == nil {
			failf("TrustState succeeds without a need")
		}
		primary.corruptRecord(missedOp)
		lagging.start()
		s.runFor(10 * time.Second)
		s.requireMajorityWait(primary, "packlog trust-state")
		if lagging.hasInstalledCheckpoint() {
			failf("%s has installed a checkpoint without a confirmation", lagging.name)
		}
		requireNoError(primary.core.TrustState(), "trust the state")
		s.waitForProgress()
		s.startServers()
		s.waitForConvergence()
	})
}

// The primary fails after its last backup has received a prepare, and before that backup knows of the commit.
func TestFormerBackupWithAnUncommittedOpAcceptsTrustState(t *testing.T) {
	t.Parallel()
	runScript(t, newRepairParameters(), func(s *simulation) {
		primary := s.findPrimary()
		lagging, backup := s.getBackup(primary, 1), s.getBackup(primary, 2)
		missedOp := lagging.core.GetHeadOp() + 10
		lagging.stop(stopKill)
		s.measureLongestWait(outageDuration)
		s.waitForProgress()
		s.network.filters = []messageFilter{func(receiver int, _ *wire.PeerMessage) (time.Duration, bool) {
			return 0, receiver == primary.index
		}}
		s.clients[0].submit(s.workload.GenerateRequest(), 0)
		s.runFor(20 * time.Millisecond)
		primary.stop(stopPowerLoss)
		s.network.filters = nil
		if backup.core.GetHeadOp() == backup.core.GetStatus().CommitOp {
			failf("expected %s to have an uncommitted op", backup.name)
		}
		backup.corruptRecord(missedOp)
		lagging.start()
		s.runFor(10 * time.Second)
		requireNoError(backup.core.TrustState(), "trust the state")
		s.waitForProgress()
		s.startServers()
		s.waitForConvergence()
	})
}

// findStall starts node, and returns an error unless the cluster then commits an op.
func (s *simulation) findStall(node *replicaNode) error {
	opCount := len(s.oracle.log)
	node.start()
	if s.runFor(livenessTimeout); len(s.oracle.log) > opCount {
		return nil
	}
	return errors.New("a verified majority commits nothing")
}

// requireWaitForTheOnlyCopy takes an op that is corrupt on primary, and intact only on a stopped replica.
func (s *simulation) requireWaitForTheOnlyCopy(primary, lagging *replicaNode, op uint64) {
	if s.findStall(lagging) == nil {
		failf("an op is committed, although only %s can compute the state after op %d", primary.name, op)
	}
	s.requireMajorityWait(primary, "Start each stopped")
	s.startServers()
	s.waitForProgress()
	s.waitForConvergence()
	s.requireLogCopies(op, len(s.replicas))
}

func TestMajorityWithUncommittedOpsNeedsOneIntactCopyOfARecord(t *testing.T) {
	t.Parallel()
	for _, archive := range []vfs.FileSystem{nil, vfs.NewMemoryFileSystem(32, 0)} {
		p := newRepairParameters()
		p.archive = archive
		runScript(t, p, func(s *simulation) {
			primary, lagging, missedOp := s.leavePrimaryAlone(true)
			primary.storage.Log.FlushArchive()
			primary.corruptRecord(missedOp)
			if archive == nil {
				s.requireWaitForTheOnlyCopy(primary, lagging, missedOp)
			} else {
				requireNoError(s.findStall(lagging), "resume with an archive")
			}
		})
	}
}

// findStallAfterCorruptChunk corrupts the latest checkpoint of a primary with an uncommitted op. isChunkStatic
// selects a chunk that the load does not change, and that the earlier checkpoints share.
func findStallAfterCorruptChunk(t *testing.T, retentionBytes int64, isChunkStatic bool) (violation error) {
	t.Helper()
	p := newTransferParameters()
	p.storage.RetentionBytes = retentionBytes
	runScript(t, p, func(s *simulation) {
		primary := s.findPrimary()
		initial := primary.storage.Checkpoints.GetLatest()
		lagging, other := s.stopBackupBeyondRetention()
		checkpoints := primary.storage.Checkpoints
		previous := checkpoints.GetLatest()
		s.loadUntil("a checkpoint is new", time.Minute, func() bool { return checkpoints.GetLatest() != previous })
		s.stopLastBackup(other, true)
		index := 0
		for slices.Contains(initial.Chunks, checkpoints.GetLatest().Chunks[index]) != isChunkStatic ||
			slices.Contains(previous.Chunks, checkpoints.GetLatest().Chunks[index]) != isChunkStatic {
			index++
		}
		stored, err := checkpoints.ReadStoredChunk(checkpoints.GetLatest(), index)
		requireNoError(err, "read a chunk")
		lagging.start()
		for _, node := range []*replicaNode{primary, lagging} { // The receiver must not have an intact copy.
			content := node.disk.GetContent("checkpoint-chunks")
			if offset := bytes.Index(content, stored); offset >= 0 {
				content[offset] ^= 1
			}
		}
		if violation = s.findStall(lagging); violation == nil {
			s.startServers()
			s.waitForConvergence() // Compares the state hashes of the next checkpoint.
		}
	})
	return violation
}

func TestRetainedCheckpointReplacesACorruptLatestOne(t *testing.T) {
	t.Parallel()
	if err := findStallAfterCorruptChunk(t, 4<<20, false); err != nil {
		t.Fatal(err)
	}
}

func TestUnchangedCorruptChunkIsRestoredBesideUncommittedOps(t *testing.T) {
	t.Parallel()
	if err := findStallAfterCorruptChunk(t, 0, true); err != nil {
		t.Fatal(err)
	}
}

func TestKnownBugCorruptOnlyCheckpointStopsAMajorityWithUncommittedOps(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, findStallAfterCorruptChunk(t, 0, false))
}

func TestCorruptRecordBeforeTheCheckpointIsRepaired(t *testing.T) {
	t.Parallel()
	runScript(t, newRetentionParameters(), func(s *simulation) {
		node := s.getBackup(s.findPrimary(), 1)
		op := node.core.GetHeadOp()
		s.measureLongestWait(outageDuration)
		node.corruptRecord(op)
		_, _ = node.storage.Log.Read(op, op, 0) // Lets the replica detect the corruption.
		s.runFor(livenessTimeout)
		s.waitForConvergence()
		_, err := node.storage.Log.Read(op, op, 0)
		requireNoError(err, "read the record")
	})
}

func TestEmptyDiskFetchesALogThatEachPeerHasWithAnotherCorruptRecord(t *testing.T) {
	t.Parallel()
	for _, distance := range []uint64{1, 10, 40} {
		p := newRetentionParameters()
		p.replica.Protocol.KeepsDataInLog = true
		runScript(t, p, func(s *simulation) {
			s.measureLongestWait(outageDuration)
			s.waitForConvergence()
			primary := s.findPrimary()
			node := s.getBackup(primary, 1)
			primary.corruptRecord(100)
			s.getBackup(primary, 2).corruptRecord(100 + distance)
			node.stop(stopKill)
			s.eraseDisk(node)
			node.start()
			s.waitUntil("the replica has caught up", node.isCurrent)
			s.requireLogCopies(1, len(s.replicas))
		})
	}
}
