package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// A peer's digests and state hashes describe one process in one history. This file discards them when either changes.

// followHistory runs before a message of a new history is used, and before ops of that history are executed.
func (r *Replica) followHistory() {
	if r.protocol.IsInHistory(r.Storage.GetHistoryID()) {
		r.storedHistoryCommit = r.protocol.GetCommit()
	}
	if !r.protocol.IsInHistory(r.followedHistoryID) {
		r.followedHistoryID = r.protocol.GetEnteredHistoryID()
		r.discardPeerReports(r.membership.Members &^ (1 << r.index))
	}
}

// followIncarnation precedes the use of each accepted message. An earlier process of the sender may have had a
// damaged state, and the present one counts for the same replica.
func (r *Replica) followIncarnation(sender int, incarnation uint64) {
	if r.peerIncarnations[sender] != incarnation {
		r.peerIncarnations[sender] = incarnation
		r.publisher.agreement.discardReports(1 << sender)
		r.comparison.markHashesOutdated(sender)
	}
}

// discardPeerReports discards the digests and the state hashes of the slots in mask.
func (r *Replica) discardPeerReports(mask wire.MemberSet) {
	r.publisher.agreement.discardReports(mask)
	r.comparison.discardHashes(mask)
}
