package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// namesPerRequest covers all allocations of a show, and the price levels of most shows.
const namesPerRequest = reservation.MaxAllocationCount

// CheckSearchClasses returns a RejectionError with StatusClassNotFound if the events of one search have several
// price levels or allocations, and their show lacks one, and with StatusSectionNotFound if it lacks one of several
// sections. The cluster would reject only that event, and try the others. A name or a section stays until its show is
// deleted, so a successful check remains valid. [Operations.ApplyFirst] calls it.
func (o Operations) CheckSearchClasses(ctx context.Context, events []reservation.Event) error {
	if len(events) < 2 || o.checked.containsAll(events) {
		return nil
	}
	var priceLevels, allocations []reservation.ClassName
	for index := range events {
		class := events[index].GetClass()
		priceLevels = appendUniqueName(priceLevels, class.PriceLevel)
		allocations = appendUniqueName(allocations, class.Allocation)
	}
	err := o.checkSearchSections(ctx, events)
	if err == nil && len(priceLevels) > 1 {
		err = o.checkClassNames(ctx, "price level", priceLevels, reservation.NewLookupPriceLevel(events[0].Show, 1))
	}
	if err == nil && len(allocations) > 1 {
		err = o.checkClassNames(ctx, "allocation", allocations, reservation.NewLookupAllocation(events[0].Show, 0))
	}
	if err == nil && max(len(priceLevels), len(allocations)) > 1 {
		err = o.checkDecomposedNames(ctx, events)
	}
	return err
}

func isDecomposed(name reservation.ClassName) bool { return eventview.ComposeName(name[:]) }

// checkDecomposedNames has the cluster resolve these names, because it also tries their composed form.
func (o Operations) checkDecomposedNames(ctx context.Context, events []reservation.Event) error {
	var lookups []reservation.Event
	for _, event := range events {
		if class := event.GetClass(); isDecomposed(class.PriceLevel) || isDecomposed(class.Allocation) {
			lookups = append(lookups, reservation.NewLookupAvailability(event.Show, event.Section).WithClass(class))
		}
	}
	results, err := o.Read(ctx, lookups)
	for index := range results {
		if class := lookups[index].GetClass(); results[index].Status == reservation.StatusClassNotFound {
			return fmt.Errorf("allocation %q or price level %q: %w", class.Allocation, class.PriceLevel,
				NewRejectionError(reservation.OperationHoldBestAvailable, &results[index]))
		}
	}
	return err
}

func appendUniqueName(names []reservation.ClassName, name reservation.ClassName) []reservation.ClassName {
	if slices.Contains(names, name) {
		return names
	}
	return append(names, name)
}

// checkClassNames reads the show's names from number lookup.Value on, until it has found all of names.
func (o Operations) checkClassNames(
	ctx context.Context, kind string, names []reservation.ClassName, lookup reservation.Event,
) error {
	names = slices.DeleteFunc(slices.DeleteFunc(names, reservation.ClassName.IsZero), isDecomposed)
	for len(names) > 0 && lookup.Value <= reservation.MaxPriceLevelCount {
		lookups := make([]reservation.Event, namesPerRequest)
		for index := range lookups {
			lookups[index] = lookup
			lookup.Value++
		}
		results, err := o.Read(ctx, lookups)
		if err != nil {
			return err
		}
		for index := 0; index < len(results) && len(names) > 0; index++ {
			switch result := &results[index]; result.Status {
			case reservation.StatusOK:
				found := reservation.ClassName(*result.GetPayload())
				names = slices.DeleteFunc(names, func(name reservation.ClassName) bool { return name == found })
			case reservation.StatusShowNotFound:
				return nil // The search reports it, unless it repeats an idempotency key.
			default:
				return fmt.Errorf("%s %q: %w", kind, names[0],
					NewRejectionError(reservation.OperationHoldBestAvailable, result))
			}
		}
	}
	return nil
}
