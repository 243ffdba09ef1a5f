package jsonapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/labelindex"
	"github.com/palomar-seats/packlog/reservation"
)

// location identifies a section or, with isSeat, one of its seats.
type location struct {
	show, section, seat uint32
	isSeat              bool
}

// labelKey is a label within its scope: a show for a section, a section for a seat.
type labelKey struct {
	show, section uint32
	isSeat        bool
	label         reservation.Label
}

func newLabelKey(at location, label reservation.Label) labelKey {
	if !at.isSeat {
		at.section = 0
	}
	return labelKey{show: at.show, section: at.section, isSeat: at.isSeat, label: label}
}

func (k labelKey) newLocation(index uint32) location {
	if k.isSeat {
		return location{show: k.show, section: k.section, seat: index, isSeat: true}
	}
	return location{show: k.show, section: index}
}

// String describes the key for an error message.
func (k labelKey) String() string {
	if !k.isSeat {
		return fmt.Sprintf("section %q of show %d", k.label, k.show)
	}
	row, seat := k.label.SplitRowAndSeat()
	return fmt.Sprintf("row %q, seat %q in section ID %d of show %d", row, seat, k.section, k.show)
}

// labelReader translates between labels and locations for one request or command, which sees one
// incarnation of each show.
type labelReader struct {
	reads       client.Operations
	cache       *labelCache
	index       *labelindex.Index // See Service.UseLabelIndex.
	indexFinder IndexFinder
	// readRemoved, unless it is nil, reads the labels of removed seats and of deleted shows.
	readRemoved StateReader
	isKeyLookup bool // See Service.BeginKeyLookup.

	mutex        sync.Mutex
	incarnations map[uint32]incarnation // By show.
}

// readIncarnations returns the incarnation of the show of each of count items. It reads those that it
// has not read before, so no label of a deleted show is used.
func (r *labelReader) readIncarnations(
	ctx context.Context, count int, getShow func(index int) uint32,
) ([]incarnation, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var events []reservation.Event
	for index := range count {
		event := reservation.NewLookupShow(getShow(index))
		if _, isKnown := r.incarnations[event.Show]; !isKnown && !slices.Contains(events, event) {
			events = append(events, event)
		}
	}
	results, err := r.reads.Read(ctx, events)
	if err != nil {
		return nil, err
	}
	if r.incarnations == nil {
		r.incarnations = map[uint32]incarnation{}
	}
	for index := range results {
		r.incarnations[events[index].Show] = missingShow
		if results[index].Status.IsSuccess() {
			r.incarnations[events[index].Show] = incarnation(results[index].GetShow().Incarnation)
		} else if r.isKeyLookup {
			r.incarnations[events[index].Show] = r.cache.findLastIncarnation(events[index].Show)
		}
	}
	incarnations := make([]incarnation, count)
	for index := range incarnations {
		incarnations[index] = r.incarnations[getShow(index)]
	}
	return incarnations, nil
}

// resolveLabels sets the location of each key. It reads all cache misses together.
func (r *labelReader) resolveLabels(ctx context.Context, keys []labelKey, locations []location) error {
	if r.findIndexedLocations(keys, locations) {
		return nil
	}
	incarnations, err := r.readIncarnations(ctx, len(keys), func(index int) uint32 { return keys[index].show })
	if err != nil {
		return err
	}
	var missIndexes []int
	var events []reservation.Event
	for index, key := range keys {
		var isCached bool
		locations[index], isCached = r.cache.findLocation(incarnations[index], key)
		if isCached {
			r.recordLabel(ctx, locations[index])
			continue
		}
		event := reservation.NewResolveSectionLabel(key.show, key.label)
		if key.isSeat {
			event = reservation.NewResolveSeatLabel(key.show, key.section, key.label)
		}
		missIndexes, events = append(missIndexes, index), append(events, event)
	}

	results, err := r.readLabels(ctx, events)
	if err != nil {
		return err
	}
	for position, index := range missIndexes {
		key, result := keys[index], results[position]
		if !result.Status.IsSuccess() {
			return fmt.Errorf("%v: %w", key,
				&client.RejectionError{Operation: events[position].Operation, Status: result.Status})
		}
		locations[index] = key.newLocation(result.Seat)
		r.recordLabel(ctx, locations[index])
		if !eventview.ComposeName(key.label[:]) { // Otherwise the stored label may have either form.
			r.cache.addLabel(incarnations[index], locations[index], key.label)
		}
	}
	return nil
}

// readLabels executes events that resolve or look up labels. If only readRemoved fails, it also returns results.
func (r *labelReader) readLabels(ctx context.Context, events []reservation.Event) ([]reservation.Result, error) {
	results, err := r.reads.Read(ctx, events)
	if err != nil {
		return nil, err
	}
	isRemoved := func(result reservation.Result) bool {
		return result.Status == reservation.StatusSeatNotFound || result.Status == reservation.StatusShowNotFound
	}
	if r.readRemoved == nil || !slices.ContainsFunc(results, isRemoved) {
		return results, nil
	}
	switch all, err := r.readRemoved(ctx, results[0].Sequence, events); {
	case err == nil:
		return all, nil
	case errors.Is(err, errors.ErrUnsupported):
		return results, nil
	default:
		return results, err
	}
}

// getLabels returns the label of each location, or the zero label if it has none.
// After an error it still returns one element per location.
func (r *labelReader) getLabels(ctx context.Context, locations []location) ([]reservation.Label, error) {
	labels := make([]reservation.Label, len(locations))
	return labels, r.fillLabels(ctx, locations, labels)
}

// fillLabels is getLabels into labels, whose elements are zero.
func (r *labelReader) fillLabels(ctx context.Context, locations []location, labels []reservation.Label) error {
	if r.findIndexedLabels(ctx, locations, labels) {
		return nil
	}
	incarnations, err := r.readIncarnations(ctx, len(locations), func(index int) uint32 {
		return locations[index].show
	})
	if err != nil {
		return err
	}
	var missIndexes []int
	var events []reservation.Event
	for index, at := range locations {
		var isCached bool
		labels[index], isCached = r.cache.findLabel(incarnations[index], at)
		if isCached {
			r.recordLabel(ctx, at)
			continue
		}
		parts := reservation.NewLookupSectionLabel(at.show, at.section)
		if at.isSeat {
			parts = reservation.NewLookupSeatLabel(at.show, at.section, at.seat)
		}
		missIndexes, events = append(missIndexes, index), append(events, parts[:]...)
	}

	results, err := r.readLabels(ctx, events)
	if results == nil {
		return err
	}
	for position, index := range missIndexes {
		at := locations[index]
		switch label, status := eventview.DecodeLabel(results[position*reservation.LabelPartCount:]); status {
		case reservation.StatusOK:
			labels[index] = label
			r.recordLabel(ctx, at)
			r.cache.addLabel(incarnations[index], at, label)
		case reservation.StatusWrongSectionKind:
			r.cache.addPool(incarnations[index], at)
		case reservation.StatusWorkLimitExceeded:
			operation := events[position*reservation.LabelPartCount].Operation
			return &client.RejectionError{Operation: operation, Status: status}
		default: // The location has no label.
		}
	}
	return err
}
