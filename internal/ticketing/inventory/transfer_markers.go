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

// hasMovedSale reports whether a sale in the scope of a normalized event may last elsewhere: after a transfer, or after
// an exchange into another show.
func (m *Machine) hasMovedSale(event *reservation.Event) bool {
	id := &event.ReservationID
	if event.Flags&reservation.FlagOneShow != 0 {
		mayHaveLostSeat := m.containsID(deletedShowIDs, event.Show) // The deletion has removed its tombstones.
		if showIndex := m.findShow(event.Show); showIndex != 0 {
			mayHaveLostSeat = m.hasTombstone(id, showIndex)
		}
		if !mayHaveLostSeat {
			return false
		}
		for index := m.getFirstTicket(m.findReservation(id)); index != 0; index = m.getNextTicket(index) {
			if m.tickets.get(index).State == reservation.SeatSold {
				return true
			}
		}
	}
	return m.hasTransferMarker(id, func(uint32) bool { return true })
}
