package client

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// firstReservationReadSize is the number of seats that GetReservation asks for before it knows the
// reservation's size. Most reservations then take one round trip.
const firstReservationReadSize = 8

// maxConcurrentReadCount leaves half of a session's window to other callers during a large Read.
const maxConcurrentReadCount = 32

// Lookup reads one seat. Like every read, it reflects all writes acknowledged before the call.
func (o Operations) Lookup(ctx context.Context, show, section, seat uint32) (reservation.Result, error) {
	return o.ApplyEvent(ctx, reservation.NewLookup(show, section, seat))
}

// GetAvailability reads the seat counts of a section.
func (o Operations) GetAvailability(ctx context.Context, show, section uint32) (reservation.Availability, error) {
	result, err := o.ApplyEvent(ctx, reservation.NewLookupAvailability(show, section))
	return result.GetAvailability(), err
}

// GetShow reads the settings of a show.
func (o Operations) GetShow(ctx context.Context, show uint32) (reservation.Show, error) {
	result, err := o.ApplyEvent(ctx, reservation.NewLookupShow(show))
	return result.GetShow(), err
}

// GetReservation reads the seats of a reservation, oldest first, from one state. If that takes several requests, it
// repeats them until they agree.
func (o Operations) GetReservation(
	ctx context.Context, reservationID reservation.ID,
) ([]reservation.ReservedSeat, error) {
	var previous []reservation.ReservedSeat
	for readSize := firstReservationReadSize; ; {
		events := make([]reservation.Event, readSize)
		for index := range events {
			events[index] = reservation.NewLookupReservation(reservationID, uint32(index))
		}
		results, err := o.Read(ctx, events)
		if err == nil {
			err = checkResult(&events[0], &results[0])
		}
		if err != nil {
			return nil, err
		}
		seatCount := int(results[0].Quantity)
		var seats []reservation.ReservedSeat
		for index := 0; index < readSize && results[index].Status.IsSuccess(); index++ {
			seats = append(seats, results[index].GetReservedSeat())
		}
		if len(seats) == seatCount && areOfOneState(results[:seatCount], slices.Equal(seats, previous)) {
			return seats, nil
		}
		readSize, previous = max(seatCount, 1), seats
	}
}

// areOfOneState takes the successful lookups of a reservation. If they have neither one request nor a digest, it relies
// on equalsPreviousRead.
func areOfOneState(results []reservation.Result, equalsPreviousRead bool) bool {
	digest, isOneRequest := eventview.DecodeReservationDigest(&results[0]), len(results) <= MaxEventCount
	for index := range results {
		if eventview.DecodeReservationDigest(&results[index]) != digest {
			return false
		}
		isOneRequest = isOneRequest && results[index].Sequence == results[0].Sequence
	}
	return isOneRequest || digest != 0 || equalsPreviousRead
}

// Read submits any number of read-only events, in concurrent requests of MaxEventCount, and returns
// one result per event. Only the events of one request see the same state. A lookup that exceeds the
// cluster's work limit is sent again in a later request, a bounded number of times.
func (o Operations) Read(ctx context.Context, events []reservation.Event) ([]reservation.Result, error) {
	for index := range events {
		if operation := events[index].Operation; !operation.IsReadOnly() {
			return nil, &RequestError{Cause: fmt.Errorf("event %d has operation %v, expected a lookup", index,
				operation)}
		}
	}
	if len(events) == 0 {
		return nil, nil
	}
	if len(events) <= MaxEventCount {
		return o.submitLookups(ctx, events)
	}
	results := make([]reservation.Result, len(events))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReadCount)
	for start := 0; start < len(events); start += MaxEventCount {
		group.Go(func() error {
			requestResults, err := o.submitLookups(ctx, events[start:min(start+MaxEventCount, len(events))])
			copy(results[start:], requestResults)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return results, nil
}

// ResolveSection returns the ID of the section with this name. Callers may cache the result.
func (o Operations) ResolveSection(ctx context.Context, show uint32, name string) (uint32, error) {
	label, err := reservation.NewSectionLabel(name)
	if err != nil {
		return 0, &RequestError{Cause: err}
	}
	return o.resolveLabel(ctx, reservation.NewResolveSectionLabel(show, label))
}

// ResolveSeat returns the index of the seat with this row and seat name. If a rejection of it or of
// ResolveSection ends a purchase, call [Operations.VoidPayments].
func (o Operations) ResolveSeat(ctx context.Context, show, section uint32, row, seat string) (uint32, error) {
	label, err := reservation.NewSeatLabel(row, seat)
	if err != nil {
		return 0, &RequestError{Cause: err}
	}
	return o.resolveLabel(ctx, reservation.NewResolveSeatLabel(show, section, label))
}

func (o Operations) resolveLabel(ctx context.Context, event reservation.Event) (uint32, error) {
	results, err := o.Read(ctx, []reservation.Event{event})
	if err != nil {
		return 0, err
	}
	if !results[0].Status.IsSuccess() {
		return 0, NewRejectionError(event.Operation, &results[0])
	}
	return results[0].Seat, nil
}
