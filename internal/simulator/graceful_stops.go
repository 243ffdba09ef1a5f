package simulator

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// stopGracefully does what the server does on SIGTERM, and then calls done.
func (n *replicaNode) stopGracefully(done func()) {
	if n.core == nil || n.isStopping {
		return
	}
	n.isStopping, n.isWatermarkExpected = true, false
	var pollStop func()
	pollStop = func() {
		if !n.core.IsStopComplete() {
			n.post(vsr.TickInterval, pollStop)
			return
		}
		n.stop(stopClose)
		done()
	}
	n.post(0, func() {
		n.core.BeginStop()
		_ = n.core.TransferPrimary() // It is refused without a backup in normal status.
		n.post(n.drawDelay(vsr.TickInterval), func() {
			n.core.FinishStop()
			n.post(0, pollStop)
			n.finishCall()
		})
		n.finishCall()
	})
}

// recreateContainer stops node gracefully, often in a bare majority, and usually loses its watermark. A
// copy of the stopped directory is kept, and is often put back after the replica has been verified again.
func (s *simulation) recreateContainer(node *replicaNode) {
	if s.drawChance(0.6) {
		for _, peer := range s.getVotersAfter(node, s.getMembership().GetMinority()) {
			s.restartReplica(peer, stopKill)
		}
	}
	node.stopGracefully(func() {
		if s.drawChance(0.8) {
			node.watermark.Delete()
		}
		node.disk.images = append(node.disk.images, node.disk.Clone())
		s.schedule(s.drawDelay(s.parameters.meanFaultDuration/10), node.start)
		if s.drawChance(0.6) {
			s.scheduleStaleCopy(node)
		}
	})
}

func (s *simulation) scheduleStaleCopy(node *replicaNode) {
	s.scheduleWhileInjecting(s.drawDelay(s.parameters.meanFaultInterval), func() {
		if node.role.Status <= wire.StatusRecovering {
			s.scheduleStaleCopy(node)
			return
		}
		if images := node.disk.images; len(images) > 0 && s.reserveDiskFault(node) {
			s.counters[CounterOldDisk]++
			s.replaceDisk(node, images[len(images)-1].Clone())
		}
	})
}

// runWithRecreatedContainers requires that a bare majority of a converged cluster resumes by itself
// while its members, one after another, stop gracefully and lose their watermarks.
func (s *simulation) runWithRecreatedContainers() {
	// A corruption can stay undetected until a start, and a bare majority with a damaged disk must wait.
	var indexes, faultyIndexes []int
	for _, index := range s.random.Perm(len(s.replicas)) {
		if s.replicas[index].disk.isFaulty() || !s.replicas[index].isVoter() {
			faultyIndexes = append(faultyIndexes, index)
		} else {
			indexes = append(indexes, index)
		}
	}
	indexes = append(indexes, faultyIndexes...)
	majorityIndexes := indexes[:s.getMembership().GetMajority()]
	for _, index := range indexes[len(majorityIndexes):] {
		s.replicas[index].stop(drawOneOf(s.random, stopKill, stopPowerLoss))
	}
	for range 1 + s.random.IntN(3) {
		s.waitForProgress()
		node := s.replicas[drawOneOf(s.random, majorityIndexes...)]
		node.stopGracefully(node.watermark.Delete)
		s.waitUntil(node.name+" has stopped", func() bool { return !node.isRunning })
		node.start()
		s.waitUntil("the majority is in normal status", func() bool {
			return !slices.ContainsFunc(majorityIndexes, func(index int) bool {
				return s.replicas[index].role.Status != wire.StatusNormal
			})
		})
	}
	s.waitForProgress()
	s.startServers()
	s.waitForConvergence()
}

// checkSealedStart requires that the replica has not been verified since it wrote the seal.
func (o *oracle) checkSealedStart(node *replicaNode) {
	o.counters[CounterSealedStart]++
	generation, expected := node.sealedGeneration, node.commitments.startGeneration
	if generation != expected {
		failf("%s is verified by the seal of generation %#x, but has been verified in generation %#x since",
			node.name, generation, expected)
	}
}
