package session

import (
	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A ceiling is ceilingFactor times the configured limit, and at least its minimum. The arrays reserve
// address space for it, and the buckets of sessions depend on it, so these values never change.
const (
	ceilingFactor          = 4
	minSessionCountCeiling = 1 << 22
	minTableBytesCeiling   = 4 << 30
)

// getCeilings returns the highest values to which the limits can be raised.
func (l Limits) getCeilings() Limits {
	if !l.IsRaisable {
		return l
	}
	sessionCount := max(ceilingFactor*l.MaxSessionCount, minSessionCountCeiling)
	l.MaxSessionCount = max(l.MaxSessionCount, min(sessionCount, MaxSessionCount-l.getOverflowSessionCount()))
	l.ReplyCacheBytes = min(max(ceilingFactor*l.ReplyCacheBytes, minTableBytesCeiling), MaxTableBytes)
	l.KeyTableBytes = min(max(ceilingFactor*l.KeyTableBytes, minTableBytesCeiling), MaxTableBytes)
	return l
}

func decideRaise(value uint64, currentLimit, ceiling int64) packlog.RaiseOutcome {
	switch {
	case value == uint64(currentLimit):
		return packlog.RaiseRepeated
	case value < uint64(currentLimit) || value > uint64(ceiling):
		return packlog.RaiseOutOfRange
	default:
		return packlog.RaiseApplied
	}
}

// raisedLimits has 0 for a limit that was never raised.
type raisedLimits struct{ sessionCount, replyCacheBytes int64 }

// GetLimits returns the current values of Limits.MaxSessionCount and Limits.ReplyCacheBytes.
func (t *Table) GetLimits() (sessionCount, replyCacheBytes int64) {
	raised := t.raisedLimits.Get(0)
	return max(int64(t.limits.MaxSessionCount), raised.sessionCount),
		max(t.limits.ReplyCacheBytes, raised.replyCacheBytes)
}

func (t *Table) loadLimits() {
	sessionCount, replyCacheBytes := t.GetLimits()
	t.maxSessionCount, t.cache.maxChargedCount = int(sessionCount), uint32(replyCacheBytes/segmentSize)
}

// RaiseSessionCount raises Limits.MaxSessionCount.
func (t *Table) RaiseSessionCount(value uint64) packlog.RaiseOutcome {
	currentLimit, _ := t.GetLimits()
	outcome := decideRaise(value, currentLimit, int64(t.limits.getCeilings().MaxSessionCount))
	if outcome == packlog.RaiseApplied {
		t.raisedLimits.Mutate(0).sessionCount = int64(value)
		t.loadLimits()
	}
	return outcome
}

// RaiseReplyCacheBytes raises Limits.ReplyCacheBytes.
func (t *Table) RaiseReplyCacheBytes(value uint64) packlog.RaiseOutcome {
	_, currentLimit := t.GetLimits()
	outcome := decideRaise(value, currentLimit, t.limits.getCeilings().ReplyCacheBytes)
	if outcome == packlog.RaiseApplied {
		t.raisedLimits.Mutate(0).replyCacheBytes = int64(value)
		t.loadLimits()
	}
	return outcome
}

// GetLimit returns the current value of Limits.KeyTableBytes.
func (t *KeyTable) GetLimit() int64 {
	if limit := t.pool.headers.Get(0).raisedLimit; limit != 0 {
		return limit
	}
	if raises := t.raises.Get(0); raises.count != 0 {
		return raises.limits[raises.count-1]
	}
	return t.limits.KeyTableBytes
}

// RaiseLimit raises Limits.KeyTableBytes.
func (t *KeyTable) RaiseLimit(value uint64) packlog.RaiseOutcome {
	outcome := decideRaise(value, t.GetLimit(), t.limits.getCeilings().KeyTableBytes)
	if outcome != packlog.RaiseApplied {
		return outcome
	}
	if t.rulesVersion < wire.RulesVersion4 {
		return t.addRing(value)
	}
	t.pool.headers.Mutate(0).raisedLimit = int64(value)
	return outcome
}
