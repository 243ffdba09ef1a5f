package simulator

import (
	"slices"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

func (s *simulation) scheduleStorageCrash(node *replicaNode) {
	if s.drawChance(0.2) {
		s.restartReplica(node, stopKill) // The crash then falls into the recovery of the directory.
	}
	node.disk.crashKind = drawOneOf(s.random, stopKill, stopPowerLoss)
	node.disk.CrashAtCall(1 + s.random.IntN(30))
}

func (s *simulation) fillDisk(node *replicaNode) {
	node.disk.SetCapacity(1 + node.disk.GetUsedBytes() + s.random.IntN(2<<10))
	s.scheduleUndo(func() { node.disk.SetCapacity(0) })
}

// reserveDiskFault reports whether the disk of node may lose data, and marks it as faulty if so.
// Faulty disks and disks that were never verified stay a minority together.
func (s *simulation) reserveDiskFault(node *replicaNode) bool {
	if !s.isDiskFaultTolerated(node) || s.isForkPending() {
		return false
	}
	s.tracef("the disk of %s is faulty", node.name)
	node.disk.damageCount++
	return true
}

// scheduleDamageDetection usually restarts node, since corruption may stay unnoticed otherwise.
func (s *simulation) scheduleDamageDetection(node *replicaNode) {
	if s.drawChance(0.7) {
		s.scheduleUndo(func() { s.restartReplica(node, drawOneOf(s.random, stopClose, stopKill, stopPowerLoss)) })
	}
}

func (s *simulation) flipBits(node *replicaNode) {
	if s.reserveDiskFault(node) {
		s.hasCorruptedDisk = true
		for range drawOneOf(s.random, 1, 4, 30) {
			s.tracef("bit flip in %s", node.disk.FlipRandomBit())
		}
		s.scheduleDamageDetection(node)
	}
}

func (s *simulation) misdirectWrite(node *replicaNode) {
	if s.reserveDiskFault(node) {
		s.hasCorruptedDisk = true
		node.disk.MisdirectNextWrite()
		s.scheduleDamageDetection(node)
	}
}

func (s *simulation) restoreOldDisk(node *replicaNode) {
	if images := node.disk.images; len(images) > 0 && s.reserveDiskFault(node) {
		s.counters[CounterOldDisk]++
		index := s.random.IntN(len(images))
		s.replaceDisk(node, images[index])
		node.disk.images = slices.Delete(images, index, index+1)
	}
}

func (s *simulation) eraseDisk(node *replicaNode) {
	if s.reserveDiskFault(node) {
		s.counters[CounterEmptyDisk]++
		s.replaceDisk(node, s.newFileSystem())
	}
}

func (n *replicaNode) hasWaitingReason(substring string) bool {
	return n.core != nil && strings.Contains(n.core.GetStatus().WaitingReason, substring)
}

// forgetAcknowledgement lets node alone acknowledge a prepare, and then replaces its disk. The node
// recovers while the primary's disk stalls, or while it cannot reach the primary.
func (s *simulation) forgetAcknowledgement(node *replicaNode) {
	primary := s.findPrimary()
	if primary == nil || primary == node {
		return
	}
	if s.drawChance(0.5) {
		primary.stallWorker(replica.WorkerLog)
	}
	generation, isSeparated := node.generation, s.drawChance(0.5)
	s.addFilter(func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		hasRestarted := node.generation != generation
		if int(message.Sender) != primary.index {
			return 0, false
		}
		if receiver == node.index {
			return 0, hasRestarted && (isSeparated || message.Type.IsBulk())
		}
		return 0, message.Type.IsBulk()
	})
	s.requestCheckpoint()
	s.scheduleWhileInjecting(s.drawDelay(10*time.Millisecond), func() {
		drawOneOf(s.random, s.restoreOldDisk, s.eraseDisk)(node)
		node.start()
	})
}

func (s *simulation) newFileSystem() *vfs.MemoryFileSystem {
	return vfs.NewMemoryFileSystem(s.parameters.blockSize, s.random.Uint64())
}

// replaceDisk keeps the watermark in half of the cases.
func (s *simulation) replaceDisk(node *replicaNode, fileSystem *vfs.MemoryFileSystem) {
	s.restartReplica(node, drawOneOf(s.random, stopKill, stopPowerLoss))
	node.disk.MemoryFileSystem = fileSystem
}
