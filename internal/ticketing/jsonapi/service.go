package jsonapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// usualLabelCount is the number of labels of a request whose buffers stay on the stack: a section and four seats.
const usualLabelCount = 5

// Service converts between the JSON and the binary forms and runs lookups, for one request or
// command: it does not notice that a show is deleted and created again. It is safe for concurrent use.
type Service struct {
	submitter client.Submitter
	reads     client.Operations // Of submitter.
	labels    *labelReader
	readState StateReader
}

// NewService returns a service that submits only read-only events to reader.
func NewService(reader client.Submitter) *Service {
	s := &Service{submitter: readSubmitter{reader}, readState: refuseStateRead}
	s.reads = client.NewOperations(s.submitter)
	s.labels = &labelReader{reads: s.reads, cache: newLabelCache()}
	return s
}

// SetStateReader lets a show or a page of any size be read from one state. It precedes every other call.
func (s *Service) SetStateReader(readState StateReader) { s.readState = readState }

// BeginRequest returns the service for another request, which shares the label cache of s.
func (s *Service) BeginRequest() *Service {
	next := &struct { // One allocation holds both.
		service Service
		labels  labelReader
	}{*s, labelReader{reads: s.reads, cache: s.labels.cache, indexFinder: s.labels.indexFinder}}
	next.service.labels = &next.labels
	return &next.service
}

// BeginKeyLookup is BeginRequest for events that are compared with an earlier request, and never applied. Its
// EncodeEvents checks no range, and also resolves removed seats and the labels of a deleted show.
func (s *Service) BeginKeyLookup() *Service {
	next := s.BeginRequest()
	next.labels.isKeyLookup = true
	next.IncludeRemovedLabels()
	return next
}

// IncludeRemovedLabels makes the later calls of this request find the labels of removed seats and of deleted shows.
func (s *Service) IncludeRemovedLabels() { s.labels.readRemoved = s.readState }

// readSubmitter reports every failure as not applied: a lookup has no effect, and a write that
// depends on it is not sent.
type readSubmitter struct {
	client.Submitter
}

func (s readSubmitter) Submit(ctx context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	results, err := s.Submitter.Submit(ctx, events...)
	return results, convertReadError(events[0].Operation, err)
}

func convertReadError(operation reservation.Operation, err error) error {
	if requestError, ok := errors.AsType[*client.RequestError](err); ok {
		return &client.RequestError{Cause: fmt.Errorf("%v: %w", operation, requestError.Cause)}
	}
	return err
}

// Result is the outcome of one Event.
type Result struct {
	Operation reservation.Operation `json:"operation"`
	Status    reservation.Status    `json:"status"`
	// Message explains a rejection.
	Message string `json:"message,omitempty"`
	// Table is the table that has caused the status state_full.
	Table reservation.Table `json:"table,omitempty"`

	// Show is absent for an operation on a reservation's seats in all shows.
	Show      *uint32 `json:"show,omitempty"`
	SectionID *uint32 `json:"section_id,omitempty"`
	Section   string  `json:"section,omitempty"`
	// SeatIndex is the first of Quantity consecutive seats.
	SeatIndex *uint32 `json:"seat_index,omitempty"`
	Quantity  uint16  `json:"quantity,omitempty"`
	// Seats has the labels of those seats, if they were asked for and the first seat has one.
	Seats []SeatLabel `json:"seats,omitempty"`

	State         reservation.SeatState       `json:"state,omitempty"`
	ReservationID reservation.ID              `json:"reservation_id,omitzero"`
	ExpiresAt     time.Time                   `json:"expires_at,omitzero"`
	Availability  *reservation.Availability   `json:"availability,omitempty"`
	Ranking       *reservation.SectionRanking `json:"ranking,omitempty"`
	// Sequence is reservation.Result.Sequence.
	Sequence uint32 `json:"sequence"`
}

// SeatLabel names a seat within its section.
type SeatLabel struct {
	Row  string `json:"row,omitempty"`
	Seat string `json:"seat,omitempty"`
}

func newSeatLabel(label reservation.Label) SeatLabel {
	row, seat := label.SplitRowAndSeat()
	return SeatLabel{Row: row, Seat: seat}
}

// EncodeEvents validates the events of one request and resolves their labels. Equal input always
// gives equal output. An error is an *InputError, a *client.RejectionError for a label that does not
// exist or a range that leaves its row, or a *client.RequestError; in each case nothing was applied.
func (s *Service) EncodeEvents(ctx context.Context, events []Event) ([]reservation.Event, error) {
	if len(events) < 1 || len(events) > client.MaxEventCount {
		return nil, NewInputError("request has %d events, expected 1 to %d", len(events), client.MaxEventCount)
	}
	encoded := make([]reservation.Event, len(events))
	for index := range events {
		if err := events[index].validate(); err != nil {
			if len(events) > 1 {
				err = fmt.Errorf("events[%d]: %w", index, err)
			}
			return nil, err
		}
		encoded[index] = events[index].encode()
	}
	err := s.resolveLabels(ctx, events, encoded, false)
	if err == nil {
		err = s.resolveLabels(ctx, events, encoded, true)
	}
	for index := range events {
		if err == nil && events[index].Operation == reservation.OperationHoldInShow {
			err = s.encodeShowSearch(ctx, &events[index], &encoded[index])
		}
	}
	if err == nil && !s.labels.isKeyLookup {
		err = s.checkSeatRanges(ctx, events, encoded)
	}
	if err != nil {
		return nil, err
	}
	return encoded, nil
}

// resolveLabels sets the section IDs or, with isSeat, the seat indexes of encoded.
func (s *Service) resolveLabels(ctx context.Context, events []Event, encoded []reservation.Event, isSeat bool) error {
	keys, targets := make([]labelKey, 0, usualLabelCount), make([]*reservation.Event, 0, usualLabelCount)
	for index := range events {
		event, target := &events[index], &encoded[index]
		var label reservation.Label
		var err error
		switch {
		case isSeat && event.Seat != "":
			label, err = reservation.NewSeatLabel(event.Row, event.Seat)
		case !isSeat && event.Section != "":
			label, err = reservation.NewSectionLabel(event.Section)
		default:
			continue
		}
		if err != nil {
			return NewInputError("%v", err)
		}
		keys = append(keys, newLabelKey(location{show: target.Show, section: target.Section, isSeat: isSeat}, label))
		targets = append(targets, target)
	}
	if len(keys) == 0 {
		return nil
	}
	locations := append(make([]location, 0, usualLabelCount), make([]location, len(keys))...)
	if err := s.labels.resolveLabels(ctx, keys, locations); err != nil {
		return err
	}
	for index, at := range locations {
		targets[index].Section = at.section
		if isSeat {
			targets[index].Seat = at.seat
		}
	}
	return nil
}

// DecodeResults returns the JSON form of the results of events, without labels.
func DecodeResults(events []reservation.Event, results []reservation.Result) []Result {
	decoded := make([]Result, len(results))
	for index := range results {
		event, result, output := &events[index], &results[index], &decoded[index]
		*output = Result{
			Operation: event.Operation, Status: result.Status, ReservationID: event.ReservationID,
			Sequence: result.Sequence,
		}
		if !event.Operation.IsWholeReservation() || event.Flags&reservation.FlagOneShow != 0 {
			output.Show = &event.Show
		}
		fields := operationFields[event.Operation].required
		if fields&fieldSection != 0 {
			output.SectionID = &event.Section
		} else if event.Operation == reservation.OperationHoldInShow && result.Status.IsSuccess() {
			output.SectionID = new(result.GetSection())
		}
		switch {
		case !result.Status.IsSuccess():
			output.Table = result.GetFullTable()
			output.Message = result.Status.Describe(output.Table) +
				GetCancellationWarning(event.Operation, result.Status)
			if fields&fieldSeat != 0 {
				output.SeatIndex, output.Quantity = &event.Seat, event.Quantity
			}
		case event.Operation == reservation.OperationLookupAvailability:
			output.Availability = new(result.GetAvailability())
		case event.Operation == reservation.OperationLookupSectionRanking:
			output.Ranking = new(result.GetSectionRanking())
		case event.Operation.IsWholeReservation():
			output.Quantity, output.State, output.ExpiresAt = result.Quantity, result.State, result.GetExpiryTime()
		case addressesSeats(event.Operation) && event.Operation.IsPrivileged(): // The result has only a status.
			output.SeatIndex, output.Quantity = &event.Seat, event.Quantity
		case addressesSeats(event.Operation):
			output.SeatIndex, output.Quantity = &result.Seat, result.Quantity
			output.State, output.ExpiresAt = result.State, result.GetExpiryTime()
			if event.Operation == reservation.OperationLookup {
				output.ReservationID = result.ReservationID
			}
		}
	}
	return decoded
}

// AddLabels sets the section and seat labels of results. It omits labels that it cannot read,
// because a failed lookup must not hide the outcome of a write.
func (s *Service) AddLabels(ctx context.Context, results []Result) {
	locations, labelledResults := make([]location, 0, 16), make([]*Result, 0, 4)
	for index := range results {
		result := &results[index]
		if result.SectionID == nil || s.labels.isUnlabelledSearch(ctx, result) {
			continue
		}
		labelledResults = append(labelledResults, result)
		locations = append(locations, location{show: *result.Show, section: *result.SectionID})
		for offset := range result.getLabelledSeatCount() {
			locations = append(locations, location{*result.Show, *result.SectionID, *result.SeatIndex + offset, true})
		}
	}
	labels := append(make([]reservation.Label, 0, usualLabelCount), make([]reservation.Label, len(locations))...)
	_ = s.labels.fillLabels(ctx, locations, labels)
	for _, result := range labelledResults {
		result.Section, labels = labels[0].String(), labels[1:]
		seatLabels := labels[:result.getLabelledSeatCount()]
		labels = labels[len(seatLabels):]
		if len(seatLabels) > 0 && seatLabels[0] != (reservation.Label{}) {
			result.Seats = slices.Grow(result.Seats, len(seatLabels))
			for _, label := range seatLabels {
				result.Seats = append(result.Seats, newSeatLabel(label))
			}
		}
	}
}

func (r *Result) getLabelledSeatCount() uint32 {
	if r.SeatIndex == nil || r.Quantity > reservation.MaxQuantity {
		return 0
	}
	return uint32(r.Quantity)
}

// GetCancellationWarning returns the suffix of a rejection's message whose advice would end the reservation, or "".
func GetCancellationWarning(operation reservation.Operation, status reservation.Status) string {
	if operation != reservation.OperationReleaseReservation || status != reservation.StatusOperationIDRequired {
		return ""
	}
	return "; to keep the order open or to free seats beside a sold one, set a new attempt instead, or " +
		"also name the seats, because a whole release with an ID is a cancellation"
}
