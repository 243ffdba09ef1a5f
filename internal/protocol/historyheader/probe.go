package historyheader

import (
	"context"
	"errors"
	"slices"
	"time"
)

// probeTimeout exceeds the second that a node waits for its history. A slower address counts as silent.
const probeTimeout = 4 * time.Second

// ProbeFunc sends a read to address. It returns nil for any response that Tracker.CheckResponse accepts.
type ProbeFunc func(ctx context.Context, address string) error

// ProbeAddresses takes the failure of an attempt. If that names a history that AdoptHistory could take although other
// addresses are silent, it probes all addresses concurrently, since a call has time for only three silent ones. It
// reports whether the caller has moved to that history. Concurrent calls share one round, which ctx does not shorten.
func (t *Tracker) ProbeAddresses(
	ctx context.Context, isClusterPinned bool, failure error, addresses []string, probe ProbeFunc,
) bool {
	mismatch, isMismatch := errors.AsType[*MismatchError](failure)
	if !isMismatch || mismatch.ID.IsZero() {
		return false
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	t.mutex.Lock()
	if len(addresses) == 1 || !isClusterPinned && t.clusterID == "" || t.isReplaced(mismatch.ID) {
		t.mutex.Unlock()
		return false
	}
	if t.probeEnd == nil {
		t.probeEnd = make(chan struct{})
		go t.runProbes(context.WithoutCancel(ctx), addresses, probe)
	}
	probeEnd := t.probeEnd
	t.mutex.Unlock()
	select {
	case <-probeEnd:
	case <-ctx.Done():
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.current == mismatch.ID && t.current != mismatch.ExpectedID
}

func (t *Tracker) runProbes(ctx context.Context, addresses []string, probe ProbeFunc) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	defer func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		close(t.probeEnd)
		t.probeEnd = nil
	}()
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() { results <- probe(ctx, address) }()
	}
	failures := make([]error, len(addresses))
	for index := range failures {
		if failures[index] = <-results; failures[index] == nil {
			return
		}
	}
	t.AdoptHistory(true, failures...)
}
