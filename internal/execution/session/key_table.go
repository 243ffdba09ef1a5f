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

// KeyTable remembers the results of keyed writes until they expire. key_budget.go says which it admits.
// BeginPrepare precedes the other calls of each prepare.
type KeyTable struct {
	limits Limits // As configured.
	pool   keyPool
	entry  poolEntry // A buffer.
	legacyKeyRings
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
	return &KeyTable{
		limits: limits, window: int64(limits.KeyWindow), legacyKeyRings: newLegacyKeyRings(store, limits),
		pool: newKeyPool(store, limits, limits.getMaxPoolBytes()),
	}
}

// BeginPrepare sets the logged time, in Unix nanoseconds, and clears a bounded number of expired entries.
func (t *KeyTable) BeginPrepare(timestamp int64, rulesVersion wire.RulesVersion) {
	t.now, t.rulesVersion = timestamp, rulesVersion
	t.removeExpiredEntries(keyEvictionLimit)
	t.pool.evictEntries(keyEvictionLimit, t.now, &t.entry)
}

// GetNextDeadline returns the logged time from which BeginPrepare has entries to clear, or 0.
func (t *KeyTable) GetNextDeadline() int64 {
	deadline := t.pool.getOldestExpiry()
	for ring := range t.iterateRings {
		if expiry := ring.getOldestExpiry(); deadline == 0 || expiry < deadline {
			deadline = expiry
		}
	}
	return deadline
}

// GetUsedBytes returns the size of the keys that count against GetLimit. Those of the higher classes can exceed it.
func (t *KeyTable) GetUsedBytes() int64 {
	usedBytes := t.pool.headers.Get(0).successBytes
	for index := range t.rings {
		usedBytes += int64(t.rings[index].getUsedCellCount()) * keyCellSize
	}
	return usedBytes
}

// GetRejectionBytes returns the size of the keys of rejected requests, and its limit for packlog.KeyClassLow.
func (t *KeyTable) GetRejectionBytes() (usedBytes, limit int64) {
	budget := t.limits.makeKeyBudget(t.GetLimit())
	return t.pool.headers.Get(0).rejectionBytes, budget.getRejectionLimit(packlog.KeyClassLow)
}

func (r *Request) getKey() poolUnit { return poolUnit{r.Session, r.Sequence} }

// PrefetchKey starts to load the bucket of a keyed request.
func (t *KeyTable) PrefetchKey(request *Request) {
	t.pool.buckets.Prefetch(t.pool.getBucketIndex(request.getKey()))
}

// HasFence reports whether the key of multibatch.NewFenceBatch is remembered.
func (t *KeyTable) HasFence(id multibatch.FenceID) bool {
	_, exists := t.pool.findEntry(poolUnit{uint64(id), uint64(id)}, t.now)
	return exists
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
	switch position, exists := t.pool.findEntry(request.getKey(), t.now); {
	case exists && t.pool.getLink(position).fingerprint != computeFingerprint(request, results):
		return multibatch.StatusConflict
	case exists:
		t.pool.readEntry(position, &t.entry)
		unpackResults(results, t.entry.packedResults[:])
		return multibatch.StatusDuplicate
	case isExpired:
		return multibatch.StatusExpired
	case t.rulesVersion < wire.RulesVersion4:
		return t.admitToRings(results, class)
	}
	maxUnitCount := countEntryUnits(len(results) / multibatch.ResultSize * maxPackedResultSize)
	t.pool.evictEntries(maxUnitCount, t.now, &t.entry)
	switch {
	case t.pool.accounts.isAtLimit(request.Sender):
		return multibatch.StatusActorLimit
	case !t.hasSpace(request.Actor, class, true, int64(maxUnitCount)*poolUnitSize):
		t.recordRefusal()
		return multibatch.StatusTableFull
	}
	return multibatch.StatusApplied
}

// Record stores the results of the keyed request that Admit has just accepted, and returns its final status.
func (t *KeyTable) Record(request *Request, results []byte, class packlog.KeyClass, hasSuccess bool) multibatch.Status {
	if t.rulesVersion < wire.RulesVersion4 {
		return t.recordInRings(request, results, class, hasSuccess)
	}
	entry := &t.entry
	packedSize := packResults(entry.packedResults[:], results)
	clear(entry.packedResults[packedSize:][:poolUnitSize])
	entry.key, entry.actor, entry.hasSuccess = request.getKey(), request.Actor, hasSuccess
	entry.fingerprint, entry.expirySeconds = computeFingerprint(request, results), t.GetNewKeyExpiry()
	entry.unitCount = uint8(countEntryUnits(packedSize))
	if !hasSuccess && !t.hasSpace(request.Actor, class, false, entry.getSize()) {
		t.recordRefusal()
		return multibatch.StatusUnrecorded
	}
	t.pool.appendEntry(entry)
	return multibatch.StatusApplied
}

// GetNewKeyExpiry returns the Unix second at which a key of the current prepare is forgotten.
func (t *KeyTable) GetNewKeyExpiry() uint32 {
	return computeExpirySeconds(t.now + t.window + int64(KeyRetentionMargin))
}

func computeExpirySeconds(lastTime int64) uint32 { return uint32(lastTime/int64(time.Second) + 1) }
