package session

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

const (
	// provisionalTimeout is the idle timeout of a provisional session until its first resumption or request.
	provisionalTimeout = int64(5 * time.Second)
	// refusalSweepDelay bounds the time from a refusal at a credential's limit to the next sweep.
	refusalSweepDelay = int64(250 * time.Millisecond)
)

// RegisterProvisionally is Open with ID 0, for a client that may have left before its registration was logged. Its
// session then counts toward the sender's limit only briefly.
func (t *Table) RegisterProvisionally(secretHash multibatch.SecretHash, sender Sender) (uint64, multibatch.Status) {
	if !t.hasProvisionalSessions {
		return t.Open(0, secretHash, sender)
	}
	expiresAt := t.now + min(provisionalTimeout, t.idleTimeout)
	if slot := t.findSecret(&secretHash); slot != 0 { // A delayed copy must not shorten the life of a resumed session.
		expiresAt = max(expiresAt, t.records.Get(slot.getIndex()).expiresAt)
	}
	id, status := t.Open(0, secretHash, sender)
	if status.HasResults() {
		t.records.Mutate(int(id & slotMask)).expiresAt = expiresAt
	} else if status == multibatch.StatusActorLimit { // Expired sessions count until the sweep has freed them.
		pass := &t.headers.Mutate(0).sweep
		pass.dueAt = min(pass.dueAt, t.now+refusalSweepDelay)
	}
	return id, status
}
