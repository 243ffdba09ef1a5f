package checker

import (
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// searchModel is the part of a seatModel that a history without Shape.SeatsPerSection does not use.
type searchModel struct {
	seatsPerShow, seatsPerSection, seatsPerRow uint32
	sections                                   []sectionState
	shows                                      []showState
	takenSeats                                 seatSet
	priceRanges                                priceRanges
}

type sectionState struct {
	takenCount, soldCount uint32
	// isUncertain is set once a write with unknown outcome addresses the section.
	isUncertain bool
	// unknownSearches maps the owner of each best available hold with unknown outcome to the number of its seats
	// that no result has shown yet.
	unknownSearches map[uint32]uint8
}

func (model *searchModel) getSection(seatIndex uint32) *sectionState {
	return &model.sections[seatIndex/model.seatsPerSection]
}

func (model *searchModel) updateSection(seatIndex uint32, oldValue, newValue seatValue) {
	section := model.getSection(seatIndex)
	if oldValue != (seatValue{}) {
		section.takenCount--
	}
	if newValue != (seatValue{}) {
		section.takenCount++
	}
	if newValue.getState() == reservation.SeatSold { // No workload refunds a seat.
		section.soldCount++
	}
	priceRange := model.priceRanges.getState(seatIndex)
	priceRange.addSeats(oldValue.getState(), -1)
	priceRange.addSeats(newValue.getState(), 1)
	if newValue == (seatValue{}) {
		priceRange.minRejectedQuantity = 0
	}
	clear(model.getShow(seatIndex).rejections[priceRange.level][:])
	model.takenSeats.setMembership(seatIndex, newValue != seatValue{})
}

// searchSection returns the status of a best available hold in the section of seatIndex, and its first seat.
func (model *searchModel) searchSection(seatIndex, quantity uint32) (status reservation.Status, firstSeat uint32) {
	switch section := model.getSection(seatIndex); {
	case section.soldCount+quantity > model.seatsPerSection:
		return reservation.StatusSoldOut, 0
	case section.takenCount+quantity > model.seatsPerSection:
		return reservation.StatusTemporarilyHeld, 0
	}
	sectionStart := seatIndex - seatIndex%model.seatsPerSection
	return model.findAdjacentSeats(sectionStart, sectionStart+model.seatsPerSection, quantity)
}

// findAdjacentSeats searches the whole rows from start up to end.
func (model *searchModel) findAdjacentSeats(start, end, quantity uint32) (status reservation.Status, firstSeat uint32) {
	status = reservation.StatusNoAdjacentSeats
	for blockEnd := start; blockEnd < end; {
		blockStart := model.takenSeats.findNext(blockEnd, end, false)
		rowEnd := blockStart - (blockStart-start)%model.seatsPerRow + model.seatsPerRow
		blockEnd = model.takenSeats.findNext(blockStart, min(rowEnd, end), true)
		switch size := blockEnd - blockStart; {
		case size == quantity || size >= quantity+2:
			return reservation.StatusOK, blockStart
		case size == quantity+1 && status != reservation.StatusOK:
			status, firstSeat = reservation.StatusOK, blockStart
		}
	}
	return status, firstSeat
}

// applySearch replays an acknowledged best available hold.
func (model *seatModel) applySearch(acknowledged *acknowledgedRequest, event *history.Event) {
	request := acknowledged.request
	isSearchResult := event.Status == reservation.StatusOK || event.Status == reservation.StatusSoldOut ||
		event.Status == reservation.StatusTemporarilyHeld || event.Status == reservation.StatusNoAdjacentSeats
	isInShow := request.Operation == reservation.OperationHoldInShow
	if isInShow && event.Status == reservation.StatusOK {
		model.checkSeatsInShow(request, event)
	}
	if isSearchResult && model.getShow(event.Seat).isUncertain &&
		(isInShow || model.getSection(event.Seat).isUncertain) {
		model.result.UndecidedSearchCount++
	} else {
		model.checkSearch(request, event)
	}
	if event.Status == reservation.StatusOK {
		for seatEvent := *event; seatEvent.Seat < event.Seat+request.GetSeatsPerEvent(); seatEvent.Seat++ {
			model.applyEvent(acknowledged, &seatEvent)
		}
	}
}

func (model *searchModel) searchSeats(request *history.Request, event *history.Event) (reservation.Status, uint32) {
	if request.Operation == reservation.OperationHoldInShow {
		return model.searchShow(event.Seat, uint32(request.Quantity), event.PriceLevel)
	}
	return model.searchSection(event.Seat, uint32(request.Quantity))
}

// checkSearch advances the time to the first second at which the model gives the event's result.
func (model *seatModel) checkSearch(request *history.Request, event *history.Event) {
	model.result.SearchCount++
	for {
		status, firstSeat := model.searchSeats(request, event)
		if status == event.Status && (status != reservation.StatusOK || firstSeat == event.Seat) {
			return
		}
		if !model.mayReachNextExpiry() || request.TimeoutSeconds != 0 {
			model.result.AddViolation(CheckSeatState, "%s for %d seats has status %v and seat %d, expected %v and %d",
				describeRequest(request), request.Quantity, event.Status, event.Seat, status, firstSeat)
			return
		}
		model.advanceTime(model.nextExpiry)
	}
}

func (model *searchModel) addUnknownSearch(event *history.Event, quantity uint8) {
	section := model.getSection(event.Seat)
	if section.unknownSearches == nil {
		section.unknownSearches = map[uint32]uint8{}
	}
	section.unknownSearches[event.Owner] += quantity
}

// hasUnknownSearch reports whether a best available hold with unknown outcome may have taken the seat.
func (model *searchModel) hasUnknownSearch(seatIndex uint32) bool {
	return model.sections != nil &&
		len(model.getSection(seatIndex).unknownSearches)+len(model.getShow(seatIndex).unknownSearches) > 0
}

// takeUnknownSearchSeat reports whether a best available hold with unknown outcome can explain a held seat.
func (model *searchModel) takeUnknownSearchSeat(seatIndex uint32, held seatValue) bool {
	if !model.hasUnknownSearch(seatIndex) {
		return false
	}
	if !held.hasOwner {
		return true
	}
	searches := model.getSection(seatIndex).unknownSearches
	if searches[held.owner] == 0 {
		searches = model.getShow(seatIndex).unknownSearches
	}
	if searches[held.owner] == 0 {
		return false
	}
	searches[held.owner]--
	return true
}
