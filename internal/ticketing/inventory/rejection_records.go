package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// Some rejections leave a record in Machine.endedHolds. The table of keys may report a request without a success as
// not applied, so the machine can revert those records. See journal/8301-unapplied-rejection.md.

// previousRecord is the value of a record before a rejection changed it.
type previousRecord struct {
	owner recordOwner
	key   uint64
	value uint32
}

// recordRejection records the event that has broken chain, if any, or else replaces its status.
func (m *Machine) recordRejection(chain []reservation.Event, results []reservation.Result) {
	if results[0].Status.IsSuccess() {
		return
	}
	index := slices.IndexFunc(results, func(result reservation.Result) bool {
		return result.Status != reservation.StatusLinkedEventFailed
	})
	status := results[index].Status
	if !m.recordRejectedConfirmation(chain, index, status) || !m.recordEarlyRelease(chain, index, status) {
		m.rejectChain(results, index, m.rejectAsFull(reservation.TableEndedHolds))
	}
}

// recordUnlinkedRejection is recordRejection for an unlinked event without an operation ID.
func (m *Machine) recordUnlinkedRejection(event *reservation.Event, result *reservation.Result) {
	if event.Operation == reservation.OperationRelease && result.Status != reservation.StatusOK {
		results := []reservation.Result{*result}
		m.recordRejection([]reservation.Event{*event}, results)
		*result = results[0]
	}
}

// recordEarlyRelease ends the holds of the seats of chain[index] if that is a release that may have overtaken them: its
// reservation has none of them. It returns false if the record has no room. See journal/8302-early-release.md.
func (m *Machine) recordEarlyRelease(chain []reservation.Event, index int, status reservation.Status) bool {
	release := &chain[index]
	if release.Operation != reservation.OperationRelease || !m.hasRule(ruleEarlyReleases) ||
		status != reservation.StatusReservationNotFound && status != reservation.StatusNotOwner ||
		containsHold(chain, &release.ReservationID) {
		return true
	}
	id, sectionKey := &release.ReservationID, makeKey(release.Show, release.Section)
	owner, reservationIndex := m.findRecordOwner(id), m.findRefreshedReservation(id)
	for next := m.getFirstTicket(reservationIndex); next != 0; next = m.getNextTicket(next) {
		if t := m.tickets.get(next); m.getSectionKey(t) == sectionKey &&
			t.Seat-release.Seat < uint32(release.Quantity) {
			return true
		}
	}
	switch {
	case reservationIndex == 0 && m.mayBeForgotten(id),
		reservationIndex != 0 && m.namesOtherCustomer(release, reservationIndex),
		m.findEndedSeats(&owner, release) == 1<<release.Quantity-1:
		return true
	case !m.hasRecordRoom(&owner, useLimit):
		return false
	}
	owner.forEachSeatRecord(sectionKey, release.Seat, uint32(release.Quantity), func(key uint64, seatBits uint32) {
		m.addRejectionBits(&owner, key, seatBits)
	})
	return true
}

// addRejectionBits is addRecordBits for a rejected event.
func (m *Machine) addRejectionBits(owner *recordOwner, key uint64, addedBits uint32) {
	m.previousRecords = append(m.previousRecords, previousRecord{*owner, key, m.endedHolds.getValue(owner, key, m.now)})
	m.addRecordBits(owner, key, addedBits)
}

// RevertRejections follows a request without a success that is reported as not applied. A record that it has added
// keeps its space, with the value of an absent one.
func (m *Machine) RevertRejections() {
	for _, previous := range slices.Backward(m.previousRecords) {
		m.setRecord(&previous.owner, previous.key, previous.value, m.now)
	}
}
