package client

import (
	"cmp"
	"context"

	"github.com/palomar-seats/packlog/reservation"
)

// ShowSearch selects the seats of [Operations.HoldInShow].
type ShowSearch struct {
	Show     uint32
	Quantity uint16
	// Allocation is the public one if it is empty.
	Allocation string
	// PriceLevels, unless it is nil, has the acceptable levels. All seats then have the same one.
	PriceLevels []string
	// IsAccessible selects only accessible seats. Otherwise none of them is selected.
	IsAccessible bool
	// At most one of SectionGroup and SectionRange may be set.
	SectionGroup string
	SectionRange *SectionRange
}

// SectionRange has the section IDs from First to Last, inclusive.
type SectionRange struct{ First, Last uint32 }

// NewHold returns the event of [Operations.HoldInShow], to which the caller can add user data, an order line or an
// attempt; see [reservation.NewHoldInShow].
func (s ShowSearch) NewHold(
	reservationID, customerID reservation.ID, timeoutSeconds uint32,
) (event reservation.Event, err error) {
	parseName := func(text string) reservation.ClassName {
		name, nameError := reservation.NewClassName(text)
		err = cmp.Or(err, nameError)
		return name
	}
	class := reservation.Class{IsAccessible: s.IsAccessible}
	if s.Allocation != "" {
		class.Allocation = parseName(s.Allocation)
	}
	event = reservation.NewHoldInShow(s.Show, s.Quantity, reservationID, customerID, timeoutSeconds).WithClass(class)
	if s.PriceLevels != nil {
		names := make([]reservation.ClassName, len(s.PriceLevels))
		for index, text := range s.PriceLevels {
			names[index] = parseName(text)
		}
		event = event.WithPriceLevels(names...)
	}
	if s.SectionGroup != "" {
		event = event.WithSectionGroup(parseName(s.SectionGroup))
	}
	if s.SectionRange != nil {
		event = event.WithSectionRange(s.SectionRange.First, s.SectionRange.Last)
	}
	return event, err
}

// HoldInShow holds adjacent seats in the best section of a show that has them, or else tickets of a pool, with one
// event. A retry returns the same seats. The error is StatusSoldOut only if each selected section is sold out.
func (o Operations) HoldInShow(
	ctx context.Context, search ShowSearch, reservationID, customerID reservation.ID, timeoutSeconds uint32,
) (reservation.Seats, reservation.Result, error) {
	event, err := search.NewHold(reservationID, customerID, timeoutSeconds)
	if err != nil {
		return reservation.Seats{}, reservation.Result{}, &RequestError{Cause: err}
	}
	result, err := o.ApplyEvent(ctx, event)
	if err != nil {
		return reservation.Seats{}, result, err
	}
	return reservation.Seats{
		Show: search.Show, Section: result.GetSection(), Seat: result.Seat, Quantity: result.Quantity,
	}, result, nil
}

// SetSectionRanking replaces the rank and the group of a seated section. It needs the admin role.
func (o Operations) SetSectionRanking(
	ctx context.Context, show, section uint32, ranking reservation.SectionRanking,
) error {
	_, err := o.ApplyEvent(ctx, reservation.NewSetSectionRanking(show, section, ranking))
	return err
}

// GetSectionRanking reads the rank and the group of a section.
func (o Operations) GetSectionRanking(ctx context.Context, show, section uint32) (reservation.SectionRanking, error) {
	result, err := o.ApplyEvent(ctx, reservation.NewLookupSectionRanking(show, section))
	return result.GetSectionRanking(), err
}
