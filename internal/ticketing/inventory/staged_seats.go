package inventory

import (
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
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

// ruleStagingPrecondition rejects an import's chain that labels and unblocks a seat which is no longer staged.
const ruleStagingPrecondition = rule(wire.RulesVersion4)

// wouldRemoveOperatorBlock reports whether ruleStagingPrecondition rejects event, which labels the slot.
func (m *Machine) wouldRemoveOperatorBlock(event *reservation.Event, slotIndex uint32) bool {
	// An importer older than version 0.4 sets no generation, and links each label to the unblocking of its seat.
	isImport := m.isImportEvent(event) || len(m.chain) == 2
	if !isImport || !m.hasRule(ruleStagingPrecondition) || !m.hasOperatorBlockWithoutLabel(slotIndex) {
		return false
	}
	return slices.ContainsFunc(m.chain, func(other reservation.Event) bool {
		return other.Operation == reservation.OperationUnblock && other.Show == event.Show &&
			other.Section == event.Section && event.Seat-other.Seat < uint32(other.Quantity)
	})
}
