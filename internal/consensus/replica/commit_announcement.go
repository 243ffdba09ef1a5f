package replica

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// announcementInterval spaces the heartbeats to the backups of a busy cluster. Only their reads and changes wait for
// those, and one per prepare and pair of replicas would be most of the messages (journal/3040-tail-of-the-on-sale.md).
const announcementInterval = 2 * time.Millisecond

// announceProgress sends a heartbeat to each peer that waits for this replica's commit or for its digest.
func (r *Replica) announceProgress() {
	now := r.getMonotonicTime()
	// The execution or the commit of a later op causes another call.
	includesBackups := now >= r.nextAnnouncementTime ||
		r.publisher.agreement.getLatest().header.Op == r.protocol.GetHead().Op
	isCommitDue := includesBackups && r.takeCommitAnnouncementDue()
	var message *wire.PeerMessage
	for index := range r.membership.Members.IterateSlots {
		if index == r.Index || r.failure != nil || !isCommitDue && !r.isReportDue(index) {
			continue
		}
		if index != r.protocol.GetPrimaryIndex() {
			if !includesBackups {
				continue
			}
			r.nextAnnouncementTime = now + announcementInterval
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
