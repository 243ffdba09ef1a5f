package checker

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// priceRanges counts the held and the sold seats of each price range.
type priceRanges struct {
	section history.SectionShape
	// rangeIndexes is indexed by the seat's index in its section.
	rangeIndexes []uint8
	states       []priceRangeState
	// locationsByLevel lists the ranges of each price level, which are the same in every show.
	locationsByLevel [][]priceRangeLocation
}

type seatCounts struct{ heldCount, soldCount uint32 }

type priceRangeState struct {
	seatCounts
	level uint8
	// minRejectedQuantity, unless it is 0, exceeds every block of adjacent free seats.
	minRejectedQuantity uint8
}

// priceRangeLocation is relative to the show.
type priceRangeLocation struct{ rangeIndex, firstSeat, seatCount uint32 }

func newPriceRanges(shape history.Shape) priceRanges {
	ranges := priceRanges{section: shape.GetSectionShape()}
	for rangeIndex := range ranges.section.GetPriceRangeCount() {
		start, end := ranges.section.GetPriceRange(rangeIndex)
		ranges.rangeIndexes = append(ranges.rangeIndexes, slices.Repeat([]uint8{uint8(rangeIndex)}, int(end-start))...)
	}
	ranges.locationsByLevel = make([][]priceRangeLocation, max(shape.PriceLevelCount, 1))
	sectionCount := shape.GetSeatsPerShow() / ranges.section.SeatCount
	for section := range sectionCount {
		for rangeIndex := range ranges.section.GetPriceRangeCount() {
			start, end := ranges.section.GetPriceRange(rangeIndex)
			level := history.GetPriceLevel(section, rangeIndex, sectionCount, uint32(shape.PriceLevelCount))
			ranges.locationsByLevel[level] = append(ranges.locationsByLevel[level],
				priceRangeLocation{uint32(len(ranges.states)), section*ranges.section.SeatCount + start, end - start})
			ranges.states = append(ranges.states, priceRangeState{level: level})
		}
	}
	ranges.states = slices.Repeat(ranges.states, shape.SeatCount/int(shape.GetSeatsPerShow()))
	return ranges
}

func (ranges *priceRanges) getRangeIndex(seatIndex uint32) uint32 {
	sectionIndex, seat := seatIndex/ranges.section.SeatCount, seatIndex%ranges.section.SeatCount
	return sectionIndex*ranges.section.GetPriceRangeCount() + uint32(ranges.rangeIndexes[seat])
}

func (ranges *priceRanges) getState(seatIndex uint32) *priceRangeState {
	return &ranges.states[ranges.getRangeIndex(seatIndex)]
}

func (counts *seatCounts) addSeats(state reservation.SeatState, seatCount int32) {
	switch state {
	case reservation.SeatHeld:
		counts.heldCount += uint32(seatCount)
	case reservation.SeatSold:
		counts.soldCount += uint32(seatCount)
	default:
	}
}

// checkAvailability advances the time to the first second at which the model has the counts of the event's result.
func (model *seatModel) checkAvailability(request *history.Request, event *history.Event) {
	isSuccess := event.Status == reservation.StatusOK
	if isSuccess && model.getSection(event.Seat).isUncertain {
		model.result.UndecidedAvailabilityCount++
		return
	}
	model.result.AvailabilityCount++
	counts := model.priceRanges.getState(event.Seat)
	for !isSuccess || event.Owner != history.PackCounts(counts.heldCount, counts.soldCount) {
		if !model.mayReachNextExpiry() {
			model.result.AddViolation(CheckRealTime,
				"%s has status %v with %d held and %d sold seats from seat %d, expected %d and %d",
				describeRequest(request), event.Status, uint16(event.Owner), event.Owner>>16, event.Seat,
				counts.heldCount, counts.soldCount)
			return
		}
		model.advanceTime(model.nextExpiry)
	}
}
