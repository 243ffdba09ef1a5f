package jsonapi

import (
	"cmp"
	"context"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// ExpandReservation returns template once per range of consecutive seats of its reservation, which
// must be set. A release or an extension addresses the held seats, and a refund or a transfer the
// sold ones. If there are none, it addresses all, so that the cluster's status says why.
// A confirmation always addresses all, so an order with an expired hold is not sold in part.
func (s *Service) ExpandReservation(ctx context.Context, template Event) ([]Event, error) {
	seats, err := s.reads.GetReservation(ctx, *template.ReservationID)
	if err != nil {
		return nil, err
	}
	if template.Operation != reservation.OperationConfirm {
		state := reservation.SeatHeld
		if template.Operation == reservation.OperationRefund || template.Operation == reservation.OperationTransfer {
			state = reservation.SeatSold
		}
		if selected := slices.DeleteFunc(slices.Clone(seats), func(seat reservation.ReservedSeat) bool { return seat.State != state }); len(selected) > 0 {
			seats = selected
		}
	}
	slices.SortFunc(seats, func(a, b reservation.ReservedSeat) int {
		return cmp.Or(cmp.Compare(a.Show, b.Show), cmp.Compare(a.Section, b.Section), cmp.Compare(a.Seat, b.Seat))
	})
	var events []Event
	for index, seat := range seats {
		if index > 0 && isNextSeat(seats[index-1], seat) && *events[len(events)-1].Quantity < reservation.MaxQuantity {
			*events[len(events)-1].Quantity++
			continue
		}
		template.Show, template.SectionID, template.SeatIndex, template.Quantity = &seat.Show, &seat.Section, &seat.Seat, new(uint16(1))
		events = append(events, template)
	}
	return events, nil
}

func isNextSeat(previous, seat reservation.ReservedSeat) bool {
	return seat.Show == previous.Show && seat.Section == previous.Section && seat.Seat == previous.Seat+1 && seat.State == previous.State
}
