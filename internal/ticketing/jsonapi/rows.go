package jsonapi

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// HasNumberAfter reports whether l and previous differ only in a final number, which is higher by 1 in l.
func (l SeatLabel) HasNumberAfter(previous SeatLabel) bool {
	prefix, number, isNumbered := splitFinalNumber(l.Seat)
	previousPrefix, previousNumber, isPreviousNumbered := splitFinalNumber(previous.Seat)
	return isNumbered && isPreviousNumbered && l.Row == previous.Row && prefix == previousPrefix &&
		number == previousNumber+1
}

// composeNames returns l in Unicode normalization form C, because a request may name a seat in another form.
func (l SeatLabel) composeNames() SeatLabel {
	return SeatLabel{Row: norm.NFC.String(l.Row), Seat: norm.NFC.String(l.Seat)}
}

func splitFinalNumber(name string) (prefix string, number int, isNumbered bool) {
	prefix = strings.TrimRight(name, "0123456789")
	number, err := strconv.Atoi(name[len(prefix):])
	return prefix, number, err == nil
}

// rangeSeat is the seat at offset within the index range of event.
type rangeSeat struct {
	event           *Event
	encoded         *reservation.Event
	offset          uint32
	previous, label SeatLabel
}

// newRangeError says that the range has to end before r, at boundary.
func (r *rangeSeat) newRangeError(boundary, advice string) error {
	return fmt.Errorf("quantity is %d, but the maximum from seat %q %s is %d%s: %w",
		*r.event.Quantity, r.event.Seat, boundary, r.offset, advice,
		&client.RejectionError{Operation: r.event.Operation, Status: reservation.StatusSeatNotFound})
}

// checkSeatRanges rejects an event that names its first seat by label, unless its consecutive seat indexes are
// consecutive seats of that row. An import that adds seats to a row gives them indexes at the end of the section.
// A range from a seat index may have any seats.
func (s *Service) checkSeatRanges(ctx context.Context, events []Event, encoded []reservation.Event) error {
	var locations []location
	var seats []rangeSeat
	for index, event := range encoded {
		if events[index].Seat == "" || event.Quantity > reservation.MaxQuantity {
			continue // The cluster rejects an invalid quantity.
		}
		for offset := uint32(1); offset < uint32(event.Quantity); offset++ {
			locations = append(locations, location{event.Show, event.Section, event.Seat + offset, true})
			seats = append(seats, rangeSeat{event: &events[index], encoded: &encoded[index], offset: offset})
		}
	}
	labels, err := s.labels.getLabels(ctx, locations)
	if err != nil {
		return err
	}
	var doubtfulSeats []*rangeSeat
	var gapLookups []reservation.Event
	for index, at := range locations {
		seat := &seats[index]
		seat.label = newSeatLabel(labels[index]).composeNames()
		seat.previous = SeatLabel{Row: seat.event.Row, Seat: seat.event.Seat}.composeNames()
		if seat.offset > 1 {
			seat.previous = seats[index-1].label
		}
		switch {
		case seat.label.Seat == "" || seat.label.Row != seat.previous.Row:
			err := seat.newRangeError(fmt.Sprintf("to the end of row %q", seat.event.Row),
				"; name seats that a later import has added one by one")
			if seat.label.Seat != "" { // A seat keeps its label, but one without a label may have been removed.
				return neverAppliedError{err}
			}
			return err
		case !seat.label.HasNumberAfter(seat.previous):
			doubtfulSeats = append(doubtfulSeats, seat)
			gapLookups = append(gapLookups, reservation.NewLookupSeatLabel(at.show, at.section, at.seat)[0])
		}
	}
	return s.checkGaps(ctx, doubtfulSeats, gapLookups)
}

// checkGaps rejects the first of seats whose lookup shows a gap. Gaps are not cached, because an import changes them.
// For the same reason it accepts an event that is in place, which may be the retry of one from before the gap.
func (s *Service) checkGaps(ctx context.Context, seats []*rangeSeat, lookups []reservation.Event) error {
	if len(lookups) == 0 {
		return nil
	}
	// Rules version 1 rejects the additional lookup, and reports no gap. A replica's state has the gaps.
	events := append(slices.Clip(lookups), reservation.NewLookupSaleSettings(lookups[0].Show))
	results, err := s.reads.ReadAll(ctx, events)
	if client.GetRejectionStatus(err) == reservation.StatusInvalidOperation {
		if results, err = s.readState(ctx, results[0].Sequence, lookups); err != nil {
			return seats[0].newRangeError(fmt.Sprintf("in row %q", seats[0].event.Row),
				"; aisles are unknown until all replicas are upgraded, so name the seats one by one")
		}
	}
	if err != nil {
		return err
	}
	var eventInPlace *reservation.Event
	for index, seat := range seats {
		if !results[index].HasGapBefore() || seat.encoded == eventInPlace {
			continue
		}
		isInPlace, err := s.isInPlace(ctx, seat.encoded)
		if err != nil {
			return err
		}
		if eventInPlace = seat.encoded; !isInPlace {
			return seat.newRangeError(fmt.Sprintf("in row %q", seat.event.Row), fmt.Sprintf(
				"; at the next index, seat %q is not next to seat %q, so name the seats one by one",
				seat.label.Seat, seat.previous.Seat))
		}
	}
	return nil
}
