package session

import (
	"cmp"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// Before wire.RulesVersion4, each class of requests has its own
// reserve beside the main rings, so that a flood of one class refuses no request of a higher one.

// Indexes in KeyTable.reserves.
const (
	// reserveOverflow holds the requests of all classes in which no event has succeeded.
	reserveOverflow = iota
	reserveNormal
	reserveCritical
	reserveAdmin
	reserveCount
)

func newKeyReserves(store *arraystore.Store, limits Limits) (reserves [reserveCount]keyRing) {
	overflowIDs := [3]uint32{arrayOverflowKeyHeader, arrayOverflowKeyCells, arrayOverflowKeyBuckets}
	overflowBytes := cmp.Or(limits.OverflowKeyBytes, DefaultOverflowKeyBytes)
	reserves[reserveOverflow] = newKeyRing(store, overflowIDs, overflowBytes, 1)

	criticalBytes := cmp.Or(limits.CriticalKeyBytes, DefaultCriticalKeyBytes)
	normalBytes, adminBytes := criticalBytes/normalReserveDivisor, criticalBytes/adminReserveDivisor
	reserveIDs := [3]uint32{arrayReserveKeyHeaders, arrayReserveKeyCells, arrayReserveKeyBuckets}
	unused := newKeyRing(store, reserveIDs, normalBytes+criticalBytes+adminBytes, reserveCount-1)
	reserves[reserveNormal] = unused.splitRing(int(normalBytes / keyCellSize))
	reserves[reserveCritical] = unused.splitRing(int(criticalBytes / keyCellSize))
	reserves[reserveAdmin] = unused.splitRing(int(adminBytes / keyCellSize))
	return reserves
}

// selectRingForSuccess returns the ring for a request with a successful event, or nil if none has space.
func (t *KeyTable) selectRingForSuccess(results []byte, class packlog.KeyClass) *keyRing {
	if ring := t.findRingWithSpace(results); ring != nil || class == packlog.KeyClassLow {
		return ring
	}
	if ring := &t.reserves[reserveNormal+class-packlog.KeyClassNormal]; ring.getMissingCellCount(results) <= 0 {
		return ring
	}
	return nil
}

// selectRingForRejection returns the ring for a request without a successful event, or nil if none has space.
// Those of packlog.KeyClassLow fill at most half of the overflow reserve. From wire.RulesVersion3 on, such requests
// then fill t.rejections. Before it, they first fill half of the main rings.
func (t *KeyTable) selectRingForRejection(results []byte, class packlog.KeyClass) *keyRing {
	if t.rulesVersion < wire.RulesVersion3 && !t.exceedsHalfLimit(results) {
		if ring := t.findRingWithSpace(results); ring != nil {
			return ring
		}
	}
	ring := &t.reserves[reserveOverflow]
	maxCellCount := ring.cellCount
	if class == packlog.KeyClassLow {
		maxCellCount /= 2
	}
	if ring.getUsedCellCount()+getEntryCellCount(results) <= maxCellCount {
		return ring
	}
	if t.rulesVersion >= wire.RulesVersion3 && t.rejections.getMissingCellCount(results) <= 0 {
		return &t.rejections
	}
	return nil
}
