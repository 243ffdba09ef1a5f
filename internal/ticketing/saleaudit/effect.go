package saleaudit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
)

// isOverridden reports whether a later event of the same chain may have removed the event's effect.
func isOverridden(event reservation.Event, laterEvents []reservation.Event) bool {
	ids := []reservation.ID{event.ReservationID, event.TargetReservationID}
	return slices.ContainsFunc(laterEvents, func(later reservation.Event) bool {
		switch {
		case later.Operation.IsReadOnly():
			return false
		case later.Operation.IsPrivileged() || event.Operation.IsPrivileged():
			return later.Show == event.Show
		case later.Operation == reservation.OperationConfirm || later.Operation == reservation.OperationExtend:
			return false
		}
		return slices.Contains(ids, later.ReservationID) ||
			later.Operation.GetSeatOperation() == reservation.OperationTransfer &&
				slices.Contains(ids, later.TargetReservationID)
	})
}

// checkProvenance returns why the earlier successes contradict that of a sales operation, or "". In particular,
// a repeated hold or transfer needs an applied one with the same arguments.
func (a *Auditor) checkProvenance(event reservation.Event, result reservation.Result) string {
	isTransfer := event.Operation == reservation.OperationTransfer
	takesSeats := isHold(event) || isTransfer
	switch {
	case event.Operation.IsPrivileged() || event.Operation.IsWholeReservation():
		return ""
	case result.Quantity != event.Quantity:
		return fmt.Sprintf("its result has quantity %d", result.Quantity)
	case result.Seat != event.Seat && !isTransfer && event.Operation != reservation.OperationHoldBestAvailable:
		return fmt.Sprintf("its result has seat %d", result.Seat)
	case takesSeats && result.Status == reservation.StatusOK:
		return ""
	}
	for _, key := range listResultTickets(event, result) {
		record := a.tickets[key]
		switch {
		case record == nil:
			return fmt.Sprintf("no event gave seat %d to the reservation", key.seat)
		case record.event.CustomerID != event.CustomerID && (takesSeats || !event.CustomerID.IsZero()):
			return fmt.Sprintf("seat %d was taken for customer %v", key.seat, record.event.CustomerID)
		case isHold(event) && !record.isWithinHold(event, result), isTransfer && !record.isFromTransfer(event, result):
			return fmt.Sprintf("seat %d comes from a %v of %d seats from %d by reservation %v", key.seat,
				record.event.Operation, record.event.Quantity, record.event.Seat, record.event.ReservationID)
		}
	}
	return ""
}

// isWithinHold reports whether the ticket comes from a hold of no seat outside the result.
func (r *ticketRecord) isWithinHold(event reservation.Event, result reservation.Result) bool {
	return isHold(r.event) && r.firstSeat >= result.Seat &&
		r.firstSeat+uint32(r.event.Quantity) <= result.Seat+uint32(event.Quantity)
}

// isFromTransfer reports whether the ticket is the one that the event names in its source.
func (r *ticketRecord) isFromTransfer(event reservation.Event, result reservation.Result) bool {
	return r.event.Operation == reservation.OperationTransfer && r.event.ReservationID == event.ReservationID &&
		r.event.Seat-r.firstSeat == event.Seat-result.Seat
}

// checkState returns what lookups lack of a successful event's effect, or "".
func (a *Auditor) checkState(event reservation.Event, result reservation.Result, later []reservation.Event) string {
	operation := event.Operation
	if operation.IsPrivileged() {
		return a.checkAdministration(event)
	}
	if operation.IsWholeReservation() {
		return a.checkOrderState(event, later)
	}
	if operation == reservation.OperationRelease || operation == reservation.OperationRefund ||
		operation == reservation.OperationTransfer {
		for _, key := range listTickets(event, event.ReservationID, event.Seat) {
			if state := a.lookUpTicket(key).State; state != 0 {
				return fmt.Sprintf("seat %d is still %v in the reservation", key.seat, state)
			}
		}
		if operation != reservation.OperationTransfer {
			return ""
		}
	}
	for _, key := range listResultTickets(event, result) {
		if reason := a.checkTicket(event, result, key); reason != "" {
			return fmt.Sprintf("seat %d %s", key.seat, reason)
		}
	}
	return ""
}

// checkTicket checks one ticket of a hold, a confirmation, an extension or a transfer.
func (a *Auditor) checkTicket(event reservation.Event, result reservation.Result, key ticketKey) string {
	seat, owner := a.lookUpTicket(key), a.lookUpOwner(key)
	isExtension := event.Operation == reservation.OperationExtend
	setsCustomer := isHold(event) || event.Operation == reservation.OperationTransfer
	setsUserData := isHold(event) || !isExtension && event.UserData != [32]byte{}
	if isHold(event) && seat.State == reservation.SeatSold {
		// The confirmation may have replaced the user data of this hold.
		record := a.tickets[key]
		setsUserData = result.Status != reservation.StatusOK &&
			(record == nil || record.event.UserData != event.UserData)
	}
	switch {
	case seat.State != reservation.SeatSold && (seat.State != reservation.SeatHeld || !isHold(event) && !isExtension):
		return fmt.Sprintf("has state %v in the reservation", seat.State)
	case owner.ReservationID != key.reservationID:
		return fmt.Sprintf("belongs to reservation %v", owner.ReservationID)
	case owner.CustomerID != event.CustomerID && (setsCustomer || !event.CustomerID.IsZero()):
		return fmt.Sprintf("belongs to customer %v", owner.CustomerID)
	case setsUserData && owner.UserData != event.UserData:
		return fmt.Sprintf("has user data %x", owner.UserData)
	case isExtension && seat.State == reservation.SeatHeld && seat.ExpiresAt < a.nowSeconds+event.TimeoutSeconds:
		return fmt.Sprintf("expires at %d, and the time is %d", seat.ExpiresAt, a.nowSeconds)
	}
	return ""
}

func (a *Auditor) checkAdministration(event reservation.Event) string {
	seats := reservation.Seats{Show: event.Show, Section: event.Section, Seat: event.Seat, Quantity: event.Quantity}
	results := a.executeEvents(true, reservation.NewLookupShow(event.Show),
		reservation.NewLookupAvailability(event.Show, event.Section), reservation.NewScanSeats(seats))
	show, availability := results[0].GetShow(), results[1].GetAvailability()
	hasHoldLimit := show.HoldLimitSeconds == cmp.Or(event.TimeoutSeconds, reservation.MaxTimeoutSeconds)
	isInState := true
	switch event.Operation {
	case reservation.OperationCreateShow:
		saleState := reservation.SaleOpen
		if event.Flags&reservation.FlagPaused != 0 {
			saleState = reservation.SalePaused
		}
		isInState = show.SaleState == saleState && show.CustomerLimit == event.Value && hasHoldLimit
	case reservation.OperationSetSaleState:
		isInState = uint32(show.SaleState) == event.Value
	case reservation.OperationSetCustomerLimit:
		isInState = show.CustomerLimit == event.Value
	case reservation.OperationSetHoldLimit:
		isInState = hasHoldLimit
	case reservation.OperationCreateSection, reservation.OperationCreatePool:
		isInState = availability.Capacity == event.Value &&
			availability.IsPool == (event.Operation == reservation.OperationCreatePool)
	case reservation.OperationSetCapacity:
		isInState = availability.Capacity == event.Value
	case reservation.OperationBlock, reservation.OperationUnblock:
		for offset := range int(event.Quantity) {
			isBlocked := results[2].GetScannedState(offset) == reservation.SeatBlocked
			isInState = isInState && isBlocked == (event.Operation == reservation.OperationBlock)
		}
	default:
	}
	if isInState {
		return ""
	}
	return fmt.Sprintf("the show is %+v and the section %+v", show, availability)
}

// lookUpTicket returns the zero value if the reservation does not list the ticket.
func (a *Auditor) lookUpTicket(key ticketKey) reservation.ReservedSeat {
	for index := uint32(0); ; index++ {
		result := a.executeEvents(true, reservation.NewLookupReservation(key.reservationID, index))[0]
		if result.Status != reservation.StatusOK {
			return reservation.ReservedSeat{}
		}
		seat := result.GetReservedSeat()
		if seat.Show == key.show && seat.Section == key.section && seat.Seat == key.seat {
			return seat
		}
	}
}

// lookUpOwner returns the reservation ID, customer ID and user data of a seat. No lookup returns those of a
// pool ticket, so they come from the feed's snapshot.
func (a *Auditor) lookUpOwner(key ticketKey) (owner reservation.Event) {
	var lookups [4]reservation.Event
	for field := range lookups {
		lookups[field] = reservation.NewLookupField(key.show, key.section, key.seat, reservation.SeatField(field))
	}
	if results := a.executeEvents(true, lookups[:]...); results[0].Status != reservation.StatusWrongSectionKind {
		owner.ReservationID, owner.CustomerID = results[0].ReservationID, results[1].ReservationID
		owner.UserData = [32]byte(append(results[2].GetPayload()[:], results[3].GetPayload()[:]...))
		return owner
	}
	a.machine.ForEachTicket(func(change *inventory.Change) {
		if event := &change.Event; key == (ticketKey{event.ReservationID, event.Show, event.Section, event.Seat}) {
			owner = *event
		}
	})
	return owner
}
