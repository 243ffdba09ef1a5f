package simulator

import (
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// scheduleMemoryFaults damages the states of a minority of the replicas at a time and at an op, besides the other
// faults. The reports of a process outlive it, and two damages can give the same state.
func (s *simulation) scheduleMemoryFaults() {
	s.scheduleWhileInjecting(s.drawDelay(s.parameters.injectionDuration/8), func() {
		node := drawOneOf(s.random, s.replicas...)
		if primary := s.findPrimary(); primary != nil && s.drawChance(0.5) {
			node = primary
		}
		damaged := slices.DeleteFunc(slices.Clone(s.replicas), func(other *replicaNode) bool {
			old := other.oldProcess.node
			return other != node && !other.hasDamagedState && (old == nil || !old.hasDamagedState) &&
				(node.core == nil || s.lastDamagedOps[other.index] <= node.core.GetStatus().AppliedOp)
		})
		if len(damaged) <= s.getMinority() && node.core != nil && node.hasOnlyConfirmedCheckpoints() {
			node.damageState(drawOneOf(s.random, 1, 1, 10))
		}
		s.scheduleMemoryFaults()
	})
}

func (n *replicaNode) hasOnlyConfirmedCheckpoints() bool {
	latest := n.storage.Checkpoints.GetLatest()
	return latest != nil && latest.Head.RulesVersion.GetLogPart() >= wire.RulesVersion4
}

// damageState applies requests that no log has. Like damaged memory, that changes later results and changes, and no
// digest shows it before. Unlike a flipped bit, it leaves a state on which the state machine does not panic.
func (n *replicaNode) damageState(requestCount int) {
	n.tracef("the state of %s is damaged", n.name)
	n.hasDamagedState = true
	for range requestCount {
		batch := packlog.Batch{Events: n.workload.GenerateRequest(), IsPrivileged: true}
		results := make([]byte, batch.GetEventCount()*packlog.ResultSize)
		if compiler, exists := n.machine.(packlog.BatchCompiler); exists {
			batch.Events = compiler.CompileBatch(nil, batch.Events)
		}
		n.machine.ApplyBatch(batch, results)
	}
}

// checkStateHash requires the same hash at op from every replica with an intact state. Only such a replica can
// complete the majority that a stored or confirmed hash needs.
func (o *oracle) checkStateHash(node *replicaNode, op uint64, hash wire.Checksum) {
	expected, exists := o.stateHashes[op]
	if exists && expected != hash {
		failf("P2: %s has state hash %s at op %d, expected %s", node.name, hash, op, expected)
	}
	if !exists && node.hasDamagedState {
		failf("P2: %s stores state hash %s at op %d, which no intact replica has reported", node.name, hash, op)
	}
	o.stateHashes[op] = hash
}
