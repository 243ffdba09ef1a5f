package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

// SeatMapRead is the map of one show, with the interval of its request.
type SeatMapRead struct {
	Sent, Completed time.Duration
	// FirstSeat is the index of the show's first seat.
	FirstSeat uint32
	SeatMap   *reservation.SeatMap
}

// AddSeatMap checks a map once every request that it may reflect has been replayed.
func (checker *Checker) AddSeatMap(read SeatMapRead) {
	states, err := decodeStates(read.SeatMap, checker.shape.SeatsPerShow)
	if err != nil {
		checker.result.SeatMapCount++
		checker.result.AddViolation(CheckRealTime, "the map of show %d %v", read.SeatMap.Show, err)
		return
	}
	checker.addCachedRead(&cachedRead{
		sent: read.Sent, completed: read.Completed, firstSeat: read.FirstSeat,
		checkedCount: &checker.result.SeatMapCount,
		comparison: &mapComparison{
			model: checker.seats, firstSeat: read.FirstSeat, states: states, isDifferent: make([]bool, len(states)),
		},
	})
}

func decodeStates(seatMap *reservation.SeatMap, seatCount uint32) ([]reservation.SeatState, error) {
	states := make([]reservation.SeatState, 0, seatCount)
	for _, section := range seatMap.Sections {
		if section.Capacity > min(seatCount-uint32(len(states)), 4*uint32(len(section.States))) {
			return nil, fmt.Errorf("has %d seats in section %d, more than its states or the show", section.Capacity,
				section.SectionID)
		}
		var counts [reservation.SeatBlocked + 1]uint32
		for seat := range section.Capacity {
			state := section.GetState(seat)
			states = append(states, state)
			counts[state]++
		}
		if counts != [...]uint32{0, section.Free, section.Held, section.Sold, section.Blocked} {
			return nil, fmt.Errorf("has the counts %+v in section %d, but its seats have %v", section.Availability,
				section.SectionID, counts[reservation.SeatFree:])
		}
	}
	if len(states) != int(seatCount) {
		return nil, fmt.Errorf("lacks %d seats", int(seatCount)-len(states))
	}
	return states, nil
}

type mapComparison struct {
	model           *seatModel
	firstSeat       uint32
	states          []reservation.SeatState
	isDifferent     []bool
	differenceCount int32
}

func (c *mapComparison) addVersion(version seatVersion, mayHaveExpired bool, seatCount int32) {
	offset := version.seatIndex - c.firstSeat
	switch state := c.states[offset]; {
	case state == version.state, state == reservation.SeatFree && mayHaveExpired:
	case c.model.isUncertain.contains(version.seatIndex):
	case state == reservation.SeatHeld && version.state == reservation.SeatFree &&
		c.model.hasUnknownSearch(version.seatIndex):
	default:
		c.isDifferent[offset] = seatCount > 0
		c.differenceCount += seatCount
	}
}

func (c *mapComparison) isEqual() bool { return c.differenceCount == 0 }

func (c *mapComparison) describeDifference() string {
	offset := slices.Index(c.isDifferent, true)
	return fmt.Sprintf("%d seats differ from the map, which has seat %d %v", c.differenceCount,
		int(c.firstSeat)+offset, c.states[offset])
}
