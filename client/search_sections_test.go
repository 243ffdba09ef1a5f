package client_test

import (
	"context"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

const poolSection = 2

// twoSectionShow has the seated sections 0 and 1 and poolSection, and counts the writes that it receives.
type twoSectionShow struct{ writeCount, lookupCount int }

func (s *twoSectionShow) Submit(_ context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	results := make([]reservation.Result, len(events))
	for index, event := range events {
		results[index].Status = reservation.StatusOK
		if event.Section > poolSection {
			results[index].Status = reservation.StatusSectionNotFound
		} else if event.Section == poolSection && event.Operation != reservation.OperationLookupSectionLabel {
			results[index].Status = reservation.StatusWrongSectionKind
		}
		if !event.Operation.IsReadOnly() {
			s.writeCount++
		} else {
			s.lookupCount++
		}
	}
	return results, nil
}

func TestSearchWithAMissingSectionHoldsNothing(t *testing.T) {
	for _, sections := range [][]uint32{{900, 1}, {0, 1, 900}} {
		show, id := &twoSectionShow{}, reservation.ID{1}
		_, _, err := client.NewOperations(show).HoldBestAvailableInSections(t.Context(), 1, sections, 2, id, id, 0)
		if client.GetRejectionStatus(err) != reservation.StatusSectionNotFound || show.writeCount != 0 {
			t.Errorf("sections %v: error %v after %d writes, expected section_not_found and no write",
				sections, err, show.writeCount)
		}
	}
}

func TestSearchWithAPoolHoldsNothing(t *testing.T) {
	for _, sections := range [][]uint32{{poolSection, 1}, {0, 1, poolSection}} {
		show, id := &twoSectionShow{}, reservation.ID{1}
		_, _, err := client.NewOperations(show).HoldBestAvailableInSections(t.Context(), 1, sections, 2, id, id, 0)
		if client.GetRejectionStatus(err) != reservation.StatusWrongSectionKind || show.writeCount != 0 {
			t.Errorf("sections %v: error %v after %d writes, expected wrong_section_kind and no write",
				sections, err, show.writeCount)
		}
	}
}

func TestSearchOmitsTheCheckOfSectionsThatItHasFound(t *testing.T) {
	show, id := &twoSectionShow{}, reservation.ID{1}
	operations := client.NewOperations(show)
	for _, step := range []struct {
		sections                []uint32
		lookupCount, writeCount int
	}{{[]uint32{0, 1}, 2, 2}, {[]uint32{1, 0}, 0, 2}, {[]uint32{0, 900}, 2, 0}, {[]uint32{0, 1}, 0, 2}} {
		*show = twoSectionShow{}
		_, _, err := operations.HoldBestAvailableInSections(t.Context(), 1, step.sections, 2, id, id, 0)
		if show.lookupCount != step.lookupCount || show.writeCount != step.writeCount {
			t.Errorf("got %+v and error %v, expected %+v", *show, err, step)
		}
	}
}
