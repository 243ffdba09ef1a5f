package inventory

import (
	"math/bits"
	"sync"

	"github.com/palomar-seats/packlog/reservation"
)

// A loss under wire.RulesVersion1 leaves the same tombstone as an exchange and a refund of one seat under
// wire.RulesVersion2. This file distinguishes them by the rest of the state.
// See journal/bugs/1280-first-whole-order-refused-after-the-upgrade.md.

// indexVersion1Losses runs in the first prepare with ruleVersion1Orders.
func (m *Machine) indexVersion1Losses() {
	m.version1Markers.mutate(0).HasIndexedLosses = 1
	deletionCount := m.capacity.get(0).DeletionCount
	version1DeletionCount := deletionCount - m.countRetiredShowIDs()
	hasVersion1Records := sync.OnceValue(func() bool { return version1DeletionCount != 0 || m.hasVersion1Ticket() })
	followsVersion2Tombstone := false
	for offset := range m.tombstones.header.get(0).EntryEnd {
		entry := m.tombstones.entries.get(offset + 1)
		key := entry.Key &^ keyFlagFirst
		switch isLoss := key < keyDigest && entry.Bits != 0; {
		case entry.isOperation() || isLoss && m.getBitsLostByBothKinds(offset+1) == 0:
			followsVersion2Tombstone = true
		case !isLoss || entry.Key < keyFlagFirst:
		case key >= keyLines: // Later rules record an order line as lossAny.
			m.ensureVersion1Marker(&entry.ID, markerHasLoss)
		// The show was created after a deletion under wire.RulesVersion2.
		case m.showExtensions.get(entry.Show).Incarnation > version1DeletionCount:
		// Only a deletion frees tombstones, so their indexes are in the order of creation.
		case followsVersion2Tombstone && deletionCount == 0:
		// Either version can have left these states. They keep the results of wire.RulesVersion2.
		case (followsVersion2Tombstone || m.hasOnlyVersion2Tickets(&entry.ID, entry.Show)) && !hasVersion1Records():
		default:
			m.ensureVersion1Marker(&entry.ID, markerHasLoss)
		}
	}
}

// countRetiredShowIDs returns the number of deletions with ruleSafeDeletion.
func (m *Machine) countRetiredShowIDs() (count uint32) {
	for offset := range m.idNodes.header.get(0).EntryEnd {
		if node := m.idNodes.entries.get(offset + 1); node.Key>>32 == deletedShowIDs.makeNodeKey(0, 0)>>32 {
			count += uint32(bits.OnesCount64(node.Bits))
		}
	}
	return count
}

// hasVersion1Ticket reports whether any ticket is from a hold before wire.RulesVersion2.
func (m *Machine) hasVersion1Ticket() bool {
	for offset := range m.header.get(0).TicketEnd {
		if t := m.tickets.get(offset + 1); t.State != 0 && t.Origin&(originTransfer|originHasJoins) == 0 {
			return true
		}
	}
	return false
}

// hasOnlyVersion2Tickets reports whether reservation id exists, and has only tickets that it held in the show under
// wire.RulesVersion2. After a loss of all its tickets, those rules admit no such hold.
func (m *Machine) hasOnlyVersion2Tickets(id *reservation.ID, showIndex uint32) bool {
	firstIndex := m.reservations.entries.get(m.findReservation(id)).FirstTicket
	for index := firstIndex; index != 0; index = m.tickets.get(index).Links.Next {
		if t := m.tickets.get(index); t.Origin&originHasJoins == 0 || m.sections.get(t.Section).Show != showIndex {
			return false
		}
	}
	return firstIndex != 0
}
