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

// LostMajorityReason is the result of DescribeWait if the replicas that have kept their logs are a minority.
const LostMajorityReason = "a majority of the disks is empty or damaged, so acknowledged requests may be missing " +
	"from the others; restore those disks, or run packlog recover --trust-disk"

type recoveryState struct {
	// verifiedView is the view in which the replica was verified. It leads only later views.
	verifiedView uint64
	// endingView is the highest getEndingView in the quorum of that verification.
	endingView uint64
	// isFounder is set from enterFork until the verification, if this process needs no recovery (fork.go).
	isFounder      bool
	hasEnteredFork bool
	// hasClaimed says that this process has chosen its entry in metadata.Generations, and knows of no later one.
	hasClaimed bool
	// reservedGeneration is the number that this process is about to claim (reservation.go), or 0.
	reservedGeneration uint64
	// supersedingGeneration is the highest claim of another process of this replica, or 0.
	supersedingGeneration uint64
	seal                  startSeal
	preparation           forkPreparation
}

func (r *Replica) continueRecovery() {
	if r.status != wire.StatusRecovering || r.GetHistoryID().IsZero() || r.metadata.HistoryID != r.GetHistoryID() ||
		r.findServedSuccessor() >= 0 || r.isHistoryReplaced() || r.isForkRecordMissing() || r.isVotingSuspended() {
		return
	}
	r.recordRefill()
	if !r.hasWatermark && !r.recovery.hasClaimed && !r.recovery.isFounder && r.canClaimGeneration() {
		r.continueClaim()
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
	if r.findRecoveryWaitReason() != waitNone {
		return
	}
	// HandleMessage has raised the view to the highest among the replies.
	r.metadata.WasVerified, r.metadata.LostView, r.metadata.LostOp = true, 0, 0
	if r.metadata == r.durableMetadata {
		r.becomeVerified()
		r.broadcast(wire.PeerJoinView)
	}
}

// hasRecoveryTarget reports whether poll.replies suffice for recovery. Newer replies would raise the Durable position
// that the log must reach, so Tick then repeats the poll slowPollFactor times less often. It still repeats it, because
// a view change may discard that position.
func (r *Replica) hasRecoveryTarget() bool {
	return r.hasRecovered() || r.status == wire.StatusRecovering && r.findRecoveryWaitReason() == waitRepair
}

// hasRecovered is wire.ReplicaState.HasRecovered.
func (r *Replica) hasRecovered() bool {
	if r.status != wire.StatusRecovering {
		return false
	}
	reason := r.findRecoveryWaitReason()
	return reason == waitNone || reason == waitPeerRecoveries
}

func (r *Replica) becomeVerified() {
	switch {
	case r.hasWatermark:
	case r.isSealAccepted():
		r.statistics.SealedStartCount++
	default:
		r.statistics.RecoveryCount++
	}
	r.hasWatermark, r.recovery.endingView = true, max(r.poll.endingView, r.getEndingView())
	r.discardSeal()
	r.status = wire.StatusViewChange
	r.recovery.verifiedView, r.recovery.isFounder = r.view, false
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
	waitInheritedLog
	waitEpochStart
	waitPeerRecoveries
)

func (r *Replica) findRecoveryWaitReason() recoveryWaitReason {
	if r.hasWatermark {
		if r.isWatermarkConfirmed() {
			return waitNone
		}
		return waitConfirmation
	}
	replyMask, latest := r.poll.summarizeReplies()
	needsPeerRecoveries := false
	switch {
	case r.recovery.isFounder:
		latest = wire.Position{}
	case !r.recovery.hasClaimed:
		return waitReplies
	case r.isSealAccepted():
		return waitNone
	case r.hasVerifiedQuorum():
	case !r.membership.HasAllVoters(replyMask | r.getOwnMask()):
		return waitReplies
	case r.hasMajorityLostItsLog(latest):
		return waitEmptyMajority
	default:
		needsPeerRecoveries = r.membership.CountVoters(r.findCurrentRepliers()) < r.getCurrentReplierQuorum()
	}
	if r.log.durable.GetPosition().IsBefore(latest) {
		return waitRepair
	}
	if r.log.durable.GetPosition().IsBefore(r.getInheritedHead()) {
		return waitInheritedLog
	}
	if min(r.commit, r.log.durable.Op) < r.membership.Start.Op {
		return waitEpochStart
	}
	if needsPeerRecoveries {
		return waitPeerRecoveries
	}
	return waitNone
}

// findCurrentRepliers returns the senders of poll.replies that have shown to be the current process of their replica.
// Any other may be an old process, whose replacement would not learn the claim that it has recorded. All voters
// must have replied, so that this replica knows the generation that refutes an old watermark or recovery.
func (r *Replica) findCurrentRepliers() wire.MemberSet {
	var currentMask wire.MemberSet
	for index, reply := range r.poll.iterateReplies {
		state := &r.peers[index].state
		if state.Incarnation != reply.Incarnation {
			state = reply
		}
		if r.isLatestGeneration(index, state) &&
			(state.Status != wire.StatusRecovering || state.HasFlag(wire.StateWatermark) || state.HasRecovered) {
			currentMask |= 1 << index
		}
	}
	return currentMask
}

// getCurrentReplierQuorum is the number of findCurrentRepliers that a recovery from all peers needs. Six voters
// tolerate two old processes, and need more than an intersection with every majority (journal entry 5200).
func (r *Replica) getCurrentReplierQuorum() int {
	if r.membership.Voters.GetCount() == wire.MaxReplicaCount {
		return r.membership.GetMajority()
	}
	return r.getVerifiedQuorum()
}

// getVerifiedQuorum is the number of peers that intersects every majority in a replica other than
// this one.
func (r *Replica) getVerifiedQuorum() int { return r.membership.GetMinority() + 1 }

// hasVerifiedQuorum reports whether enough verified peers have replied, among them the
// normal-status primary of the highest view in any reply. That primary may still count an
// acknowledgement that this replica has forgotten, so only its log is sure to cover them all.
func (r *Replica) hasVerifiedQuorum() bool {
	if r.mayTolerateMoreBadDisks() {
		return false
	}
	verifiedMask, highestView := wire.MemberSet(0), uint64(0)
	for index, reply := range r.poll.iterateReplies {
		highestView = max(highestView, reply.View)
		if reply.Status != wire.StatusRecovering {
			verifiedMask |= 1 << index
		}
	}
	primary := r.poll.replies[r.membership.GetPrimary(highestView)]
	return r.membership.IntersectsEveryMajority(verifiedMask) &&
		primary != nil && primary.View == highestView && primary.Status == wire.StatusNormal
}

// HasLostLog reports whether the disk is empty, or has yet to regain the ops that became unreadable.
func (r *Replica) HasLostLog() bool {
	return !r.metadata.WasVerified || r.log.durable.GetPosition().IsBefore(r.metadata.GetLostPosition())
}

// hasMajorityLostItsLog counts the disks of this replica and of poll.replies that are empty or have a Lost position
// after every surviving log. It is false if the cluster has had no view. latest is the last Durable position replied.
func (r *Replica) hasMajorityLostItsLog(latest wire.Position) bool {
	if own := r.log.durable.GetPosition(); latest.IsBefore(own) {
		latest = own
	}
	lostCount, isUsed := 0, latest.Op > 0 || r.view > 0
	countDisk := func(isEmpty bool, lost wire.Position) {
		if isEmpty || latest.IsBefore(lost) {
			lostCount++
		}
		isUsed = isUsed || latest.IsBefore(lost)
	}
	if r.isVoter(r.Index) {
		countDisk(!r.metadata.WasVerified, r.metadata.GetLostPosition())
	}
	for _, reply := range r.poll.iterateReplies {
		countDisk(reply.HasFlag(wire.StateEmpty), reply.Lost)
	}
	return isUsed && lostCount >= r.membership.GetMajority() && !r.areLogEndsOnlyUnproven()
}

// DescribeWait says what the replica waits for, or returns "" in normal operation.
func (r *Replica) DescribeWait() string {
	switch {
	case r.isHalted:
		return "the replica has stopped voting and is about to exit"
	case r.isVotingSuspended():
		return "packlog recover has suspended its voting, to begin a history"
	case r.status == wire.StatusRecovering:
		return cmp.Or(r.DescribeHistoryWait(), r.describeRecovery())
	case r.status == wire.StatusNormal && !r.viewChange.isVoting() && r.log.getHead().View < r.view:
		return fmt.Sprintf("its log ends at op %d, before the start of view %d, so it acknowledges nothing yet",
			r.log.getHead().Op, r.view)
	case r.status == wire.StatusNormal && !r.viewChange.isVoting():
		return ""
	case r.findResumedParent() >= 0:
		index := r.findResumedParent()
		return fmt.Sprintf("replica %d has history %s, which has resumed before history %s had a quorum; "+
			"stop this replica, move its data directory away, and start it empty", r.getContactID(index),
			r.peers[index].contact.HistoryID, r.GetHistoryID())
	case r.commit < r.membership.Start.Op:
		return r.describeEpochStart()
	case r.viewChange.isVoting():
		return fmt.Sprintf("view %d has no working primary; %d of the %d votes for a view change are in", r.view,
			r.countVotes(), r.membership.GetMajority())
	}
	return fmt.Sprintf("waiting for replica %d to start view %d", r.membership.GetID(r.GetPrimaryIndex()), r.view)
}

func (r *Replica) describeRecovery() string {
	switch r.findRecoveryWaitReason() {
	case waitConfirmation:
		return fmt.Sprintf("the disk reaches its watermark, and needs %d of the peers, verified or reaching theirs, "+
			"to confirm that this replica has not run on another machine since", r.membership.GetMajority()-1)
	case waitReplies:
		return r.describeSeal() + r.describeMissingReplies()
	case waitEmptyMajority:
		return LostMajorityReason
	case waitRepair:
		_, latest := r.poll.summarizeReplies()
		return fmt.Sprintf("the disk is unverified and is catching up: at op %d of %d", r.log.durable.Op, latest.Op)
	case waitEpochStart:
		return r.describeEpochStart()
	case waitPeerRecoveries:
		return r.describePeerRecoveries()
	case waitInheritedLog:
		return fmt.Sprintf("the disk is unverified and is fetching the log with which its history began: at op %d of "+
			"%d; if every disk with that log is gone for good, repeat packlog recover with --abandon-inherited-log",
			r.log.durable.Op, r.getInheritedHead().Op)
	default:
		return "recording that the disk is verified"
	}
}
