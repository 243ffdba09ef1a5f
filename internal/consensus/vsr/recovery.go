package vsr

import (
	"cmp"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Recovery verifies a disk that may be empty, restored from an old copy or damaged, and so may have
// forgotten votes and acknowledgements. Until then the replica neither votes nor acknowledges. The
// rule assumes that at most a minority of the disks is in such a state at once.

const slowPollFactor = 25

// LostMajorityReason is the result of DescribeWait while TrustDisk would begin a successor history.
const LostMajorityReason = "a majority of the disks is empty or damaged, so acknowledged requests may be missing " +
	"from the others; restore those disks, or run packlog recover --trust-disk for a replica whose disk survived"

type recoveryState struct {
	// verifiedView is the view in which the replica was verified. It leads only later views.
	verifiedView uint64
	// isVerifiedByTrust is the value of isTrusted at that verification.
	isVerifiedByTrust bool
	// isTrusted is set by TrustDisk at trustTick, and cleared in StatusNormal.
	isTrusted bool
	trustTick int
	// hasClaimed says that this process has chosen its entry in metadata.Generations, and knows of no later one.
	hasClaimed bool
	// supersedingGeneration is the highest claim of another process of this replica, or 0.
	supersedingGeneration uint64
	// recordedGeneration is the highest generation of this replica in any message from a peer.
	recordedGeneration uint64
	// trustedClaim is the claim that a majority had recorded at a call of TrustDisk, or 0.
	trustedClaim uint64
	seal         startSeal
	// hasEnteredSuccessor says that this process has seen its history begin, so the disk has lost nothing of it.
	hasEnteredSuccessor bool
}

func (r *Replica) continueRecovery() {
	if r.status != wire.StatusRecovering || r.GetHistoryID().IsZero() {
		return
	}
	if !r.hasWatermark && !r.recovery.hasClaimed && r.canClaimGeneration() {
		r.claimGeneration(r.getLatestOwnGeneration())
	}
	var incarnations incarnationSet
	for index, peer := range r.iterateReachablePeers {
		if r.hasWatermark || r.hasRecordedGeneration(&peer.state) {
			incarnations[index] = peer.state.Incarnation
		}
	}
	r.openPoll(wire.PeerRecovery, incarnations)
	for index, reply := range r.poll.iterateReplies {
		// The log of an unreachable peer may never be fetched. If the peer returns, it replies again.
		if incarnations[index] == 0 && !r.hasWatermark && r.log.durable.GetPosition().IsBefore(reply.Durable) {
			r.poll.replies[index] = nil
		}
	}
	reason := r.findRecoveryWaitReason()
	if reason == waitSuccessorHistory {
		r.beginSuccessorHistory()
	}
	if reason != waitNone {
		return
	}
	// HandleMessage has raised the view to the highest among the replies.
	r.metadata.WasVerified, r.metadata.LostView, r.metadata.LostOp = true, 0, 0
	r.metadata.UnverifiedIncrement, r.metadata.IsFirstDisk = 0, false
	if r.metadata == r.durableMetadata {
		r.becomeVerified()
		r.broadcast(wire.PeerJoinView)
	}
}

// hasRecoveryTarget reports whether poll.replies suffice for recovery. Newer replies would raise the Durable position
// that the log must reach, so Tick then repeats the poll slowPollFactor times less often. It still repeats it, because
// a view change may discard that position.
func (r *Replica) hasRecoveryTarget() bool {
	if r.status != wire.StatusRecovering {
		return false
	}
	reason := r.findRecoveryWaitReason()
	return reason == waitNone || reason == waitRepair
}

func (r *Replica) becomeVerified() {
	switch {
	case r.hasWatermark:
	case r.isSealAccepted():
		r.statistics.SealedStartCount++
		r.hasWatermark = true
	default:
		r.statistics.RecoveryCount++
		replyCount, _ := r.poll.summarizeReplies()
		r.hasWatermark = replyCount == r.ReplicaCount-1 || r.hasVerifiedQuorum()
	}
	r.discardSeal()
	r.status = wire.StatusViewChange
	r.recovery.verifiedView, r.recovery.isVerifiedByTrust = r.view, r.recovery.isTrusted
	r.viewChange = viewChangeState{startTick: r.tick}
	r.poll = poll{}
	r.storeWatermark()
}

type recoveryWaitReason int

const (
	waitNone recoveryWaitReason = iota
	waitConfirmation
	waitReplies
	waitEmptyMajority
	waitRepair
	waitSuccessorHistory
)

func (r *Replica) findRecoveryWaitReason() recoveryWaitReason {
	if r.hasWatermark {
		if r.isWatermarkConfirmed() {
			return waitNone
		}
		return waitConfirmation
	}
	replyCount, latest := r.poll.summarizeReplies()
	switch {
	case !r.recovery.hasClaimed:
		return waitReplies
	case r.isSealAccepted():
		return waitNone
	case r.isTrustEffective() && r.hasSurvivingDisk() || r.hasVerifiedQuorum():
	case replyCount < r.ReplicaCount-1:
		return waitReplies
	case r.hasMajorityLostItsLog(latest):
		return waitEmptyMajority
	}
	if r.log.durable.GetPosition().IsBefore(latest) {
		return waitRepair
	}
	if r.mayHaveLostCommits(latest) {
		return waitSuccessorHistory
	}
	return waitNone
}

// getVerifiedQuorum is the number of peers that intersects every majority in a replica other than
// this one.
func (r *Replica) getVerifiedQuorum() int { return r.ReplicaCount - r.getMajority() + 1 }

// hasVerifiedQuorum reports whether enough verified peers have replied, among them the
// normal-status primary of the highest view in any reply. That primary may still count an
// acknowledgement that this replica has forgotten, so only its log is sure to cover them all.
func (r *Replica) hasVerifiedQuorum() bool {
	verifiedCount, highestView := 0, uint64(0)
	for _, reply := range r.poll.iterateReplies {
		highestView = max(highestView, reply.View)
		if reply.Status != wire.StatusRecovering {
			verifiedCount++
		}
	}
	primary := r.poll.replies[highestView%uint64(r.ReplicaCount)]
	return verifiedCount >= r.getVerifiedQuorum() &&
		primary != nil && primary.View == highestView && primary.Status == wire.StatusNormal
}

// hasMajorityLostItsLog reports a violation of the assumption of recovery that no trusted peer overrides.
func (r *Replica) hasMajorityLostItsLog(latest wire.Position) bool {
	for _, reply := range r.poll.iterateReplies {
		if reply.HasFlag(wire.StateTrusted) {
			return false
		}
	}
	lostCount, _ := r.countLostLogs(latest)
	return lostCount >= r.getMajority() && !r.recovery.hasEnteredSuccessor
}

// countLostLogs counts the disks of this replica and of poll.replies that are empty or have a Lost position after
// every surviving log. It counts none if the cluster has had no log. latest is the last Durable position replied.
func (r *Replica) countLostLogs(latest wire.Position) (lostCount int, isOwnLogLost bool) {
	if own := r.log.durable.GetPosition(); latest.IsBefore(own) {
		latest = own
	}
	isUsed := latest.Op > 0
	countDisk := func(isEmpty bool, lost wire.Position) {
		if isEmpty || latest.IsBefore(lost) {
			lostCount++
		}
		isUsed = isUsed || latest.IsBefore(lost)
	}
	countDisk(!r.metadata.WasVerified, r.metadata.GetLostPosition())
	isOwnLogLost = lostCount > 0
	for _, reply := range r.poll.iterateReplies {
		countDisk(reply.HasFlag(wire.StateEmpty), reply.Lost)
	}
	if !isUsed || r.areLogEndsOnlyUnproven() {
		return 0, false
	}
	return lostCount, isOwnLogLost
}

// DescribeWait says what the replica waits for, or returns "" in normal operation.
func (r *Replica) DescribeWait() string {
	switch {
	case r.isHalted:
		return "the replica has stopped voting and is about to exit"
	case r.status == wire.StatusRecovering:
		return cmp.Or(r.DescribeHistoryWait(), r.describeRecovery())
	case r.status == wire.StatusNormal && !r.viewChange.isVoting() && r.log.getHead().View < r.view:
		return fmt.Sprintf("its log ends at op %d, before the start of view %d, so it acknowledges nothing yet",
			r.log.getHead().Op, r.view)
	case r.status == wire.StatusNormal && !r.viewChange.isVoting():
		return ""
	case r.viewChange.isVoting():
		return fmt.Sprintf("view %d has no working primary; %d of the %d votes for a view change are in", r.view,
			r.countVotes(), r.getMajority())
	}
	return fmt.Sprintf("waiting for replica %d to start view %d", r.GetPrimaryIndex(), r.view)
}

func (r *Replica) describeRecovery() string {
	switch r.findRecoveryWaitReason() {
	case waitConfirmation:
		return fmt.Sprintf("the disk reaches its watermark, and needs %d of the peers, verified or reaching theirs, "+
			"to confirm that this replica has not run on another machine since", r.getMajority()-1)
	case waitReplies:
		if r.IsTrustPending() {
			return PendingTrustReason
		}
		var silent []int
		for index := range r.iteratePeers {
			if r.poll.replies[index] == nil && (r.recovery.hasClaimed || !r.detector.IsLive(index)) {
				silent = append(silent, index)
			}
		}
		return r.describeSeal() + fmt.Sprintf("the disk is unverified and needs replies from all peers, "+
			"or from %d verified peers including the primary; "+
			"replicas %v have not replied; if they are gone for good, run packlog recover --trust-disk",
			r.getVerifiedQuorum(), silent)
	case waitEmptyMajority:
		return LostMajorityReason
	case waitRepair:
		_, latest := r.poll.summarizeReplies()
		return fmt.Sprintf("the disk is unverified and is catching up: at op %d of %d", r.log.durable.Op, latest.Op)
	case waitSuccessorHistory:
		return "a majority of the disks is lost or absent, so a new history begins once a majority of the replicas " +
			"is connected, and every connected one has synced the latest log"
	default:
		return "recording that the disk is verified"
	}
}
