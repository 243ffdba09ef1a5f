package inventory

import (
	"encoding/hex"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// The costs of a scan, in the work units of work.go.
const (
	scanStepBudget            = requestScanBudget // A step is a whole page of a list.
	workPerScannedReservation = 4
	workPerScannedTicket      = 32
	workPerListedTicket       = 400
)

// MaxPageTicketCount bounds the tickets of a snapshot's page.
const MaxPageTicketCount = scanStepBudget / workPerListedTicket

// ReservationScan selects reservations. The sales path maintains no index for it, so it reads the whole
// table, in steps. A reservation keeps its index, which is the same on every replica.
type ReservationScan struct {
	// Show, if not nil, selects the tickets of one show, and CustomerID, if not zero, those of one customer.
	Show       *uint32        `json:"show,omitempty"`
	CustomerID reservation.ID `json:"customer_id,omitzero"`
	// Channel, if not nil, selects the reservations of one sales channel.
	Channel *uint8 `json:"channel,omitempty"`
	// Cursor is the last index that the scan has visited.
	Cursor uint32 `json:"cursor"`
	// Limit is the number of reservations that the scan may still return.
	Limit int `json:"limit"`
}

// HasExecuted reports whether the state includes the request whose results have this Sequence.
func (m *Machine) HasExecuted(sequence uint32) bool {
	return int32(uint32(m.header.get(0).EventCount)-sequence) > 0
}

// AdvanceScan does one step of a scan and updates its Cursor and Limit.
func (m *Machine) AdvanceScan(
	scan *ReservationScan, calendarOffset wire.CalendarOffset,
) (found []reservation.ListedReservation, isAtEnd bool) {
	page := newScanPage()
	for work := 0; work < scanStepBudget && scan.Limit > 0 && !m.isScanAtEnd(scan); {
		previousCount := len(page.tickets)
		scan.Cursor++
		work += m.copyReservation(scan, scan.Cursor, &page, calendarOffset)
		if len(page.tickets) > previousCount {
			scan.Limit--
		}
	}
	return page.formatReservations(), m.isScanAtEnd(scan)
}

func (m *Machine) isScanAtEnd(scan *ReservationScan) bool {
	return scan.Cursor >= m.reservations.header.get(0).EntryEnd
}

func (m *Machine) isReservationSelected(scan *ReservationScan, reservationIndex uint32) bool {
	return (scan.CustomerID.IsZero() || m.reservations.entries.get(reservationIndex).CustomerID == scan.CustomerID) &&
		(scan.Channel == nil || m.getChannel(reservationIndex) == *scan.Channel)
}

// copyReservation adds a reservation's selected held and sold tickets to page.
func (m *Machine) copyReservation(
	scan *ReservationScan, reservationIndex uint32, page *scanPage, calendarOffset wire.CalendarOffset,
) (work int) {
	if !m.isReservationSelected(scan, reservationIndex) {
		return workPerScannedReservation
	}
	entry := m.reservations.entries.get(reservationIndex)
	previousCount := len(page.tickets)
	for index := entry.FirstTicket; index != 0; index = m.tickets.get(index).Links.Next {
		t := m.tickets.get(index)
		s := m.sections.get(t.Section)
		if scan.Show != nil && uint32(s.Key>>32) != *scan.Show || t.Expiry <= m.now || m.isTicketDeleted(t) {
			continue
		}
		if _, exists := page.sectionLabels[s.Key]; !exists {
			page.sectionLabels[s.Key] = m.labels.entries.get(s.Label).Label.String()
		}
		page.tickets = append(page.tickets, scannedTicket{
			reservationID: entry.ID, customerID: entry.CustomerID, sectionKey: s.Key, seat: t.Seat, state: t.State,
			expiresAt: calendarOffset.ConvertExpiry(m.getHoldExpiry(index)), userData: t.UserData,
			label: m.getEncodedSeatLabel(s, t.Seat), loggedExpiry: t.Expiry,
		})
	}
	slices.Reverse(page.tickets[previousCount:])
	return workPerScannedReservation + int(entry.TicketCount)*workPerScannedTicket +
		(len(page.tickets)-previousCount)*workPerListedTicket
}

// scanPage is a copy of the tickets of one page. It does not refer to the state.
type scanPage struct {
	tickets       []scannedTicket
	sectionLabels map[uint64]string // By section.Key.
}

// scannedTicket has no pointer, so a copy of millions needs few allocations.
type scannedTicket struct {
	reservationID, customerID reservation.ID
	sectionKey                uint64
	seat, expiresAt           uint32
	loggedExpiry              uint32 // ticket.Expiry.
	state                     reservation.SeatState
	userData                  userData
	label                     reservation.Label
}

func newScanPage() scanPage { return scanPage{sectionLabels: map[uint64]string{}} }

// formatReservations returns the reservations of the page, as a slice that is not nil.
func (p scanPage) formatReservations() []reservation.ListedReservation {
	found := []reservation.ListedReservation{}
	for index := range p.tickets {
		t := &p.tickets[index]
		if index == 0 || t.reservationID != p.tickets[index-1].reservationID {
			found = append(found,
				reservation.ListedReservation{ReservationID: t.reservationID, CustomerID: t.customerID})
		}
		listed := reservation.Ticket{
			Show: uint32(t.sectionKey >> 32), SectionID: uint32(t.sectionKey), Section: p.sectionLabels[t.sectionKey],
			SeatIndex: t.seat, State: t.state, ExpiresAt: (&reservation.Result{ExpiresAt: t.expiresAt}).GetExpiryTime(),
		}
		listed.Row, listed.Seat = t.label.SplitRowAndSeat()
		if t.userData != (userData{}) {
			listed.UserData = hex.EncodeToString(t.userData[:])
		}
		last := &found[len(found)-1]
		last.Tickets = append(last.Tickets, listed)
	}
	return found
}
