package session

import (
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// KeyRetentionMargin is added to Limits.KeyWindow, so that a retry that arrives at the end of the window finds
// its key until its deadline. A gateway spends at most multibatch.MaxWriteAge on it before it sets that deadline.
const KeyRetentionMargin = 2 * multibatch.MaxWriteAge

// KeyTable remembers the results of keyed writes until they expire. The reserves (key_reserves.go) take what
// the main rings have no space for. BeginPrepare precedes the other calls of each prepare.
type KeyTable struct {
	limits Limits // As configured.
	raises *arraystore.Array[keyRaises]
	// rings are the main rings: that of the configured limit, and a part of extension for each raise.
	rings     []keyRing
	extension keyRing
	reserves  [reserveCount]keyRing
	// rejections takes the requests that reserveOverflow has no space for.
	rejections   keyRing
	window, now  int64
	rulesVersion wire.RulesVersion
	// refusalEndTime and refusalLimit serve HasRecentRefusal. They are not replicated.
	refusalEndTime, refusalLimit int64
}

// refusalReportDuration is for how long HasRecentRefusal reports a refusal.
const refusalReportDuration = time.Minute

func (t *KeyTable) recordRefusal() {
	t.refusalEndTime, t.refusalLimit = t.now+int64(refusalReportDuration), t.GetLimit()
}

// HasRecentRefusal reports whether a request has lacked space recently, and the limit was not raised since.
func (t *KeyTable) HasRecentRefusal() bool {
	return t.now < t.refusalEndTime && t.refusalLimit == t.GetLimit()
}

// NewKeyTable adds the arrays of a key table to store. The limits must be valid.
func NewKeyTable(store *arraystore.Store, limits Limits) *KeyTable {
	mainIDs := [3]uint32{arrayKeyHeader, arrayKeyCells, arrayKeyBuckets}
	extensionIDs := [3]uint32{arrayExtensionKeyHeaders, arrayExtensionKeyCells, arrayExtensionKeyBuckets}
	extensionBytes := limits.getCeilings().KeyTableBytes - limits.KeyTableBytes/keyCellSize*keyCellSize
	rejectionIDs := [3]uint32{arrayRejectionKeyHeader, arrayRejectionKeyCells, arrayRejectionKeyBuckets}
	return &KeyTable{
		limits:     limits,
		raises:     arraystore.NewArray[keyRaises](store, arrayKeyRaises, 1),
		window:     int64(limits.KeyWindow),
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

// BeginPrepare sets the logged time, in Unix nanoseconds, and clears a bounded number of expired entries.
func (t *KeyTable) BeginPrepare(timestamp int64, rulesVersion wire.RulesVersion) {
	t.now, t.rulesVersion = timestamp, rulesVersion
	t.removeExpiredEntries(keyEvictionLimit)
}

func (t *KeyTable) removeExpiredEntries(cellCountPerRing int) {
	for ring := range t.iterateRings {
		ring.evictEntries(cellCountPerRing, t.now)
	}
}

// GetNextDeadline returns the logged time from which BeginPrepare has entries to clear, or 0.
func (t *KeyTable) GetNextDeadline() (deadline int64) {
	for ring := range t.iterateRings {
		if expiry := ring.getOldestExpiry(); deadline == 0 || expiry < deadline {
			deadline = expiry
		}
	}
	return deadline
}

// GetUsedBytes returns the part of GetLimit that is in use.
func (t *KeyTable) GetUsedBytes() (usedBytes int64) {
	for index := range t.rings {
		usedBytes += int64(t.rings[index].getUsedCellCount()) * keyCellSize
	}
	return usedBytes
}

// PrefetchKey starts to load the buckets of a keyed request.
func (t *KeyTable) PrefetchKey(request *Request) {
	for ring := range t.iterateRings {
		ring.buckets.Prefetch(ring.getBucketIndex(request))
	}
}

// Admit decides the outcome of a keyed request. After StatusApplied the caller must execute the events
// and call Record before any other method. With StatusDuplicate, results holds the cached results.
// With isExpired the request is not applied.
func (t *KeyTable) Admit(request *Request, results []byte, class packlog.KeyClass, isExpired bool) multibatch.Status {
	for ring := range t.iterateRings {
		if position, exists := ring.findEntry(request, t.now); exists {
			return ring.readEntry(position, request, results)
		}
	}
	switch {
	case isExpired:
		return multibatch.StatusExpired
	case t.rulesVersion < wire.RulesVersion2:
		return t.admitByReleasedRules(results, class)
	}
	t.removeExpiredEntries(getEntryCellCount(results))
	if t.selectRingForSuccess(results, class) == nil {
		t.recordRefusal()
		return multibatch.StatusTableFull
	}
	return multibatch.StatusApplied
}

// Record stores the results of the keyed request that Admit has just accepted, and returns its final status.
func (t *KeyTable) Record(request *Request, results []byte, class packlog.KeyClass, hasSuccess bool) multibatch.Status {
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

// GetNewKeyExpiry returns the Unix second at which a key of the current prepare is forgotten.
func (t *KeyTable) GetNewKeyExpiry() uint32 {
	return computeExpirySeconds(t.now + t.window + int64(KeyRetentionMargin))
}

func computeExpirySeconds(lastTime int64) uint32 { return uint32(lastTime/int64(time.Second) + 1) }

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
