package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// Some rejections leave a record in Machine.endedHolds. The table of keys may report a request without a success as
// not applied, so the machine can revert those records. See journal/bugs/8301-unapplied-rejection.md.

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
	if !m.recordRejectedConfirmation(chain, index, status) {
		m.rejectChain(results, index, m.rejectAsFull(reservation.TableEndedHolds))
	}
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
