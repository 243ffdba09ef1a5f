package vsr

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A forced quorum begins another history, so DescribeWait advises it only where no empty data directory ends the wait.

// oldCopyCaveat follows each such advice: an old copy looks intact, and beside an empty disk it can lose ops unnoticed.
const oldCopyCaveat = "; but if another disk is an old copy, empty none and force a quorum"

// findBadDisks returns the voters whose disks are known to be empty, damaged or superseded.
func (r *Replica) findBadDisks() (mask wire.MemberSet) {
	if r.HasLostLog() || r.recovery.supersedingGeneration != 0 {
		mask = r.getOwnMask()
	}
	for index, contact := range r.iterateContacts {
		if contact.HasFlag(wire.StateEmpty) || contact.Durable.IsBefore(contact.Lost) {
			mask |= 1 << index
		}
	}
	return mask & r.membership.Voters
}

// canEmptyDisks reports whether the bad disks stay a minority if count of candidateMask become empty.
func (r *Replica) canEmptyDisks(count int, candidateMask wire.MemberSet) bool {
	badMask := r.findBadDisks()
	return (badMask&^candidateMask).GetCount()+max(count, (badMask&candidateMask).GetCount()) <=
		r.membership.GetMinority()
}

// adviseOnSilentVoters advises a forced quorum only beside a log that it could continue.
func (r *Replica) adviseOnSilentVoters() string {
	hasLog := r.log.getHead().Op > 0
	for _, contact := range r.iterateContacts {
		hasLog = hasLog || contact.Head.Op > 0
	}
	if !hasLog {
		return "no connected replica has a log, so start them, with empty data directories only if their disks are lost"
	}
	return "if they are gone for good, run packlog recover --trust-disk"
}

// describeMissingReplies describes waitReplies.
func (r *Replica) describeMissingReplies() string {
	var silentMask, conflictMask, liveMask wire.MemberSet
	for index, peer := range r.iteratePeers {
		isLive := r.detector.IsLive(index)
		isAwaited := r.recovery.hasClaimed || r.recovery.reservedGeneration != 0 && !r.hasReserved(&peer.contact)
		if !r.isVoter(index) || r.poll.replies[index] != nil || isLive && !isAwaited {
			continue
		}
		if isLive {
			liveMask |= 1 << index
		}
		silentMask |= 1 << index
		if conflict := peer.conflictingCommit; conflict.Op != 0 && r.isInContact(peer) &&
			peer.contact.GetCommitPosition() == conflict {
			conflictMask |= 1 << index
		}
	}
	advice := r.adviseOnSilentVoters()
	switch canEmpty := r.canEmptyDisks(silentMask.GetCount(), silentMask); {
	case conflictMask != 0 && canEmpty:
		advice = fmt.Sprintf("the committed logs of replicas %v conflict with this one; move their data directories "+
			"away and keep them, and start them empty", r.membership.GetIDs(conflictMask)) + oldCopyCaveat
	case conflictMask != 0:
		advice = fmt.Sprintf("the committed logs of replicas %v conflict with this one; see their reasons",
			r.membership.GetIDs(conflictMask))
	case silentMask == 0:
		advice = "the peers are running, so see their reasons"
	case silentMask == liveMask:
		advice = "they are running, so check their disks and links"
	case canEmpty:
		advice = "start them, with empty data directories if their disks are lost; " +
			"only if no machine can run them, run packlog recover --trust-disk" + oldCopyCaveat
	}
	return fmt.Sprintf("the disk is unverified and needs replies from all peers, "+
		"or from %d verified peers including the primary; replicas %v have not replied; %s",
		r.getVerifiedQuorum(), r.membership.GetIDs(silentMask), advice)
}

// describePeerRecoveries describes waitPeerRecoveries. This replica has synced the latest log among all voters.
func (r *Replica) describePeerRecoveries() string {
	currentMask := r.findCurrentRepliers()
	awaitedMask := r.membership.Voters &^ currentMask &^ r.getOwnMask()
	awaitedCount := r.getCurrentReplierQuorum() - r.membership.CountVoters(currentMask)
	advice := "if they cannot, run packlog recover --trust-disk"
	if r.canEmptyDisks(awaitedCount, awaitedMask) {
		advice = "if one cannot, repair its disk or its links, or move its data directory away and start it empty" +
			oldCopyCaveat
	}
	return fmt.Sprintf("the disk has recovered, and is verified once %d of replicas %v have recovered too; %s",
		awaitedCount, r.membership.GetIDs(awaitedMask), advice)
}
