package inventory

import "github.com/palomar-seats/packlog/reservation"

// With ruleWholeCancellation, a reservation has one tombstone for each show in which it has transferred a seat. It is
// hashed without its show, so that a cancellation that names none finds it.

func computeTransferMarkerID(id *reservation.ID) reservation.ID { return computeDigest(id[:]) }

// hasTransferMarker reports whether reservation id has transferred a seat of an existing show that isSelected.
func (m *Machine) hasTransferMarker(id *reservation.ID, isSelected func(showIndex uint32) bool) bool {
	if !m.lossFilter.mayContain(id) {
		return false
	}
	markerID := computeTransferMarkerID(id)
	for seed := m.getCurrentSeed(); seed != 0; seed = m.getPreviousSeed(seed) {
		for index := m.tombstones.findFirst(hashID(seed, &markerID)); index != 0; index = m.tombstones.findNext(index) {
			entry := m.tombstones.entries.get(index)
			if entry.ID == markerID && entry.Key == keyDigest && !m.isShowDeleted(entry.Show) &&
				isSelected(entry.Show) {
				return true
			}
		}
	}
	return false
}

// addTransferMarker follows the recordLoss of a transfer from reservation id.
func (m *Machine) addTransferMarker(id *reservation.ID, showIndex uint32) {
	isSameShow := func(otherIndex uint32) bool { return otherIndex == showIndex }
	if m.hasRule(ruleWholeCancellation) && !m.hasTransferMarker(id, isSameShow) {
		marker := tombstone{ID: computeTransferMarkerID(id), Bits: 1, Show: showIndex, Key: keyDigest}
		m.insertTombstone(marker, hashID(m.getCurrentSeed(), &marker.ID))
	}
}

// hasTransferredSeat reports whether the reservation of a normalized event has transferred a seat in its scope.
func (m *Machine) hasTransferredSeat(event *reservation.Event) bool {
	return m.hasTransferMarker(&event.ReservationID, func(showIndex uint32) bool {
		return event.Flags&reservation.FlagOneShow == 0 || showIndex == m.findShow(event.Show)
	})
}
