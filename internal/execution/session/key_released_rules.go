package session

import (
	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// This file replays the keyed requests of wire.RulesVersion0 and wire.RulesVersion1. Its effects must not change.

func (t *KeyTable) admitByReleasedRules(results []byte, class packlog.KeyClass) multibatch.Status {
	for index := range t.rings {
		t.rings[index].evictEntries(t.rings[index].getMissingCellCount(results), t.now)
	}
	if t.findRingWithSpace(results) == nil && (class == packlog.KeyClassLow || t.rulesVersion == wire.RulesVersion0) {
		t.recordRefusal()
		return multibatch.StatusTableFull
	}
	return multibatch.StatusApplied
}

func (t *KeyTable) recordByReleasedRules(request *Request, results []byte, hasSuccess bool) {
	ring := t.findRingWithSpace(results)
	if t.rulesVersion == wire.RulesVersion1 && (ring == nil || t.exceedsHalfLimit(results) && !hasSuccess) {
		ring = &t.reserves[reserveOverflow]
		ring.evictEntries(ring.getMissingCellCount(results), endOfTime)
	}
	ring.appendEntry(request, results, computeExpirySeconds(t.now+t.window))
}
