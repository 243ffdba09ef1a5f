package inventory

import "github.com/palomar-seats/packlog/reservation"

// Under wire.RulesVersion1, the commands that confirm or refund a whole reservation named its seats, and so recorded no
// identity. indexVersion1Losses marks only the reservations that probably have such a command. This file adds those
// that may have one. See journal/bugs/2011-orders-of-version-0-2.md.

// legacyOrders is part of the checkpoint format.
type legacyOrders struct {
	// UpgradeDate is the calendar time, in Unix seconds, of the first prepare with ruleEndedHolds. It is 0 unless the
	// cluster may have run wire.RulesVersion1 and had deleted a show, whose reservations are unknown.
	UpgradeDate int64
}

// markLegacyOrders runs in the first prepare with ruleEndedHolds.
func (m *Machine) markLegacyOrders() {
	mayHaveVersion1Record := m.version1Markers.get(0).Count != 0
	deletionCount := m.capacity.get(0).DeletionCount
	version1DeletionCount := deletionCount - m.countRetiredShowIDs()
	for offset := range m.tombstones.header.get(0).EntryEnd {
		entry := m.tombstones.entries.get(offset + 1)
		if deletionCount == 0 && entry.isOperation() && m.getChainContext(offset+1) != 0 {
			// Only a deletion frees tombstones, so the rest are of wire.RulesVersion3 too. See preserveVersion1Sale.
			return
		}
		if isFirstLoss := entry.Key >= keyFlagFirst && entry.Key-keyFlagFirst < keyDigest; !isFirstLoss {
			continue
		}
		if m.showExtensions.get(entry.Show).Incarnation > version1DeletionCount {
			continue // The show was created after a deletion under later rules.
		}
		// A loss under wire.RulesVersion2 may have removed the last ticket of an earlier confirmation.
		m.ensureVersion1Marker(&entry.ID, 0)
		marker, _ := m.findTombstone(&entry.ID, 0, keyDigest)
		laterBits := m.getTombstoneBits(&entry.ID, entry.Show, keyLostByBothKinds)
		if marker != 0 && m.getBitsLostByBothKinds(offset+1)&^laterBits != 0 {
			m.tombstones.entries.mutate(marker).Bits |= markerHasLoss
			mayHaveVersion1Record = true
		}
	}
	if deletionCount != 0 && (mayHaveVersion1Record || version1DeletionCount != 0 || m.hasVersion1Ticket()) {
		m.legacyOrders.mutate(0).UpgradeDate = max(int64(m.now)+int64(m.calendarOffset), 1)
	}
}

// mayRepeatOrderOfDeletedShow is mayRepeatVersion1Order for a command whose show was deleted without a marker. The
// command cannot have named an existing show, or a reservation ID that was drawn since.
func (m *Machine) mayRepeatOrderOfDeletedShow(event *reservation.Event) bool {
	upgradeDate := m.legacyOrders.get(0).UpgradeDate
	date, isDated := getDate(&event.ReservationID)
	isRecent := isDated && date >= upgradeDate && date <= int64(m.now)+int64(m.calendarOffset)+maxDateLeadSeconds
	return upgradeDate != 0 && event.Flags&reservation.FlagOneShow == 0 && !isRecent
}
