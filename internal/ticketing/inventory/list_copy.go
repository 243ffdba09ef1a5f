package inventory

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// A list is copied in steps, between which prepares execute. The machine marks each copied reservation that changes,
// and the next step copies it again. So the result equals the state at the last step. None of this is replicated.
// See journal/2022-list-snapshots-in-steps.md.

const (
	// listCopyStepBudget is the work with which a step advances the scan.
	listCopyStepBudget = 2 * scanStepBudget
	// listRecopyBudget is the further work of a step for changed reservations.
	listRecopyBudget = 4 * listCopyStepBudget
)

// ListCopy is the copy of a list. Only Close may run concurrently with another call.
type ListCopy struct {
	scan       ReservationScan
	stepBudget int
	isClosed   atomic.Bool
	// The copied expiry times are valid while these two equal those of the machine.
	calendarOffset wire.CalendarOffset
	timeGaps       timeGapList

	reservations   map[uint32][]scannedTicket // By reservation index.
	changedIndexes map[uint32]struct{}
	ticketCount    int
	buffer         scanPage
	finishTime     uint32 // Machine.now of the last step.
}

// NewListCopy returns an empty copy of the reservations that scan selects. The caller must close it.
func NewListCopy(scan ReservationScan) *ListCopy {
	return &ListCopy{scan: scan, stepBudget: listCopyStepBudget}
}

// Close ends the tracking of changes for an unfinished copy, at the next prepare.
func (c *ListCopy) Close() { c.isClosed.Store(true) }

// GetTicketCount returns the number of tickets copied so far.
func (c *ListCopy) GetTicketCount() int { return c.ticketCount }

// AdvanceListCopy does one step of a copy, between two prepares.
func (m *Machine) AdvanceListCopy(c *ListCopy, calendarOffset wire.CalendarOffset) (isFinished bool) {
	isTracked := slices.Contains(m.listCopies, c)
	if !isTracked {
		m.setListCopies(append(m.listCopies, c))
	}
	if !isTracked || c.calendarOffset != calendarOffset || c.timeGaps != *m.timeGaps.get(0) {
		c.scan.Cursor, c.ticketCount, c.buffer = 0, 0, newScanPage()
		c.calendarOffset, c.timeGaps = calendarOffset, *m.timeGaps.get(0)
		c.reservations, c.changedIndexes = map[uint32][]scannedTicket{}, map[uint32]struct{}{}
	}
	work := 0
	for index := range c.changedIndexes {
		if work >= listRecopyBudget {
			return false
		}
		c.ticketCount -= len(c.reservations[index])
		delete(c.reservations, index)
		delete(c.changedIndexes, index)
		work += workPerListedTicket + m.addToListCopy(c, index)
	}
	for work = 0; !m.isScanAtEnd(&c.scan); work += m.addToListCopy(c, c.scan.Cursor) {
		if work >= c.stepBudget {
			return false
		}
		c.scan.Cursor++
	}
	m.finishListCopy(c)
	return true
}

func (m *Machine) addToListCopy(c *ListCopy, reservationIndex uint32) (work int) {
	work = m.copyReservation(&c.scan, reservationIndex, &c.buffer, c.calendarOffset)
	if count := len(c.buffer.tickets); count > 0 {
		c.reservations[reservationIndex], c.buffer.tickets = slices.Clone(c.buffer.tickets), c.buffer.tickets[:0]
		c.ticketCount += count
	}
	return work
}

// finishListCopy reads what changes without a change of a reservation: the time, the shows and the section labels.
func (m *Machine) finishListCopy(c *ListCopy) {
	c.finishTime = m.now
	for key := range c.buffer.sectionLabels {
		if s, _ := m.findSection(&reservation.Event{Show: uint32(key >> 32), Section: uint32(key)}); s == nil {
			delete(c.buffer.sectionLabels, key)
		} else {
			c.buffer.sectionLabels[key] = m.labels.entries.get(s.Label).Label.String()
		}
	}
	c.Close()
	m.removeClosedListCopies()
}

// ListPage is one page of a finished ListCopy. It does not refer to the state.
type ListPage struct {
	reservations  [][]scannedTicket
	sectionLabels map[uint64]string
}

// FormatReservations returns the reservations of the page, as a slice that is not nil.
func (p ListPage) FormatReservations() []reservation.ListedReservation {
	return scanPage{slices.Concat(p.reservations...), p.sectionLabels}.formatReservations()
}

// BuildPages returns the pages of a finished copy, and at least one. It reads no state.
func (c *ListCopy) BuildPages() (pages []ListPage) {
	isGone := func(t scannedTicket) bool {
		_, hasSection := c.buffer.sectionLabels[t.sectionKey]
		return !hasSection || t.loggedExpiry <= c.finishTime
	}
	page, ticketCount := ListPage{sectionLabels: c.buffer.sectionLabels}, 0
	for _, index := range slices.Sorted(maps.Keys(c.reservations)) {
		tickets := slices.DeleteFunc(c.reservations[index], isGone)
		if len(tickets) == 0 {
			continue
		}
		if len(page.reservations) == c.scan.Limit || ticketCount+len(tickets) > MaxPageTicketCount {
			pages = append(pages, page)
			page.reservations, ticketCount = nil, 0
		}
		page.reservations, ticketCount = append(page.reservations, tickets), ticketCount+len(tickets)
	}
	return append(pages, page)
}

// markListedTicket tells the unfinished copies that a ticket of its current reservation changes.
func (m *Machine) markListedTicket(ticketIndex uint32) {
	for _, c := range m.listCopies {
		t := m.tickets.get(ticketIndex)
		if t.Reservation <= c.scan.Cursor && m.isReservationSelected(&c.scan, t.Reservation) &&
			(c.scan.Show == nil || uint32(m.sections.get(t.Section).Key>>32) == *c.scan.Show) {
			c.changedIndexes[t.Reservation] = struct{}{}
		}
	}
}

func (m *Machine) removeClosedListCopies() {
	m.setListCopies(slices.DeleteFunc(m.listCopies, func(c *ListCopy) bool { return c.isClosed.Load() }))
}

// setListCopies also starts or stops the recording of changes, which calls markListedTicket.
func (m *Machine) setListCopies(copies []*ListCopy) {
	m.listCopies, m.isRecording = copies, m.isRecordingRequested || len(copies) > 0
}
