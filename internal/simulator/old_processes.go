package simulator

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// oldProcess is a process that was paused, not stopped, when its replica moved to another machine.
// It counts as a faulty disk until it has been stopped.
type oldProcess struct {
	// node is nil if the replica has no old process.
	node *replicaNode
	// senderMask has bit i set if replica i addresses the old process instead of its replacement.
	senderMask uint64
}

// replacePausedReplica pauses node and starts its replica on a new machine, with an empty disk or a
// copy. The old process resumes later, usually once the replacement is verified.
func (s *simulation) replacePausedReplica(node *replicaNode) {
	if node.role.Status <= wire.StatusRecovering || node.oldProcess.node != nil || !s.reserveDiskFault(node) {
		return
	}
	s.tracef("%s is paused and replaced", node.name)
	node.pause()
	node.disk.CancelFaults()
	replacement := &replicaNode{
		process: process{simulation: s, name: node.name, node: node.node},
		index:   node.index, id: node.id, listedMembership: node.listedMembership,
		disk: node.disk, machineClocks: machineClocks{wallOffset: node.wallOffset},
		commitments:    node.commitments,
		formerMachines: slices.Clone(node.formerMachines), oldProcess: oldProcess{node: node},
		maxRulesVersion: node.maxRulesVersion,
	}
	replacement.disk.MemoryFileSystem, replacement.disk.syncedLog, replacement.disk.images = s.newFileSystem(), nil, nil
	if s.drawChance(0.3) {
		replacement.disk.MemoryFileSystem = node.disk.Clone()
	}
	node.name += "-old"
	node.isReplaced, node.isKeptStopped, node.isWatermarkExpected = true, true, false
	s.replicas[node.index] = replacement
	replacement.start()
	s.scheduleOldProcess(replacement, s.drawChance(0.8))
}

func (s *simulation) scheduleOldProcess(replacement *replicaNode, waitsForVerification bool) {
	s.scheduleWhileInjecting(s.drawDelay(s.parameters.meanFaultInterval), func() {
		switch {
		case waitsForVerification && replacement.disk.isFaulty():
			s.scheduleOldProcess(replacement, true)
		case s.drawChance(0.5):
			s.resumeBesideLaggingPeers(replacement)
		default:
			s.resumeOldProcess(replacement, s.random.Uint64())
		}
	})
}

// resumeBesideLaggingPeers cuts off a minority while the replacement helps to commit. That minority and
// the old process then reach only each other.
func (s *simulation) resumeBesideLaggingPeers(replacement *replicaNode) {
	var laggingMask uint64
	peers := s.getVotersAfter(replacement, len(s.getVoters())-1)
	for _, index := range s.random.Perm(len(peers))[:s.getMembership().GetMajority()-1] {
		laggingMask |= 1 << peers[index].index
	}
	hasResumed := false
	isOnLaggingSide := func(index int) bool {
		return laggingMask>>index&1 != 0 || hasResumed && index == replacement.index
	}
	old := replacement.oldProcess.node
	s.network.filters = append(s.network.filters, func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		isActive := old != nil && replacement.oldProcess.node == old
		return 0, isActive && isOnLaggingSide(receiver) != isOnLaggingSide(int(message.Sender))
	})
	s.scheduleWhileInjecting(s.drawDelay(s.parameters.meanFaultDuration), func() {
		hasResumed = true
		s.restartReplica(replacement, drawOneOf(s.random, stopKill, stopPowerLoss))
		s.resumeOldProcess(replacement, laggingMask)
	})
}

func (s *simulation) resumeOldProcess(replacement *replicaNode, senderMask uint64) {
	old := replacement.oldProcess.node
	if old == nil {
		return
	}
	s.tracef("%s resumes; senders %06b address it", old.name, senderMask&(1<<len(s.replicas)-1))
	s.counters[CounterResumedOldProcess]++
	replacement.oldProcess.senderMask = senderMask
	old.resume()
	s.scheduleWhileInjecting(s.drawDelay(4*s.parameters.meanFaultDuration), replacement.stopOldProcess)
}

func (n *replicaNode) stopOldProcess() {
	if old := n.oldProcess.node; old != nil {
		n.oldProcess = oldProcess{}
		old.stop(stopKill)
	}
}

// selectReceiver returns the process that gets this replica's messages to index.
func (n *replicaNode) selectReceiver(index int) *replicaNode {
	if old := n.replicas[index].oldProcess; old.senderMask>>n.index&1 != 0 {
		return old.node
	}
	return n.replicas[index]
}

// observeLostVerification follows a verified process that has heard of a later generation, or has sealed its disk.
func (n *replicaNode) observeLostVerification() {
	if n.isRepairPending && n.core.GetStatus().IsUnconfirmed { // A new epoch repeats a provisional verification.
		n.hasWatermark = true
		if n.isReplaced {
			n.replicas[n.index].mayBeSuperseded = true
		}
		return
	}
	if n.isReplaced {
		n.counters[CounterFencedOldProcess]++
		n.replicas[n.index].stopOldProcess()
		return
	}
	if n.isWatermarkExpected && !n.mayBeSuperseded && !n.hasEpochEndedWatermark() {
		failf("%s has an intact disk and its latest generation, but is no longer verified", n.name)
	}
	n.hasWatermark = false
}
