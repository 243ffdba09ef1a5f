package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// countsRead has the cached counts of the venue. Next is their parsed offset.
type countsRead struct {
	Start, End time.Duration
	Next       client.Offset
	Counts     reservation.ShowAvailability
}

// readReplicaState records what replicas compute outside the log: the venue's counts, and the list of reservations.
func (w *workload) readReplicaState(ctx context.Context, events *generator) {
	caller := w.newHTTPCaller(events)
	defer caller.transport.CloseIdleConnections()
	for len(w.endpoints.Load().httpURLs) > 0 && sleepFor(ctx, 50*time.Millisecond) {
		caller.readCounts(ctx)
		caller.readReservations(ctx)
	}
}

func (c *httpCaller) readCounts(ctx context.Context) {
	read := countsRead{Start: c.getTime()}
	if !c.fetchJSON(ctx, fmt.Sprintf("/v1/shows/%d/availability", c.getVenueShow()), &read.Counts) {
		return
	}
	var err error
	if read.Next, err = client.ParseOffset(read.Counts.Offset); err != nil {
		c.addFailure(err)
	}
	read.End = c.getTime()
	c.updateRecord(func(history *record) { history.Counts = append(history.Counts, read) })
}

// readReservations records a list of one page as reads of the seats that change most often.
func (c *httpCaller) readReservations(ctx context.Context) {
	var page reservation.Page
	start := c.getTime()
	path := fmt.Sprintf("/v1/shows/%d/reservations?limit=1000&cursor=live", c.show)
	if !c.fetchJSON(ctx, path, &page) || page.NextCursor != "" {
		return
	}
	results := slices.Repeat([]reservation.Result{{State: reservation.SeatFree}}, seatCount/4)
	for _, listed := range page.Reservations {
		for _, seat := range listed.Tickets {
			if seat.SectionID == seatedSection && int(seat.SeatIndex) < len(results) {
				results[seat.SeatIndex] = reservation.Result{State: seat.State, ReservationID: listed.ReservationID}
			}
		}
	}
	for seat, result := range results {
		c.addRead(start, uint32(seat), result)
	}
}

// layoutVersion is the venue's layout after the request whose first change has offset.
type layoutVersion struct {
	offset client.Offset
	layout venueLayout
}

func (c *checker) findLayoutBefore(next client.Offset) venueLayout {
	index, _ := slices.BinarySearchFunc(c.layouts, next, func(version layoutVersion, next client.Offset) int {
		return compareOffsets(version.offset, next)
	})
	if index == 0 {
		return venueLayout{}
	}
	return c.layouts[index-1].layout
}

// compareCounts is compareSeatMap for the counts of each section, class and price level.
func (c *checker) compareCounts(read countsRead, tickets map[seatKey]ticket, nextTimestamp int64) {
	// A zero field of a selection selects every seat.
	type selection struct {
		section uint32
		level   reservation.ClassName
	}
	actualCounts := map[selection]reservation.SeatCounts{}
	for _, level := range read.Counts.PriceLevels {
		actualCounts[selection{level: level.PriceLevel}] = level.SeatCounts
	}
	for _, section := range read.Counts.Sections {
		actualCounts[selection{section: section.SectionID}] = reservation.SeatCounts{Capacity: section.Capacity,
			Free: section.Free, Held: section.Held, Sold: section.Sold, Blocked: section.Blocked}
		for _, class := range section.Classes {
			actualCounts[selection{section.SectionID, class.PriceLevel}] = class.SeatCounts
		}
	}
	expectedCounts := map[selection]struct{ capacity, held, sold, blocked, expired uint32 }{}
	layout := c.findLayoutBefore(read.Next)
	for index := range uint32(venueSectionCount * venueSeatCount) {
		section, seat := firstVenueSection+index/venueSeatCount, index%venueSeatCount
		if seat >= layout.getCapacity(section) {
			continue
		}
		current, level := tickets[seatKey{section: section, seat: seat}], getPriceLevel(section, seat)
		for _, selected := range []selection{{section, level}, {section: section}, {level: level}} {
			expected := expectedCounts[selected]
			expected.capacity++
			switch {
			case layout.isBlocked(section, seat):
				expected.blocked++
			case current.state == reservation.SeatSold:
				expected.sold++
			case hasExpired(current.expiresAt, nextTimestamp):
				expected.expired++
			case current.state == reservation.SeatHeld:
				expected.held++
			}
			expectedCounts[selected] = expected
		}
	}
	for selected, expected := range expectedCounts {
		if actual := actualCounts[selected]; actual.Capacity != expected.capacity || actual.Sold != expected.sold ||
			actual.Held < expected.held || actual.Held > expected.held+expected.expired ||
			actual.Blocked != expected.blocked ||
			actual.Free+actual.Held+actual.Sold+actual.Blocked != actual.Capacity {
			c.addViolation(checkCounts, "section %d and price level %q have %+v before %s, expected %+v",
				selected.section, selected.level, actual, read.Next, expected)
		}
	}
}
