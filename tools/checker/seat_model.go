package checker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// seatValue is the state of a seat, or what a result reveals about it. The zero value is a free seat.
type seatValue struct {
	// owner is meaningful only if hasOwner is set.
	owner uint32
	// stateOffset is the reservation.SeatState minus reservation.SeatFree.
	stateOffset uint8
	hasOwner    bool
}

func newSeatValue(state reservation.SeatState) seatValue {
	return seatValue{stateOffset: uint8(state - reservation.SeatFree)}
}

func newOwnedSeatValue(state reservation.SeatState, owner uint32) seatValue {
	return seatValue{stateOffset: uint8(state - reservation.SeatFree), owner: owner, hasOwner: true}
}

func (value seatValue) getState() reservation.SeatState {
	return reservation.SeatFree + reservation.SeatState(value.stateOffset)
}

func (value seatValue) isCompatible(other seatValue) bool {
	return value.stateOffset == other.stateOffset && (value.owner == other.owner || !value.hasOwner || !other.hasOwner)
}

// implies reports whether value has all that observed reveals.
func (value seatValue) implies(observed seatValue) bool {
	return value.isCompatible(observed) && (value.hasOwner || !observed.hasOwner)
}

func (value seatValue) String() string {
	if value.hasOwner {
		return fmt.Sprintf("%v by %08x", value.getState(), value.owner)
	}
	return value.getState().String()
}

// interpretResult returns the value that a valid event's result says the seat had before the event.
// It reports false for a status that no event of the workload can get: the generator uses a new
// reservation for each hold, and confirms or releases only its own acknowledged holds, once.
func interpretResult(operation reservation.Operation, event *history.Event) (seatValue, bool) {
	switch {
	case operation == reservation.OperationHold && event.Status == reservation.StatusSeatHeld:
		return newSeatValue(reservation.SeatHeld), true
	case operation == reservation.OperationHold && event.Status == reservation.StatusSeatSold:
		return newSeatValue(reservation.SeatSold), true
	case event.Status != reservation.StatusOK:
		return seatValue{}, false
	case operation == reservation.OperationHold:
		return seatValue{}, true
	case operation != reservation.OperationLookup:
		return newOwnedSeatValue(reservation.SeatHeld, event.Owner), true
	case event.State == reservation.SeatFree:
		return seatValue{}, true
	default:
		return newOwnedSeatValue(event.State, event.Owner), true
	}
}

// getWrittenValue returns the value that a successful write leaves.
func getWrittenValue(operation reservation.Operation, owner uint32) seatValue {
	switch operation {
	case reservation.OperationHold:
		return newOwnedSeatValue(reservation.SeatHeld, owner)
	case reservation.OperationConfirm:
		return newOwnedSeatValue(reservation.SeatSold, owner)
	default:
		return seatValue{}
	}
}

// applyUnknownEvent returns the value after a write whose result nobody saw.
func applyUnknownEvent(value seatValue, operation reservation.Operation, owner uint32) seatValue {
	required := seatValue{}
	if operation != reservation.OperationHold {
		required = newOwnedSeatValue(reservation.SeatHeld, owner)
	}
	if value != required {
		return value
	}
	return getWrittenValue(operation, owner)
}

// unknownWrite is a write request with unknown outcome.
type unknownWrite struct {
	operation    reservation.Operation
	earliestSent time.Duration
	// events holds the valid events.
	events []history.Event
	// isApplied is set once a result has proved that the request was applied.
	isApplied bool
}

// uncertainSeat is the additional state of a seat that a write with unknown outcome addresses.
type uncertainSeat struct {
	writes []*unknownWrite
	// latestRelease is an upper bound of the last time at which the seat became free.
	latestRelease time.Duration
	// isPartOfAppliedWrite is set if the model's value was inferred from another seat of the same write.
	isPartOfAppliedWrite bool
}

// seatModel replays acknowledged events. It applies a write with unknown outcome only when a result
// cannot be explained without it. That loses no legal history: such a write can be delayed past any
// result that is compatible with the unchanged seat.
type seatModel struct {
	values []seatValue
	// isUncertain has one bit per seat, so that the common case needs no map lookup.
	isUncertain    seatSet
	uncertainSeats map[uint32]*uncertainSeat
	// latestCompletion is an upper bound of the time of every replayed event.
	latestCompletion time.Duration
	result           *Result
	hasCustomerLimit bool
	// changes has the recent changes of each show. It is nil without cached reads, and versions is their buffer.
	changes  []fifo.Queue[seatChange]
	versions []seatVersion
	expiryModel
	searchModel
}

func newSeatModel(shape history.Shape, result *Result) *seatModel {
	model := &seatModel{
		values:           make([]seatValue, shape.SeatCount),
		isUncertain:      newSeatSet(shape.SeatCount),
		uncertainSeats:   map[uint32]*uncertainSeat{},
		result:           result,
		hasCustomerLimit: shape.CustomerLimit != 0,
	}
	if shape.HasExpiry {
		model.expiries = make([]uint32, shape.SeatCount)
	}
	if shape.SeatsPerSection != 0 {
		model.searchModel = searchModel{
			seatsPerSection: uint32(shape.SeatsPerSection),
			sections:        make([]sectionState, shape.SeatCount/shape.SeatsPerSection),
			takenSeats:      newSeatSet(shape.SeatCount),
			seatsPerRow:     shape.GetSectionShape().GetSeatsPerRow(),
			priceRanges:     newPriceRanges(shape),
			shows:           make([]showState, shape.SeatCount/int(shape.GetSeatsPerShow())),
		}
		for index := range model.shows {
			model.shows[index].rejections = make([][reservation.MaxQuantity + 1]reservation.Status,
				len(model.priceRanges.locationsByLevel))
		}
	}
	model.seatsPerShow = shape.GetSeatsPerShow()
	return model
}

func (model *seatModel) getUncertainSeats() []uint32 {
	return slices.Sorted(maps.Keys(model.uncertainSeats))
}

func (model *seatModel) addUnknownWrite(request *history.Request, earliestSent time.Duration, events []history.Event) {
	operation := request.Operation.GetSeatOperation()
	write := &unknownWrite{operation: operation, earliestSent: earliestSent}
	for _, event := range events {
		if event.Flags&history.EventInvalid != 0 {
			continue
		}
		if model.sections != nil {
			model.getSection(event.Seat).isUncertain, model.getShow(event.Seat).isUncertain = true, true
		}
		if operation == reservation.OperationHoldInShow {
			model.addUnknownShowSearch(&event, request.Quantity)
			continue
		}
		if operation == reservation.OperationHoldBestAvailable {
			model.addUnknownSearch(&event, request.Quantity)
			continue
		}
		// Any of the holds may have expired or exceeded the limit, so one event says nothing of the others.
		if model.expiries != nil || model.hasCustomerLimit {
			write = &unknownWrite{operation: operation, earliestSent: earliestSent}
		}
		write.events = append(write.events, event)
		seat := model.uncertainSeats[event.Seat]
		if seat == nil {
			seat = &uncertainSeat{latestRelease: model.latestCompletion}
			model.uncertainSeats[event.Seat] = seat
			model.isUncertain.setMembership(event.Seat, true)
		}
		seat.writes = append(seat.writes, write)
	}
}

func (model *seatModel) applyEvent(acknowledged *acknowledgedRequest, event *history.Event) {
	request := acknowledged.request
	observed, isExpectedStatus := interpretResult(request.GetSeatOperation(), event)
	if !isExpectedStatus {
		check := CheckSeatState
		if event.Status == reservation.StatusRepeated {
			check = CheckAtMostOnce
		}
		model.result.AddViolation(check, "%s has status %v for seat %d, which is %v", describeRequest(request),
			event.Status, event.Seat, model.values[event.Seat])
		return
	}
	model.latestCompletion = acknowledged.latestCompletion
	seat := model.observeSeat(request, event.Seat, observed)
	if request.Operation != reservation.OperationLookup && event.Status == reservation.StatusOK {
		model.setValue(event.Seat, seat, getWrittenValue(request.GetSeatOperation(), event.Owner))
		if model.expiries != nil {
			model.setExpiry(event.Seat, request.TimeoutSeconds)
		}
	}
}

// observeSeat requires that the seat has the value which a result of request reveals. It returns the seat's entry of
// uncertainSeats, or nil.
func (model *seatModel) observeSeat(
	request *history.Request, seatIndex uint32, observed seatValue,
) (seat *uncertainSeat) {
	if model.isUncertain.contains(seatIndex) {
		seat = model.uncertainSeats[seatIndex]
	}
	value := &model.values[seatIndex]
	if !value.implies(observed) {
		model.applyUnseenChanges(seatIndex, seat, observed)
	}
	if !value.implies(observed) {
		model.reportMismatch(request, seatIndex, seat, observed)
		// Later results are compared with what the cluster claims, so one fault counts once.
		model.setValue(seatIndex, nil, observed)
	}
	return seat
}

func (model *seatModel) setValue(seatIndex uint32, seat *uncertainSeat, value seatValue) {
	if model.changes != nil {
		change := seatChange{model.latestCompletion, model.getVersion(seatIndex)}
		model.changes[seatIndex/model.seatsPerShow].Push(change)
	}
	if model.sections != nil {
		model.updateSection(seatIndex, model.values[seatIndex], value)
	}
	if model.expiries != nil {
		model.expiries[seatIndex] = 0
		if value.getState() == reservation.SeatHeld {
			model.expiries[seatIndex] = unknownExpiry
		}
	}
	model.values[seatIndex] = value
	if seat != nil {
		seat.isPartOfAppliedWrite = false
		if value == (seatValue{}) {
			seat.latestRelease = model.latestCompletion
		}
	}
}

func (model *seatModel) reportMismatch(
	request *history.Request, seatIndex uint32, seat *uncertainSeat, observed seatValue,
) {
	check, explanation := CheckSeatState, ""
	if seat != nil && seat.isPartOfAppliedWrite {
		check, explanation = CheckAtMostOnce, ", because another event of a request with unknown outcome was applied"
	} else if request.Operation == reservation.OperationLookup && request.Client != history.ClientFinalRead {
		check = CheckRealTime
	}
	model.result.AddViolation(check, "%s found seat %d %v, expected %v%s",
		describeRequest(request), seatIndex, observed, model.values[seatIndex], explanation)
}

// applyUnseenChanges moves the seat toward observed. At most two changes apply: a confirmation, a release
// or an expiry of the current hold, and then a hold. No write follows that hold before its client has
// learned from a result that it owns the seat. seat may be nil.
func (model *seatModel) applyUnseenChanges(seatIndex uint32, seat *uncertainSeat, observed seatValue) {
	value := &model.values[seatIndex]
	if value.getState() == reservation.SeatHeld && value.hasOwner && !value.isCompatible(observed) {
		operation := reservation.OperationRelease
		if observed.getState() == reservation.SeatSold {
			operation = reservation.OperationConfirm
		}
		if write := model.findUnknownWrite(seatIndex, seat, operation, *value); write != nil {
			model.markApplied(write)
		}
	}
	if model.expiries != nil && !value.isCompatible(observed) {
		model.claimExpiry(seatIndex, seat)
	}
	isAvailable := *value == seatValue{} || (*value == newSeatValue(reservation.SeatHeld) && observed.hasOwner)
	if isAvailable && observed.getState() == reservation.SeatHeld {
		if write := model.findUnknownWrite(seatIndex, seat, reservation.OperationHold, observed); write != nil {
			model.setValue(seatIndex, seat, observed)
			if observed.hasOwner {
				model.markApplied(write)
			}
		} else if isExplained := model.takeUnknownSearchSeat(seatIndex, observed); isExplained {
			model.setValue(seatIndex, seat, observed)
		}
	}
}

// findUnknownWrite returns a write of the seat that was sent in time and whose owner matches that of held.
func (model *seatModel) findUnknownWrite(
	seatIndex uint32, seat *uncertainSeat, operation reservation.Operation, held seatValue,
) *unknownWrite {
	if seat == nil {
		return nil
	}
	for _, write := range seat.writes {
		if write.operation != operation || write.earliestSent > model.latestCompletion {
			continue
		}
		for _, event := range write.events {
			if event.Seat == seatIndex && (!held.hasOwner || held.owner == event.Owner) {
				return write
			}
		}
	}
	return nil
}

// markApplied applies every event of a write of which one event is known to be applied.
func (model *seatModel) markApplied(write *unknownWrite) {
	if write.isApplied {
		return
	}
	write.isApplied = true
	for _, event := range write.events {
		seat, value := model.uncertainSeats[event.Seat], model.values[event.Seat]
		newValue := applyUnknownEvent(value, write.operation, event.Owner)
		if newValue == value {
			continue
		}
		if write.operation == reservation.OperationHold {
			if seat.latestRelease >= write.earliestSent {
				continue // The seat may have been occupied when the hold was executed.
			}
			newValue = newSeatValue(reservation.SeatHeld) // Another hold with unknown outcome may have been first.
		}
		model.setValue(event.Seat, seat, newValue)
		seat.isPartOfAppliedWrite = true
	}
}
