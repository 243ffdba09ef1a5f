package inventory

import (
	"math"

	"github.com/palomar-seats/packlog/reservation"
)

// With ruleChainIdentities, a linked chain is one request: its operation IDs are looked up before any of its events
// runs, and it is a redelivery only if all of it has applied before. An unlinked event is a chain of one.

// checkChainIdentities returns StatusOK if no operation ID of the chain is used. Otherwise it returns the index of the
// first event with a used one, and that event's status. It sets m.chainContext.
func (m *Machine) checkChainIdentities(events []reservation.Event) (usedIndex int, status reservation.Status) {
	isIdentified := false
	for index := range events {
		isIdentified = isIdentified || hasOperationID(&events[index])
	}
	if !m.hasRule(ruleChainIdentities) || !isIdentified {
		return 0, reservation.StatusOK
	}
	m.chainContext = hashChainContext(events)
	usedIndex, status = len(events), reservation.StatusAlreadyApplied
	for index := range events {
		if !hasOperationID(&events[index]) {
			continue
		}
		event := normalizeOrderEvent(&events[index])
		eventStatus := m.checkOperationUnused(&event)
		if m.checkEncoding(&event) != reservation.StatusOK ||
			eventStatus == reservation.StatusOperationIDConflict && m.namesOtherChannel(&event) {
			status = reservation.StatusOperationIDConflict
			break // executeEvent rejects this event, so no later one can run.
		}
		if eventStatus != reservation.StatusOK {
			usedIndex = min(usedIndex, index)
		}
		if eventStatus != reservation.StatusAlreadyApplied {
			status = reservation.StatusOperationIDConflict
		}
	}
	if usedIndex == len(events) {
		return 0, reservation.StatusOK
	}
	if status == reservation.StatusAlreadyApplied && m.chainContext.isUnrecorded && !m.mayHaveAppliedChain(events) {
		status = reservation.StatusOperationIDConflict
	}
	return usedIndex, status
}

// The elements of tombstoneKinds.UnusedBits of an operation tombstone. Both are 0 in one of wire.RulesVersion2.
const (
	chainContextWord = iota // chainContext.getStoredHash.
	eventHashWord           // hashWrite of the event, with the reservation's channel in the bits of channelMask.
)

const channelMask = math.MaxUint8

// saveFullIdentity completes the new operation tombstone of an event whose reservation belongs to channel.
func (m *Machine) saveFullIdentity(tombstoneIndex uint32, event *reservation.Event, channel uint8) {
	if !m.hasRule(ruleChainIdentities) {
		return
	}
	words := &m.tombstoneKinds.mutate(tombstoneIndex).UnusedBits
	words[chainContextWord] = m.chainContext.getStoredHash(m.hasRule(ruleEndedHolds))
	if !event.OperationID.IsZero() {
		words[eventHashWord] = m.getDigests(event).completeHashes(event).writeHash&^channelMask | uint64(channel)
	}
}

// getChainContext returns 0 only for an operation tombstone of wire.RulesVersion2.
func (m *Machine) getChainContext(tombstoneIndex uint32) uint64 {
	return m.tombstoneKinds.get(tombstoneIndex).UnusedBits[chainContextWord]
}

// matchesFullIdentity reports whether the event, the sender's channel and the current chain's writes without an
// operation ID may be those of an operation tombstone.
func (m *Machine) matchesFullIdentity(tombstoneIndex uint32, event *reservation.Event) bool {
	savedContext := m.getChainContext(tombstoneIndex)
	if savedContext == 0 {
		m.chainContext.isUnrecorded = true
		return true
	}
	savedHash := m.tombstoneKinds.get(tombstoneIndex).UnusedBits[eventHashWord]
	writeHash := m.getDigests(event).completeHashes(event).writeHash
	omitsContext := m.chainContext.hash == 0 && !m.hasRule(ruleWholeChains)
	return (omitsContext || m.chainContext.matchesStoredHash(savedContext)) &&
		(m.isPrivileged || uint8(savedHash) == m.channel) && (savedHash^writeHash)&^channelMask == 0
}
