package inventory

import (
	"math"

	"github.com/palomar-seats/packlog/reservation"
)

// A staged seat has no label yet, and only an import has blocked it. The import that labels it puts it on sale.

// stagedLabelIndex is the element of slotLabels of a seat without a label whose last block was that of an import.
const stagedLabelIndex = math.MaxUint32

// getSlotLabel returns the index of a slot's label, or 0.
func (m *Machine) getSlotLabel(slotIndex uint32) uint32 {
	if index := *m.slotLabels.get(slotIndex); index != stagedLabelIndex {
		return index
	}
	return 0
}

func (m *Machine) hasOperatorBlockWithoutLabel(slotIndex uint32) bool {
	return *m.slotLabels.get(slotIndex) == 0 && m.slots.get(slotIndex).Expiry == expiryBlocked
}

// recordBlockOrigin precedes the blocking of a slot by event.
func (m *Machine) recordBlockOrigin(event *reservation.Event, slotIndex uint32) {
	isImport := m.isImportEvent(event)
	switch index := *m.slotLabels.get(slotIndex); {
	case isImport && index == 0 && m.slots.get(slotIndex).Expiry != expiryBlocked:
		*m.slotLabels.mutate(slotIndex) = stagedLabelIndex
	case !isImport && index == stagedLabelIndex:
		*m.slotLabels.mutate(slotIndex) = 0
	}
}
