package simulator

import (
	"slices"
)

// repeatBootstrap is an operator who calls every replica, during faults too, until one has been verified.
func (n *replicaNode) repeatBootstrap() {
	if !slices.ContainsFunc(n.replicas, func(node *replicaNode) bool { return node.disk.wasVerified }) {
		_ = n.core.Bootstrap() // It is refused until every replica is connected.
	}
}

// hasEveryReplicaJoined reports whether all replicas have announced the latest history.
func (s *simulation) hasEveryReplicaJoined() bool {
	lacksHistory := func(node *replicaNode) bool { return node.commitments.historyID.IsZero() }
	return !slices.ContainsFunc(s.getMembers(), lacksHistory)
}
