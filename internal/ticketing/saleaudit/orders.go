package saleaudit

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
)

// checkOrderState returns what lookups lack of the effect of a successful operation on a whole reservation, or "".
// It records the sales of a confirmation, whose event names no seat.
func (a *Auditor) checkOrderState(event reservation.Event, laterEvents []reservation.Event) string {
	removesSales := event.Operation == reservation.OperationRefundReservation ||
		event.Operation == reservation.OperationTransferReservation
	for index := uint32(0); ; index++ {
		result := a.executeEvents(true, reservation.NewLookupReservation(event.ReservationID, index))[0]
		if result.Status != reservation.StatusOK {
			return ""
		}
		seat := result.GetReservedSeat()
		if event.Flags&reservation.FlagOneShow != 0 && seat.Show != event.Show ||
			event.Flags&reservation.FlagExpiredOnly != 0 && seat.State != reservation.SeatExpired {
			continue
		}
		key := ticketKey{event.ReservationID, seat.Show, seat.Section, seat.Seat}
		if removesSales && isConfirmedBy(key, laterEvents) {
			continue
		}
		isSold := seat.State == reservation.SeatSold
		isExtended := event.Operation == reservation.OperationExtendReservation &&
			seat.State == reservation.SeatHeld && seat.ExpiresAt >= a.nowSeconds+event.TimeoutSeconds
		if isSold == removesSales && !isExtended {
			return fmt.Sprintf("the reservation has seat %+v", seat)
		}
		if record := a.tickets[key]; record != nil {
			record.wasSold = record.wasSold || isSold
		}
	}
}

func isConfirmedBy(key ticketKey, events []reservation.Event) bool {
	return slices.ContainsFunc(events, func(event reservation.Event) bool {
		return event.Operation == reservation.OperationConfirm &&
			slices.Contains(listTickets(event, event.ReservationID, event.Seat), key)
	})
}

// listTransferChanges returns one change for each seat that the last chain has transferred.
func (a *Auditor) listTransferChanges() []inventory.Change {
	return slices.DeleteFunc(a.machine.GetChanges(), func(change inventory.Change) bool {
		return change.Event.Operation != reservation.OperationTransfer
	})
}

// auditOrderTransfer checks and records the transfer of a whole reservation as one transfer for each of its changes.
// It returns the reason for a violation, or "".
func (a *Auditor) auditOrderTransfer(
	event reservation.Event, result reservation.Result, changes []inventory.Change, laterEvents []reservation.Event,
) (reason string) {
	if len(changes) != int(result.Quantity) {
		return fmt.Sprintf("the feed has %d of its %d seats", len(changes), result.Quantity)
	}
	if slices.Contains(a.orderTransfers, event) {
		return "the same event has applied before"
	}
	a.orderTransfers = append(a.orderTransfers, event)
	event.Operation, event.Quantity = reservation.OperationTransfer, 1
	for _, change := range changes {
		event.Show, event.Section, event.Seat = change.Event.Show, change.Event.Section, change.Event.Seat
		if result.Seat = event.Seat; change.Event.Value != 0 {
			result.Seat = change.Event.Value - 1
		}
		if reason == "" && !isOverridden(event, laterEvents) {
			reason = a.checkState(event, result, laterEvents)
		}
		a.recordEffect(event, result)
	}
	return reason
}
