package simulator

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// machine is what a replica has left on a machine that keeps running without it.
type machine struct {
	fileSystem *vfs.MemoryFileSystem
	watermark  storage.MemoryWatermarkStore
}

// moveReplica moves node to a new machine or back to a former one. Half of the moves are followed by
// a return, soon after the replica is verified.
func (s *simulation) moveReplica(node *replicaNode) {
	if s.switchMachine(node, s.random.IntN(len(node.formerMachines)+1)) && s.drawChance(0.5) {
		s.scheduleReturn(node)
	}
}

func (s *simulation) scheduleReturn(node *replicaNode) {
	s.scheduleWhileInjecting(s.drawDelay(s.parameters.meanFaultInterval), func() {
		if node.role.Status <= wire.StatusRecovering || !s.switchMachine(node, len(node.formerMachines)-1) {
			s.scheduleReturn(node)
		}
	})
}

// switchMachine restarts node on node.formerMachines[index], or on a new machine if index is beyond
// them. The replica finds the data directory of that machine, or sometimes a copy of its own. Like
// any old disk, that directory is faulty until the replica is verified.
func (s *simulation) switchMachine(node *replicaNode, index int) (hasMoved bool) {
	// The former machines of an old process belong to its replacement, and two processes cannot share a disk.
	if node.isReplaced || !s.reserveDiskFault(node) {
		return false
	}
	s.restartReplica(node, drawOneOf(s.random, stopKill, stopClose))
	node.disk.CancelFaults()
	next := machine{fileSystem: s.newFileSystem()}
	if index < len(node.formerMachines) {
		s.counters[CounterFormerMachine]++
		next = node.formerMachines[index]
		node.formerMachines = slices.Delete(node.formerMachines, index, index+1)
	}
	if s.drawChance(0.3) {
		next.fileSystem = drawOneOf(s.random,
			append(slices.Clone(node.disk.images), node.disk.MemoryFileSystem)...).Clone()
	}
	s.tracef("%s moves to machine %d, which has watermark %+v", node.name, index, next.watermark)
	node.formerMachines = append(node.formerMachines, machine{node.disk.MemoryFileSystem, node.watermark})
	node.disk.MemoryFileSystem, node.watermark = next.fileSystem, next.watermark
	return true
}
