package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// announceProgress sends a heartbeat at once to each peer that waits for this replica's commit or for its digest.
func (r *Replica) announceProgress() {
	isCommitDue := r.takeCommitAnnouncementDue()
	var message *wire.PeerMessage
	for index := range (r.membership.Members &^ r.protocol.FindStandbys()).IterateSlots {
		if index == r.Index || r.failure != nil || !isCommitDue && !r.isReportDue(index) {
			continue
		}
		if message == nil {
			message = r.publisher.attachReport(r.protocol.NewMessage(wire.PeerHeartbeat))
		}
		r.publisher.reportedOps[index] = r.publisher.agreement.getExecutedOp()
		r.environment.SendToPeer(index, message)
	}
}

// isReportDue reports whether the peer at index may wait for a digest that no message has carried. That of an op that
// is neither synced nor committed is left to its prepare_ok. A learner sends and gets digests only with the heartbeats.
func (r *Replica) isReportDue(index int) bool {
	if !r.membership.Voters.Contains(index) || !r.membership.Voters.Contains(r.index) {
		return false
	}
	agreement := &r.publisher.agreement
	op := agreement.getLatest().header.Op
	if index == r.protocol.GetPrimaryIndex() {
		op = max(op, min(agreement.getExecutedOp(), r.protocol.GetDurableOp()))
	}
	return op > r.publisher.reportedOps[index]
}

// takeCommitAnnouncementDue reports a new commit of the primary, for which the reads and changes of the backups wait.
func (r *Replica) takeCommitAnnouncementDue() (isDue bool) {
	commit := r.protocol.GetCommit()
	if commit == r.announcedCommit || !r.protocol.IsPrimary() {
		return false
	}
	r.announcedCommit = commit
	return true
}
