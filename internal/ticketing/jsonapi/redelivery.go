package jsonapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/reservation"
)

// EncodeWrites is EncodeEvents, except that it does not check a chain with a used operation ID against the current
// labels and aisles. The cluster applies no such chain, and reports whether it is a redelivery. Before it returns a
// rejection, it has the cluster record that for the payments of the other chains. writer takes events without an
// idempotency key.
func (s *Service) EncodeWrites(
	ctx context.Context, writer client.Submitter, events []Event,
) ([]reservation.Event, error) {
	encoded, rejection := s.EncodeEvents(ctx, events)
	if client.GetRejectionStatus(rejection) == 0 {
		return encoded, rejection
	}
	isUsed, err := findUsedChains(ctx, readSubmitter{writer}, events)
	if err != nil {
		return nil, err
	}
	if slices.Contains(isUsed, true) {
		if encoded, rejection = s.encodeRedelivery(ctx, events, isUsed); client.GetRejectionStatus(rejection) == 0 {
			return encoded, rejection
		}
	} else if hasOperationIDInEachWriteChain(events) {
		rejection = neverAppliedError{rejection}
	}
	var unused []reservation.Event
	for index := range isUsed {
		if !isUsed[index] {
			unused = append(unused, events[index].encode())
		}
	}
	if err := client.NewOperations(writer).VoidPayments(ctx, unused...); err != nil {
		return nil, NewUnrecordedRejectionError(rejection, err)
	}
	return nil, rejection
}

// NewUnrecordedRejectionError replaces a rejection for which client.Operations.VoidPayments has failed with err, so
// that the caller repeats its request and does not void a payment.
func NewUnrecordedRejectionError(rejection, err error) error {
	cause := err
	if requestError, ok := errors.AsType[*client.RequestError](err); ok {
		cause = requestError.Cause
	} else if client.GetRejectionStatus(err) != 0 {
		cause = errors.New("a concurrent delivery has used an operation ID")
	}
	return &client.RequestError{
		IsOutcomeUnknown: true, Cause: fmt.Errorf("%s, but that is not final: %w", rejection.Error(), cause),
	}
}

// encodeRedelivery is EncodeWrites for a request in which the events of isUsed are in chains with a used operation ID.
func (s *Service) encodeRedelivery(ctx context.Context, events []Event, isUsed []bool) ([]reservation.Event, error) {
	encoded := make([]reservation.Event, len(events))
	err := s.BeginKeyLookup().encodeSubset(ctx, events, encoded, func(index int) bool { return isUsed[index] })
	if status := client.GetRejectionStatus(err); status != 0 && status != reservation.StatusLabelNotFound {
		return nil, newUnavailableLabelError(err) // A show keeps its labels, so label_not_found is no redelivery.
	}
	if err == nil {
		err = s.encodeSubset(ctx, events, encoded, func(index int) bool { return !isUsed[index] })
	}
	if err != nil {
		return nil, err
	}
	s.IncludeRemovedLabels()
	return encoded, nil
}

// neverAppliedError wraps a rejection with proof that no earlier delivery of the request was applied.
type neverAppliedError struct{ error }

func (e neverAppliedError) Unwrap() error { return e.error }

// MayFollowAppliedDelivery reports whether err, of the checks before a write, is a rejection that the redelivery of an
// applied request can get: after a new aisle, a capacity reduction or the deletion of a show.
func MayFollowAppliedDelivery(err error) bool {
	_, isNeverApplied := errors.AsType[neverAppliedError](err)
	status := client.GetRejectionStatus(err)
	return !isNeverApplied && (status == reservation.StatusSeatNotFound || status == reservation.StatusShowNotFound)
}

func hasOperationID(event reservation.Event) bool {
	return event.Operation.TakesOperationID() && !event.OperationID.IsZero()
}

func hasOperationIDInEachWriteChain(events []Event) bool {
	var hasWrite, hasID bool
	for index := range events {
		event := events[index].encode()
		hasWrite, hasID = hasWrite || !event.Operation.IsReadOnly(), hasID || hasOperationID(event)
		if events[index].IsLinked && index+1 < len(events) {
			continue
		}
		if hasWrite && !hasID {
			return false
		}
		hasWrite, hasID = false, false
	}
	return true
}

func newUnavailableLabelError(rejection error) error {
	cause := httpjson.NewError(http.StatusGone, "first_result_unavailable",
		"an event with this operation ID was applied, but cannot be compared with this one: %v; name seat indexes",
		rejection)
	cause.Outcome = httpjson.OutcomeUnknown
	return &client.RequestError{IsOutcomeUnknown: true, Cause: cause}
}

// encodeSubset sets the elements of encoded whose indexes isSelected accepts.
func (s *Service) encodeSubset(
	ctx context.Context, events []Event, encoded []reservation.Event, isSelected func(index int) bool,
) error {
	var indexes []int
	var selected []Event
	for index := range events {
		if isSelected(index) {
			indexes, selected = append(indexes, index), append(selected, events[index])
		}
	}
	if len(selected) == 0 {
		return nil
	}
	subset, err := s.EncodeEvents(ctx, selected)
	for position, event := range subset {
		encoded[indexes[position]] = event
	}
	return err
}

// findUsedChains reports for each event whether its chain has a used operation ID. It submits each ID in an event of
// quantity 0, which conflicts with a used ID and is otherwise invalid. The event's show keeps it in the caller's scope.
func findUsedChains(ctx context.Context, writer client.Submitter, events []Event) ([]bool, error) {
	var probes []reservation.Event
	var probeChains []int
	chainStarts := make([]int, len(events))
	for index := range events {
		if chainStarts[index] = index; index > 0 && events[index-1].IsLinked {
			chainStarts[index] = chainStarts[index-1]
		}
		if event := events[index].encode(); hasOperationID(event) {
			probeChains = append(probeChains, chainStarts[index])
			probes = append(probes, reservation.Event{
				Operation: event.Operation.GetSeatOperation(), Show: event.Show,
				ReservationID: event.ReservationID, OperationID: event.OperationID,
			})
		}
	}
	if len(probes) == 0 {
		return nil, nil
	}
	results, err := writer.Submit(ctx, probes...)
	isUsed := make([]bool, len(events))
	for position, result := range results {
		if result.Status == reservation.StatusOperationIDConflict {
			isUsed[probeChains[position]] = true
		}
	}
	for index, start := range chainStarts {
		isUsed[index] = isUsed[start]
	}
	return isUsed, err
}

// isInPlace reports whether the seats of event already have the owner and the state that it would leave. Free
// seats are no evidence of an earlier event.
func (s *Service) isInPlace(ctx context.Context, event *reservation.Event) (bool, error) {
	ownerID, states := event.ReservationID, []reservation.SeatState{reservation.SeatSold}
	switch event.Operation {
	case reservation.OperationHold, reservation.OperationExtend:
		states = append(states, reservation.SeatHeld)
	case reservation.OperationBlock:
		states[0] = reservation.SeatBlocked
	case reservation.OperationConfirm:
	case reservation.OperationTransfer:
		ownerID = event.TargetReservationID
	default:
		return false, nil
	}
	lookups := make([]reservation.Event, event.Quantity)
	for offset := range lookups {
		lookups[offset] = reservation.NewLookup(event.Show, event.Section, event.Seat+uint32(offset))
	}
	results, err := s.reads.Read(ctx, lookups)
	return err == nil && !slices.ContainsFunc(results, func(result reservation.Result) bool {
		return result.ReservationID != ownerID || !slices.Contains(states, result.State)
	}), err
}

// FindEndedChainResults answers one chain whose labels were rejected with an error of MayFollowAppliedDelivery. It
// returns the results of submitDryRun only if the cluster rejects the chain because of its reservation's history, as it
// did before the seats changed.
func (s *Service) FindEndedChainResults(ctx context.Context, writer client.Submitter, chain []Event) []Result {
	if slices.IndexFunc(chain, isUnlinked) != len(chain)-1 {
		return nil
	}
	encoded, results, err := s.submitDryRun(ctx, writer, chain)
	if err != nil || !slices.ContainsFunc(results, func(result reservation.Result) bool {
		return result.Status == reservation.StatusReservationEnded ||
			result.Status == reservation.StatusOperationIDRequired
	}) {
		return nil
	}
	s.IncludeRemovedLabels()
	return DecodeResults(encoded, results[:len(encoded)])
}

func isUnlinked(event Event) bool { return !event.IsLinked }

// submitDryRun executes chain, with the indexes of removed seats, before an invalid linked event, so that nothing
// applies. It returns no result if chain has no room for that event.
func (s *Service) submitDryRun(
	ctx context.Context, writer client.Submitter, chain []Event,
) (encoded []reservation.Event, results []reservation.Result, err error) {
	if len(chain) == client.MaxEventCount {
		return nil, nil, nil
	}
	if encoded, err = s.BeginKeyLookup().EncodeEvents(ctx, chain); err != nil {
		return nil, nil, err
	}
	probe := []reservation.Event{NewProbe(&chain[0])}
	results, err = writer.Submit(ctx, reservation.LinkEvents(slices.Concat(encoded, probe))...)
	return encoded, results, err
}
