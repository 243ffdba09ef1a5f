package main

import (
	"slices"

	"github.com/palomar-seats/packlog/client"
)

// findRequestAfterFork returns a request of client 0 that began after the replaced history had stopped.
func (c corrupter) findRequestAfterFork() *request {
	return c.findRequest(0, func(sent *request) bool { return sent.Start > c.Forks[0].End })
}

// forkCorruptions apply to the record of a promotion that has lost requests.
var forkCorruptions = []corruption{
	{"unlisted change", checkLostList, func(c corrupter) { c.Forks[0].Listed = c.Forks[0].Listed[1:] }},
	{"listed change that is kept", checkLostList, func(c corrupter) {
		c.Forks[0].Listed = append(describeChanges(c.Feed[:1]), c.Forks[0].Listed...)
	}},
	{"replaced history without its requests", checkLostList, func(c corrupter) {
		c.Forks[0].Abandoned, c.Forks[0].Listed = nil, nil
	}},
	{"lost request that the standbys had", checkDurability, func(c corrupter) { c.Forks[0].SafeTime = c.Forks[0].End }},
	{"loss in a lossless fork", checkDurability, func(c corrupter) { c.Forks[0].IsLossless = true }},
	{"lost request of the new history", checkDurability, func(c corrupter) {
		start, end := c.findChanges(c.findRequestAfterFork())
		c.Feed = slices.Delete(c.Feed, start, end)
	}},
	{"return to the replaced history", checkNoReturn, func(c corrupter) {
		answered := c.findRequestAfterFork()
		c.findRequest(0, func(sent *request) bool { return sent.Start > answered.Start }).History = c.Forks[0].Replaced
	}},
	{"late pause", checkSalePause, func(c corrupter) { c.Forks[0].LastPause = c.FeedEnd }},
	{"wrong result of a lost request", checkResults, func(c corrupter) {
		c.findRequest(0, func(sent *request) bool {
			return slices.ContainsFunc(c.Forks[0].Listed, func(listed listedChange) bool {
				return listed.ReservationID == sent.getID()
			})
		}).Results[0].Seat++
	}},
	{"request in both histories", checkAtMostOnce, func(c corrupter) {
		start, end := c.findChanges(c.findRequestAfterFork())
		repeated := slices.Clone(c.Feed[start:end])
		repeated[0].Timestamp--
		c.Forks[0].Abandoned = slices.Concat(c.Forks[0].Abandoned, repeated)
	}},
}

var archiveCorruptions = []corruption{
	{"gap in the archive", checkArchive, func(c corrupter) { c.Listings[0].Changes = c.Listings[0].Changes[1:] }},
	{"archive without its start", checkArchive, func(c corrupter) { c.Listings[0].From = client.Offset{} }},
}
