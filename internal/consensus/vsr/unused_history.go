package vsr

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// leaveUnusedHistory lets a restored disk join its peers although it has drawn another history ID, which they have
// never seen if the disk was then absent. In view 0 it has neither voted nor received an op, so it joins what a new
// restore would, provided that a majority has served that history.
func (r *Replica) leaveUnusedHistory() {
	head, ownID := r.log.getHead().GetPosition(), r.metadata.HistoryID
	if r.view > 0 || !isRestoredHead(head) || ownID.IsZero() || r.metadata.GetLostPosition() != (wire.Position{}) ||
		r.host.IsTransferringState() {
		return
	}
	for _, contact := range r.iterateContacts {
		id, record := contact.HistoryID, contact.forkRecord
		if record == nil && id.GetForkNumber() == 0 {
			record = &wire.ForkRecord{}
		}
		if record != nil && !id.IsZero() && id != ownID && contact.Head.View > 0 && r.canRestoredDiskJoin(head, id) &&
			contact.Membership.IsMember(r.getOwnID()) && !r.isKnownToBeReplaced(id) && !r.isHistoryReplaced() {
			r.enterFork(id, record, new(contact.Membership))
			return
		}
	}
}
