package seatimport

import (
	"context"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// readClassNames sets classNames.
func (im *importer) readClassNames(ctx context.Context) error {
	im.classNames = map[column][]reservation.ClassName{}
	var lookups []reservation.Event
	for number := range uint32(maxClassNameCounts[columnAllocation]) {
		lookups = append(lookups, reservation.NewLookupAllocation(im.Show, number+1))
	}
	for number := range uint32(maxClassNameCounts[columnPriceLevel]) {
		lookups = append(lookups, reservation.NewLookupPriceLevel(im.Show, number+1))
	}
	results, err := im.operations.Read(ctx, lookups)
	for index, result := range results {
		c := columnPriceLevel
		if lookups[index].Operation == reservation.OperationLookupAllocation {
			c = columnAllocation
		}
		if result.Status.IsSuccess() {
			im.classNames[c] = append(im.classNames[c], reservation.ClassName(*result.GetPayload()))
		}
	}
	return err
}

// checkClassNames rejects a new name that is another spelling of an omitted one, or that exceeds the show's limit.
func (im *importer) checkClassNames(context.Context) error {
	for _, c := range []column{columnAllocation, columnPriceLevel} {
		names := im.classNames[c]
		nameCount := len(names)
		omittedNames := spellingIndex[reservation.ClassName]{}
		for _, name := range names {
			if !slices.ContainsFunc(im.classUses[c], func(use firstUse) bool { return use.name == name.String() }) {
				omittedNames.addName(&name, name.String())
			}
		}
		for _, use := range im.classUses[c] {
			if slices.ContainsFunc(names, func(name reservation.ClassName) bool { return name.String() == use.name }) {
				continue
			}
			if name := omittedNames.findName(use.name); name != nil && !im.hasLiteralLabels {
				return newSpellingError(use.line, fmt.Sprintf("%v %q", c, use.name), fmt.Sprintf("%q", name))
			}
			if nameCount++; nameCount > maxClassNameCounts[c] {
				return &LineError{use.line, fmt.Errorf("%v %q: %w", c, use.name, &client.RejectionError{
					Operation: reservation.OperationSetSeatClass, Status: reservation.StatusClassLimitExceeded,
				})}
			}
		}
	}
	return nil
}
