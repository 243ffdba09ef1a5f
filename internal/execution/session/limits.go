// Package session holds the replicated state that makes requests apply at most once
// and in order: the session table with its reply cache, and the idempotency key table.
// docs/reference/sessions.md describes the rules.
package session

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/palomar-seats/packlog/internal/node/defaults"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

const (
	// MaxSessionCount is the largest value of Limits.MaxSessionCount.
	MaxSessionCount = 1 << slotBits
	// MaxTableBytes is the largest value of Limits.ReplyCacheBytes and Limits.KeyTableBytes.
	MaxTableBytes = 64 << 30
	// MaxDuration is the largest value of Limits.IdleTimeout and Limits.KeyWindow.
	MaxDuration = 365 * 24 * time.Hour

	// DefaultOverflowSessionCount is the default of Limits.OverflowSessionCount.
	DefaultOverflowSessionCount = 1 << 16
	// DefaultOverflowKeyBytes is the default of Limits.OverflowKeyBytes.
	DefaultOverflowKeyBytes = 256 << 20
	// DefaultCriticalKeyBytes is the default of Limits.CriticalKeyBytes. It holds 50,000 one-event requests per
	// second for the default Limits.KeyWindow.
	DefaultCriticalKeyBytes = 2 << 30
	// minOverflowKeyBytes holds the largest entry.
	minOverflowKeyBytes = (1 + multibatch.MaxEventCount) * keyCellSize

	// endOfTime is later than any expiry.
	endOfTime = math.MaxInt64
)

// Array IDs in the state store. They are part of the checkpoint format.
const (
	arrayTableHeader uint32 = iota + 100
	arraySessions
	arraySecrets
	arraySecretBuckets
	arrayCacheHeader
	arraySegmentHeaders
	arraySegments
	arrayKeyHeader
	arrayKeyCells
	arrayKeyBuckets
	arrayInlineReplies
)

// These arrays are written only from wire.RulesVersion1 on.
const (
	arrayOverflowSessions uint32 = iota + 120
	arrayOverflowKeyHeader
	arrayOverflowKeyCells
	arrayOverflowKeyBuckets
	arrayRaisedLimits
	arrayExtendedSecretBuckets
	arrayKeyRaises
	arrayExtensionKeyHeaders
	arrayExtensionKeyCells
	arrayExtensionKeyBuckets
)

// These arrays are written only from wire.RulesVersion2 on.
const (
	arrayWideSecretBuckets uint32 = iota + 111
	arrayReserveKeyHeaders
	arrayReserveKeyCells
	arrayReserveKeyBuckets
)

// These arrays are written only from wire.RulesVersion3 on.
const (
	arrayRejectionKeyHeader uint32 = iota + 115
	arrayRejectionKeyCells
	arrayRejectionKeyBuckets
)

// These arrays are written only from wire.RulesVersion4 on. An accountTable takes two IDs.
const (
	arrayPoolHeader = arraystore.FirstSystemID + 32 + iota
	arrayPoolUnits
	arrayPoolPageTable
	arrayPoolFreePages
	arrayPoolBuckets
	arrayKeyAccounts
	_
	arraySessionAccounts
	_
	arraySessionOwners
	arrayCacheTrim
)

// Limits affect execution results, so every replica needs the same values.
type Limits struct {
	// MaxSessionCount is the number of sessions that are never evicted.
	MaxSessionCount int
	// IdleTimeout is the logged time without a batch after which a session expires.
	IdleTimeout time.Duration
	// ReplyCacheBytes bounds the cached replies of all sessions together, apart from
	// the one reply that is reserved for each. It is used in segments of 2,112 bytes.
	ReplyCacheBytes int64
	// KeyWindow is the logged time for which an idempotency key is remembered.
	KeyWindow time.Duration
	// KeyTableBytes sizes the pool of keys. Zero refuses every request of packlog.KeyClassLow.
	KeyTableBytes int64

	// These bound the sessions (overflow.go) and the keys (key_budget.go) beyond the limits above. Zero
	// selects the default, which is part of the rules; tests choose smaller ones.
	OverflowSessionCount int
	OverflowKeyBytes     int64
	CriticalKeyBytes     int64

	// IsRaisable reserves the address space to raise MaxSessionCount, ReplyCacheBytes and KeyTableBytes. A
	// cluster sets it. It is off by default because the simulator keeps its arrays on the heap.
	IsRaisable bool
}

func (l Limits) getOverflowSessionCount() int {
	return cmp.Or(l.OverflowSessionCount, DefaultOverflowSessionCount)
}

// getSlotCount returns the number of sessions that the table can hold, overflow sessions included.
func (l Limits) getSlotCount() int {
	return min(l.MaxSessionCount+l.getOverflowSessionCount(), MaxSessionCount)
}

// NewDefaultLimits returns the limits of a production cluster.
func NewDefaultLimits() Limits {
	return Limits{
		MaxSessionCount: defaults.MaxSessionCount,
		IdleTimeout:     defaults.SessionIdleTimeout,
		ReplyCacheBytes: defaults.ReplyCacheBytes,
		KeyWindow:       defaults.IdempotencyKeyWindow,
		KeyTableBytes:   defaults.IdempotencyKeyBytes,
	}
}

// Validate returns an error that names a field that is out of range.
func (l Limits) Validate() error {
	switch {
	case l.MaxSessionCount < 1 || l.MaxSessionCount > MaxSessionCount:
		return fmt.Errorf("MaxSessionCount %d is outside 1 to %d", l.MaxSessionCount, MaxSessionCount)
	case l.IdleTimeout <= 0 || l.IdleTimeout > MaxDuration:
		return fmt.Errorf("IdleTimeout %v is outside 1ns to %v", l.IdleTimeout, MaxDuration)
	case l.ReplyCacheBytes < 0 || l.ReplyCacheBytes > MaxTableBytes:
		return fmt.Errorf("ReplyCacheBytes %d is outside 0 to %d", l.ReplyCacheBytes, int64(MaxTableBytes))
	case l.KeyWindow < 0 || l.KeyWindow > MaxDuration:
		return fmt.Errorf("KeyWindow %v is outside 0s to %v", l.KeyWindow, MaxDuration)
	case l.KeyTableBytes < 0 || l.KeyTableBytes > MaxTableBytes:
		return fmt.Errorf("KeyTableBytes %d is outside 0 to %d", l.KeyTableBytes, int64(MaxTableBytes))
	case l.OverflowSessionCount < 0 || l.OverflowSessionCount%overflowSetSize != 0:
		return fmt.Errorf("OverflowSessionCount %d is not a multiple of %d", l.OverflowSessionCount, overflowSetSize)
	case l.OverflowKeyBytes != 0 && l.OverflowKeyBytes < minOverflowKeyBytes:
		return fmt.Errorf("OverflowKeyBytes %d is below %d", l.OverflowKeyBytes, minOverflowKeyBytes)
	case l.CriticalKeyBytes < 0 || l.CriticalKeyBytes > MaxTableBytes:
		return fmt.Errorf("CriticalKeyBytes %d is outside 0 to %d", l.CriticalKeyBytes, int64(MaxTableBytes))
	}
	return nil
}
