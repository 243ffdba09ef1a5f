package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

// ShowCountsRead is the counts of one show, with the interval of its request.
type ShowCountsRead struct {
	Sent, Completed time.Duration
	// FirstSeat is the index of the show's first seat.
	FirstSeat uint32
	// Counts has each price range of the show, in the order of their seats.
	Counts []reservation.Availability
}

// AddShowCounts is AddSeatMap for counts. It needs Shape.SeatsPerSection.
func (checker *Checker) AddShowCounts(read ShowCountsRead) {
	model := checker.seats
	if err := model.priceRanges.checkCapacities(read.Counts, model.seatsPerShow); err != nil {
		checker.result.ShowReadCount++
		checker.result.AddViolation(CheckRealTime, "the counts of the show at seat %d %v", read.FirstSeat, err)
		return
	}
	c := &countsComparison{model: model, firstSeat: read.FirstSeat}
	for _, counts := range read.Counts {
		c.ranges = append(c.ranges, rangeComparison{received: seatCounts{counts.Held, counts.Sold}})
		if counts.Free != counts.Capacity {
			c.differenceCount++
		}
	}
	checker.addCachedRead(&cachedRead{
		comparison: c, sent: read.Sent, completed: read.Completed, firstSeat: read.FirstSeat,
		checkedCount: &checker.result.ShowReadCount,
	})
}

func (ranges *priceRanges) checkCapacities(received []reservation.Availability, seatCount uint32) error {
	rangesPerSection := ranges.section.GetPriceRangeCount()
	if rangeCount := int(seatCount / ranges.section.SeatCount * rangesPerSection); len(received) != rangeCount {
		return fmt.Errorf("have %d pairs of a section and a price level, expected %d", len(received), rangeCount)
	}
	for index, counts := range received {
		start, end := ranges.section.GetPriceRange(uint32(index) % rangesPerSection)
		if counts.Capacity != end-start || counts.Blocked != 0 || counts.Free+counts.Held+counts.Sold != end-start {
			return fmt.Errorf("have %+v for price range %d, which has %d seats", counts, index, end-start)
		}
	}
	return nil
}

type rangeComparison struct {
	received, expected seatCounts
	// expirableCount of the expected held seats may have expired.
	expirableCount uint32
}

func (c rangeComparison) isDifferent() bool {
	return c.received.soldCount != c.expected.soldCount || c.received.heldCount > c.expected.heldCount ||
		c.received.heldCount+c.expirableCount < c.expected.heldCount
}

type countsComparison struct {
	model           *seatModel
	firstSeat       uint32
	ranges          []rangeComparison
	differenceCount int
}

func (c *countsComparison) addVersion(version seatVersion, mayHaveExpired bool, seatCount int32) {
	priceRange := &c.ranges[c.model.priceRanges.getRangeIndex(version.seatIndex-c.firstSeat)]
	if priceRange.isDifferent() {
		c.differenceCount--
	}
	priceRange.expected.addSeats(version.state, seatCount)
	if mayHaveExpired {
		priceRange.expirableCount += uint32(seatCount)
	}
	if c.model.getSection(version.seatIndex).isUncertain {
		priceRange.received = priceRange.expected
	}
	if priceRange.isDifferent() {
		c.differenceCount++
	}
}

func (c *countsComparison) isEqual() bool { return c.differenceCount == 0 }

func (c *countsComparison) describeDifference() string {
	index := slices.IndexFunc(c.ranges, rangeComparison.isDifferent)
	return fmt.Sprintf("price range %d of the show at seat %d has %+v, not the received counts %+v", index, c.firstSeat,
		c.ranges[index].expected, c.ranges[index].received)
}
