package inventory

import "github.com/palomar-seats/packlog/internal/statestore"

// AppendTableUsages appends the use and the limit of each table that can cause StatusStateFull.
func (m *Machine) AppendTableUsages(usages []statestore.TableUsage) []statestore.TableUsage {
	header, limits := m.header.get(0), &m.limits
	add := func(name string, used, limit int) {
		usages = append(usages, statestore.TableUsage{Name: name, Used: uint64(used), Limit: uint64(limit)})
	}
	add("shows", m.shows.getEntryCount(), limits.MaxSectionCount)
	add("sections", int(header.SectionCount), limits.MaxSectionCount)
	add("seat_slots", int(header.SlotEnd), len(m.slots.elements))
	add("tickets", int(header.TicketCount-header.ExpiredCount), limits.MaxTicketCount)
	add("tombstones", m.tombstones.getEntryCount(), limits.MaxTicketCount)
	add("labels", m.labels.getEntryCount(), limits.MaxSeatCount+limits.MaxSectionCount)
	return usages
}
