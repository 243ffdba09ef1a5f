package multibatch

import (
	"encoding/binary"
	"math"
)

// MaxActorNameSize bounds the name of an actor in bytes.
const MaxActorNameSize = 64

const (
	actorLimitsSize = 12
	ownerOnlyBit    = 1 << 31
)

// ActorLimits are the limits of a credential that execution enforces. Each batch carries them, so the replicas agree
// on them whatever their registries say. A zero field restricts nothing.
type ActorLimits struct {
	// MaxEntryCount bounds the actor's sessions in KindOpenSession, and its keys in KindKeyedRequest.
	MaxEntryCount    uint32
	MaxHeldSeatCount uint32
	MaxHoldSeconds   uint32
	// IsOwnerOnly restricts the actor to the reservations that it has created.
	IsOwnerOnly bool
}

func appendActorLimits(buffer []byte, limits ActorLimits) []byte {
	lastWord := min(limits.MaxHoldSeconds, math.MaxInt32)
	if limits.IsOwnerOnly {
		lastWord |= ownerOnlyBit
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, limits.MaxEntryCount)
	buffer = binary.LittleEndian.AppendUint32(buffer, limits.MaxHeldSeatCount)
	return binary.LittleEndian.AppendUint32(buffer, lastWord)
}

func parseActorLimits(data []byte) ActorLimits {
	lastWord := binary.LittleEndian.Uint32(data[8:])
	return ActorLimits{
		MaxEntryCount: binary.LittleEndian.Uint32(data), MaxHeldSeatCount: binary.LittleEndian.Uint32(data[4:]),
		MaxHoldSeconds: lastWord &^ ownerOnlyBit, IsOwnerOnly: lastWord&ownerOnlyBit != 0,
	}
}

// NewNameBatch returns the batch that records the name of actor. Its event is the name, padded with zeros.
func NewNameBatch(actor uint32, name string) Batch {
	event := make([]byte, EventSize)
	copy(event[:MaxActorNameSize], name)
	return Batch{Kind: KindNameActor, Actor: actor, Events: event}
}

func (b *Batch) selectFormat() *format {
	switch {
	case b.Actor == 0:
		return &packFormat
	case b.Limits == ActorLimits{}:
		return &actorPackFormat
	default:
		return &limitPackFormat
	}
}
