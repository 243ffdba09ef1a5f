package session

const (
	// sweepWorkLimit bounds the work of one prepare's sweep, in slots read.
	sweepWorkLimit = 2048
	// sweepRemovalCost is the work of releasing one session or cache segment, which misses the CPU cache.
	sweepRemovalCost = 8
	// maxSweepsPerTimeout bounds the number of passes over the table within one idle timeout.
	maxSweepsPerTimeout = 16
)

// sweep is the replicated progress of a pass that reclaims expired sessions. A
// session is unknown from the instant that it expires; the pass only frees its slot.
type sweep struct {
	dueAt          int64 // When the current or next pass starts.
	earliestExpiry int64 // A lower bound for the sessions that the current pass has kept.
	nextSlot       int64 // 0 between passes.
}

// GetNextDeadline returns the logged time from which BeginPrepare has sessions to
// examine, or 0 if the table is empty.
func (t *Table) GetNextDeadline() int64 {
	if header := t.headers.Get(0); header.sessionCount > 0 {
		return header.sweep.dueAt
	}
	return 0
}

func (t *Table) sweepExpired() {
	if deadline := t.GetNextDeadline(); deadline == 0 || deadline > t.now {
		return
	}
	header := t.headers.Mutate(0)
	pass := &header.sweep
	if pass.nextSlot == 0 {
		// A session that registers during the pass expires at t.now + t.idleTimeout or later.
		pass.earliestExpiry = t.now + t.idleTimeout
	}
	for work := 0; pass.nextSlot < int64(header.usedSlotCount); pass.nextSlot++ {
		work++
		if work > sweepWorkLimit {
			return
		}
		switch session := t.records.Get(int(pass.nextSlot)); {
		case session.id == 0:
		case session.expiresAt <= t.now:
			work += (1 + t.removeSession(int(pass.nextSlot))) * sweepRemovalCost
		default:
			pass.earliestExpiry = min(pass.earliestExpiry, session.expiresAt)
		}
	}
	*pass = sweep{dueAt: max(pass.earliestExpiry, t.now+t.idleTimeout/maxSweepsPerTimeout)}
}
