package simulator

import (
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// maxTriggerCount bounds a chain in which each fault causes several of the messages that trigger one.
	maxTriggerCount = 200
)

// faultTarget is a set of subprotocols.
type faultTarget uint8

const (
	targetViewChange faultTarget = 1 << iota
	targetRecovery
	targetBoth = targetViewChange | targetRecovery
)

// fault is one kind of failure. inject may ignore node, or do nothing where the fault model forbids it.
type fault struct {
	name string
	// target holds the subprotocols whose races the fault helps to reach.
	target faultTarget
	inject func(s *simulation, node *replicaNode)
}

var allFaults = []fault{
	{"isolate", targetBoth, (*simulation).isolateReplica},
	{"split", targetBoth, (*simulation).splitCluster},
	{"block links", targetRecovery, (*simulation).blockRandomLinks},
	{"filter messages", targetBoth, (*simulation).filterMessages},
	{"withhold prepares", targetBoth, (*simulation).withholdPrepares},
	{"diverge", targetViewChange, (*simulation).divergePrimary},
	{"delay link", targetRecovery, (*simulation).delayLink},
	{"reset connection", 0, (*simulation).resetConnection},
	{"pause", 0, func(s *simulation, node *replicaNode) { s.pauseProcess(&node.process) }},
	{"slow down", targetViewChange, (*simulation).slowDownReplica},
	{"stop", targetBoth, func(s *simulation, node *replicaNode) {
		s.restartReplica(node, drawOneOf(s.random, stopKill, stopKill, stopClose))
	}},
	{"power loss", targetRecovery, func(s *simulation, node *replicaNode) { s.restartReplica(node, stopPowerLoss) }},
	{"stop several", 0, (*simulation).restartSeveralReplicas},
	{"crash in a storage call", 0, (*simulation).scheduleStorageCrash},
	{"stall worker", targetBoth, (*simulation).stallRandomWorker},
	{"failed sync", 0, func(_ *simulation, node *replicaNode) { node.disk.FailNextSync() }},
	{"full disk", 0, (*simulation).fillDisk},
	{"bit flip", 0, (*simulation).flipBits},
	{"misdirected write", 0, (*simulation).misdirectWrite},
	{"old disk", targetRecovery, (*simulation).restoreOldDisk},
	{"empty disk", targetRecovery, (*simulation).eraseDisk},
	{"move", targetRecovery, (*simulation).moveReplica},
	{"replace paused process", targetRecovery, (*simulation).replacePausedReplica},
	{"recreate container", targetRecovery, (*simulation).recreateContainer},
	{"forget acknowledgement", targetRecovery, (*simulation).forgetAcknowledgement},
	{"trust disk", targetRecovery, (*simulation).runTrustCommand},
	{"gateway", 0, (*simulation).injectGatewayFault},
	{"slow gateway", 0, (*simulation).slowDownGateway},
	{"block gateway links", 0, (*simulation).blockRandomGatewayLinks},
	{"drop large packets", 0, (*simulation).dropRandomLargePackets},
	{"wrong clock", 0, (*simulation).setWrongClock},
	{stepAllClocksName, 0, (*simulation).stepAllClocks},
	{"correct time", 0, (*simulation).correctTime},
	{"handover", targetBoth, (*simulation).transferPrimary},
	{"checkpoint", 0, func(s *simulation, _ *replicaNode) { s.requestCheckpoint() }},
}

// faultPlan is the subset of the faults that one run uses. Omitting most of them lets the others
// occur often enough to combine.
type faultPlan struct {
	faults []fault
	// A message of triggerType causes a fault at its sender or receiver with triggerProbability.
	triggerType        wire.PeerMessageType
	triggerProbability float64
	triggerCount       int
	// wrongClockIndexes is the minority whose clocks may be wrong.
	wrongClockIndexes []int
}

func (s *simulation) startFaults() {
	share := drawOneOf(s.random, 0.2, 0.5, 1)
	target := drawOneOf(s.random, 0, 0, targetViewChange, targetRecovery)
	if target != 0 {
		share = 0.7
	}
	for len(s.plan.faults) == 0 {
		for _, fault := range allFaults {
			if fault.target&target == target && s.drawChance(share) {
				for range 1 + s.random.IntN(3) {
					s.plan.faults = append(s.plan.faults, fault)
				}
			}
		}
	}
	s.plan.triggerType = drawOneOf(s.random, wire.PeerPrepareOK, wire.PeerPrepare, wire.PeerJoinView,
		wire.PeerRequestDoViewChange, wire.PeerDoViewChange,
		wire.PeerRecoveryResponse, wire.PeerRepairResponse, wire.PeerManifest, wire.PeerChunks)
	s.plan.triggerProbability = drawOneOf(s.random, 0, 0.02, 0.2)
	s.plan.wrongClockIndexes = s.random.Perm(len(s.replicas))[:s.getMinority()]
	s.isInjecting = true
	s.scheduleNextFault()
}

// getMinority returns a number of replicas that is a minority of the voters throughout the run.
func (s *simulation) getMinority() int {
	if s.parameters.spareSlotCount > 0 {
		return 1
	}
	return s.getMembership().GetMinority()
}

func (s *simulation) scheduleNextFault() {
	s.scheduleWhileInjecting(s.drawDelay(s.parameters.meanFaultInterval), func() {
		node := drawOneOf(s.random, s.replicas...)
		if images := node.disk.images; s.drawChance(0.5) {
			node.disk.images = append(images[max(0, len(images)-3):], node.disk.Clone())
		}
		if primary := s.findPrimary(); primary != nil && s.drawChance(0.3) {
			node = primary
		} else {
			node = drawOneOf(s.random, s.selectReplicas(func(node *replicaNode) bool { return node.id >= 0 })...)
		}
		s.injectFault(node)
		s.scheduleNextFault()
	})
}

// triggerFault aims faults at the moment after a protocol step.
func (s *simulation) triggerFault(sender, receiver *replicaNode, messageType wire.PeerMessageType) {
	isTrigger := messageType == s.plan.triggerType || messageType == wire.PeerFork
	if isTrigger && s.isInjecting && s.plan.triggerCount < maxTriggerCount &&
		s.drawChance(s.plan.triggerProbability) {
		s.plan.triggerCount++
		s.scheduleWhileInjecting(s.drawDelay(2*s.network.meanDelay), func() {
			s.injectFault(drawOneOf(s.random, sender, receiver))
		})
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
	s.scheduleWhileInjecting(s.drawDelay(s.parameters.meanFaultDuration/drawOneOf[time.Duration](s.random, 1, 1, 30)),
		undo)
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

func (s *simulation) stallRandomWorker(node *replicaNode) {
	node.stallWorker(drawOneOf(s.random, replica.WorkerLog, replica.Worker(s.random.IntN(int(replica.WorkerCount)))))
}

func (n *replicaNode) stallWorker(worker replica.Worker) {
	n.workerTimes[worker] = max(n.workerTimes[worker], n.now+n.drawDelay(n.parameters.meanFaultDuration))
}

func (s *simulation) injectGatewayFault(*replicaNode) {
	gateway := drawOneOf(s.random, s.gateways...)
	if s.drawChance(0.3) {
		s.pauseProcess(&gateway.process)
		return
	}
	gateway.stop(s.drawChance(0.3))
	s.scheduleUndo(gateway.start)
}

func (s *simulation) transferPrimary(*replicaNode) {
	if primary := s.findPrimary(); primary != nil {
		primary.dispatch(func() {
			_ = primary.core.TransferPrimary() // It is refused without a backup in normal status.
			primary.finishCall()
		})
	}
}
