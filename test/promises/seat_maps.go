package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// seatMapRead is one seat map of the run's show. Next is its parsed offset.
type seatMapRead struct {
	Start, End time.Duration
	Next       client.Offset
	Map        reservation.SeatMap
}

// readSeatMaps reads whole maps and their differences from random nodes.
func (w *workload) readSeatMaps(ctx context.Context) {
	var seatMap *reservation.SeatMap
	for len(w.endpoints.Load().httpURLs) > 0 && ctx.Err() == nil {
		config, urls := w.getClientConfig(), w.endpoints.Load().httpURLs
		_, address, _ := strings.Cut(urls[rand.IntN(len(urls))], "://")
		config.Addresses, config.RequestTimeout = []string{address}, time.Second
		config.DisableDiscovery = true
		reader, err := client.NewHTTPClient(config)
		if err != nil {
			w.addFailure(err)
			return
		}
		for count := 0; count < 10 && err == nil && sleepFor(ctx, 50*time.Millisecond); count++ {
			start := w.getTime()
			if seatMap == nil || rand.IntN(8) == 0 {
				seatMap, err = reader.GetSeatMap(ctx, w.show)
			} else {
				seatMap, err = reader.RefreshSeatMap(ctx, seatMap)
			}
			if err == nil {
				w.addSeatMap(start, seatMap)
			}
		}
		reader.Close()
	}
}

func (w *workload) addSeatMap(start time.Duration, seatMap *reservation.SeatMap) {
	next, err := client.ParseOffset(seatMap.Offset)
	if err != nil || len(seatMap.Sections) != markerSection+1 {
		w.addFailure(fmt.Errorf("seat map %+v needs a valid offset and %d sections", seatMap, markerSection+1))
		return
	}
	read := seatMapRead{start, w.getTime(), next, *seatMap}
	w.updateRecord(func(history *record) { history.SeatMaps = append(history.SeatMaps, read) })
}

// compareSeatMap takes the feed's tickets at the map's offset. The map may omit the holds that have expired by
// nextTimestamp, which is that of the next change.
func (c *checker) compareSeatMap(read seatMapRead, tickets map[seatKey]ticket, nextTimestamp int64) {
	for seat := range uint32(seatCount) {
		expected, isTaken := tickets[seatKey{section: seatedSection, seat: seat}]
		mayBeFree := !isTaken || hasExpired(expected.expiresAt, nextTimestamp)
		actual := read.Map.Sections[seatedSection].GetState(seat)
		if actual != expected.state && (actual != reservation.SeatFree || !mayBeFree) {
			c.addViolation(checkSeatMap, "seat %d is %v in the map before %s, expected %+v",
				seat, actual, read.Next, expected)
		}
	}
	for _, section := range read.Map.Sections {
		var soldCount, heldCount, expiredCount uint32
		for key, current := range tickets {
			switch {
			case key.section != section.SectionID:
			case current.state == reservation.SeatSold:
				soldCount++
			case hasExpired(current.expiresAt, nextTimestamp):
				expiredCount++
			default:
				heldCount++
			}
		}
		if section.Sold != soldCount || section.Held < heldCount || section.Held > heldCount+expiredCount ||
			section.Free+section.Held+section.Sold != section.Capacity {
			c.addViolation(checkSeatMap, "section %d has %+v before %s, expected %d sold, %d held and %d expired",
				section.SectionID, section.Availability, read.Next, soldCount, heldCount, expiredCount)
		}
	}
}

// maxStaleness is the documented age of a seat map or of a show's counts.
const maxStaleness = time.Second

// cachedRead is what a seatMapRead and a countsRead have in common.
type cachedRead struct {
	check                    string
	start, end               time.Duration
	next                     client.Offset
	sequence, maxStalenessMs uint32
}

func (c *checker) getCachedReads() (reads []cachedRead) {
	for _, read := range c.SeatMaps {
		reads = append(reads,
			cachedRead{checkSeatMap, read.Start, read.End, read.Next, read.Map.Sequence, read.Map.MaxStalenessMs})
	}
	for _, read := range c.Counts {
		reads = append(reads,
			cachedRead{checkCounts, read.Start, read.End, read.Next, read.Counts.Sequence, read.Counts.MaxStalenessMs})
	}
	return reads
}

// verifyCachedReads requires each to reflect the writes that were acknowledged maxStaleness before it, and exactly
// those with a lower sequence.
func (c *checker) verifyCachedReads() {
	// earliestEnds[index] is the earliest acknowledgement of the executions from index on.
	earliestEnds := slices.Repeat([]time.Duration{math.MaxInt64}, len(c.executions)+1)
	for index, executed := range slices.Backward(c.executions) {
		earliestEnds[index] = earliestEnds[index+1]
		if executed.Outcome == outcomeAcknowledged {
			earliestEnds[index] = min(earliestEnds[index], executed.End)
		}
	}
	// A request with an unknown outcome has no results, and so no sequence.
	answered := slices.DeleteFunc(slices.Clone(c.executions), func(executed execution) bool {
		return len(executed.Results) == 0 || executed.LacksSequence
	})
	for _, read := range c.getCachedReads() {
		// A replica of the previous release has a longer staleness, and no sequence.
		isOfRelease := read.start < c.UpgradeTime && read.maxStalenessMs == 2000 && read.sequence == 0
		age := read.start - earliestEnds[countExecutionsBefore(c.executions, read.next)]
		maxAgeMs := int64(read.maxStalenessMs)
		if !isOfRelease {
			maxAgeMs = min(maxAgeMs, maxStaleness.Milliseconds())
		}
		if age.Milliseconds() > maxAgeMs {
			c.addViolation(read.check, "the read before %s, requested at %v, lacks a write acknowledged %v earlier",
				read.next, read.start, age)
		}
		if isOfRelease {
			continue
		}
		firstMissing := countExecutionsBefore(answered, read.next)
		for index := max(0, firstMissing-1); index < min(firstMissing+1, len(answered)); index++ {
			sequence := answered[index].Results[0].Sequence
			if (int32(sequence-read.sequence) < 0) != (index < firstMissing) {
				c.addViolation(read.check, "the read before %s has sequence %d, and the request at %s has %d",
					read.next, read.sequence, answered[index].changes[0].Offset, sequence)
			}
		}
	}
}

func countExecutionsBefore(executions []execution, offset client.Offset) int {
	return sort.Search(len(executions), func(index int) bool {
		return compareOffsets(executions[index].changes[0].Offset, offset) >= 0
	})
}
