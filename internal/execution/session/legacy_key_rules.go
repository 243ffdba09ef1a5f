package session

import (
	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// This file replays the keyed requests before wire.RulesVersion4. Its effects must not change.

// legacyKeyRings answer for their keys until those expire, also under later rules.
type legacyKeyRings struct {
	raises *arraystore.Array[keyRaises]
	// rings are the main rings: that of the configured limit, and a part of extension for each raise.
	rings     []keyRing
	extension keyRing
	reserves  [reserveCount]keyRing
	// rejections takes the requests that reserveOverflow has no space for.
	rejections keyRing
}

func newLegacyKeyRings(store *arraystore.Store, limits Limits) legacyKeyRings {
	mainIDs := [3]uint32{arrayKeyHeader, arrayKeyCells, arrayKeyBuckets}
	extensionIDs := [3]uint32{arrayExtensionKeyHeaders, arrayExtensionKeyCells, arrayExtensionKeyBuckets}
	extensionBytes := limits.getCeilings().KeyTableBytes - limits.KeyTableBytes/keyCellSize*keyCellSize
	rejectionIDs := [3]uint32{arrayRejectionKeyHeader, arrayRejectionKeyCells, arrayRejectionKeyBuckets}
	return legacyKeyRings{
		raises:     arraystore.NewArray[keyRaises](store, arrayKeyRaises, 1),
		rings:      []keyRing{newKeyRing(store, mainIDs, limits.KeyTableBytes, 1)},
		extension:  newKeyRing(store, extensionIDs, extensionBytes, maxKeyRaiseCount),
		reserves:   newKeyReserves(store, limits),
		rejections: newKeyRing(store, rejectionIDs, limits.KeyTableBytes/2, 1),
	}
}

// iterateRings yields the rings of all kinds that have entries.
func (t *KeyTable) iterateRings(yield func(*keyRing) bool) {
	for _, rings := range [][]keyRing{t.rings, t.reserves[:]} {
		for index := range rings {
			if rings[index].getUsedCellCount() > 0 && !yield(&rings[index]) {
				return
			}
		}
	}
	if t.rejections.getUsedCellCount() > 0 {
		yield(&t.rejections)
	}
}

func (t *KeyTable) removeExpiredEntries(cellCountPerRing int) {
	for ring := range t.iterateRings {
		ring.evictEntries(cellCountPerRing, t.now)
	}
}

// findRingWithSpace returns the first main ring that an entry with results fits, or nil.
func (t *KeyTable) findRingWithSpace(results []byte) *keyRing {
	for index := range t.rings {
		if t.rings[index].getMissingCellCount(results) <= 0 {
			return &t.rings[index]
		}
	}
	return nil
}

// exceedsHalfLimit reports whether an entry with results would fill more than half of the main rings.
func (t *KeyTable) exceedsHalfLimit(results []byte) bool {
	return t.GetUsedBytes()/keyCellSize+int64(getEntryCellCount(results)) > t.GetLimit()/keyCellSize/2
}

// maxKeyRaiseCount bounds the raises of Limits.KeyTableBytes. A ring cannot grow while it has wrapped, so
// each raise adds a ring, and each keyed request searches all of them.
const maxKeyRaiseCount = 16

// keyRaises lists the values to which Limits.KeyTableBytes was raised, in order.
type keyRaises struct {
	count  int64
	limits [maxKeyRaiseCount]int64
}

func (t *KeyTable) addRing(value uint64) packlog.RaiseOutcome {
	if t.raises.Get(0).count == maxKeyRaiseCount {
		return packlog.RaiseOutOfRange
	}
	raises := t.raises.Mutate(0)
	raises.limits[raises.count] = int64(value)
	raises.count++
	t.Reload()
	return packlog.RaiseApplied
}

// Reload derives the rings of the raised limits from the state.
func (t *KeyTable) Reload() {
	t.rings = t.rings[:1]
	raises, previousLimit := t.raises.Get(0), t.limits.KeyTableBytes
	unused := t.extension
	for _, limit := range raises.limits[:raises.count] {
		t.rings = append(t.rings, unused.splitRing(int(limit/keyCellSize-previousLimit/keyCellSize)))
		previousLimit = limit
	}
}

func (t *KeyTable) admitToRings(results []byte, class packlog.KeyClass) multibatch.Status {
	if t.rulesVersion < wire.RulesVersion2 {
		return t.admitByReleasedRules(results, class)
	}
	t.removeExpiredEntries(getEntryCellCount(results))
	if t.selectRingForSuccess(results, class) == nil {
		t.recordRefusal()
		return multibatch.StatusTableFull
	}
	return multibatch.StatusApplied
}

func (t *KeyTable) recordInRings(
	request *Request, results []byte, class packlog.KeyClass, hasSuccess bool,
) multibatch.Status {
	var ring *keyRing
	switch {
	case t.rulesVersion < wire.RulesVersion2:
		t.recordByReleasedRules(request, results, hasSuccess)
		return multibatch.StatusApplied
	case hasSuccess:
		ring = t.selectRingForSuccess(results, class)
	default:
		ring = t.selectRingForRejection(results, class)
	}
	if ring == nil {
		t.recordRefusal()
		return multibatch.StatusUnrecorded
	}
	ring.appendEntry(request, results, t.GetNewKeyExpiry())
	return multibatch.StatusApplied
}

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
