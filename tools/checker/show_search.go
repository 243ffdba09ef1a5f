package checker

import (
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// showState is what the holds in a whole show need.
type showState struct {
	// isUncertain is set once that of any section is.
	isUncertain bool
	// unknownSearches is as in sectionState, for the holds in the whole show.
	unknownSearches map[uint32]uint8
	// rejections caches the result of searchShow by price level and quantity, until a seat of that level changes.
	rejections [][reservation.MaxQuantity + 1]reservation.Status
}

func (model *searchModel) getShow(seatIndex uint32) *showState {
	return &model.shows[seatIndex/model.seatsPerShow]
}

// searchShow returns the status of a hold at a price level in the show of seatIndex, and its first seat. No workload
// ranks the sections, so their order is that of their IDs.
func (model *searchModel) searchShow(seatIndex, quantity uint32, level uint8) (reservation.Status, uint32) {
	cached := &model.getShow(seatIndex).rejections[level][quantity]
	if *cached != 0 {
		return *cached, 0
	}
	showStart, rejection := seatIndex-seatIndex%model.seatsPerShow, reservation.StatusSoldOut
	ranges := model.priceRanges.states[model.priceRanges.getRangeIndex(showStart):]
	for _, location := range model.priceRanges.locationsByLevel[level] {
		switch priceRange := &ranges[location.rangeIndex]; {
		case priceRange.soldCount+quantity > location.seatCount:
			continue
		case priceRange.soldCount+priceRange.heldCount+quantity > location.seatCount:
			rejection = reservation.StatusTemporarilyHeld
			continue
		case priceRange.minRejectedQuantity == 0 || quantity < uint32(priceRange.minRejectedQuantity):
			start := showStart + location.firstSeat
			status, firstSeat := model.findAdjacentSeats(start, start+location.seatCount, quantity)
			if status == reservation.StatusOK {
				return status, firstSeat
			}
			priceRange.minRejectedQuantity = uint8(quantity)
		}
		if rejection == reservation.StatusSoldOut {
			rejection = reservation.StatusNoAdjacentSeats
		}
	}
	*cached = rejection
	return rejection, 0
}

// checkSeatsInShow requires that a successful hold in a show has adjacent seats of its price level. Unlike the
// comparison with searchShow, it also applies after a write with unknown outcome.
func (model *seatModel) checkSeatsInShow(request *history.Request, event *history.Event) {
	indexInSection, quantity := event.Seat%model.seatsPerSection, uint32(request.Quantity)
	if indexInSection+quantity > model.seatsPerSection ||
		indexInSection%model.seatsPerRow+quantity > model.seatsPerRow {
		model.result.AddViolation(CheckSeatState, "%s has %d seats from seat %d, which are not adjacent",
			describeRequest(request), quantity, event.Seat)
	}
	if level := model.priceRanges.getState(event.Seat).level; level != event.PriceLevel {
		model.result.AddViolation(CheckSeatState, "%s has seat %d of price level %d, expected price level %d",
			describeRequest(request), event.Seat, level, event.PriceLevel)
	}
}

func (model *searchModel) addUnknownShowSearch(event *history.Event, quantity uint8) {
	show := model.getShow(event.Seat)
	if show.unknownSearches == nil {
		show.unknownSearches = map[uint32]uint8{}
		showStart := event.Seat - event.Seat%model.seatsPerShow
		for seatIndex := showStart; seatIndex < showStart+model.seatsPerShow; seatIndex += model.seatsPerSection {
			model.getSection(seatIndex).isUncertain = true
		}
	}
	show.unknownSearches[event.Owner] += quantity
}
