package jsonapi

import (
	"context"
	"fmt"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// checkRowEnds rejects an event that names its first seat by label and whose quantity leaves that seat's
// row. A range of seat indexes may cross rows.
func (s *Service) checkRowEnds(ctx context.Context, events []Event, encoded []reservation.Event) error {
	var locations []location
	var eventIndexes []int
	for index, event := range encoded {
		if events[index].Seat == "" || event.Quantity > reservation.MaxQuantity {
			continue // The cluster rejects an invalid quantity.
		}
		for offset := uint32(1); offset < uint32(event.Quantity); offset++ {
			locations = append(locations, location{event.Show, event.Section, event.Seat + offset, true})
			eventIndexes = append(eventIndexes, index)
		}
	}
	labels, err := s.labels.getLabels(ctx, locations)
	if err != nil {
		return err
	}
	for labelIndex, label := range labels {
		event, target := &events[eventIndexes[labelIndex]], &encoded[eventIndexes[labelIndex]]
		if row, seat := label.SplitRowAndSeat(); seat == "" || row != event.Row {
			return fmt.Errorf("quantity is %d, but the maximum from seat %q to the end of row %q is %d: %w",
				target.Quantity, event.Seat, event.Row, locations[labelIndex].seat-target.Seat,
				&client.RejectionError{Operation: event.Operation, Status: reservation.StatusSeatNotFound})
		}
	}
	return nil
}
