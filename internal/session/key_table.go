package session

import (
	"cmp"
	"time"

	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/statestore"
	"github.com/palomar-seats/packlog/internal/wire"
)

// KeyTable remembers the results of keyed requests. The main rings keep each entry for Limits.KeyWindow.
// The overflow ring takes what they have no space for, and evicts its oldest entries when it is full
// itself, so it never refuses. BeginPrepare precedes the other calls of each prepare.
type KeyTable struct {
	limits Limits // As configured.
	raises *statestore.Array[keyRaises]
	// rings are the main rings: that of the configured limit, and a part of extension for each raise.
	rings               []keyRing
	extension, overflow keyRing
	window, now         int64
	hasOverflow         bool // False under wire.RulesVersion0.
}

// NewKeyTable adds the arrays of a key table to store. The limits must be valid.
func NewKeyTable(store *statestore.Store, limits Limits) *KeyTable {
	mainIDs := [3]uint32{arrayKeyHeader, arrayKeyCells, arrayKeyBuckets}
	extensionIDs := [3]uint32{arrayExtensionKeyHeaders, arrayExtensionKeyCells, arrayExtensionKeyBuckets}
	overflowIDs := [3]uint32{arrayOverflowKeyHeader, arrayOverflowKeyCells, arrayOverflowKeyBuckets}
	extensionBytes := limits.getCeilings().KeyTableBytes - limits.KeyTableBytes/keyCellSize*keyCellSize
	return &KeyTable{
		limits:    limits,
		raises:    statestore.NewArray[keyRaises](store, arrayKeyRaises, 1),
		window:    int64(limits.KeyWindow),
		rings:     []keyRing{newKeyRing(store, mainIDs, limits.KeyTableBytes, 1)},
		extension: newKeyRing(store, extensionIDs, extensionBytes, maxKeyRaiseCount),
		overflow:  newKeyRing(store, overflowIDs, cmp.Or(limits.OverflowKeyBytes, DefaultOverflowKeyBytes), 1),
	}
}

// BeginPrepare sets the logged time, in Unix nanoseconds, and clears a bounded number of expired entries.
func (t *KeyTable) BeginPrepare(timestamp int64, rulesVersion wire.RulesVersion) {
	t.now, t.hasOverflow = timestamp, rulesVersion >= wire.RulesVersion1
	for index := range t.rings {
		t.rings[index].evictEntries(keyEvictionLimit, t.now)
	}
	t.overflow.evictEntries(keyEvictionLimit, t.now)
}

// GetUsedBytes returns the part of GetLimit that is in use.
func (t *KeyTable) GetUsedBytes() (usedBytes int64) {
	for index := range t.rings {
		usedBytes += int64(t.rings[index].getUsedCellCount()) * keyCellSize
	}
	return usedBytes
}

// GetOverflowBytes returns the used and the total size of the overflow ring.
func (t *KeyTable) GetOverflowBytes() (usedBytes, maxBytes int64) {
	return int64(t.overflow.getUsedCellCount()) * keyCellSize, int64(t.overflow.cellCount) * keyCellSize
}

// PrefetchKey starts to load the buckets of a keyed request.
func (t *KeyTable) PrefetchKey(request *Request) {
	for index := range t.rings {
		t.rings[index].buckets.Prefetch(t.rings[index].getBucketIndex(request))
	}
	t.overflow.buckets.Prefetch(t.overflow.getBucketIndex(request))
}

// Admit decides the outcome of a keyed request. After StatusApplied the caller must execute the events
// and call Record before any other method. With StatusDuplicate, results holds the cached results.
// Only a request with isRefusable gets StatusTableFull.
func (t *KeyTable) Admit(request *Request, results []byte, isRefusable bool) multibatch.Status {
	for index := range t.rings {
		if position, exists := t.rings[index].findEntry(request, t.now); exists {
			return t.rings[index].readEntry(position, request, results)
		}
	}
	if position, exists := t.overflow.findEntry(request, t.now); exists {
		return t.overflow.readEntry(position, request, results)
	}
	for index := range t.rings {
		t.rings[index].evictEntries(t.rings[index].getMissingCellCount(results), t.now)
	}
	if t.findRingWithSpace(results) == nil && (isRefusable || !t.hasOverflow) {
		return multibatch.StatusTableFull
	}
	return multibatch.StatusApplied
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

// Record stores the results of the keyed request that Admit has just accepted. Requests without
// hasSuccess may fill only half of the main rings, so a flood of rejections causes no refusal.
func (t *KeyTable) Record(request *Request, results []byte, hasSuccess bool) {
	ring := t.findRingWithSpace(results)
	isHalfFull := t.GetUsedBytes()/keyCellSize+int64(getEntryCellCount(results)) > t.GetLimit()/keyCellSize/2
	if t.hasOverflow && (ring == nil || isHalfFull && !hasSuccess) {
		ring = &t.overflow
		ring.evictEntries(ring.getMissingCellCount(results), endOfTime)
	}
	ring.appendEntry(request, results, uint32((t.now+t.window)/int64(time.Second)+1))
}
