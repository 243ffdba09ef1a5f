package eventview

import (
	"context"
	"slices"

	"golang.org/x/text/unicode/norm"

	"github.com/palomar-seats/packlog/reservation"
)

// An import stores names in Unicode normalization form C, and other writes store them as given. This file lets an
// event find either. It costs a read only for a name that is not in that form.

// Reader executes read-only events.
type Reader func(context.Context, []reservation.Event) ([]reservation.Result, error)

// composeName normalizes a zero-padded name in place if the result fits, and reports whether that has changed it.
func composeName(name []byte) bool {
	if norm.NFC.IsNormal(name) {
		return false
	}
	composed := slices.DeleteFunc(norm.NFC.Append(nil, name...), func(value byte) bool { return value == 0 })
	if len(composed) > len(name) {
		return false
	}
	clear(name[copy(name, composed):])
	return true
}

// ResolveLabels executes events that resolve labels. It tries the composed form of each label that does not exist.
func ResolveLabels(ctx context.Context, read Reader, events []reservation.Event) ([]reservation.Result, error) {
	results, err := read(ctx, events)
	if err != nil {
		return nil, err
	}
	var retries []reservation.Event
	var retryIndexes []int
	for index, event := range events {
		label := event.GetLabel()
		if results[index].Status == reservation.StatusLabelNotFound && composeName(label[:]) {
			retry := reservation.NewResolveSeatLabel(event.Show, event.Section, label)
			retry.Operation = event.Operation
			retries, retryIndexes = append(retries, retry), append(retryIndexes, index)
		}
	}
	if len(retries) == 0 {
		return results, nil
	}
	retryResults, err := read(ctx, retries)
	for position, result := range retryResults {
		results[retryIndexes[position]] = result
	}
	return results, err
}

// SelectStoredClassNames composes each class name of events that its show has only in the composed form.
func SelectStoredClassNames(ctx context.Context, read Reader, events []reservation.Event) error {
	for index := range events {
		event := &events[index]
		if event.Flags&reservation.FlagClass == 0 {
			continue
		}
		class, secondLookup := event.GetClass(), reservation.NewLookupPriceLevel(event.Show, 0)
		firstLookup := reservation.NewLookupAllocation(event.Show, 0)
		if event.Operation == reservation.OperationMoveAllocation {
			secondLookup = firstLookup
		}
		if err := selectStoredName(ctx, read, firstLookup, &class.Allocation); err != nil {
			return err
		}
		if err := selectStoredName(ctx, read, secondLookup, &class.PriceLevel); err != nil {
			return err
		}
		*event = event.WithClass(class)
	}
	return nil
}

func selectStoredName(ctx context.Context, read Reader, lookup reservation.Event, name *reservation.ClassName) error {
	composed := *name
	if !composeName(composed[:]) {
		return nil
	}
	lookups := slices.Repeat([]reservation.Event{lookup}, reservation.MaxPriceLevelCount)
	for index := range lookups {
		lookups[index].Value = uint32(index) + 1
	}
	results, err := read(ctx, lookups)
	isStored := func(name reservation.ClassName) bool {
		return slices.ContainsFunc(results, func(result reservation.Result) bool {
			return *result.GetPayload() == name
		})
	}
	if isStored(composed) && !isStored(*name) {
		*name = composed
	}
	return err
}
