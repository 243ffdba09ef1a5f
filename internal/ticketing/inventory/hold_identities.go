package inventory

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// An identity is the hash of a release, an extension or an attempt of a hold that has applied. That of a plain release
// lasts for the retention time. The others must outlast a hold that later extensions can prolong. So they are keyed by
// the reservation's generation: one record, which each of these events renews, and with which they all expire.

func hashEvent(seed uint64, event reservation.Event) uint64 {
	return xxh3.HashSeed(eventview.ViewEventBytes([]reservation.Event{event}), seed)
}

// hashAttempt omits the section of an exclusive order line, so that one attempt covers a search in several sections.
func hashAttempt(owner *recordOwner, hold *reservation.Event) uint64 {
	attempt := reservation.Event{Operation: hold.Operation, Show: hold.Show, Seat: hold.Seat, Value: hold.GetAttempt()}
	if hold.Operation == reservation.OperationHold {
		attempt.Section, attempt.Quantity = hold.Section, hold.Quantity
	} else if attempt.Flags = hold.Flags & reservation.FlagExclusiveLine; attempt.Flags == 0 {
		attempt.Section = hold.Section
	}
	return hashEvent(owner.keySeed, attempt)
}

func hashOperationID(owner *recordOwner, event *reservation.Event) uint64 {
	return xxh3.HashSeed(event.OperationID[:], owner.keySeed+uint64(event.Operation.GetSeatOperation()))
}

// hashWideOperationID is the identity that says, with ruleWideUpdateHash, only that the operation ID is used.
func hashWideOperationID(owner *recordOwner, event *reservation.Event) uint64 {
	return ^hashOperationID(owner, event)
}

// getGeneration returns the current generation, or 0.
func (m *Machine) getGeneration(owner *recordOwner) uint32 {
	return m.endedHolds.getValue(owner, owner.makeKey(recordGeneration, 0, 0), m.now)
}

// renewGeneration returns a generation that lasts for at least the retention time from the Unix second holdEnd.
func (m *Machine) renewGeneration(owner *recordOwner, holdEnd uint32) uint32 {
	generation := m.getGeneration(owner)
	if generation == 0 {
		generation = m.now + 1
	}
	m.setRecord(owner, owner.makeKey(recordGeneration, 0, 0), generation, holdEnd)
	m.setRecord(owner, spillMarkerKey, 0, holdEnd)
	return generation
}

// findIdentity returns the value that addIdentity has stored, or 0.
func (m *Machine) findIdentity(owner *recordOwner, identity uint64) uint32 {
	value := m.endedHolds.getValue(owner, owner.makeKey(recordIdentity, identity, 0), m.now)
	if generation := m.getGeneration(owner); value == 0 && generation != 0 {
		return m.endedHolds.getValue(owner, owner.makeKey(recordIdentity, identity, generation), m.now)
	}
	return value
}

// addIdentity stores a value other than 0. generation is 0, or the result of renewGeneration for holdEnd.
func (m *Machine) addIdentity(owner *recordOwner, identity uint64, value, generation, holdEnd uint32) {
	if key := owner.makeKey(recordIdentity, identity, generation); generation == 0 {
		m.setRecord(owner, key, value, holdEnd)
	} else {
		m.endedHolds.setDependentRecord(owner, key, value, holdEnd+m.endedHolds.retentionSeconds, m.now)
	}
}

// The values of the identity of a release or an extension without an operation ID.
const (
	valueOfAnyAttempt = 1 // Before ruleReleaseAttempts.
	valueOfOneAttempt = 2
)

// hashUpdate returns the identity of a release or an extension without an operation ID.
func (m *Machine) hashUpdate(owner *recordOwner, event *reservation.Event, attempt uint32) uint64 {
	arguments := clearIgnoredFields(event)
	if event.Operation == reservation.OperationReleaseReservation && m.hasRule(ruleReleaseAttempts) {
		arguments.Value = attempt
	}
	return hashEvent(owner.keySeed, arguments)
}

// hasEqualUpdate reports whether a release or an extension without an operation ID has applied with these arguments.
func (m *Machine) hasEqualUpdate(owner *recordOwner, event *reservation.Event) bool {
	return m.findIdentity(owner, m.hashUpdate(owner, event, event.GetAttempt())) != 0 ||
		event.GetAttempt() != 0 && m.findIdentity(owner, m.hashUpdate(owner, event, 0)) == valueOfAnyAttempt
}

// makeIdentityValue combines the hash of an event's arguments and chain with the channel of its reservation.
func makeIdentityValue(argumentHash uint64, channel uint8) uint32 {
	return max(uint32(argumentHash), math.MaxUint8+1) ^ uint32(channel)
}

// recordUpdateIdentity records a release or an extension under its arguments, and its operation ID as used. Before
// ruleWideUpdateHash, the first event of a chain with that ID is stored only under the ID.
func (m *Machine) recordUpdateIdentity(
	owner *recordOwner, event *reservation.Event, holdEnd uint32, outlastsHold bool,
) {
	var generation uint32
	if outlastsHold {
		generation = m.renewGeneration(owner, holdEnd)
	}
	if event.OperationID.IsZero() {
		value := uint32(valueOfAnyAttempt)
		if m.hasRule(ruleReleaseAttempts) {
			value = valueOfOneAttempt
		}
		m.addIdentity(owner, m.hashUpdate(owner, event, event.GetAttempt()), value, generation, holdEnd)
		return
	}
	argumentHash := hashEvent(owner.keySeed^m.chainContext.getStoredHash(true), clearIgnoredFields(event))
	identity := hashOperationID(owner, event)
	if m.hasRule(ruleWideUpdateHash) {
		m.addIdentity(owner, hashWideOperationID(owner, event), 1, generation, holdEnd)
		identity = argumentHash
	} else if m.chain != nil && m.findIdentity(owner, identity) != 0 {
		identity = argumentHash
	}
	m.addIdentity(owner, identity, makeIdentityValue(argumentHash, m.findEventChannel(event)), generation, holdEnd)
}

// compareWithIdentities is compareWithTombstones for the operation ID of a release or an extension.
func (m *Machine) compareWithIdentities(event *reservation.Event) reservation.Status {
	owner := m.findRecordOwner(&event.ReservationID)
	if !m.endedHolds.mayHaveRecords(&owner) {
		return reservation.StatusOK
	}
	firstValue := m.findIdentity(&owner, hashOperationID(&owner, event))
	if firstValue == 0 && (!m.hasRule(ruleWideUpdateHash) ||
		m.findIdentity(&owner, hashWideOperationID(&owner, event)) == 0) {
		return reservation.StatusOK
	}
	for _, contextHash := range m.chainContext.listStoredHashes(true) {
		argumentHash := hashEvent(owner.keySeed^contextHash, clearIgnoredFields(event))
		for _, value := range [...]uint32{firstValue, m.findIdentity(&owner, argumentHash)} {
			difference := value ^ makeIdentityValue(argumentHash, m.channel)
			if difference == 0 || m.isPrivileged && difference <= math.MaxUint8 {
				return reservation.StatusAlreadyApplied
			}
		}
	}
	return reservation.StatusOperationIDConflict
}

// needsTombstone reports whether the operation ID of the event must outlast its holds. That of a release or an
// extension must if it may be the only identity of a chain with a more lasting effect.
func (m *Machine) needsTombstone(event *reservation.Event) bool {
	return !m.hasRule(ruleEndedHolds) || !isHoldUpdate(event.Operation) ||
		slices.ContainsFunc(m.chain, func(other reservation.Event) bool {
			return !other.Operation.IsReadOnly() && !other.Operation.IsHold() && !isHoldUpdate(other.Operation)
		})
}
