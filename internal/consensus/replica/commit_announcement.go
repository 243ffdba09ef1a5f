package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// announceCommit tells the backups of a commit that no prepare is about to carry, so that their change feeds
// need not wait for the next heartbeat. A cluster without consumers saves these messages.
func (r *Replica) announceCommit() {
	commit := r.protocol.GetCommit()
	if commit == r.announcedCommit || commit < r.protocol.GetHead().Op || !r.protocol.IsPrimary() {
		return
	}
	r.announcedCommit = commit
	if r.ChangeRecorder == nil || !r.ChangeRecorder.HasActiveConsumer() {
		return
	}
	message := r.protocol.NewMessage(wire.PeerHeartbeat)
	for index := range r.ReplicaCount {
		if index != r.Index {
			r.environment.SendToPeer(index, message)
		}
	}
}
