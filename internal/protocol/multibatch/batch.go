// Package multibatch encodes and decodes packs (many clients' batches in one
// message) and result packs (one reply per batch). It is the only package that
// computes offsets inside either. docs/internals/multibatch.md specifies the formats.
package multibatch

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"
)

const (
	// EventSize is the size of one event in bytes.
	EventSize = 128
	// ResultSize is the size of one result in bytes.
	ResultSize = 32
	// MaxEventCount is the largest number of events in one batch.
	MaxEventCount = 64
	// MaxInFlight bounds the window of a session: Sequence - LowestUnanswered < MaxInFlight.
	MaxInFlight = 64
	// FirstSequence is the sequence of the first request of a session.
	FirstSequence = 1
	// MaxSequence is the largest sequence of a request.
	MaxSequence = 1<<63 - 1
	// MaxChannel is the largest Batch.Channel.
	MaxChannel = 127
	// SecretSize is the size of a session secret in bytes.
	SecretSize = 16
)

// Kind selects how the executor treats a batch. The zero value is invalid.
type Kind uint8

const (
	// KindRequest carries events that are applied at most once, in sequence order, within a session.
	KindRequest Kind = iota + 1
	// KindOpenSession registers (Session 0) or resumes a session; see NewOpenSessionBatch.
	KindOpenSession
	// KindCloseSession ends a session and releases its cached replies. It has no events.
	KindCloseSession
	// KindKeyedRequest carries events that are applied at most once per key; see NewKeyedBatch.
	KindKeyedRequest
	// KindQuery carries events without a session. They are executed once per logged
	// copy, so the sender must use it only for events that modify nothing.
	KindQuery
	// KindNameActor records the name of its Batch.Actor; see NewNameBatch. Its result is zero.
	KindNameActor
)

// Batch is one client's request inside a pack.
type Batch struct {
	// Session is the session ID. The gateway sets it, never the client.
	Session uint64
	// Sequence numbers the requests of a session from FirstSequence.
	Sequence uint64
	// LowestUnanswered is the lowest sequence for which the client still expects a
	// reply. Only KindRequest uses it; the other kinds decode it as Sequence.
	LowestUnanswered uint64
	// Kind selects how the executor treats the batch.
	Kind Kind
	// Privileged reports that the gateway authenticated the sender as an administrator.
	Privileged bool
	// Channel is the channel of an unprivileged sender. Other values than 0 need wire.RulesVersion2.
	Channel uint8
	// IsKeyLookup asks a gateway to send a KindKeyedRequest with ExpiredDeadline, so that it applies and records
	// nothing. Its status is then StatusExpired unless the key is known. The field is not encoded.
	IsKeyLookup bool
	// IsScopeExempt marks events that a node has composed itself and that change no state, so a gateway does not check
	// them against the sender's scope. The field is not encoded.
	IsScopeExempt bool
	// FenceID asks a gateway to put NewFenceCheck before a write. The field is not encoded.
	FenceID FenceID
	// Actor identifies the credential of the sender, or is 0. Other values need wire.RulesVersion4.
	Actor uint32
	// Limits are those of Actor, as the gateway knows them.
	Limits ActorLimits
	// ActorName is the name that a gateway logs for Actor. The field is not encoded.
	ActorName string
	// GetRemainingTime, unless it is nil, returns for how much longer the sender waits for the reply. A gateway then
	// sets a deadline within that time. The field is not encoded.
	GetRemainingTime func() time.Duration
	// Events holds a whole number of events.
	Events []byte
}

// SecretHash is the SHA-256 of a session secret. The secret itself is never logged.
type SecretHash [sha256.Size]byte

// NewOpenSessionBatch returns the batch that registers a session (session 0,
// idempotent by secret) or resumes the given one, which also resets its idle
// time. Its reply is StatusApplied or StatusDuplicate with a result for
// ParseOpenSessionResult, StatusTableFull, or StatusUnknownSession.
func NewOpenSessionBatch(session uint64, secret [SecretSize]byte) Batch {
	hash := sha256.Sum256(secret[:])
	event := make([]byte, EventSize)
	copy(event, hash[:])
	return Batch{Session: session, Kind: KindOpenSession, Events: event}
}

// NewProvisionalSessionBatch returns a registration whose session expires within seconds unless it is resumed. Before
// wire.RulesVersion5 it is an ordinary registration.
func NewProvisionalSessionBatch(secret [SecretSize]byte) Batch {
	batch := NewOpenSessionBatch(0, secret)
	batch.Events[sha256.Size] = 1
	return batch
}

// IsProvisional reports whether a valid KindOpenSession batch is a result of NewProvisionalSessionBatch.
func (b *Batch) IsProvisional() bool { return b.Session == 0 && b.Events[sha256.Size] == 1 }

// NewKeyedBatch returns the batch for a request with an idempotency key. Session
// and Sequence hold 128 bits of the SHA-256 of scope (the caller's identity) and
// key. The events must be a pure function of the request body: a retry with
// other events gets StatusConflict.
func NewKeyedBatch(scope, key string, events []byte) Batch {
	input := binary.LittleEndian.AppendUint64(make([]byte, 0, 256), uint64(len(scope)))
	hash := sha256.Sum256(append(append(input, scope...), key...))
	sequence := binary.LittleEndian.Uint64(hash[8:])
	return Batch{
		Session:          binary.LittleEndian.Uint64(hash[:]),
		Sequence:         sequence,
		LowestUnanswered: sequence,
		Kind:             KindKeyedRequest,
		Events:           events,
	}
}

// GetEventCount returns the number of events in the batch.
func (b *Batch) GetEventCount() int { return len(b.Events) / EventSize }

// GetSecretHash returns the secret hash of a valid KindOpenSession batch.
func (b *Batch) GetSecretHash() SecretHash { return SecretHash(b.Events) }

// Validate returns an error that names the field for which the batch cannot be packed.
func (b *Batch) Validate() error {
	minEventCount, maxEventCount := 1, MaxEventCount
	switch b.Kind {
	case KindRequest:
		if b.LowestUnanswered < FirstSequence || b.Sequence > MaxSequence ||
			b.LowestUnanswered > b.Sequence || b.Sequence-b.LowestUnanswered >= MaxInFlight {
			return fmt.Errorf("sequence %d with lowest unanswered sequence %d: expected %d <= lowest <= sequence < "+
				"lowest + %d and sequence < 2^63",
				b.Sequence, b.LowestUnanswered, FirstSequence, MaxInFlight)
		}
	case KindOpenSession, KindNameActor:
		maxEventCount = 1
	case KindCloseSession:
		minEventCount, maxEventCount = 0, 0
	case KindKeyedRequest, KindQuery:
	default:
		return fmt.Errorf("unknown batch kind %d", b.Kind)
	}
	if size := len(b.Events); size%EventSize != 0 || size < minEventCount*EventSize || size > maxEventCount*EventSize {
		return fmt.Errorf("batch of kind %d has %d bytes of events: expected %d to %d events of %d bytes",
			b.Kind, size, minEventCount, maxEventCount, EventSize)
	}
	return nil
}
