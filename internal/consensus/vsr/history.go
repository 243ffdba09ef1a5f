package vsr

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Empty disks cannot tell a new cluster from one whose volumes are not mounted, so a history begins
// only with Bootstrap, or at the first start after a restore. Its ID is random in both cases, so a repeated
// restore begins another. So does a forced quorum (forced_quorum.go).
// Every message names the history that its sender has synced. A replica handles only messages of its own history,
// and one without a history handles none until it has joined its peers'.

// peerContact is the last message from a peer's index, of whichever history and generation.
type peerContact struct {
	wire.ReplicaState
	exists      bool
	receiveTick int
	// forkRecord is that of HistoryID, or nil until a wire.PeerFork has arrived.
	forkRecord *wire.ForkRecord
	// committedHead is a head of this replica's log that the sender has committed in HistoryID, or zero.
	committedHead wire.Position
	// isRefused says that the sender has another history than this replica.
	isRefused bool
}

// GetHistoryID returns the history that the disk records, or zero.
func (r *Replica) GetHistoryID() wire.HistoryID { return r.durableMetadata.HistoryID }

// Bootstrap begins a history if every replica is running with an empty disk. It does nothing if this
// replica has a history. Only the primary of view 0 begins one, so concurrent calls cannot begin two.
func (r *Replica) Bootstrap() error {
	switch {
	case !r.metadata.HistoryID.IsZero():
		return nil
	case r.Index != r.membership.GetPrimary(0):
		return fmt.Errorf("replica %d cannot bootstrap the cluster, only replica %d can", r.getOwnID(),
			r.membership.GetID(r.membership.GetPrimary(0)))
	case !r.NeedsBootstrap():
		return errors.New("a replica has data, so the cluster is not new")
	}
	if silentIndexes := r.findSilentVoters(); len(silentIndexes) > 0 {
		return fmt.Errorf("replica %d receives no message from replicas %v; check their peer_address", r.getOwnID(),
			silentIndexes)
	}
	rules := r.Limits.RulesVersions.Max
	for _, contact := range r.iterateContacts {
		rules = rules.SelectLowerParts(contact.MaxRulesVersion)
	}
	r.metadata.HistoryID = wire.NewBootstrapHistoryID(r.Random.Uint64(), rules)
	return nil
}

// NeedsBootstrap reports whether this replica and every peer in contact have neither a HistoryID nor an op.
func (r *Replica) NeedsBootstrap() bool {
	for _, contact := range r.iterateContacts {
		if !contact.HistoryID.IsZero() || contact.Head.Op > 0 {
			return false
		}
	}
	return r.metadata.HistoryID.IsZero() && r.log.getHead().Op == 0
}

// recordContact notes the sender of message, and reports whether it has this replica's history.
func (r *Replica) recordContact(message *wire.PeerMessage) (hasSameHistory bool) {
	ownID := r.GetHistoryID()
	areBothSet := !ownID.IsZero() && !message.HistoryID.IsZero()
	isRefused := areBothSet && message.HistoryID != ownID ||
		areDifferentRestores(r.log.getHead().GetPosition(), message.Head)
	if areBothSet && !isRefused && r.metadata.HistoryID == ownID && r.isFenced(message) {
		return true // A superseded process must not stand for its replica, least of all as a founder.
	}
	contact := &r.peers[message.Sender].contact
	if message.HistoryID != contact.HistoryID || message.HistoryID == ownID && r.status == wire.StatusNormal {
		contact.forkRecord, contact.committedHead = nil, wire.Position{}
	}
	contact.ReplicaState, contact.exists, contact.receiveTick = message.ReplicaState, true, r.tick
	contact.isRefused = isRefused
	if message.Type == wire.PeerFork {
		if record, err := wire.ParseForkRecord(message.Body); err == nil {
			contact.forkRecord = &record
			r.recordPrefixProof(contact, message)
		}
	}
	return areBothSet && !isRefused && r.metadata.HistoryID == ownID
}

// isRestoredHead relies on the first primary having view 1, so that only a restore writes an op in view 0.
func isRestoredHead(head wire.Position) bool { return head.View == 0 && head.Op > 0 }

func areDifferentRestores(first, second wire.Position) bool {
	return isRestoredHead(first) && isRestoredHead(second) && first != second
}

// findRestoredHeads returns the heads of this replica and its contacts that are restored and have no history yet.
func (r *Replica) findRestoredHeads() (heads []wire.Position) {
	if head := r.log.getHead().GetPosition(); isRestoredHead(head) && r.metadata.HistoryID.IsZero() {
		heads = append(heads, head)
	}
	for _, contact := range r.iterateContacts {
		if isRestoredHead(contact.Head) && contact.HistoryID.IsZero() {
			heads = append(heads, contact.Head)
		}
	}
	return heads
}

// canRestoredDiskJoin reports whether a disk that was restored to head belongs to the history id. That, or the history
// from which it is forked, must have begun at head. So has an earlier restore of the same backup, hence a history with
// ops of its own also needs a majority.
func (r *Replica) canRestoredDiskJoin(head wire.Position, id wire.HistoryID) bool {
	memberMask, hasOwnOps, hasOrigin := wire.MemberSet(0), false, id.HasOrigin(head.Checksum)
	for index, contact := range r.iterateContacts {
		if contact.HistoryID == id {
			memberMask |= 1 << index
			hasOwnOps = hasOwnOps || contact.Head.View > 0
			hasOrigin = hasOrigin || contact.forkRecord != nil && contact.forkRecord.HasOrigin(head.Checksum)
		}
	}
	return hasOrigin && (!hasOwnOps || r.membership.HasMajority(memberMask))
}

// haveAllSameRestore reports whether every voter is connected, and is empty or restored to one head,
// and at least one is restored.
func (r *Replica) haveAllSameRestore() bool {
	heads := []wire.Position{r.log.getHead().GetPosition()}
	for _, contact := range r.iterateContacts {
		heads = append(heads, contact.Head)
	}
	heads = slices.Compact(slices.DeleteFunc(heads, func(head wire.Position) bool { return head.Op == 0 }))
	return len(r.findSilentVoters()) == 0 && len(heads) == 1 && isRestoredHead(heads[0])
}

func (r *Replica) isInContact(peer *peer) bool {
	return peer.contact.exists && r.tick-peer.contact.receiveTick <= r.Limits.FailureTicks
}

// iterateContacts visits the peers that have sent any message recently. They include the members of later epochs.
func (r *Replica) iterateContacts(yield func(int, *peerContact) bool) {
	for index := range r.peers {
		if peer := &r.peers[index]; r.isInContact(peer) && !yield(index, &peer.contact) {
			return
		}
	}
}

func (r *Replica) getContactID(index int) int { return r.peers[index].contact.Membership.GetID(index) }

func (r *Replica) findSilentVoters() (indexes []int) {
	for index, peer := range r.iteratePeers {
		if r.isVoter(index) && !r.isInContact(peer) {
			indexes = append(indexes, r.membership.GetID(index))
		}
	}
	return indexes
}

// joinHistory sets a zero metadata.HistoryID to that of the peers from which the replica could recover. So it never
// adopts the ID of a single peer from another history.
func (r *Replica) joinHistory() {
	if !r.metadata.HistoryID.IsZero() {
		return
	}
	var historyIDs []wire.HistoryID
	for _, contact := range r.iterateContacts {
		if id := contact.HistoryID; !id.IsZero() && !slices.Contains(historyIDs, id) {
			historyIDs = append(historyIDs, id)
		}
	}
	for _, id := range historyIDs {
		if r.isKnownToBeReplaced(id) {
			continue
		}
		membership := r.findLatestMembership(id)
		var contactMask, historyMask wire.MemberSet
		isDisputed := false
		for index, contact := range r.iterateContacts {
			isMember := membership.IsMember(r.getContactID(index))
			if isMember {
				contactMask |= 1 << index
			}
			if contact.HistoryID == id {
				historyMask |= contactMask & (1 << index)
			} else if !contact.HistoryID.IsZero() && (isMember || !id.IsSuccessorOf(contact.HistoryID)) {
				isDisputed = true // A removed replica may run on in a history that id has replaced.
			}
		}
		if membership.IntersectsEveryMajority(historyMask) ||
			!isDisputed && membership.HasAllVoters(contactMask|r.getOwnMask()) {
			r.adoptHistory(id, &membership, historyMask)
			return
		}
	}
	if len(historyIDs) == 0 && r.Index == r.membership.GetPrimary(0) && r.haveAllSameRestore() {
		origin := r.findRestoredHeads()[0].Checksum
		r.metadata.HistoryID = wire.NewHistoryID(drawNonzero(r.Random), wire.HistoryID{}, origin)
	}
}

func (r *Replica) findLatestMembership(id wire.HistoryID) (latest wire.Membership) {
	for _, contact := range r.iterateContacts {
		if contact.HistoryID == id && contact.Membership.FirstView >= latest.FirstView {
			latest = contact.Membership
		}
	}
	return latest
}

// adoptHistory joins id, which the peers in historyMask have, unless this disk is restored and does not belong to it.
// Nor does it enlarge a minority that a restored peer refuses: as a majority, that history could replace the restored
// log.
func (r *Replica) adoptHistory(id wire.HistoryID, membership *wire.Membership, historyMask wire.MemberSet) {
	isRefused := func(head wire.Position) bool { return isRestoredHead(head) && !r.canRestoredDiskJoin(head, id) }
	if !membership.IsMember(r.getOwnID()) || isRefused(r.log.getHead().GetPosition()) ||
		!membership.HasMajority(historyMask) && slices.ContainsFunc(r.findRestoredHeads(), isRefused) {
		return
	}
	for _, contact := range r.iterateContacts {
		// The ID of a fork without a parent has no fork number, and its record may name this process as a founder.
		mayBeFork := id.GetForkNumber() > 0 || r.tick < r.recovery.preparation.joinTick
		if contact.HistoryID != id || contact.forkRecord == nil && mayBeFork || r.mayHaveLostOpsOfFork(contact) {
			continue
		}
		if r.metadata.HistoryID = id; contact.forkRecord != nil {
			r.metadata.ForkRecord = *contact.forkRecord
		}
		if contact.View > r.view {
			r.enterView(contact.View) // It tells hasMajorityLostItsLog that the history has had ops.
		}
	}
	if r.metadata.HistoryID == id {
		r.enterEpoch(membership)
	}
}

// mayHaveLostOpsOfFork reports whether a disk without metadata may have ops that the fork of contact has lost. Its
// feed, its backups and its archive would give those out as ops of that fork. If the disk names no history of the
// record, it may have the oldest one.
func (r *Replica) mayHaveLostOpsOfFork(contact *peerContact) bool {
	head, recordedID := r.log.getHead().GetPosition(), r.host.GetRecordedForkID()
	if contact.forkRecord == nil || len(contact.forkRecord.GetForks()) == 0 || isRestoredHead(head) ||
		recordedID == contact.HistoryID || head.Op > 0 && r.hasPrefixProof(contact) {
		return false
	}
	for _, position := range [...]wire.Position{contact.Head, contact.GetCommitPosition()} {
		if contact.forkRecord.Forks[0].Head.IsBefore(position) && position.Op >= r.log.base.Op &&
			r.log.contains(position.Op, position.Checksum) {
			return false // Only a member of the fork has received that prepare.
		}
	}
	fork, isAncestor := contact.forkRecord.FindFork(recordedID)
	if forks := contact.forkRecord.GetForks(); !isAncestor {
		if fork = forks[len(forks)-1]; len(forks) == wire.MaxForkCount && fork.ParentID.GetForkNumber() > 0 {
			return head.Op > 0 || r.metadata.LostOp > 0 // The record has dropped the oldest one.
		}
	}
	// The host salvages the readable prepares up to the lost position.
	return !isWithinFork(fork, head, r.commit) || fork.Head.IsBefore(r.metadata.GetLostPosition())
}

// DescribeHistoryWait says why an unverified replica has no history or refuses a peer's, or returns "".
func (r *Replica) DescribeHistoryWait() string {
	if r.status != wire.StatusRecovering {
		return ""
	} else if r.HasForkConflict() {
		return r.describeForkConflict()
	}
	const remedy = "so they refuse each other; stop the replicas that have the wrong history, " +
		"move their data directories away, "
	head := r.log.getHead().GetPosition()
	for slot, contact := range r.iterateContacts {
		switch index := r.getContactID(slot); {
		case areDifferentRestores(head, contact.Head):
			// A restore appends one op of its own.
			return fmt.Sprintf("this replica and replica %d were restored to different ops or from different backups "+
				"(op %d and op %d), "+
				remedy+"and restore them with the same arguments as the others", index, head.Op-1, contact.Head.Op-1)
		case isRestoredHead(head) && r.metadata.HistoryID.IsZero() && !contact.HistoryID.IsZero() &&
			!r.canRestoredDiskJoin(head, contact.HistoryID):
			return fmt.Sprintf("this replica was restored to op %d and replica %d has history %s up to op %d, "+
				remedy+"and restore them with the same arguments as the others, or start them empty beside a majority",
				head.Op-1, index, contact.HistoryID, contact.Head.Op)
		case r.metadata.HistoryID.IsZero() && r.mayHaveLostOpsOfFork(contact):
			return fmt.Sprintf("the disk has lost its metadata, and history %s of replica %d may lack its ops up to "+
				"op %d, so they refuse each other; stop this replica, move its data directory away and keep it, and "+
				"start the replica empty", contact.HistoryID, index, head.Op)
		case contact.HistoryID.IsSuccessorOf(r.metadata.HistoryID) && contact.HistoryID.GetForkNumber() > 0 &&
			(contact.forkRecord == nil || r.host.IsTransferringState()):
			return fmt.Sprintf("it has yet to compare its log with history %s of replica %d", contact.HistoryID, index)
		case contact.HistoryID.IsSuccessorOf(r.metadata.HistoryID):
			return fmt.Sprintf("replica %d has %s", index, r.describeReplacement(contact.HistoryID))
		case r.metadata.HistoryID.IsSuccessorOf(contact.HistoryID): // That peer reports the remedy.
		case contact.isRefused && contact.HistoryID != r.metadata.HistoryID:
			return fmt.Sprintf("this replica has history %s up to op %d and replica %d has history %s up to op %d, "+
				remedy+"and start them empty", r.metadata.HistoryID, head.Op, index, contact.HistoryID, contact.Head.Op)
		}
	}
	if r.metadata.HistoryID.IsZero() {
		return r.describeMissingHistory()
	}
	if r.isHistoryReplaced() {
		return "a peer has had " + r.describeReplacement(r.metadata.SuccessorID)
	}
	return ""
}

func (r *Replica) describeMissingHistory() string {
	if r.NeedsBootstrap() && !r.isVoter(r.Index) {
		return "no member sends to this learner; run packlog member add, and copy the cluster file to every node"
	}
	if r.NeedsBootstrap() {
		return "the data directory is empty and no peer with data is connected; if the cluster is new, run packlog " +
			"bootstrap"
	}
	for index, contact := range r.iterateContacts {
		if contact.IsReplaced && !r.hasServedContact() {
			return fmt.Sprintf("the disk has no history, and packlog recover has replaced that of replica %d; "+
				"start the replicas of the later history, or run packlog recover if they are gone for good",
				r.getContactID(index))
		}
	}
	if silentIndexes := r.findSilentVoters(); len(silentIndexes) > 0 {
		return fmt.Sprintf("the disk has no history, and joins that of all peers or of %d of them; "+
			"replicas %v have not replied; %s", r.getVerifiedQuorum(), silentIndexes, r.adviseOnSilentVoters())
	}
	return "the disk has no history, and the peers do not agree on one; see their reasons; " +
		"if every replica has lost its metadata files, " +
		"run packlog recover --trust-disk for one that has a log"
}
