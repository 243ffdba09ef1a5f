package client

import (
	"context"

	"github.com/palomar-seats/packlog/reservation"
)

// Allocation is a part of a show's seats with its own sale state.
type Allocation = reservation.Allocation

// SaleSettings is a show's allocations and price levels, in the order of their creation, and its limit scope.
type SaleSettings struct {
	Allocations []Allocation            `json:"allocations,omitempty"`
	PriceLevels []reservation.ClassName `json:"price_levels,omitempty"`
	reservation.LimitScope
	// RequiresCustomerID says that the show has a customer limit, and refuses holds without a customer ID.
	RequiresCustomerID bool `json:"requires_customer_id,omitempty"`
}

// SetAllocationState opens, pauses or closes the sale of an allocation. It needs the admin role.
func (o Operations) SetAllocationState(
	ctx context.Context, show uint32, allocation reservation.ClassName, state reservation.SaleState,
) error {
	_, err := o.ApplyEvent(ctx, reservation.NewSetAllocationState(show, allocation, state))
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

// GetSaleSettings reads the allocations, the price levels and the limit scope of a show, from one state.
func (o Operations) GetSaleSettings(ctx context.Context, show uint32) (SaleSettings, error) {
	results, err := o.readAllocations(ctx, show)
	if err != nil {
		return SaleSettings{}, err
	}
	counts := results[0].GetSaleSettings()
	var events []reservation.Event
	for number := uint32(1); number <= counts.PriceLevelCount; number++ {
		events = append(events, reservation.NewLookupPriceLevel(show, number))
	}
	names, err := o.ReadAll(ctx, events) // The name of a price level never changes.
	if err != nil {
		return SaleSettings{}, err
	}
	settings := SaleSettings{LimitScope: counts.LimitScope, RequiresCustomerID: counts.RequiresCustomerID}
	for _, result := range results[1:] {
		settings.Allocations = append(settings.Allocations, Allocation{
			Name: reservation.ClassName(*result.GetPayload()), SaleState: reservation.SaleState(result.Quantity),
		})
	}
	for _, result := range names {
		settings.PriceLevels = append(settings.PriceLevels, reservation.ClassName(*result.GetPayload()))
	}
	return settings, nil
}

// readAllocations returns the results of one request: the sale settings of show, followed by all its allocations.
func (o Operations) readAllocations(ctx context.Context, show uint32) ([]reservation.Result, error) {
	for requestedCount := uint32(1); ; {
		events := []reservation.Event{reservation.NewLookupSaleSettings(show)}
		for number := range requestedCount {
			events = append(events, reservation.NewLookupAllocation(show, number))
		}
		results, err := o.ReadAll(ctx, events)
		if err != nil || results[0].GetSaleSettings().AllocationCount <= requestedCount {
			return results, err
		}
		requestedCount = results[0].GetSaleSettings().AllocationCount
	}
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
	result, err := o.ApplyEvent(ctx, reservation.NewLookupSaleSettings(show))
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
