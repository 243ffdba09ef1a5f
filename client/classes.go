package client

import (
	"context"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// Allocation is a part of a show's seats with its own sale state.
type Allocation = reservation.Allocation

// SaleSettings is a show's allocations and price levels, in the order of their creation, and its limit scope.
type SaleSettings struct {
	Allocations []Allocation            `json:"allocations,omitempty"`
	PriceLevels []reservation.ClassName `json:"price_levels,omitempty"`
	reservation.LimitScope
}

// SetAllocationState opens, pauses or closes the sale of an allocation. It needs the admin role.
func (o Operations) SetAllocationState(
	ctx context.Context, show uint32, allocation reservation.ClassName, state reservation.SaleState,
) error {
	_, err := o.Apply(ctx, reservation.NewSetAllocationState(show, allocation, state))
	return err
}

// ReadAll is Read with the first rejection as an error.
func (o Operations) ReadAll(ctx context.Context, events []reservation.Event) ([]reservation.Result, error) {
	results, err := o.Read(ctx, events)
	for index := 0; index < len(results) && err == nil; index++ {
		err = checkResult(&events[index], &results[index])
	}
	return results, err
}

// GetSaleSettings reads the allocations, the price levels and the limit scope of a show.
func (o Operations) GetSaleSettings(ctx context.Context, show uint32) (SaleSettings, error) {
	results, err := o.ReadAll(ctx, []reservation.Event{
		reservation.NewLookupSaleSettings(show), reservation.NewLookupAllocation(show, 0),
	})
	if err != nil {
		return SaleSettings{}, err
	}
	counts := results[0].GetSaleSettings()
	var events []reservation.Event
	for number := uint32(1); number < counts.AllocationCount; number++ {
		events = append(events, reservation.NewLookupAllocation(show, number))
	}
	for number := uint32(1); number <= counts.PriceLevelCount; number++ {
		events = append(events, reservation.NewLookupPriceLevel(show, number))
	}
	names, err := o.ReadAll(ctx, events)
	if err != nil {
		return SaleSettings{}, err
	}
	settings := SaleSettings{LimitScope: counts.LimitScope}
	for index, result := range slices.Concat(results[1:], names) {
		if name := reservation.ClassName(*result.GetPayload()); index < int(counts.AllocationCount) {
			allocation := Allocation{Name: name, SaleState: reservation.SaleState(result.Quantity)}
			settings.Allocations = append(settings.Allocations, allocation)
		} else {
			settings.PriceLevels = append(settings.PriceLevels, name)
		}
	}
	return settings, nil
}

// GetSeatClasses reads the classes of seatCount seats from firstSeat. In a show without classes each is the
// zero value.
func (o Operations) GetSeatClasses(
	ctx context.Context, show, section, firstSeat, seatCount uint32,
) ([]reservation.Class, error) {
	if seatCount > reservation.MaxSectionCapacity {
		return nil, &RejectionError{Operation: reservation.OperationScanClasses, Status: reservation.StatusSeatNotFound}
	}
	classes := make([]reservation.Class, seatCount)
	result, err := o.Apply(ctx, reservation.NewLookupSaleSettings(show))
	if err != nil || result.GetSaleSettings().ClassifiedSectionCount == 0 {
		return classes, err
	}
	const scanSize = uint32(reservation.MaxClassScanQuantity)
	var events []reservation.Event
	for offset := uint32(0); offset < seatCount; offset += scanSize {
		events = append(events, reservation.NewScanClasses(reservation.Seats{
			Show: show, Section: section, Seat: firstSeat + offset, Quantity: uint16(min(scanSize, seatCount-offset)),
		}))
	}
	results, err := o.ReadAll(ctx, events)
	if err != nil {
		return classes, err
	}
	// Names are never removed, so a later read has every name of the scans.
	settings, err := o.GetSaleSettings(ctx, show)
	if err != nil {
		return classes, err
	}
	priceLevels := append([]reservation.ClassName{{}}, settings.PriceLevels...)
	for offset := range seatCount {
		code := results[offset/scanSize].GetScannedClass(int(offset % scanSize))
		classes[offset] = reservation.Class{
			Allocation: settings.Allocations[code.GetAllocationNumber()].Name,
			PriceLevel: priceLevels[code.GetPriceLevelNumber()], IsAccessible: code&reservation.ClassAccessible != 0,
		}
	}
	return classes, nil
}
