package credentials

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Resource is something that a node counts for each credential.
type Resource uint8

// The resources.
const (
	ResourceConnections Resource = iota
	ResourceStreams

	resourceCount
)

func (a *account) checkUseCount(resource Resource, count uint32) error {
	policy := a.policy.Load()
	name, limit := "max-connections", policy.MaxConnectionCount
	if resource == ResourceStreams {
		name, limit = "max-streams", policy.MaxStreamCount
	}
	if limit == 0 || count <= limit {
		return nil
	}
	return &wire.Refusal{RetryAfter: time.Second,
		Text: fmt.Sprintf("credential %q has reached its %s of %d on this node", a.name, name, limit)}
}

// Lease is one counted use of a Resource. It is safe for concurrent use. A nil *Lease counts nothing.
type Lease struct {
	account    *account
	resource   Resource
	isReleased atomic.Bool
	// refusal requires account.sheddingMutex.
	refusal error
}

// AcquireLease counts a use of resource, or returns a *wire.Refusal.
func (p Principal) AcquireLease(resource Resource) (*Lease, error) {
	if p.account == nil {
		return nil, nil
	}
	for counter := &p.account.useCounts[resource]; ; {
		count := counter.Load()
		if err := p.account.checkUseCount(resource, count+1); err != nil {
			return nil, err
		}
		if counter.CompareAndSwap(count, count+1) {
			return &Lease{account: p.account, resource: resource}, nil
		}
	}
}

// Release ends the use. Further calls do nothing.
func (l *Lease) Release() {
	if l != nil && !l.isReleased.Swap(true) {
		l.account.useCounts[l.resource].Add(^uint32(0))
	}
}

// ReleaseIfOverLimit returns a *wire.Refusal for as many leases as exceed a limit that has been lowered. Those keep
// returning it.
func (l *Lease) ReleaseIfOverLimit() error {
	if l == nil || !l.isReleased.Load() && l.checkLimit() == nil {
		return nil
	}
	l.account.sheddingMutex.Lock()
	defer l.account.sheddingMutex.Unlock()
	if !l.isReleased.Load() {
		l.refusal = l.checkLimit()
	}
	if l.refusal != nil {
		l.Release()
	}
	return l.refusal
}

func (l *Lease) checkLimit() error {
	return l.account.checkUseCount(l.resource, l.account.useCounts[l.resource].Load())
}
