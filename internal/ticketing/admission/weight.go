// Package admission estimates from the events alone what a ticket request costs to execute, in units of about the
// time to hold one seat. See journal/155-request-cost.md.
package admission

import (
	"bytes"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	baseEventWeight = 2
	// reservationWeight covers the visits to a reservation's tickets.
	reservationWeight = 16
	// furtherReservationWeight covers the cache misses in each reservation of a request after the first.
	furtherReservationWeight = 32
	// transferWeightFactor covers the digests and the tombstones of a transferred seat.
	transferWeightFactor = 4
	// seatsPerCreationWeight covers the row starts of a new section.
	seatsPerCreationWeight = 512
)

// New returns the rules by which gateways admit ticket requests.
func New() packlog.Admission {
	return packlog.Admission{
		Scopes:            ScopeChecker{},
		ComputeWeight:     computeWeight,
		ComputeScanWeight: computeScanWeight,
		IsUrgent:          isUrgent,
		IsUrgentHTTP:      isUrgentHTTP,
		NewHintWeigher:    func() packlog.HintWeigher { return new(scanWeigher).weighScans },
		PredictHint:       predictHint,
	}
}

func isUrgent(eventBytes []byte) bool { return eventview.IsUrgent(eventview.ViewEvents(eventBytes)) }

// GetPriority returns the priority that package client gives a request whose caller waits for it.
func GetPriority(events []reservation.Event) wire.Priority {
	switch {
	case eventview.IsUrgent(events):
		return wire.PriorityUrgent
	case eventview.IsLookup(events):
		return wire.PriorityLow
	default:
		return wire.PriorityNormal
	}
}

// isUrgentHTTP reports whether the path or the body names an urgent operation.
func isUrgentHTTP(start []byte) bool {
	return bytes.Contains(start, []byte("confirm")) || bytes.Contains(start, []byte("release")) ||
		bytes.Contains(start, []byte("extend"))
}

// computeWeight returns the weight of a request's events, which need not be valid.
func computeWeight(eventBytes []byte) (weight int32) {
	events := eventview.ViewEvents(eventBytes)
	for index := range events {
		event := &events[index]
		if event.Operation.IsReadOnly() || event.Operation.IsPrivileged() {
			weight += computeNonSalesWeight(event)
		} else {
			weight += reservationWeight + computeSeatWeight(event)
		}
		if index > 0 && event.ReservationID != events[index-1].ReservationID {
			weight += furtherReservationWeight
		}
	}
	return weight
}

// computeSeatWeight doubles the seats of a linked event, because each write is saved and may be undone.
func computeSeatWeight(event *reservation.Event) int32 {
	weight := int32(min(event.Quantity, reservation.MaxQuantity)) << (event.Flags & reservation.FlagLinked)
	if event.Operation.IsWholeReservation() {
		weight = reservation.MaxQuantity // The state machine meters a larger reservation.
	}
	if event.Operation.GetSeatOperation() == reservation.OperationTransfer {
		return weight * transferWeightFactor
	}
	return weight
}

func computeNonSalesWeight(event *reservation.Event) int32 {
	switch event.Operation {
	case reservation.OperationLookupReservation, reservation.OperationLookupAvailability:
		return reservationWeight
	case reservation.OperationListShows, reservation.OperationListSections:
		return baseEventWeight + int32(min(event.Value, reservation.MaxListPosition))
	case reservation.OperationScanSeats, reservation.OperationScanClasses:
		return 2 * baseEventWeight
	case reservation.OperationBlock, reservation.OperationUnblock:
		return baseEventWeight + computeSeatWeight(event)
	case reservation.OperationCreateSection:
		return reservationWeight + int32(min(event.Value, reservation.MaxSectionCapacity)/seatsPerCreationWeight)
	case reservation.OperationCreatePool, reservation.OperationSetSeatClass:
		return reservationWeight
	case reservation.OperationSetCapacity, reservation.OperationSetCustomerLimit, reservation.OperationDeleteShow,
		reservation.OperationSetAllocationCapacity, reservation.OperationMoveAllocation,
		reservation.OperationSetLimitScope:
		return packlog.MaxInFlightWeight // The request may use the state machine's whole budget for administration.
	default:
		return baseEventWeight
	}
}
