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
	counts       []seatCounts
}

type seatCounts struct{ heldCount, soldCount uint32 }

func newPriceRanges(shape history.Shape) priceRanges {
	ranges := priceRanges{section: shape.GetSectionShape()}
	for rangeIndex := range ranges.section.GetPriceRangeCount() {
		start, end := ranges.section.GetPriceRange(rangeIndex)
		ranges.rangeIndexes = append(ranges.rangeIndexes, slices.Repeat([]uint8{uint8(rangeIndex)}, int(end-start))...)
	}
	ranges.counts = make([]seatCounts, shape.SeatCount/shape.SeatsPerSection*int(ranges.section.GetPriceRangeCount()))
	return ranges
}

func (ranges *priceRanges) getCounts(seatIndex uint32) *seatCounts {
	sectionIndex, seat := seatIndex/ranges.section.SeatCount, seatIndex%ranges.section.SeatCount
	return &ranges.counts[sectionIndex*ranges.section.GetPriceRangeCount()+uint32(ranges.rangeIndexes[seat])]
}

func (ranges *priceRanges) updateCounts(seatIndex uint32, oldValue, newValue seatValue) {
	counts := ranges.getCounts(seatIndex)
	counts.addSeats(oldValue.getState(), -1)
	counts.addSeats(newValue.getState(), 1)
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
	counts := model.priceRanges.getCounts(event.Seat)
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
