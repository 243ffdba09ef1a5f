package session

import (
	"cmp"
	"time"

	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/statestore"
	"github.com/palomar-seats/packlog/internal/wire"
)

// KeyTable remembers the results of keyed requests in two rings. The main ring keeps each entry for
// Limits.KeyWindow. The overflow ring takes what the main ring has no space for, and evicts its oldest
// entries when it is full itself, so it never refuses. BeginPrepare precedes the other calls of each prepare.
type KeyTable struct {
	main, overflow keyRing
	window, now    int64
	hasOverflow    bool // False under wire.RulesVersion0.
}

// NewKeyTable adds the arrays of a key table to store. The limits must be valid.
func NewKeyTable(store *statestore.Store, limits Limits) *KeyTable {
	overflowBytes := cmp.Or(limits.OverflowKeyBytes, DefaultOverflowKeyBytes)
	return &KeyTable{
		window:   int64(limits.KeyWindow),
		main:     newKeyRing(store, arrayKeyHeader, arrayKeyCells, arrayKeyBuckets, limits.KeyTableBytes),
		overflow: newKeyRing(store, arrayOverflowKeyHeader, arrayOverflowKeyCells, arrayOverflowKeyBuckets, overflowBytes),
	}
}

// BeginPrepare sets the logged time, in Unix nanoseconds, and clears a bounded number of expired entries.
func (t *KeyTable) BeginPrepare(timestamp int64, rulesVersion wire.RulesVersion) {
	t.now, t.hasOverflow = timestamp, rulesVersion >= wire.RulesVersion1
	t.main.evictEntries(keyEvictionLimit, t.now)
	t.overflow.evictEntries(keyEvictionLimit, t.now)
}

// GetUsedBytes returns the part of Limits.KeyTableBytes that is in use.
func (t *KeyTable) GetUsedBytes() int64 { return int64(t.main.getUsedCellCount()) * keyCellSize }

// GetOverflowBytes returns the used and the total size of the overflow ring.
func (t *KeyTable) GetOverflowBytes() (usedBytes, maxBytes int64) {
	return int64(t.overflow.getUsedCellCount()) * keyCellSize, int64(t.overflow.cells.GetMaxLength()) * keyCellSize
}

// PrefetchKey starts to load the buckets of a keyed request.
func (t *KeyTable) PrefetchKey(request *Request) {
	t.main.buckets.Prefetch(t.main.getBucketIndex(request))
	t.overflow.buckets.Prefetch(t.overflow.getBucketIndex(request))
}

// Admit decides the outcome of a keyed request. After StatusApplied the caller must execute the events
// and call Record before any other method. With StatusDuplicate, results holds the cached results.
// Only a request with isRefusable gets StatusTableFull.
func (t *KeyTable) Admit(request *Request, results []byte, isRefusable bool) multibatch.Status {
	for _, ring := range [...]*keyRing{&t.main, &t.overflow} {
		if position, exists := ring.findEntry(request, t.now); exists {
			return ring.readEntry(position, request, results)
		}
	}
	t.main.evictEntries(t.main.getMissingCellCount(results), t.now)
	if t.main.getMissingCellCount(results) > 0 && (isRefusable || !t.hasOverflow) {
		return multibatch.StatusTableFull
	}
	return multibatch.StatusApplied
}

// Record stores the results of the keyed request that Admit has just accepted. Requests without
// hasSuccess may fill only half of the main ring, so a flood of rejections causes no refusal.
func (t *KeyTable) Record(request *Request, results []byte, hasSuccess bool) {
	ring := &t.main
	isHalfFull := ring.getUsedCellCount()+getEntryCellCount(results) > ring.cells.GetMaxLength()/2
	if t.hasOverflow && (ring.getMissingCellCount(results) > 0 || isHalfFull && !hasSuccess) {
		ring = &t.overflow
		ring.evictEntries(ring.getMissingCellCount(results), endOfTime)
	}
	ring.appendEntry(request, results, uint32((t.now+t.window)/int64(time.Second)+1))
}
