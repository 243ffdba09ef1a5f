package referencemodel

import (
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// selectID returns the ID at position among those of at least firstID.
func selectID(ids []uint32, firstID, position uint32) (id uint32, exists bool) {
	ids = slices.DeleteFunc(ids, func(id uint32) bool { return id < firstID })
	if int(position) >= len(ids) {
		return 0, false
	}
	slices.Sort(ids)
	return ids[position], true
}

func (m *Model) listShow(event reservation.Event) reservation.Result {
	id, exists := selectID(slices.Collect(maps.Keys(m.shows)), event.Show, event.Value)
	switch {
	case event.Value > reservation.MaxListPosition:
		return newResult(reservation.StatusInvalidValue)
	case !exists:
		return newResult(reservation.StatusShowNotFound)
	}
	result := m.shows[id].EncodeResult()
	result.Seat = id
	return result
}

func (m *Model) listSection(event reservation.Event) reservation.Result {
	var ids []uint32
	for key := range m.sections {
		if key.show == event.Show {
			ids = append(ids, key.section)
		}
	}
	id, exists := selectID(ids, event.Section, event.Value)
	switch _, hasShow := m.shows[event.Show]; {
	case event.Value > reservation.MaxListPosition:
		return newResult(reservation.StatusInvalidValue)
	case !hasShow:
		return newResult(reservation.StatusShowNotFound)
	case !exists:
		return newResult(reservation.StatusSectionNotFound)
	}
	return reservation.Result{Status: reservation.StatusOK, Seat: id}
}
