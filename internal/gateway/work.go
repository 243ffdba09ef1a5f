package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// Requests of equal size differ a thousandfold in their execution time, and every other client waits
// for them. So admission also counts their weight: an estimate from the events alone, in units of about
// the time to hold one seat. See journal/155-request-cost.md.
const (
	// DefaultMaxInFlightWeight allows a full session window of requests with 8 one-seat sales events each.
	DefaultMaxInFlightWeight = 9000
	// maxLightSubmissionWeight is the weight up to which a submission is packed at once. The heavier ones
	// share one Options.MaxInFlightWeight, because they have no connection.
	maxLightSubmissionWeight = 256
	// maxHeavySubmissionWait is the wait after which a queued submission is refused with ErrOverloaded.
	maxHeavySubmissionWait = 2 * time.Second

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
	if event.Operation.IsWholeReservation() {
		return reservation.MaxQuantity // The state machine meters a larger reservation.
	}
	weight := int32(min(event.Quantity, reservation.MaxQuantity)) << (event.Flags & reservation.FlagLinked)
	if event.Operation == reservation.OperationTransfer {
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
		return DefaultMaxInFlightWeight // The request may use the state machine's whole budget for administration.
	default:
		return baseEventWeight
	}
}

func (g *Gateway) computeRequestWeight(events []byte) int32 {
	g.weigher.LargeSectionMask = g.uplink.largeSectionMask.Load()
	return g.weigher.ComputeWeight(g.now, events)
}

// IsLightSubmission reports whether Submit packs these events at once, unless they scan a large section.
func IsLightSubmission(events []byte) bool { return computeWeight(events) <= maxLightSubmissionWeight }

// admitSubmission packs a light submission, and queues a heavy one.
func (g *Gateway) admitSubmission(submission *submission) {
	weight := g.computeRequestWeight(submission.batch.Events)
	if weight <= maxLightSubmissionWeight {
		g.packSubmission(submission)
		return
	}
	submission.queuedWeight = weight
	g.heavySubmissions.Push(submission)
}

// admitHeavySubmissions packs the queued submissions that Options.MaxInFlightWeight allows.
func (g *Gateway) admitHeavySubmissions() {
	for g.heavySubmissions.GetLength() > 0 && int(g.submissionWeight) < g.options.MaxInFlightWeight {
		next := g.heavySubmissions.Pop()
		if g.now-next.submitTime > getMaxSubmissionWait(next.batch.Events) {
			g.statistics.RefusalCount++
			g.completeSubmission(next, multibatch.Reply{}, ErrOverloaded)
			continue
		}
		next.weight = next.queuedWeight
		g.submissionWeight += next.weight
		g.packSubmission(next)
	}
}
