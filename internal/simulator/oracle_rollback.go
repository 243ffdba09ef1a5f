package simulator

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// executionRecord describes what one run of a replica process has executed.
type executionRecord struct {
	// submittedOps holds, for each view, its last prepare whose execution has started.
	submittedOps map[uint64]uint64
	// applied is the last prepare that was both executed and committed.
	applied wire.Position
}

func (r *executionRecord) recordSubmission(position wire.Position) {
	if r.submittedOps == nil {
		r.submittedOps = map[uint64]uint64{}
	}
	r.submittedOps[position.View] = max(r.submittedOps[position.View], position.Op)
}

// checkRollbackCount takes each committed prepare. If it begins a view, a majority must have executed no later prepare
// of its parent's view, and so can serve without a rollback.
func (n *replicaNode) checkRollbackCount(prepare *wire.Prepare) {
	parent := n.executions.applied
	n.executions.applied = prepare.GetPosition()
	if parent.Checksum != prepare.Parent || parent.View == prepare.View {
		return
	}
	own := n.getOwnOracle()
	if own.parent != nil && parent.Op <= own.fork.Head.Op {
		return // A fork has selected that log.
	}
	var names []string
	membership := n.findMembership(parent.View)
	for _, node := range n.replicas {
		if membership.IsVoter(node.id) && node.executions.submittedOps[parent.View] > parent.Op &&
			node.getOwnOracle() == own {
			names = append(names, node.name)
		}
	}
	if len(names) > membership.GetMinority() {
		failf("view %d discards op %d of view %d, which %v have executed", prepare.View, prepare.Op, parent.View, names)
	}
}
