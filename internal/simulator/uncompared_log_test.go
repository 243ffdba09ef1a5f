package simulator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// requireRejoinWithKeptLog starts with a node that is too old to compare, whose kept files must then be a data
// directory with its former head.
func (s *simulation) requireRejoinWithKeptLog(node *replicaNode) {
	head := node.storage.Log.GetHead()
	s.waitUntil("the replica has caught up", node.isCurrent)
	s.waitForConvergence()
	if actual := node.core.GetStatus().UncomparedLogOps; !slices.Equal(actual, []uint64{head.Op}) {
		failf("UncomparedLogOps is %v, expected op %d", actual, head.Op)
	}
	directory, prefix := node.disk.Clone(), storage.GetUncomparedPrefix(head.Op)
	names, err := directory.List()
	requireNoError(err, "list the files")
	isKept := func(name string) bool { return strings.HasPrefix(name, prefix) }
	for _, name := range slices.DeleteFunc(slices.Clone(names), isKept) {
		requireNoError(directory.Remove(name), "remove a current file")
	}
	for _, name := range names {
		if isKept(name) {
			requireNoError(directory.Rename(name, name[len(prefix):]), "rename a kept file")
			requireNoError(node.disk.Remove(name), "remove a kept file")
		}
	}
	identity := storage.Identity{ClusterID: clusterID, ReplicaIndex: node.id, ReplicaCount: len(s.replicas)}
	kept, err := storage.Open(directory, identity, storage.Options{})
	requireNoError(err, "open the kept files")
	requireNoError(kept.Checkpoints.Load(kept.Recovered.Checkpoint, func(uint64, []byte) error { return nil }),
		"load the kept checkpoint")
	if actual := kept.Log.GetHead(); actual != head || kept.Recovered.Damage != nil {
		failf("the kept log ends at %+v with damage %+v, expected %+v", actual, kept.Recovered.Damage, head)
	}
	s.waitUntil("the status omits the removed files", func() bool {
		return len(node.core.GetStatus().UncomparedLogOps) == 0
	})
	s.getBackup(node, 1).stop(stopKill)
	s.waitForProgress()
}

func TestReplicaThatIsTooOldToCompareKeepsItsFilesAndRejoins(t *testing.T) {
	t.Parallel()
	// Each function returns a stopped replica whose log has not diverged.
	for name, stopReplica := range map[string]func(s *simulation) *replicaNode{
		"old copy of the disk": (*simulation).restoreDiskFromBeforeManyViews,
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
			runScript(t, newViewStartParameters(), func(s *simulation) {
				node := stopReplica(s)
				node.start()
				s.requireRejoinWithKeptLog(node)
			})
		})
	}
}

// The replica repairs ops of views whose starts the peers have evicted, is interrupted, and then needs a transfer.
func TestInterruptedCatchUpKeepsItsFilesAndRejoins(t *testing.T) {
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
			rejoinAfterPartialRepair(t, interruptRepair)
		})
	}
}

func rejoinAfterPartialRepair(t *testing.T, interruptRepair func(*simulation, *replicaNode)) {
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
		s.requireRejoinWithKeptLog(node)
	})
}

// restoreDiskFromBeforeManyViews returns a stopped replica that is too old to compare.
func (s *simulation) restoreDiskFromBeforeManyViews() *replicaNode {
	node := s.replicas[0]
	node.disk.images = append(node.disk.images, node.disk.Clone())
	s.evictViewStarts()
	s.restoreOldDisk(node)
	return node
}

func TestPowerLossBesideAReplicaThatIsTooOldToCompareNeedsNoOperator(t *testing.T) {
	t.Parallel()
	runScript(t, newViewStartParameters(), func(s *simulation) {
		node := s.restoreDiskFromBeforeManyViews()
		for _, peer := range s.replicas[1:] {
			peer.stop(stopPowerLoss)
			peer.start()
		}
		node.start()
		s.waitForProgress()
		s.waitForConvergence()
	})
}

// keptFileRefusingDisk has no space for the files of an uncompared log while isFull.
type keptFileRefusingDisk struct {
	vfs.FileSystem
	isFull *bool
}

func (d keptFileRefusingDisk) Open(name string, create bool) (vfs.File, error) {
	if *d.isFull && strings.HasPrefix(name, "uncompared-") && strings.Contains(name, "metadata") {
		return nil, vfs.ErrNoSpace
	}
	return d.FileSystem.Open(name, create)
}

func TestLogThatIsTooOldToCompareStaysUntilItsFilesAreKept(t *testing.T) {
	t.Parallel()
	p, isFull := newViewStartParameters(), true
	p.wrapDisk = func(node *replicaNode) vfs.FileSystem { return keptFileRefusingDisk{node.disk, &isFull} }
	runScript(t, p, func(s *simulation) {
		node := s.restoreDiskFromBeforeManyViews()
		node.start()
		expectedOp := node.core.GetHeadOp()
		s.runFor(5 * time.Second)
		if headOp := node.core.GetHeadOp(); headOp != expectedOp || !node.hasWaitingReason("too old to compare") {
			failf("the head of %s is op %d, expected %d and a wait", node.name, headOp, expectedOp)
		}
		if node.core.CheckChanges() == nil {
			failf("%s serves the changes of a log that is too old to compare", node.name)
		}
		isFull = false
		s.requireRejoinWithKeptLog(node)
		if err := node.core.CheckChanges(); err != nil {
			failf("%s serves no change after its state transfer: %v", node.name, err)
		}
	})
}
