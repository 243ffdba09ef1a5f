package inventory

import (
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// readLabel is ReadLookup for the operations on labels. It also finds those of removed seats and of deleted shows,
// and sets Result.HasGapBefore under all rules.
func (m *Machine) readLabel(event *reservation.Event, result *reservation.Result) reservation.Status {
	operation := event.Operation
	isByLabel := operation == reservation.OperationResolveSectionLabel ||
		operation == reservation.OperationResolveSeatLabel
	if !isByLabel && event.Value >= uint32(reservation.LabelPartCount) {
		return reservation.StatusInvalidValue
	}
	key := labelBinding{Label: event.GetLabel(), Show: event.Show, Section: event.Section}
	if operation == reservation.OperationLookupSeatLabel || operation == reservation.OperationResolveSeatLabel {
		key.Seat, key.IsSeat = event.Seat, 1
	}
	key = key.selectKey(isByLabel)
	binding := m.findBinding(key, isByLabel)
	if binding == (labelBinding{}) && m.hasRule(ruleComposedNames) && eventview.ComposeName(key.Label[:]) {
		binding = m.findBinding(key, isByLabel)
	}
	switch {
	case binding == labelBinding{} && m.findShow(event.Show) == 0:
		return reservation.StatusShowNotFound
	case binding == labelBinding{}:
		return reservation.StatusLabelNotFound
	case operation == reservation.OperationResolveSectionLabel:
		result.Seat = binding.Section
	case operation == reservation.OperationResolveSeatLabel:
		result.Seat = binding.Seat
	default:
		copy(result.GetPayload()[:], binding.Label[int(event.Value)*reservation.PayloadSize:])
	}
	if operation == reservation.OperationLookupSeatLabel {
		m.readGap(event, result)
	}
	return reservation.StatusOK
}

func (m *Machine) readGap(event *reservation.Event, result *reservation.Result) {
	if s, _ := m.findSeats(event, 1); s != nil {
		slotIndex := s.FirstSlot + event.Seat
		result.Quantity = uint16(m.slotGroups.get(slotIndex/groupSize).GapBefore >> (slotIndex % groupSize) & 1)
	}
}

// findBinding is findDeletedLabel for the labels that are not yet freed too.
func (m *Machine) findBinding(key labelBinding, isByLabel bool) labelBinding {
	showIndex := m.findUnreclaimedShow(key.Show)
	sectionIndex := m.findSectionIndex(showIndex, key.Section)
	var index uint32
	switch s := m.sections.get(sectionIndex); {
	case isByLabel && key.IsSeat != 0:
		index = m.findLabel(sectionIndex, &key.Label)
	case isByLabel:
		index = m.findLabel(showScope+showIndex, &key.Label)
	case key.IsSeat == 0:
		index = s.Label
	case key.Seat < s.SlotCount:
		index = m.getSlotLabel(s.FirstSlot + key.Seat)
	}
	if index == 0 {
		return m.findDeletedLabel(key, isByLabel)
	}
	entry := m.labels.entries.get(index)
	key.Label = entry.Label
	if key.IsSeat != 0 {
		key.Seat = entry.Target
	} else {
		key.Section = entry.Target
	}
	return key
}

// findUnreclaimedShow is findShow for a deleted show whose records are not yet freed too.
func (m *Machine) findUnreclaimedShow(id uint32) uint32 {
	if !m.containsID(deletedShowIDs, id) {
		return m.findShow(id)
	}
	pass := &m.capacity.get(0).Reclamation
	for _, index := range [...]uint32{pass.CurrentShow, pass.WaitingShow, m.labelPins.get(0).DeferredShow} {
		for ; index != 0; index = m.showExtensions.get(index).NextDeleted {
			if m.shows.entries.get(index).ID == id {
				return index
			}
		}
	}
	return 0
}
