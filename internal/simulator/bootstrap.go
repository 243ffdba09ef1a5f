package simulator

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// repeatBootstrap is an operator who calls every replica, during faults too, until one has been verified.
func (n *replicaNode) repeatBootstrap() {
	if !slices.ContainsFunc(n.replicas, func(node *replicaNode) bool { return node.disk.wasVerified }) {
		_ = n.core.Bootstrap() // It is refused until every replica is connected.
	}
}

// hasEveryReplicaJoined reports whether the bootstrap, which needs all replicas, has finished.
func (s *simulation) hasEveryReplicaJoined() bool {
	return !slices.ContainsFunc(s.replicas, func(node *replicaNode) bool { return node.commitments.historyID.IsZero() })
}

// checkHistoryID requires that all replicas only ever announce one history.
func (o *oracle) checkHistoryID(sender *replicaNode, historyID wire.HistoryID) {
	if historyID.IsZero() || historyID == sender.commitments.historyID {
		return
	}
	for _, node := range o.replicas {
		if expected := node.commitments.historyID; !expected.IsZero() && expected != historyID {
			failf("%s announces history %s, but %s has announced %s", sender.name, historyID, node.name, expected)
		}
	}
	sender.commitments.historyID = historyID
}
