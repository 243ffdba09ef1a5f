package vsr

// A replica that catches up at full speed takes the disks, links and CPUs that it shares with the others. So while they
// commit without it, it writes its log at a multiple of their rate, which also paces repair and execution. When no
// commit advances, they may be waiting for it, and it writes at full speed. See journal/251-catching-up-under-load.md.

const (
	// The write credit grows by catchUpRateFactor times the others' progress, and at each tick by the part of
	// Limits.WriteBytes that minCreditDivisor gives.
	catchUpRateFactor = 3
	minCreditDivisor  = 8
	// commitStallTicks is the time without progress that ends the pacing.
	commitStallTicks = 3
)

// writePacing counts in the unit of wire.PrepareHeader.Offset.
type writePacing struct {
	creditBytes uint64
	// primaryOffset is the highest ExecutedOffset of a primary. Writes are paced until endTick unless it advances.
	primaryOffset uint64
	endTick       int
}

func (r *Replica) addWriteCredit(byteCount uint64) {
	r.pacing.creditBytes = min(r.pacing.creditBytes+byteCount, r.Limits.WriteBytes)
}

func (r *Replica) observePrimaryOffset(offset uint64) {
	if offset > r.pacing.primaryOffset {
		r.addWriteCredit(catchUpRateFactor * (offset - r.pacing.primaryOffset))
		r.pacing.primaryOffset, r.pacing.endTick = offset, r.tick+commitStallTicks
	}
}

// getWriteLimit returns the size of the next log write, or 0 if it must wait.
func (r *Replica) getWriteLimit() uint64 {
	isBehind := r.pacing.primaryOffset > r.log.durable.Offset+r.Limits.WriteBytes
	if !isBehind || r.tick >= r.pacing.endTick || r.pacing.creditBytes == r.Limits.WriteBytes {
		return r.Limits.WriteBytes
	}
	next := r.log.getPrepare(r.log.durable.Op + 1)
	if next == nil || next.Offset-r.log.durable.Offset > r.pacing.creditBytes {
		return 0
	}
	return r.pacing.creditBytes
}
