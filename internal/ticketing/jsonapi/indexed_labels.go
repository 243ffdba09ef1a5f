package jsonapi

import (
	"context"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/labelindex"
	"github.com/palomar-seats/packlog/reservation"
)

// HasLabels reports whether the event or its result has labels.
func (e *Event) HasLabels() bool {
	return e.namesLabel() || e.Operation == reservation.OperationHoldInShow
}

func (e *Event) namesLabel() bool {
	return e.Section != "" || e.Seat != "" || e.FirstSection != "" || e.LastSection != ""
}

// FindLabelledShow returns the show whose index may resolve the labels of events. An index does not know that its show
// was deleted, and a request with a label of a deleted show must apply nothing. So each chain has to name that show.
func FindLabelledShow(events []Event) (show uint32, isFound bool) {
	for index := range events {
		if event := &events[index]; event.HasLabels() {
			if event.Show == nil || isFound && *event.Show != show {
				return 0, false
			}
			show, isFound = *event.Show, true
		}
	}
	namesShow := false
	for index := range events {
		event := &events[index]
		namesShow = namesShow || event.Show != nil && *event.Show == show && !event.Operation.IsWholeReservation()
		if !event.IsLinked && !namesShow {
			return 0, false
		}
		namesShow = namesShow && event.IsLinked
	}
	return show, isFound
}

// FindRemovedLabel returns the error of EncodeEvents, if results show that a label of events names a deleted show or
// a removed seat, and that nothing was applied.
func FindRemovedLabel(events []Event, results []Result) (err error) {
	for index := range results {
		result := &results[index]
		switch {
		case result.Status.IsSuccess() || result.Status == reservation.StatusAlreadyApplied:
			return nil
		case result.Show == nil:
		case result.Status == reservation.StatusSeatNotFound && len(events) == len(results) && events[index].Seat != "",
			result.Status == reservation.StatusShowNotFound && slices.ContainsFunc(events, func(event Event) bool {
				return event.namesLabel() && *event.Show == *result.Show
			}):
			err = fmt.Errorf("a label of show %d: %w", *result.Show,
				&client.RejectionError{Operation: result.Operation, Status: result.Status})
		}
	}
	return err
}

// UseLabelIndex makes this request try index, which may be nil, before it looks a label up. It returns s.
func (s *Service) UseLabelIndex(index *labelindex.Index) *Service {
	s.labels.index = index
	return s
}

// IndexFinder returns the index of a show, or nil.
type IndexFinder func(ctx context.Context, show uint32) *labelindex.Index

// SetIndexFinder lets each request name the seats of any show without a lookup. It precedes every other call.
func (s *Service) SetIndexFinder(findIndex IndexFinder) { s.labels.indexFinder = findIndex }

// findIndex is getIndex for any show. Its result resolves no label of a request; see FindLabelledShow.
func (r *labelReader) findIndex(ctx context.Context, show uint32) *labelindex.Index {
	if index := r.getIndex(show); index != nil || r.indexFinder == nil {
		return index
	}
	return r.indexFinder(ctx, show)
}

// getIndex returns nil unless the request has an index of show.
func (r *labelReader) getIndex(show uint32) *labelindex.Index {
	if r.index == nil || r.index.Show != show {
		return nil
	}
	return r.index
}

// findIndexedLocations sets locations, and reports whether the index has all keys.
func (r *labelReader) findIndexedLocations(keys []labelKey, locations []location) bool {
	for position := range keys {
		key := &keys[position]
		var target uint32
		var isFound bool
		if index := r.getIndex(key.show); index != nil && key.isSeat {
			target, isFound = index.FindSeatIndex(key.section, &key.label)
		} else if index != nil {
			target, isFound = index.FindSectionID(&key.label)
		}
		if locations[position] = key.newLocation(target); !isFound {
			return false
		}
	}
	return true
}

func (r *labelReader) findIndexedLabel(ctx context.Context, at location) (label reservation.Label, isFound bool) {
	switch index := r.findIndex(ctx, at.show); {
	case index == nil:
	case at.isSeat:
		return index.FindSeatLabel(at.section, at.seat)
	default:
		label, _ = index.FindSectionLabel(at.section)
	}
	return label, label != reservation.Label{}
}

// findIndexedLabels sets labels, and reports whether the index has those of all locations.
func (r *labelReader) findIndexedLabels(ctx context.Context, locations []location, labels []reservation.Label) bool {
	var isFound bool
	for position, at := range locations {
		if labels[position], isFound = r.findIndexedLabel(ctx, at); !isFound {
			return false
		}
	}
	return true
}

// recordLabel follows each successful lookup of the label of at, also one in the cache.
func (r *labelReader) recordLabel(ctx context.Context, at location) {
	if index := r.findIndex(ctx, at.show); index != nil {
		if _, isFound := r.findIndexedLabel(ctx, at); !isFound {
			index.MarkOutdated()
		}
	}
}
