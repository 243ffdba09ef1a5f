package vsr

import (
	"encoding/binary"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A wire.ForkRecord cannot tell whether a disk has a lost op if the disk names no history, or one that the record has
// dropped. But the checksum of a prepare covers all earlier ones. So a replica of the fork that has committed the head
// of that disk proves that the disk has only ops of the fork.

// prefixProofInterval times Limits.RetryTicks separates two reads of the log for one peer.
const prefixProofInterval = 8

// isBeforeRecord reports whether the history id is older than each one in record, which is full.
func isBeforeRecord(id wire.HistoryID, record *wire.ForkRecord) bool {
	return !id.IsZero() && record.Forks[wire.MaxForkCount-1].ParentID.IsSuccessorOf(id)
}

// sendPrefixProofs runs every Limits.RetryTicks.
func (r *Replica) sendPrefixProofs() {
	if r.tick%(prefixProofInterval*r.Limits.RetryTicks) == 0 && len(r.GetForkRecord().GetForks()) > 0 {
		for index := range r.iterateContacts {
			r.sendPrefixProof(index)
		}
	}
}

// sendPrefixProof sends a wire.PeerFork that names the head of the peer at index, if that needs the proof and this
// replica has committed it.
func (r *Replica) sendPrefixProof(index int) {
	id, contact := r.GetHistoryID(), &r.peers[index].contact
	head := contact.Head
	if !contact.HistoryID.IsZero() && !isBeforeRecord(contact.HistoryID, r.GetForkRecord()) ||
		head.Op == 0 || head.Op > r.commit {
		return
	}
	sendIfEqual := func(committed *wire.PrepareHeader) {
		if committed.GetPosition() == head && r.IsInHistory(id) && !r.isHalted {
			message := r.NewMessage(wire.PeerFork)
			message.Body = r.GetForkRecord().Encode()
			message.First, message.Last = splitChecksum(head.Checksum)
			r.host.Send(index, message)
		}
	}
	if head.Op >= r.log.base.Op {
		sendIfEqual(r.log.getHeader(head.Op))
		return
	}
	r.host.ReadLog(head.Op, head.Op, 1, func(prepares []*wire.Prepare) {
		if len(prepares) > 0 {
			sendIfEqual(&prepares[0].PrepareHeader)
		}
	})
}

func splitChecksum(checksum wire.Checksum) (first, last uint64) {
	return binary.LittleEndian.Uint64(checksum[:]), binary.LittleEndian.Uint64(checksum[8:])
}

// recordPrefixProof takes a wire.PeerFork of contact.
func (r *Replica) recordPrefixProof(contact *peerContact, message *wire.PeerMessage) {
	head := r.log.getHead().GetPosition()
	if first, last := splitChecksum(head.Checksum); head.Op > 0 && message.First == first && message.Last == last {
		contact.committedHead = head
	}
}

// hasPrefixProof reports whether contact has committed every op that this disk may have.
func (r *Replica) hasPrefixProof(contact *peerContact) bool {
	head := r.log.getHead().GetPosition()
	return contact.committedHead == head && !head.IsBefore(r.metadata.GetLostPosition())
}

// followDistantFork is followFork for a disk whose history the record of a served fork has dropped.
func (r *Replica) followDistantFork() {
	head := r.log.getHead().GetPosition()
	for _, contact := range r.iterateContacts {
		if contact.hasOpOfFork() && isBeforeRecord(r.metadata.HistoryID, contact.forkRecord) &&
			r.hasPrefixProof(contact) && contact.Membership.IsMember(r.getOwnID()) &&
			contact.Membership.GetEpoch() >= wire.GetEpoch(r.view) && !r.host.IsTransferringState() &&
			r.mayLeaveReplacedHistory(contact.HistoryID, wire.Fork{Head: head, Common: head}) {
			r.enterFork(contact.HistoryID, contact.forkRecord, new(contact.Membership))
		}
	}
}
