package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

// maxSeatMapAge is the bound of docs/reference/seat-maps.md.
const maxSeatMapAge = 2 * time.Second

// SeatMapRead is the map of one show, with the interval of its request.
type SeatMapRead struct {
	Sent, Completed time.Duration
	// FirstSeat is the index of the show's first seat.
	FirstSeat uint32
	SeatMap   *reservation.SeatMap
}

type pendingSeatMap struct {
	SeatMapRead
	// lastPosition, once hasPosition is set, bounds those of the acknowledged requests that the map may reflect.
	lastPosition uint64
	hasPosition  bool
}

// ExpectSeatMaps permits AddSeatMap. It precedes the first chunk, and needs Shape.SeatsPerShow.
func (checker *Checker) ExpectSeatMaps() {
	checker.seats.changeTimes = slices.Repeat([]time.Duration{-maxSeatMapAge}, checker.shape.SeatCount)
}

// AddSeatMap checks a map once every request that it may reflect has been replayed.
func (checker *Checker) AddSeatMap(read SeatMapRead) {
	checker.seatMaps = append(checker.seatMaps, &pendingSeatMap{SeatMapRead: read})
}

// checkDueSeatMaps follows replayBefore(watermark).
func (checker *Checker) checkDueSeatMaps(watermark time.Duration) {
	checker.seatMaps = slices.DeleteFunc(checker.seatMaps, func(read *pendingSeatMap) bool {
		if !read.hasPosition && read.Completed < watermark {
			read.lastPosition, read.hasPosition = checker.highestPosition, true
		}
		if !read.hasPosition || len(checker.pending) > 0 && checker.nextPosition <= read.lastPosition {
			return false
		}
		checker.result.SeatMapCount++
		if err := checker.checkSeatMap(&read.SeatMapRead); err != nil {
			checker.result.AddViolation(CheckRealTime, "the map of show %d (sent at %v, completed at %v) %v",
				read.SeatMap.Show, read.Sent, read.Completed, err)
		}
		return true
	})
}

func (checker *Checker) checkSeatMap(read *SeatMapRead) error {
	seatIndex, end := read.FirstSeat, read.FirstSeat+checker.shape.SeatsPerShow
	for _, section := range read.SeatMap.Sections {
		if section.Capacity > min(end-seatIndex, 4*uint32(len(section.States))) {
			return fmt.Errorf("has %d seats in section %d, more than its states or the show", section.Capacity,
				section.SectionID)
		}
		var counts [reservation.SeatBlocked + 1]uint32
		for seat := range section.Capacity {
			state := section.GetState(seat)
			if !checker.seats.isPossibleState(seatIndex, state, read) {
				return fmt.Errorf("has seat %d %v, expected %v", seatIndex, state, checker.seats.values[seatIndex])
			}
			counts[state]++
			seatIndex++
		}
		if counts != [...]uint32{0, section.Free, section.Held, section.Sold, section.Blocked} {
			return fmt.Errorf("has the counts %+v in section %d, but its seats have %v", section.Availability,
				section.SectionID, counts[reservation.SeatFree:])
		}
	}
	if seatIndex != end {
		return fmt.Errorf("lacks %d seats", end-seatIndex)
	}
	return nil
}

// isPossibleState reports whether a map may show state. It may differ from the model only for a seat that may have
// changed since maxSeatMapAge before the request.
func (model *seatModel) isPossibleState(seatIndex uint32, state reservation.SeatState, read *SeatMapRead) bool {
	switch {
	case state == model.values[seatIndex].getState() || model.isUncertain.contains(seatIndex):
		return true
	case state != reservation.SeatFree && state != reservation.SeatHeld: // No workload refunds or blocks a seat.
		return false
	case model.changeTimes[seatIndex] > read.Sent-maxSeatMapAge,
		model.sections != nil && len(model.getSection(seatIndex).unknownSearches) > 0:
		return true
	case state != reservation.SeatFree || model.expiries == nil:
		return false
	}
	expiry := model.expiries[seatIndex]
	return expiry == unknownExpiry || expiry != 0 && expiry <= model.getLatestSecond(read.Completed)
}
