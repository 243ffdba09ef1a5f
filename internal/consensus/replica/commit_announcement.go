package replica

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// announcementInterval spaces the heartbeats to the backups of a busy cluster. Only their reads and changes wait for
// those, and each prepare carries the primary's progress too
// (journal/checks/5160-on-sale-against-the-earlier-release.md).
const announcementInterval = 2 * time.Millisecond

// announceProgress sends a heartbeat to each peer that waits for this replica's commit or for its digest.
func (r *Replica) announceProgress() {
	includesBackups := r.canAnnounceToBackups()
	isCommitDue := includesBackups && r.takeCommitAnnouncementDue()
	var message *wire.PeerMessage
	for index := range (r.membership.Members &^ r.protocol.FindStandbys()).IterateSlots {
		isPrimary := index == r.protocol.GetPrimaryIndex()
		if index == r.Index || r.failure != nil || !isPrimary && !includesBackups ||
			!isCommitDue && !r.isReportDue(index) {
			continue
		}
		if !isPrimary {
			r.deferAnnouncements()
		}
		if message == nil {
			message = r.publisher.attachReport(r.protocol.NewMessage(wire.PeerHeartbeat))
		}
		r.publisher.reportedOps[index] = r.publisher.agreement.getExecutedOp()
		r.environment.SendToPeer(index, message)
	}
}

// canAnnounceToBackups is false only while a later op is in progress, whose commit or execution causes another call.
// Without speculation the clients wait for the announcement of each commit.
func (r *Replica) canAnnounceToBackups() bool {
	head := r.protocol.GetHead()
	return r.publisher.agreement.getLatest().header.Op >= head.Op || r.getMonotonicTime() >= r.nextAnnouncementTime ||
		!r.Limits.SpeculativeExecution || !hasSpeculationReports(head)
}

// deferAnnouncements follows a message that carries this replica's progress to a backup.
func (r *Replica) deferAnnouncements() {
	r.nextAnnouncementTime = r.getMonotonicTime() + announcementInterval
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
