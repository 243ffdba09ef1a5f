package inventory

import (
	"cmp"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/statestore"
)

// An actor is the credential of a request. See journal/2262-actors.md.

const ruleActors = rule(wire.RulesVersion4)

const (
	firstActorArrayID = 340
	// maxActorCount bounds the credentials of a cluster's whole history. Further ones share actor index 0.
	maxActorCount = 1 << 20
	// smallActorCount replaces it without Limits.SeatCountCeiling.
	smallActorCount = 1 << 8
)

// actorEntry is never removed. The hash of its node is the multibatch.Batch.Actor.
type actorEntry struct {
	// HeldSeatCount counts the elements of ticketHolders that name the actor.
	HeldSeatCount uint32
	// ReserveUse is valid if ReserveEpoch is current. See ended_hold_reserve.go.
	ReserveUse, ReserveEpoch uint32
	Name                     [multibatch.MaxActorNameSize]byte
}

type actorHeader struct {
	HeldSeatCount uint32 // Of all actors.
	ReserveEpoch  uint32 // It is odd while the table of ended holds is at its limit.
}

// actorState is zero until the first prepare with ruleActors.
type actorState struct {
	actorHeader table[actorHeader]
	actors      hashTable[actorEntry]
	// reservationActors has the actor index of the creator, by reservation index.
	reservationActors table[uint32]
	// ticketHolders has, by ticket index, 1 + the index of the actor that holds the ticket. See countsHeldSeats.
	ticketHolders table[uint32]
	// countingActors has, by actor index, the other actor of the same name that counts its held seats, or 0.
	countingActors table[uint32]
	// lastActorsByName has the highest actor index of each name. It is derived from actors; see publishActorName.
	lastActorsByName map[[multibatch.MaxActorNameSize]byte]uint32

	// The sender of the current request.
	actorIndex  uint32
	actorLimits multibatch.ActorLimits
}

func newActorState(store *statestore.Store, undo *undoLog, s *state, limits *Limits) actorState {
	factory, actorCount := &tableFactory{store: store, undo: undo, lastID: firstActorArrayID - 1}, maxActorCount
	if limits.SeatCountCeiling == 0 {
		actorCount = smallActorCount
	}
	return actorState{
		actorHeader:       newTable[actorHeader](factory, 1),
		actors:            newHashTable[actorEntry](factory, actorCount),
		reservationActors: newTable[uint32](factory, len(s.reservationChannels.elements)),
		ticketHolders:     newTable[uint32](factory, len(s.tickets.elements)),
		countingActors:    newTable[uint32](factory, actorCount+1),
		lastActorsByName:  map[[multibatch.MaxActorNameSize]byte]uint32{},
	}
}

// SetActor precedes each batch.
func (m *Machine) SetActor(actor uint32, limits *multibatch.ActorLimits) {
	m.actorIndex, m.actorLimits = 0, *limits
	if actor == 0 {
		return
	}
	m.actorIndex = m.actors.findFirst(actor)
	if m.actorIndex == 0 && m.actors.getEntryCount()+1 < len(m.actors.entries.elements) {
		m.actorIndex, _ = m.actors.insert(actor)
	}
}

// SetActorName names the actor of the last SetActor. Another name is another credential, since the registry of a
// restored cluster may reuse an ID. The earlier one keeps its changes and reservations, under hash 0.
func (m *Machine) SetActorName(name *[multibatch.MaxActorNameSize]byte) {
	if earlierName := &m.actors.entries.get(m.actorIndex).Name; earlierName[0] != 0 && *earlierName != *name {
		actor := m.actors.nodes.get(m.actorIndex).Hash
		m.actors.changeHash(m.actorIndex, 0)
		m.SetActor(actor, &m.actorLimits)
	}
	if m.actorIndex != 0 && m.actors.entries.get(m.actorIndex).Name != *name {
		m.actors.entries.mutate(m.actorIndex).Name = *name
		if otherIndex := m.lastActorsByName[*name]; otherIndex != 0 && m.hasRule(ruleHeldSeatsByName) {
			*m.countingActors.mutate(m.actorIndex) = m.getCountingActor(otherIndex) // See isCurrentActor.
		}
		m.publishActorName(m.actorIndex)
	}
}

func (m *Machine) getCountingActor(actorIndex uint32) uint32 {
	return cmp.Or(*m.countingActors.get(actorIndex), actorIndex)
}

// isCurrentActor compares the names too, since a credential may have another ID after a restore or with a new token.
func (m *Machine) isCurrentActor(actorIndex uint32) bool {
	if actorIndex == m.actorIndex {
		return actorIndex != 0
	}
	name := &m.actors.entries.get(actorIndex).Name
	return name[0] != 0 && *name == m.actors.entries.get(m.actorIndex).Name
}

// getHoldLimit returns the longest hold in seconds that the current actor may have in a show.
func (m *Machine) getHoldLimit(s *show) uint32 {
	return getEarlier(s.HoldLimitSeconds, m.actorLimits.MaxHoldSeconds)
}

func (m *Machine) fitsHeldSeatLimit(quantity uint32) bool {
	limit := m.actorLimits.MaxHeldSeatCount
	return limit == 0 || m.actors.entries.get(m.getCountingActor(m.actorIndex)).HeldSeatCount+quantity <= limit
}

func (m *Machine) countsHeldSeats() bool {
	return m.actorLimits.MaxHeldSeatCount != 0 || m.actorIndex != 0 && m.hasRule(ruleHeldSeatsByName)
}

// countHeldSeats charges new tickets to the current actor.
func (m *Machine) countHeldSeats(ticketIndexes []uint32) {
	m.actorHeader.mutate(0).HeldSeatCount += uint32(len(ticketIndexes))
	actorIndex := m.getCountingActor(m.actorIndex)
	m.actors.entries.mutate(actorIndex).HeldSeatCount += uint32(len(ticketIndexes))
	for _, index := range ticketIndexes {
		*m.ticketHolders.mutate(index) = actorIndex + 1
	}
}

// uncountHeldSeat follows the end of a ticket's hold.
func (m *Machine) uncountHeldSeat(ticketIndex uint32) {
	if m.actorHeader.elements[0].HeldSeatCount != 0 {
		m.clearTicketHolder(ticketIndex)
	}
}

func (m *Machine) clearTicketHolder(ticketIndex uint32) {
	if holder := *m.ticketHolders.get(ticketIndex); holder != 0 {
		m.actorHeader.mutate(0).HeldSeatCount--
		m.actors.entries.mutate(holder-1).HeldSeatCount--
		*m.ticketHolders.mutate(ticketIndex) = 0
	}
}
