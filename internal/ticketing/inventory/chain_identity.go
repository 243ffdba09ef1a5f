package inventory

import (
	"encoding/binary"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// With ruleChainIdentities, a linked chain is one request: its operation IDs are looked up before any of its events
// runs, and it is a redelivery only if all of it has applied before.

// checkChainIdentities returns StatusOK if no operation ID of the chain is used. Otherwise it returns the index of the
// first event with a used one, and that event's status. It sets m.chainContextHash.
func (m *Machine) checkChainIdentities(events []reservation.Event) (usedIndex int, status reservation.Status) {
	isIdentified := func(event reservation.Event) bool { return hasOperationID(&event) }
	if !m.hasRule(ruleChainIdentities) || !slices.ContainsFunc(events, isIdentified) {
		return 0, reservation.StatusOK
	}
	m.chainContextHash = hashChainContext(events)
	usedIndex, status = len(events), reservation.StatusAlreadyApplied
	for index := range events {
		if !hasOperationID(&events[index]) {
			continue
		}
		event := normalizeOrderEvent(&events[index])
		if m.checkEncoding(&event) != reservation.StatusOK || m.namesOtherChannel(&event) {
			status = reservation.StatusOperationIDConflict
			break // No later event can run.
		}
		eventStatus := m.checkOperationUnused(&event)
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
	return usedIndex, status
}

// hashChainContext returns a hash of the chain's writes that have no operation ID, in any order, or 0 if there is
// none. It omits the timeouts of holds, which a caller may compute again for each delivery.
func hashChainContext(events []reservation.Event) (hash uint64) {
	for index := range events {
		if event := normalizeOrderEvent(&events[index]); !hasOperationID(&event) && !event.Operation.IsReadOnly() {
			data := binary.LittleEndian.AppendUint64(make([]byte, 0, 80), hashArguments(&event))
			if takesSeats(&event) {
				data = append(append(data, event.CustomerID[:]...), event.UserData[:]...)
			} else if event.Operation.IsPrivileged() {
				data = append(binary.LittleEndian.AppendUint32(data, event.Value), event.UserData[:]...)
			}
			digest := computeDigest(append(append(data, event.ReservationID[:]...), byte(event.Operation)))
			hash += binary.LittleEndian.Uint64(digest[:])
		}
	}
	return hash
}

// saveChainContext completes a new operation tombstone.
func (m *Machine) saveChainContext(tombstoneIndex uint32) {
	if m.hasRule(ruleChainIdentities) {
		m.tombstoneKinds.mutate(tombstoneIndex).UnusedBits[0] = m.chainContextHash | 1
	}
}

// getChainContext returns what saveChainContext has stored, or 0 for a tombstone of wire.RulesVersion2.
func (m *Machine) getChainContext(tombstoneIndex uint32) uint64 {
	return m.tombstoneKinds.get(tombstoneIndex).UnusedBits[0]
}

// matchesChainContext reports whether the current chain's writes without an operation ID, if it has any, may be those
// that applied with the event of an operation tombstone.
func (m *Machine) matchesChainContext(tombstoneIndex uint32) bool {
	savedHash := m.getChainContext(tombstoneIndex)
	return m.chainContextHash == 0 || savedHash == 0 || savedHash == m.chainContextHash|1
}
