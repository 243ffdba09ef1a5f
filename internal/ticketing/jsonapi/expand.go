package jsonapi

import (
	"cmp"
	"context"
	"slices"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// addressedStates has the states of the seats that an operation on a whole reservation addresses. A
// confirmation and an extension include expired holds, so they fail rather than cover a part of the order.
var addressedStates = map[reservation.Operation][]reservation.SeatState{
	reservation.OperationConfirm:  {reservation.SeatHeld, reservation.SeatExpired, reservation.SeatSold},
	reservation.OperationExtend:   {reservation.SeatHeld, reservation.SeatExpired},
	reservation.OperationRelease:  {reservation.SeatHeld, reservation.SeatExpired},
	reservation.OperationRefund:   {reservation.SeatSold},
	reservation.OperationTransfer: {reservation.SeatSold},
}

// ReadReservedSeats returns no seats and no error for a reservation that does not exist.
func (s *Service) ReadReservedSeats(ctx context.Context, id reservation.ID) ([]reservation.ReservedSeat, error) {
	seats, err := s.reads.GetReservation(ctx, id)
	if client.GetRejectionStatus(err) == reservation.StatusReservationNotFound {
		return nil, nil
	}
	return seats, err
}

// SelectAddressedSeats returns a copy of those seats of a reservation that template addresses. If no seat is in one of
// the operation's addressedStates, it returns all, so that the cluster's status says why. A Show in template
// selects its seats.
func SelectAddressedSeats(template Event, seats []reservation.ReservedSeat) ([]reservation.ReservedSeat, error) {
	seats = slices.Clone(seats)
	if template.Show != nil {
		seats = slices.DeleteFunc(seats, func(seat reservation.ReservedSeat) bool {
			return seat.Show != *template.Show
		})
	}
	if len(seats) == 0 {
		return nil, &client.RejectionError{Operation: template.Operation, Status: reservation.StatusReservationNotFound}
	}
	if selected := selectSeats(seats, addressedStates[template.Operation]...); len(selected) > 0 {
		seats = selected
	}
	return seats, nil
}

func selectSeats(seats []reservation.ReservedSeat, states ...reservation.SeatState) []reservation.ReservedSeat {
	return slices.DeleteFunc(slices.Clone(seats), func(seat reservation.ReservedSeat) bool {
		return !slices.Contains(states, seat.State)
	})
}

// BuildRangeEvents sorts seats, and returns template once per range of consecutive seats in one state. For an
// extension, they also have one expiry time.
func BuildRangeEvents(template Event, seats []reservation.ReservedSeat) []Event {
	slices.SortFunc(seats, func(a, b reservation.ReservedSeat) int {
		return cmp.Or(cmp.Compare(a.Show, b.Show), cmp.Compare(a.Section, b.Section), cmp.Compare(a.Seat, b.Seat))
	})
	var events []Event
	for index, seat := range seats {
		if index > 0 && isNextSeat(template.Operation, seats[index-1], seat) &&
			*events[len(events)-1].Quantity < reservation.MaxQuantity {
			*events[len(events)-1].Quantity++
			continue
		}
		template.Show, template.SectionID, template.SeatIndex, template.Quantity = &seat.Show, &seat.Section,
			&seat.Seat, new(uint16(1))
		events = append(events, template)
	}
	return events
}

func isNextSeat(operation reservation.Operation, previous, seat reservation.ReservedSeat) bool {
	return seat.Show == previous.Show && seat.Section == previous.Section && seat.Seat == previous.Seat+1 &&
		seat.State == previous.State &&
		(operation != reservation.OperationExtend || seat.ExpiresAt == previous.ExpiresAt)
}
