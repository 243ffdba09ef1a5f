package inventory

import (
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// ruleOrderTransfers defines reservation.OperationTransferReservation. See journal/2020-whole-transfer.md.
const ruleOrderTransfers = rule(wire.RulesVersion4)

// workPerTransferredTicket covers the digests, the tombstones and the walks of both reservations.
const workPerTransferredTicket = 1024

// transferOrder executes a normalized OperationTransferReservation whose operation ID, if any, is unused.
func (m *Machine) transferOrder(event reservation.Event, result *reservation.Result) reservation.Status {
	if event.TargetReservationID.IsZero() || event.TargetReservationID == event.ReservationID {
		return reservation.StatusInvalidReservationID
	}
	if event.OperationID.IsZero() {
		event.OperationID = eventview.DeriveOrderTransferID(&event)
		if m.checkOperationUnused(&event) != reservation.StatusOK {
			return reservation.StatusOperationIDRequired
		}
	}
	source := event
	source.CustomerID = reservation.ID{} // That of event is the recipient.
	tickets, status := m.selectOrderTickets(&source)
	if status != reservation.StatusOK {
		return status
	}
	m.work.scanWork += int64(len(tickets)) * workPerTransferredTicket
	m.findRefreshedReservation(&event.TargetReservationID) // A rollback would undo these expirations.

	// A later range may exceed a limit of the target. Within a chain, applyChain undoes the earlier ranges.
	isLinked, changeCount := m.undo.isActive, len(m.changes)
	m.undo.isActive = true
	status = m.recordOrderIdentity(&event, tickets)
	if status == reservation.StatusOK {
		status = m.transferRanges(event, tickets)
	}
	if !isLinked {
		if status != reservation.StatusOK {
			m.rollBackChain()
			m.changes = m.changes[:changeCount]
		}
		m.resetUndoLog()
	}
	if status == reservation.StatusOK {
		m.recordPayment(&event, tickets)
		result.State, result.Quantity = reservation.SeatSold, uint16(len(tickets))
	}
	return status
}

// transferRanges executes one OperationTransfer for each range of consecutive seats in tickets, until one fails.
func (m *Machine) transferRanges(event reservation.Event, tickets []uint32) reservation.Status {
	event.Operation = reservation.OperationTransfer
	for ; len(tickets) > 0; tickets = tickets[event.Quantity:] {
		first := m.tickets.get(tickets[0])
		key := m.sections.get(first.Section).Key
		event.Show, event.Section, event.Seat, event.Quantity = uint32(key>>32), uint32(key), first.Seat, 0
		for _, index := range tickets[:min(len(tickets), reservation.MaxQuantity)] {
			if t := m.tickets.get(index); t.Section != first.Section || t.Seat != first.Seat+uint32(event.Quantity) {
				break
			}
			event.Quantity++
		}
		s, _ := m.findSection(&event)
		if status := m.transferSeats(&event, &reservation.Result{}, s); status != reservation.StatusOK {
			return status
		}
	}
	return reservation.StatusOK
}

func (m *Machine) estimateOrderTransferWork(event *reservation.Event) int64 {
	if event.Operation != reservation.OperationTransferReservation || event.ReservationID.IsZero() {
		return 0
	}
	source := m.reservations.entries.get(m.findReservation(&event.ReservationID))
	return int64(source.TicketCount) * workPerTransferredTicket
}
