package saleaudit

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// checkOrderState returns what lookups lack of the effect of a successful operation on a whole reservation, or "".
// It records the sales of a confirmation, whose event names no seat.
func (a *Auditor) checkOrderState(event reservation.Event, laterEvents []reservation.Event) string {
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
		if event.Operation == reservation.OperationRefundReservation && isConfirmedBy(key, laterEvents) {
			continue
		}
		isSold := seat.State == reservation.SeatSold
		isExtended := event.Operation == reservation.OperationExtendReservation &&
			seat.State == reservation.SeatHeld && seat.ExpiresAt >= a.nowSeconds+event.TimeoutSeconds
		if isSold == (event.Operation == reservation.OperationRefundReservation) && !isExtended {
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
