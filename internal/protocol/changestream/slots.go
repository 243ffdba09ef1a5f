package changestream

import (
	"context"
	"fmt"
	"sync"
)

// CredentialNameHeader names the credential on whose behalf a node reads the feed. Only nodes may set it.
const CredentialNameHeader = "Packlog-Credential-Name"

type credentialNameKey struct{}

// WithCredentialName attributes the streams that are opened with the returned context to a credential.
func WithCredentialName(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, credentialNameKey{}, name)
}

// GetCredentialName returns the argument of WithCredentialName, or "".
func GetCredentialName(ctx context.Context) string {
	name, _ := ctx.Value(credentialNameKey{}).(string)
	return name
}

// Slots is a semaphore with a limit for each credential. It is safe for concurrent use.
type Slots struct {
	totalLimit, credentialLimit, reserveCount int

	mutex      sync.Mutex
	totalCount int
	counts     map[string]int
}

// NewSlots returns totalLimit slots, of which one credential may hold credentialLimit.
func NewSlots(totalLimit, credentialLimit int) *Slots {
	return &Slots{totalLimit: totalLimit, credentialLimit: credentialLimit, counts: map[string]int{}}
}

// AddReserve adds count slots, each for a credential that has no other, so that a few credentials cannot exclude the
// rest. It precedes any use of s, and returns s.
func (s *Slots) AddReserve(count int) *Slots {
	s.reserveCount += count
	return s
}

// TryAcquire takes a slot, or returns an error that states the limits.
func (s *Slots) TryAcquire(credentialName string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	totalLimit := s.totalLimit
	if s.counts[credentialName] == 0 {
		totalLimit += s.reserveCount
	}
	if s.totalCount >= totalLimit || s.counts[credentialName] >= s.credentialLimit {
		return fmt.Errorf("%d of %d are in use, and this credential has %d of its %d",
			s.totalCount, totalLimit, s.counts[credentialName], s.credentialLimit)
	}
	s.totalCount++
	s.counts[credentialName]++
	return nil
}

// Release returns a slot that TryAcquire has given to the credential.
func (s *Slots) Release(credentialName string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.totalCount--
	s.counts[credentialName]--
	if s.counts[credentialName] == 0 {
		delete(s.counts, credentialName)
	}
}
