package multibatch

import "slices"

// FenceID identifies a fencing token of one credential. Zero means none. A keyed request with the ID's key is the
// fence: while the cluster remembers that key, it executes no write that has the ID.
type FenceID uint64

// ComputeFenceID returns the ID of the token of the credential with the name scope.
func ComputeFenceID(scope, token string) FenceID {
	return FenceID(NewKeyedBatch(scope, token, nil).Session | 1)
}

// NewFenceBatch returns the fence of id. From wire.RulesVersion5 it is recorded whatever its deadline, and its events
// only select the class of its key. Earlier rules execute them, unless the batch has IsKeyLookup.
func NewFenceBatch(id FenceID, events []byte) Batch {
	return Batch{
		Kind: KindKeyedRequest, Session: uint64(id), Sequence: uint64(id), LowestUnanswered: uint64(id), Events: events,
	}
}

// IsFence reports whether the batch has the key of NewFenceBatch.
func (b *Batch) IsFence() bool { return b.Kind == KindKeyedRequest && b.Session == b.Sequence }

// NewFenceCheck returns the batch that directly precedes a write with id in its pack. Before wire.RulesVersion5 it
// has no effect, because no session has ID 0.
func NewFenceCheck(id FenceID) Batch { return Batch{Kind: KindCloseSession, Sequence: uint64(id)} }

// GetCheckedFenceID returns the argument of NewFenceCheck, or 0 for any other batch.
func (b *Batch) GetCheckedFenceID() FenceID {
	if b.Kind != KindCloseSession || b.Session != 0 {
		return 0
	}
	return FenceID(b.Sequence)
}

// AreResultsFenced takes the results of a write with a FenceID. The state machine must never give a zero result.
func AreResultsFenced(results []byte) bool {
	return !slices.ContainsFunc(results, func(value byte) bool { return value != 0 })
}
