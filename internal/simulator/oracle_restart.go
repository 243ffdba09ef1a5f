package simulator

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A replica that forgets a vote or an acknowledgement loses an op only in a rare race. These checks
// fail as soon as it is verified without them, whether or not the race follows.

// commitments is what one replica has told its peers, across its incarnations.
type commitments struct {
	// durableView is the highest view that it has reported as durable since its last recovery.
	durableView uint64
	// acknowledged is the last prepare that it has acknowledged to a primary, or nil.
	acknowledged *wire.Prepare
	// startView is the highest view that had a prepare when the replica last started.
	startView uint64
	// highestGeneration is the highest that it has announced, also in a recovery that never finished.
	highestGeneration uint64
	// verifiedGeneration is the latest in which it was verified and had a watermark, in verifiedEpoch.
	verifiedGeneration, verifiedEpoch uint64
	// recoveryEpochs holds the epoch in which a recovery or a seal has verified each generation.
	recoveryEpochs map[uint64]uint64
	// lastVerifiedGeneration is that of its last message as a verified replica, and startGeneration the
	// value of that when it last started.
	lastVerifiedGeneration, startGeneration uint64
	// generations is what its latest message has announced.
	generations wire.RecoveryGenerations
	// historyID is the latest history, once it has announced that.
	historyID wire.HistoryID
}

func (o *oracle) recordCommitments(sender *replicaNode, message *wire.PeerMessage) {
	if o.isEarlierHistory(message.HistoryID) {
		return
	}
	sender.recordGeneration(message)
	sender.commitments.historyID = cmp.Or(message.HistoryID, sender.commitments.historyID)
	if message.Status != wire.StatusRecovering && message.HasFlag(wire.StateViewDurable) {
		sender.commitments.durableView = message.View
	}
	if message.Status == wire.StatusNormal && message.Durable.View == message.View {
		if !message.HasFlag(wire.StateViewDurable) && message.Durable.Op > sender.disk.checkpointOp {
			failf("%s acknowledges op %d before its disk records view %d", sender.name, message.Durable.Op,
				message.View)
		}
		sender.commitments.acknowledged = o.prepares[message.Durable.Checksum]
	}
}

func (n *replicaNode) recordGeneration(message *wire.PeerMessage) {
	generation, commitments := message.Generations[n.index], &n.commitments
	commitments.highestGeneration, commitments.generations = max(commitments.highestGeneration, generation),
		message.Generations
	if message.Status == wire.StatusRecovering {
		return
	}
	epoch := message.Membership.GetEpoch()
	if n.role.Status > wire.StatusRecovering && message.Membership.IsVoter(n.id) &&
		n.isUnnamed(generation, &message.Membership) {
		failf("%s votes in epoch %d with generation %#x, which that epoch has not verified", n.name, epoch, generation)
	}
	if generation < commitments.verifiedGeneration && epoch == commitments.verifiedEpoch {
		failf("%s is verified in generation %#x, which generation %#x has superseded", n.name, generation,
			commitments.verifiedGeneration)
	}
	commitments.lastVerifiedGeneration = generation
	if message.HasFlag(wire.StateWatermark) && epoch >= commitments.verifiedEpoch {
		commitments.verifiedGeneration, commitments.verifiedEpoch = generation, epoch
	}
}

func (n *replicaNode) recordRecovery() {
	if n.commitments.recoveryEpochs == nil {
		n.commitments.recoveryEpochs = map[uint64]uint64{}
	}
	n.commitments.recoveryEpochs[n.core.GetGenerations()[n.index]] = wire.GetEpoch(n.role.View)
}

// needsRecoveryAfterRestart reports whether the replica has no watermark, or one that a peer would refute.
func (n *replicaNode) needsRecoveryAfterRestart() bool {
	watermark, exists := n.watermark.Load()
	return !exists || slices.ContainsFunc(n.getMembers(), func(peer *replicaNode) bool {
		return peer.commitments.generations[n.index] > watermark.Generations[n.index]
	})
}

// checkVerification checks a replica that its watermark or, if hasRecovered, its peers have just verified.
func (o *oracle) checkVerification(node *replicaNode, hasRecovered bool) {
	view, commitments := node.core.GetRole().View, &node.commitments
	if hasRecovered {
		commitments.durableView = 0
	}
	if view < commitments.durableView {
		failf("%s is verified in view %d, but has joined view %d", node.name, view, commitments.durableView)
	}
	if hasRecovered && view < commitments.startView {
		failf("%s recovers into view %d, but view %d began before its start", node.name, view, commitments.startView)
	}
	prepare := commitments.acknowledged
	if prepare == nil || prepare.View != view || o.highestView != view || node.disk.hasSynced(prepare) {
		return
	}
	primary := o.replicas[o.findMembership(view).GetPrimary(view)]
	if primary.core != nil && primary.core.GetRole().IsPrimary && primary.core.GetRole().View == view {
		failf("P1: %s is verified without op %d, although %s may still count its acknowledgement", node.name,
			prepare.Op, primary.name)
	}
}
