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
	endIndex := m.reservations.header.get(0).EntryEnd
	isAnyCustomer := scan.CustomerID.IsZero()
	for work := 0; work < scanStepBudget && scan.Limit > 0 && scan.Cursor < endIndex; {
		scan.Cursor++
		work += workPerScannedReservation
		entry := m.reservations.entries.get(scan.Cursor)
		if !isAnyCustomer && entry.CustomerID != scan.CustomerID ||
			scan.Channel != nil && m.getChannel(scan.Cursor) != *scan.Channel {
			continue
		}
		tickets := m.listTickets(entry, scan.Show, calendarOffset)
		work += int(entry.TicketCount)*workPerScannedTicket + len(tickets)*workPerListedTicket
		if len(tickets) > 0 {
			scan.Limit--
			found = append(found, reservation.ListedReservation{
				ReservationID: entry.ID, CustomerID: entry.CustomerID, Tickets: tickets,
			})
		}
	}
	return found, scan.Cursor >= endIndex
}

// listTickets returns the held and sold tickets of a reservation in one show, or in all if showID is nil.
func (m *Machine) listTickets(
	entry *reservationEntry, showID *uint32, calendarOffset wire.CalendarOffset,
) (tickets []reservation.Ticket) {
	for index := entry.FirstTicket; index != 0; index = m.tickets.get(index).Links.Next {
		t := m.tickets.get(index)
		s := m.sections.get(t.Section)
		if showID != nil && uint32(s.Key>>32) != *showID || t.Expiry <= m.now || m.isTicketDeleted(t) {
			continue
		}
		var result reservation.Result
		m.describeTicket(&result, index, 1)
		result.ExpiresAt = calendarOffset.ConvertExpiry(result.ExpiresAt)
		listed := reservation.Ticket{
			Show: uint32(s.Key >> 32), SectionID: uint32(s.Key), Section: m.labels.entries.get(s.Label).Label.String(),
			SeatIndex: t.Seat, State: t.State, ExpiresAt: result.GetExpiryTime(),
		}
		listed.Row, listed.Seat = m.getSeatLabel(s, t.Seat)
		if t.UserData != (userData{}) {
			listed.UserData = hex.EncodeToString(t.UserData[:])
		}
		tickets = append(tickets, listed)
	}
	slices.Reverse(tickets)
	return tickets
}
