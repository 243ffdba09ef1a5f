package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// announceProgress sends a heartbeat at once if the peers wait for this replica's commit or for its digest.
func (r *Replica) announceProgress() {
	isCommitDue, isReportDue := r.takeCommitAnnouncementDue(), r.publisher.takeReportDue()
	if !isCommitDue && !isReportDue || r.failure != nil {
		return
	}
	message := r.publisher.attachReport(r.protocol.NewMessage(wire.PeerHeartbeat))
	for index := range r.ReplicaCount {
		if index != r.Index {
			r.environment.SendToPeer(index, message)
		}
	}
}

// takeCommitAnnouncementDue reports a new commit of the primary, because results wait for its execution by the backups.
func (r *Replica) takeCommitAnnouncementDue() (isDue bool) {
	commit := r.protocol.GetCommit()
	if commit == r.announcedCommit || !r.protocol.IsPrimary() {
		return false
	}
	r.announcedCommit = commit
	return true
}
