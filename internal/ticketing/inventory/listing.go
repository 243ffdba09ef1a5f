package inventory

import "github.com/palomar-seats/packlog/reservation"

// indexIDs adds the shows and sections that earlier rules have created to their ID sets.
func (m *Machine) indexIDs() {
	m.idHeader.mutate(0).HasIndexedIDs = 1
	for showIndex := uint32(1); showIndex <= m.shows.header.get(0).EntryEnd; showIndex++ {
		if m.isShowDeleted(showIndex) {
			continue
		}
		m.insertID(showIDs, m.shows.entries.get(showIndex).ID)
		for sectionIndex := range m.iterateSections(showIndex) {
			m.insertID(getSectionIDs(showIndex), uint32(m.sections.get(sectionIndex).Key))
			m.countLargeSection(m.sections.get(sectionIndex), 1)
		}
	}
}

// indexNewID adds the ID of a new show or section to its set.
func (m *Machine) indexNewID(set idSet, id uint32) {
	if m.hasRule(ruleIDSets) {
		m.insertID(set, id)
	}
}

// executeListing executes OperationListShows or OperationListSections.
func (m *Machine) executeListing(event *reservation.Event, result *reservation.Result) reservation.Status {
	switch {
	case event.Value > reservation.MaxListPosition:
		return reservation.StatusInvalidValue
	case event.Operation == reservation.OperationListShows:
		return m.listShow(event, result)
	default:
		return m.listSection(event, result)
	}
}

func (m *Machine) listShow(event *reservation.Event, result *reservation.Result) reservation.Status {
	id, exists := m.findID(showIDs, event.Show, event.Value)
	if !exists {
		return reservation.StatusShowNotFound
	}
	*result = m.describeShow(m.findShow(id))
	result.Seat = id
	return reservation.StatusOK
}

func (m *Machine) listSection(event *reservation.Event, result *reservation.Result) reservation.Status {
	showIndex := m.findShow(event.Show)
	if showIndex == 0 {
		return reservation.StatusShowNotFound
	}
	id, exists := m.findID(getSectionIDs(showIndex), event.Section, event.Value)
	if !exists {
		return reservation.StatusSectionNotFound
	}
	result.Seat = id
	return reservation.StatusOK
}
