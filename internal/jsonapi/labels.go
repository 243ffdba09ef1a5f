package jsonapi

import (
	"context"
	"fmt"
	"sync"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// maxCachedLabelCount bounds the label cache at about 60 MB.
const maxCachedLabelCount = 1 << 18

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

// labelCache translates between labels and locations. A label never changes and a section never
// changes its kind, so entries need no invalidation. An absent label is not cached, because an
// import can add it.
type labelCache struct {
	reads client.Operations

	mutex     sync.RWMutex
	locations map[labelKey]location
	labels    map[location]reservation.Label
	pools     map[location]bool
}

func newLabelCache(reads client.Operations) *labelCache {
	return &labelCache{
		reads: reads, locations: map[labelKey]location{},
		labels: map[location]reservation.Label{}, pools: map[location]bool{},
	}
}

func (c *labelCache) addLabel(at location, label reservation.Label) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.labels) >= maxCachedLabelCount {
		clear(c.labels)
		clear(c.locations)
	}
	c.labels[at], c.locations[newLabelKey(at, label)] = label, at
}

// addPool records that the seats of a section have no labels. The cluster bounds the section count.
func (c *labelCache) addPool(section location) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pools[section] = true
}

// resolveLabels returns the location of each key. It reads all cache misses together.
func (c *labelCache) resolveLabels(ctx context.Context, keys []labelKey) ([]location, error) {
	locations := make([]location, len(keys))
	var missIndexes []int
	var events []reservation.Event
	c.mutex.RLock()
	for index, key := range keys {
		var isCached bool
		if locations[index], isCached = c.locations[key]; isCached {
			continue
		}
		event := reservation.NewResolveSectionLabel(key.show, key.label)
		if key.isSeat {
			event = reservation.NewResolveSeatLabel(key.show, key.section, key.label)
		}
		missIndexes, events = append(missIndexes, index), append(events, event)
	}
	c.mutex.RUnlock()

	results, err := c.reads.Read(ctx, events)
	if err != nil {
		return nil, err
	}
	for position, index := range missIndexes {
		key, result := keys[index], results[position]
		if !result.Status.IsSuccess() {
			return nil, fmt.Errorf("%v: %w", key, &client.RejectionError{Operation: events[position].Operation, Status: result.Status})
		}
		locations[index] = key.newLocation(result.Seat)
		c.addLabel(locations[index], key.label)
	}
	return locations, nil
}

// getLabels returns the label of each location, or the zero label if it has none.
// After an error it still returns the cached labels.
func (c *labelCache) getLabels(ctx context.Context, locations []location) ([]reservation.Label, error) {
	labels := make([]reservation.Label, len(locations))
	var missIndexes []int
	var events []reservation.Event
	c.mutex.RLock()
	for index, at := range locations {
		var isCached bool
		if labels[index], isCached = c.labels[at]; isCached || at.isSeat && c.pools[location{show: at.show, section: at.section}] {
			continue
		}
		parts := reservation.NewLookupSectionLabel(at.show, at.section)
		if at.isSeat {
			parts = reservation.NewLookupSeatLabel(at.show, at.section, at.seat)
		}
		missIndexes, events = append(missIndexes, index), append(events, parts[:]...)
	}
	c.mutex.RUnlock()

	results, err := c.reads.Read(ctx, events)
	if err != nil {
		return labels, err
	}
	for position, index := range missIndexes {
		// The parts may span two requests. If the first one exists, so do the later ones.
		at, parts := locations[index], results[position*reservation.LabelPartCount:]
		if parts[0].Status.IsSuccess() {
			labels[index] = reservation.JoinLabel(parts)
			c.addLabel(at, labels[index])
		} else if parts[0].Status == reservation.StatusWrongSectionKind {
			c.addPool(location{show: at.show, section: at.section})
		}
	}
	return labels, nil
}
