package main

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// findShowHold returns the first result of a hold_in_show that has status.
func (c corrupter) findShowHold(status reservation.Status) *reservation.Result {
	for _, sent := range c.Requests {
		for index, result := range sent.Results {
			if sent.Events[index].Operation == reservation.OperationHoldInShow && result.Status == status {
				return &sent.Results[index]
			}
		}
	}
	c.t.Fatalf("no hold_in_show has the status %v", status)
	return nil
}

func (c corrupter) findVenueChange(operation reservation.Operation) *client.Change {
	return &c.Feed[findIndex(c.t, c.Feed, func(change client.Change) bool {
		return change.Event.Section >= firstVenueSection && change.Event.Operation == operation
	})]
}

var venueCorruptions = []corruption{
	{"other seats than the best", checkResults, func(c corrupter) { c.findShowHold(reservation.StatusOK).Seat++ }},
	{"other section than the best", checkResults, func(c corrupter) {
		result := c.findShowHold(reservation.StatusOK)
		result.SetSection(result.GetSection() + 1)
	}},
	{"false sold out", checkResults, func(c corrupter) {
		c.findShowHold(reservation.StatusOK).Status = reservation.StatusSoldOut
	}},
	{"other seats for a redelivery", checkResults, func(c corrupter) {
		c.findShowHold(reservation.StatusRepeated).Seat++
	}},
	{"seats that are not adjacent", checkFeedContent, func(c corrupter) {
		c.findVenueChange(reservation.OperationHoldBestAvailable).Event.Seat ^= venueRowLength
	}},
	{"label of another seat", checkLabels, func(c corrupter) {
		hasSeats := func(labels resultLabels) bool { return len(labels.Seats) > 0 }
		sent := c.findRequest(httpClientIndex, func(sent *request) bool {
			index := slices.IndexFunc(sent.Labels, hasSeats)
			return index >= 0 && sent.Results[index].Status.IsSuccess()
		})
		sent.Labels[slices.IndexFunc(sent.Labels, hasSeats)].Seats = []seatLabel{{"Z", "1"}}
	}},
	{"other credential", checkFeedNames, func(c corrupter) { c.Feed[0].Credential = "sales" }},
	{"other price level", checkFeedNames, func(c corrupter) {
		c.findVenueChange(reservation.OperationHoldBestAvailable).PriceLevel = "?"
	}},
	{"other operation ID", checkFeedContent, func(c corrupter) { c.Feed[0].Event.OperationID[0]++ }},
	{"refusal within the scope", checkAccess, func(c corrupter) { c.getFirstRequest().IsForbidden = true }},
	{"stale counts", checkCounts, func(c corrupter) { c.Counts[0].Start += time.Hour }},
	{"counts of another sequence", checkCounts, func(c corrupter) { c.Counts[0].Counts.Sequence += 1 << 30 }},
	{"wrong count of a price level", checkCounts, func(c corrupter) {
		levels := slices.Clone(c.Counts[0].Counts.PriceLevels)
		levels[0].Free--
		levels[0].Sold++
		c.Counts[0].Counts.PriceLevels = levels
	}},
	{"sale missing from the restore", checkRestore, func(c corrupter) {
		c.Restored = &restoration{Next: c.Feed[c.findChange(reservation.SeatSold)].Offset.GetNext()}
	}},
	{"later sale in the restore", checkRestore, func(c corrupter) {
		sale := c.Feed[c.findChange(reservation.SeatSold)]
		c.Restored = &restoration{sale.Offset, []client.Change{sale}}
	}},
}
