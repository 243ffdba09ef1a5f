package session

import (
	"cmp"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// No key is evicted before it expires, so a full pool must refuse. It does so by priority, so that a flood refuses no
// request of a higher class, and none of a credential that uses little.

// Each class may fill the pool beyond the previous one by Limits.CriticalKeyBytes divided by one of these, or by 1.
const (
	normalReserveDivisor = 8
	adminReserveDivisor  = 32
	shareReserveDivisor  = 8
)

// rejectionLimitFactor derives the space for rejections from the limit. Most holds of a busy sale are rejected.
const rejectionLimitFactor = 2

// guaranteedKeyBytes is what each actor may use from rules version 5 on, whatever the others use. It holds 64 keys of
// one-event requests, or one of the largest request.
const guaranteedKeyBytes = 4 << 10

// keyBudget has the sizes in bytes from which the thresholds of the pool derive.
type keyBudget struct{ limit, criticalBytes, overflowBytes int64 }

func (l Limits) makeKeyBudget(limit int64) keyBudget {
	return keyBudget{
		limit: limit, criticalBytes: cmp.Or(l.CriticalKeyBytes, DefaultCriticalKeyBytes),
		overflowBytes: cmp.Or(l.OverflowKeyBytes, DefaultOverflowKeyBytes),
	}
}

// getSuccessLimit bounds poolHeader.successBytes for a request of class.
func (b keyBudget) getSuccessLimit(class packlog.KeyClass) int64 {
	limit := b.limit
	reserves := [...]int64{b.criticalBytes / normalReserveDivisor, b.criticalBytes,
		b.criticalBytes / adminReserveDivisor}
	for _, reserve := range reserves[:class] {
		limit += reserve
	}
	return limit
}

// getRejectionLimit bounds poolHeader.rejectionBytes for a request of class.
func (b keyBudget) getRejectionLimit(class packlog.KeyClass) int64 {
	if class == packlog.KeyClassLow {
		return rejectionLimitFactor*b.limit + b.overflowBytes/2
	}
	return rejectionLimitFactor*b.limit + b.overflowBytes
}

func (b keyBudget) getPoolBytes() int64 {
	classBytes := b.getSuccessLimit(packlog.KeyClassAdmin) + b.getRejectionLimit(packlog.KeyClassAdmin)
	return min(classBytes+b.criticalBytes/shareReserveDivisor, maxPoolBytes)
}

// hasSpace reports whether the pool admits an entry of size bytes. Beyond the threshold of its class, an actor may use
// up to the limit, as long as it leaves as much free.
func (t *KeyTable) hasSpace(actor uint32, class packlog.KeyClass, hasSuccess bool, size int64) bool {
	header, budget := t.pool.headers.Get(0), t.limits.makeKeyBudget(t.GetLimit())
	freeBytes := budget.getPoolBytes() - header.successBytes - header.rejectionBytes - size
	switch {
	case freeBytes < 0:
		return t.hasGuaranteedSpace(actor, size)
	case hasSuccess && header.successBytes+size <= budget.getSuccessLimit(class),
		!hasSuccess && header.rejectionBytes+size <= budget.getRejectionLimit(class):
		return true
	}
	return t.pool.accounts.getAccount(actor).size+size <= min(budget.limit, freeBytes) ||
		t.hasGuaranteedSpace(actor, size)
}

// hasGuaranteedSpace uses the part of the pool that is reserved for raises of the limit.
func (t *KeyTable) hasGuaranteedSpace(actor uint32, size int64) bool {
	header := t.pool.headers.Get(0)
	return t.rulesVersion >= wire.RulesVersion5 &&
		t.pool.accounts.getAccount(actor).size+size <= min(guaranteedKeyBytes, t.GetLimit()) &&
		header.successBytes+header.rejectionBytes+size <= t.limits.getMaxPoolBytes()
}

func (l Limits) getMaxPoolBytes() int64 {
	return l.makeKeyBudget(l.getCeilings().KeyTableBytes).getPoolBytes()
}
