package simulator

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/wire"
)

// maxClockError bounds the error of a right clock.
const maxClockError = 5 * time.Millisecond

// fault is one kind of failure. inject may ignore node, or do nothing where the fault model forbids it.
type fault struct {
	name   string
	inject func(s *simulation, node *replicaNode)
}

var allFaults = []fault{
	{"isolate", (*simulation).isolateReplica},
	{"split", (*simulation).splitCluster},
	{"block links", (*simulation).blockRandomLinks},
	{"filter messages", (*simulation).filterMessages},
	{"reset connection", (*simulation).resetConnection},
	{"pause", func(s *simulation, node *replicaNode) { s.pauseProcess(&node.process) }},
	{"stop", func(s *simulation, node *replicaNode) {
		s.restartReplica(node, drawOneOf(s.random, stopKill, stopKill, stopClose))
	}},
	{"power loss", func(s *simulation, node *replicaNode) { s.restartReplica(node, stopPowerLoss) }},
	{"stop several", (*simulation).restartSeveralReplicas},
	{"crash in a storage call", (*simulation).scheduleStorageCrash},
	{"failed sync", func(_ *simulation, node *replicaNode) { node.disk.FailNextSync() }},
	{"full disk", (*simulation).fillDisk},
	{"bit flip", (*simulation).flipBits},
	{"misdirected write", (*simulation).misdirectWrite},
	{"old disk", (*simulation).restoreOldDisk},
	{"empty disk", (*simulation).eraseDisk},
	{"gateway", (*simulation).disturbGateway},
	{"wrong clock", (*simulation).setWrongClock},
	{"handover", (*simulation).handOver},
	{"trust disk", (*simulation).trustDisk},
	{"checkpoint", func(s *simulation, _ *replicaNode) { s.requestCheckpoint() }},
}

// faultPlan is the subset of the faults that one run uses. Omitting most of them lets the others
// occur often enough to combine.
type faultPlan struct {
	faults []fault
	// A message of triggerType causes a fault at its sender or receiver with triggerProbability.
	triggerType        wire.PeerMessageType
	triggerProbability float64
	// wrongClockIndexes is the minority whose clocks may be wrong.
	wrongClockIndexes []int
}

func (s *simulation) startFaults() {
	share := drawOneOf(s.random, 0.2, 0.5, 1)
	for len(s.plan.faults) == 0 {
		for _, fault := range allFaults {
			if s.drawChance(share) {
				for range 1 + s.random.IntN(3) {
					s.plan.faults = append(s.plan.faults, fault)
				}
			}
		}
	}
	s.plan.triggerType = drawOneOf(s.random, wire.PeerPrepareOK, wire.PeerPrepare, wire.PeerJoinView, wire.PeerRequestDoViewChange, wire.PeerDoViewChange,
		wire.PeerRecoveryResponse, wire.PeerRepairResponse, wire.PeerManifest, wire.PeerChunks)
	s.plan.triggerProbability = drawOneOf(s.random, 0, 0.02, 0.2)
	s.plan.wrongClockIndexes = s.random.Perm(len(s.replicas))[:s.getMinority()]
	s.isInjecting = true
	s.scheduleNextFault()
}

func (s *simulation) getMinority() int { return (len(s.replicas) - 1) / 2 }

func (s *simulation) scheduleNextFault() {
	s.scheduleWhileInjecting(s.drawDelay(s.parameters.meanFaultInterval), func() {
		node := drawOneOf(s.random, s.replicas...)
		if len(node.disk.images) < 4 && s.drawChance(0.5) {
			node.disk.images = append(node.disk.images, node.disk.Clone())
		}
		if primary := s.findPrimary(); primary != nil && s.drawChance(0.3) {
			node = primary
		} else {
			node = drawOneOf(s.random, s.replicas...)
		}
		s.injectFault(node)
		s.scheduleNextFault()
	})
}

// triggerFault aims faults at the moment after a protocol step.
func (s *simulation) triggerFault(sender, receiver *replicaNode, messageType wire.PeerMessageType) {
	if messageType == s.plan.triggerType && s.isInjecting && s.drawChance(s.plan.triggerProbability) {
		s.scheduleWhileInjecting(s.drawDelay(2*s.network.meanDelay), func() { s.injectFault(drawOneOf(s.random, sender, receiver)) })
	}
}

func (s *simulation) injectFault(node *replicaNode) {
	fault := drawOneOf(s.random, s.plan.faults...)
	s.tracef("fault %q at %s", fault.name, node.name)
	fault.inject(s, node)
}

func (s *simulation) scheduleWhileInjecting(delay time.Duration, run func()) {
	s.schedule(delay, func() {
		if s.isInjecting {
			run()
		}
	})
}

// scheduleUndo ends a fault after a random time, which is sometimes very short.
func (s *simulation) scheduleUndo(undo func()) {
	s.scheduleWhileInjecting(s.drawDelay(s.parameters.meanFaultDuration/drawOneOf[time.Duration](s.random, 1, 1, 30)), undo)
}

// blockLinks blocks, for a while, each direction between two processes that shouldBlock selects.
func (s *simulation) blockLinks(shouldBlock func(sender, receiver int) bool) {
	var links []*bool
	for sender, row := range s.network.isBlocked {
		for receiver := range row {
			if sender != receiver && shouldBlock(sender, receiver) {
				row[receiver], links = true, append(links, &row[receiver])
			}
		}
	}
	s.scheduleUndo(func() {
		for _, isBlocked := range links {
			*isBlocked = false
		}
	})
}

func (s *simulation) isolateReplica(node *replicaNode) {
	// A primary that still hears the gateways goes on to prepare ops that cannot commit.
	nodeCount, directions := drawOneOf(s.random, len(s.replicas), len(s.network.isBlocked)), drawOneOf(s.random, 1, 2, 3, 3)
	s.blockLinks(func(sender, receiver int) bool {
		return max(sender, receiver) < nodeCount && (sender == node.node && directions&1 != 0 || receiver == node.node && directions&2 != 0)
	})
}

func (s *simulation) splitCluster(*replicaNode) {
	sides, isOneWay := s.random.Uint64(), s.drawChance(0.3)
	nodeCount := len(s.replicas) + s.random.IntN(2)*len(s.gateways)
	s.blockLinks(func(sender, receiver int) bool {
		senderSide, receiverSide := sides>>sender&1, sides>>receiver&1
		return max(sender, receiver) < nodeCount && (senderSide < receiverSide || senderSide > receiverSide && !isOneWay)
	})
}

func (s *simulation) blockRandomLinks(*replicaNode) {
	s.blockLinks(func(int, int) bool { return s.drawChance(0.25) })
}

// filterMessages drops or delays some message types, to or from node or everywhere.
func (s *simulation) filterMessages(node *replicaNode) {
	types, isEverywhere, isLost := s.random.Uint64()&s.random.Uint64(), s.drawChance(0.3), s.drawChance(0.5)
	if s.drawChance(0.3) {
		types = 1<<wire.PeerPrepare | 1<<wire.PeerPrepareOutline | 1<<wire.PeerRepairResponse
	}
	delay := s.drawDelay(s.parameters.meanFaultDuration)
	s.network.filter = func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		if types>>message.Type&1 != 0 && (isEverywhere || receiver == node.index || int(message.Sender) == node.index) {
			return delay, isLost
		}
		return 0, false
	}
	s.scheduleUndo(func() { s.network.filter = nil })
}

func (s *simulation) resetConnection(node *replicaNode) {
	if endpoints := drawOneOf(s.random, s.gateways...).endpoints; len(endpoints) > 0 {
		end := drawOneOf(s.random, endpoints...)
		drawOneOf(s.random, end, end.peer).reset()
	}
	if peer := drawOneOf(s.random, s.replicas...); peer != node {
		node.notifyDisconnect(peer)
	}
}

func (s *simulation) pauseProcess(p *process) {
	p.pause()
	s.scheduleUndo(p.resume)
}

func (s *simulation) restartReplica(node *replicaNode, kind stopKind) {
	node.stop(kind)
	s.scheduleUndo(node.start)
}

func (s *simulation) restartSeveralReplicas(*replicaNode) {
	kind, share := drawOneOf(s.random, stopKill, stopPowerLoss), drawOneOf(s.random, 0.5, 1)
	for _, node := range s.replicas {
		if s.drawChance(share) {
			s.restartReplica(node, kind)
		}
	}
}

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
	count := 0
	for _, other := range s.replicas {
		if other == node || other.disk.isFaulty() || !other.disk.wasVerified {
			count++
		}
	}
	if count > s.getMinority() {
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
		for range drawOneOf(s.random, 1, 4, 30) {
			s.tracef("bit flip in %s", node.disk.FlipRandomBit())
		}
		s.scheduleDamageDetection(node)
	}
}

func (s *simulation) misdirectWrite(node *replicaNode) {
	if s.reserveDiskFault(node) {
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

func (s *simulation) newFileSystem() *storage.MemoryFileSystem {
	return storage.NewMemoryFileSystem(s.parameters.blockSize, s.random.Uint64())
}

// replaceDisk keeps the watermark in half of the cases.
func (s *simulation) replaceDisk(node *replicaNode, fileSystem *storage.MemoryFileSystem) {
	s.restartReplica(node, drawOneOf(s.random, stopKill, stopPowerLoss))
	node.disk.MemoryFileSystem = fileSystem
}

func (s *simulation) disturbGateway(*replicaNode) {
	gateway := drawOneOf(s.random, s.gateways...)
	if s.drawChance(0.3) {
		s.pauseProcess(&gateway.process)
		return
	}
	gateway.stop(s.drawChance(0.3))
	s.scheduleUndo(gateway.start)
}

func (s *simulation) setWrongClock(*replicaNode) {
	node := s.replicas[drawOneOf(s.random, s.plan.wrongClockIndexes...)]
	node.wallOffset = drawOneOf(s.random, -24*time.Hour, -time.Second, time.Second, 24*time.Hour)
	s.scheduleUndo(node.correctClock)
}

func (n *replicaNode) correctClock() {
	n.wallOffset = time.Duration(n.random.Int64N(2*int64(maxClockError))) - maxClockError
}

func (s *simulation) handOver(*replicaNode) {
	if primary := s.findPrimary(); primary != nil {
		primary.dispatch(func() {
			_ = primary.core.HandOver() // It is refused without a backup in normal status.
			primary.finishCall()
		})
	}
}

// trustDisk is an operator who is right: the disk is unverified, but has forgotten nothing.
func (s *simulation) trustDisk(node *replicaNode) {
	if node.role.Status == wire.StatusRecovering && !node.disk.isFaulty() {
		s.counters[CounterTrustedDisk]++
		node.core.TrustDisk()
	}
}
