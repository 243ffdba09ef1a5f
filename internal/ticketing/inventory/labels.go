package inventory

import (
	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func (m *Machine) hashLabel(scope uint32, label *reservation.Label) uint32 {
	return hashWords(m.hashSeed, xxh3.Hash(label[:]), uint64(scope))
}

// findLabel returns the index of a label, or 0.
func (m *Machine) findLabel(scope uint32, label *reservation.Label) uint32 {
	index := m.labels.findFirst(m.hashLabel(scope, label))
	for ; index != 0; index = m.labels.findNext(index) {
		if entry := m.labels.entries.get(index); entry.Scope == scope && entry.Label == *label {
			break
		}
	}
	return index
}

// ruleComposedNames finds a label or a class name by its composed form, if it does not exist as given.
const ruleComposedNames = rule(wire.RulesVersion3)

// findEventLabel is findLabel for the label of an event, with ruleComposedNames.
func (m *Machine) findEventLabel(scope uint32, event *reservation.Event) uint32 {
	label := event.GetLabel()
	index := m.findLabel(scope, &label)
	if index == 0 && m.hasRule(ruleComposedNames) && eventview.ComposeName(label[:]) {
		return m.findLabel(scope, &label)
	}
	return index
}

// bindLabel gives the event's label to a target whose label index is currentIndex. It returns the
// new label index with StatusOK.
func (m *Machine) bindLabel(event *reservation.Event, scope, target, currentIndex uint32) (uint32, reservation.Status) {
	label := event.GetLabel()
	switch {
	case label == reservation.Label{}:
		return 0, reservation.StatusInvalidLabel
	case m.labels.entries.get(currentIndex).Label == label:
		return 0, reservation.StatusRepeated
	case currentIndex != 0 || m.findLabel(scope, &label) != 0:
		return 0, reservation.StatusLabelConflict
	case !m.hasRoom(reservation.TableLabels, 1):
		return 0, m.rejectAsFull(reservation.TableLabels)
	}
	m.addReclamationShare(stepsPerNewLabel)
	index, entry := m.labels.insert(m.hashLabel(scope, &label))
	*entry = labelEntry{Label: label, Scope: scope, Target: target}
	return index, reservation.StatusOK
}

func (m *Machine) setSectionLabel(event *reservation.Event) reservation.Status {
	s, status := m.findSection(event)
	if s == nil {
		return status
	}
	index, status := m.bindLabel(event, showScope+s.Show, event.Section, s.Label)
	if status == reservation.StatusOK {
		m.sections.mutate(m.lastSection).Label = index
	}
	return status
}

func (m *Machine) setSeatLabel(event *reservation.Event) reservation.Status {
	s, status := m.findSeats(event, 1)
	if s == nil {
		return status
	}
	slotIndex := s.FirstSlot + event.Seat
	if m.wouldRemoveOperatorBlock(event, slotIndex) {
		return reservation.StatusSeatBlocked
	}
	index, status := m.bindLabel(event, m.lastSection, event.Seat, m.getSlotLabel(slotIndex))
	if !status.IsSuccess() {
		return status
	}
	if status == reservation.StatusOK {
		*m.slotLabels.mutate(slotIndex) = index
		m.markListedTicket(m.slots.get(slotIndex).Ticket)
	}
	bit := uint64(1) << (slotIndex % groupSize)
	hasGap := m.slotGroups.get(slotIndex/groupSize).GapBefore&bit != 0
	if hasGap == (event.Flags&reservation.FlagGapBefore != 0) {
		return status
	}
	m.slotGroups.mutate(slotIndex / groupSize).GapBefore ^= bit
	m.discardIndexedSection(m.lastSection)
	m.resetSearchHints(s, event.Seat, 1)
	return reservation.StatusOK
}

func (m *Machine) lookUpLabel(event *reservation.Event, result *reservation.Result) reservation.Status {
	if event.Value >= uint32(reservation.LabelPartCount) {
		return reservation.StatusInvalidValue
	}
	if m.namesImportReport(event) && m.isPrivileged {
		report := &m.importFences.get(m.findShow(event.Show)).Report
		copy(result.GetPayload()[:], report[int(event.Value)*reservation.PayloadSize:])
		return reservation.StatusOK
	}
	var index uint32
	if event.Operation == reservation.OperationLookupSectionLabel {
		s, status := m.findSection(event)
		if s == nil {
			return status
		}
		index = s.Label
	} else {
		s, status := m.findSeats(event, 1)
		if s == nil {
			return status
		}
		slotIndex := s.FirstSlot + event.Seat
		index = m.getSlotLabel(slotIndex)
		if m.isImportEvent(event) && m.hasOperatorBlockWithoutLabel(slotIndex) {
			result.State = reservation.SeatBlocked
		}
		if index != 0 && m.hasRule(ruleGapLookups) {
			result.Quantity = uint16(m.slotGroups.get(slotIndex/groupSize).GapBefore >> (slotIndex % groupSize) & 1)
		}
	}
	if index == 0 {
		return reservation.StatusLabelNotFound
	}
	copy(result.GetPayload()[:], m.labels.entries.get(index).Label[int(event.Value)*reservation.PayloadSize:])
	return reservation.StatusOK
}

func (m *Machine) resolveLabel(event *reservation.Event, result *reservation.Result) reservation.Status {
	var scope, targetEnd uint32
	if event.Operation == reservation.OperationResolveSectionLabel {
		showIndex := m.findShow(event.Show)
		if showIndex == 0 {
			return reservation.StatusShowNotFound
		}
		scope, targetEnd = showScope+showIndex, reservation.MaxSectionID+1
	} else {
		s, status := m.findSection(event)
		if s == nil {
			return status
		}
		scope, targetEnd = m.lastSection, s.Capacity
	}
	index := m.findEventLabel(scope, event)
	switch {
	case index == 0:
		return reservation.StatusLabelNotFound
	case m.labels.entries.get(index).Target >= targetEnd:
		return reservation.StatusSeatNotFound // A capacity reduction removed the seat.
	}
	result.Seat = m.labels.entries.get(index).Target
	return reservation.StatusOK
}
