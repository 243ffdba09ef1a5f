package generator

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

var (
	tourLayout = venue.Layout{FirstShow: 1, ShowCount: 2, SectionsPerShow: 2, SeatsPerSection: 45, SeatsPerRow: 10,
		PriceLevelCount: 3, PriceLevelsPerSection: 2, CustomerLimit: 4}
	tourShape = history.Shape{SeatCount: 180, ClientCount: 100, StreamCount: 1, IsExclusive: true, HasExpiry: true,
		SeatsPerSection: 45, SeatsPerRow: 10, PriceRangeCount: 2, PriceLevelCount: 3, CustomerLimit: 4,
		SeatsPerShow: 90}
)

var (
	sectionMix = workload.OperationMix{Hold: 0.3, HoldBestAvailable: 0.3, Lookup: 0.1, LookupAvailability: 0.3}
	showMix    = workload.OperationMix{Hold: 0.2, HoldInShow: 0.7, Lookup: 0.05, LookupAvailability: 0.05}
)

// newTourStream returns a stream whose sessions never connect, so every arrival stays in its client's queue.
func newTourStream(t *testing.T, seed uint64, mix workload.OperationMix) *stream {
	s := newTestStream(t, 0, workload.Group{ClientFraction: 1, RequestFraction: 1, MaxInFlight: 1,
		Behavior: workload.BehaviorNormal})
	s.assignment.Layout, s.random, s.queueTimeout = tourLayout, venue.NewRandom(seed, 0), time.Hour
	s.clockOrigin = time.Unix(1_800_000_000, 1)
	require.NoError(t, s.createClients())
	for index := range s.clients {
		c := &s.clients[index]
		c.session = c.group.sessions.NewSession(c, reservation.NewID(), 0)
	}
	s.run.traffic = newTrafficCompiler(seed, 2, 2).compileTraffic(workload.Traffic{
		EventsPerRequest: map[string]float64{"1": 0.3, "3": 0.6, "5": 0.1}, HoldTimeoutS: 2, InvalidEventFraction: 0.05,
		OperationMix: mix,
		Checkout: &workload.Checkout{ConfirmFraction: 0.05, ReleaseFraction: 0.75, MaxDelayS: 3,
			RedeliveryFraction: 0.5},
	})
	return s
}

// runArrival schedules one request and passes each request that is then due to execute. Nil results are unknown.
func (s *stream) runArrival(execute func(*request) []reservation.Result) {
	s.now += 30 * time.Millisecond
	s.runOrderTimers()
	s.drawClient().scheduleRequest(s.now)
	for index := range s.clients {
		for c := &s.clients[index]; c.queue.length > 0; {
			next := c.queue.pop()
			r := c.buildRequest(next)
			c.lastOrdinal++
			r.arrival, r.client, r.sent, r.ordinal = next, c, s.now, c.lastOrdinal
			if results := execute(r); results != nil {
				c.handleResults(r, results)
			} else {
				s.recordRequest(r, history.OutcomeUnknown, nil)
			}
			s.requests.release(r)
		}
	}
}

// modelTour runs the generator's requests on the reference model.
type modelTour struct {
	// mix is sectionMix by default.
	mix             workload.OperationMix
	unknownFraction float64
	// timeoutFraction, if not 0, selects runCallsWithTimeouts. unknownFraction is then a share of those attempts.
	timeoutFraction float64
	hasNoCheckout   bool
	// secondShowFraction, if not 0, also puts both shows in one limit group.
	secondShowFraction float64
	// answerRetry, unless it is nil or returns nil, replaces the model for an attempt that follows an abandoned one.
	answerRetry func(*request) []reservation.Result
	// alterEvent, alterRedelivery and alterResult inject faults, unless they are nil.
	alterEvent, alterRedelivery func(*reservation.Event)
	alterResult                 func(reservation.Operation, *reservation.Result)
	model                       *referencemodel.Model
}

func (tour *modelTour) executeEvents(isRedelivery bool, events ...reservation.Event) []reservation.Result {
	events = slices.Clone(events)
	for index := range events {
		if tour.alterEvent != nil {
			tour.alterEvent(&events[index])
		}
		if tour.alterRedelivery != nil && isRedelivery {
			tour.alterRedelivery(&events[index])
		}
	}
	results := tour.model.Execute(events, true)
	for index := 0; tour.alterResult != nil && index < len(results); index++ {
		tour.alterResult(events[index].Operation, &results[index])
	}
	return results
}

func (tour *modelTour) executeRequest(s *stream, r *request) []reservation.Result {
	tour.model.SetTime(s.clockOrigin.Add(s.now).UnixNano())
	if tour.answerRetry != nil && r.eventFlags&history.EventRetried != 0 {
		if results := tour.answerRetry(r); results != nil {
			sequence := tour.model.Execute(make([]reservation.Event, len(results)), true)[0].Sequence
			for index := range results {
				results[index].Sequence = sequence
			}
			return results
		}
	}
	return tour.executeEvents(r.order.isEnded, r.events...)
}

func (tour *modelTour) createVenue() {
	for index := range tourLayout.GetSectionCount() {
		show, section := tourLayout.LocateSection(index)
		creation := reservation.NewCreateSection(show, section, tourLayout.SeatsPerSection)
		creation.Quantity = uint16(tourLayout.SeatsPerRow)
		// The faults that ignore the limit remove the customer IDs.
		tour.executeEvents(false, reservation.NewCreateShow(show, tourLayout.CustomerLimit).WithAnonymousHolds(true),
			creation)
		if layout := tourLayout; tour.secondShowFraction != 0 {
			layout.LimitGroupSize = 2
			tour.executeEvents(false, layout.NewSetLimitScope(show-layout.FirstShow))
		}
		for rangeIndex, seats := range []reservation.Seats{{Seat: 0, Quantity: 20}, {Seat: 20, Quantity: 25}} {
			seats.Show, seats.Section = show, section
			class := tourLayout.GetClass(section, uint32(rangeIndex))
			tour.executeEvents(false, reservation.NewSetSeatClass(seats, class, false))
		}
	}
}

func (tour *modelTour) runAndCheck(t *testing.T, seed uint64) (result *checker.Result, chunks []*history.Chunk) {
	s, shape := newTourStream(t, seed, cmp.Or(tour.mix, sectionMix)), tourShape
	if s.run.traffic.Checkout.SecondShowFraction = tour.secondShowFraction; tour.secondShowFraction != 0 {
		shape.LimitGroupSize = 2
	}
	streamingChecker := checker.New(shape)
	s.environment.Emit = func(chunk *history.Chunk, _ func()) {
		chunks = append(chunks, chunk)
		streamingChecker.AddChunk(chunk)
	}
	tour.model = referencemodel.New(3600)
	tour.model.SetTime(s.clockOrigin.UnixNano())
	tour.createVenue()
	if tour.hasNoCheckout {
		s.run.traffic.Checkout = nil
	}
	if tour.timeoutFraction != 0 {
		tour.runCallsWithTimeouts(s)
	} else {
		tour.runCalls(s)
	}
	s.emitChunk(history.EndOfStream)
	return streamingChecker.GetResult(), chunks
}

func (tour *modelTour) runCalls(s *stream) {
	for range 1500 {
		s.runArrival(func(r *request) (results []reservation.Result) {
			isUnknown := s.random.DrawBool(tour.unknownFraction)
			if !isUnknown || s.random.DrawBool(0.5) {
				results = tour.executeRequest(s, r)
			}
			if isUnknown {
				return nil
			}
			return results
		})
	}
}

// requireNoViolation runs the streaming checks and the search for linearizations.
func (tour *modelTour) requireNoViolation(t *testing.T, seed uint64) *checker.Result {
	t.Helper()
	result, chunks := tour.runAndCheck(t, seed)
	if result.GetViolationCount() != 0 {
		t.Fatalf("seed %d has the result %+v", seed, result)
	}
	verdict, err := checker.CheckLinearizability(t.Context(), tourShape, chunks, time.Minute)
	if err != nil || len(verdict.IllegalSeats) > 0 {
		t.Fatalf("seed %d has the verdict %+v and the error %v", seed, verdict, err)
	}
	return result
}

func (tour *modelTour) requireViolation(t *testing.T, faultName, expectedText string) {
	t.Helper()
	result, _ := tour.runAndCheck(t, 1)
	isExpected := func(violation checker.Violation) bool { return strings.Contains(violation.Message, expectedText) }
	if !slices.ContainsFunc(result.Examples, isExpected) {
		t.Errorf("if %s, the violations are %v, expected one with %q", faultName, result.Examples, expectedText)
	}
}

func TestCorrectToursHaveNoViolation(t *testing.T) {
	checkCorrectTours(t, sectionMix)
	checkCorrectTours(t, showMix)
}

func checkCorrectTours(t *testing.T, mix workload.OperationMix) {
	for seed := range uint64(12) {
		tour := modelTour{mix: mix, unknownFraction: []float64{0, 0.002, 0.03}[seed%3]}
		result := tour.requireNoViolation(t, seed)
		if min(result.RedeliveryCount, result.LimitRejectionCount, result.LateEventCount) == 0 ||
			tour.unknownFraction == 0 && (result.AvailabilityCount == 0 || result.UndecidedAvailabilityCount > 0) {
			t.Fatalf("seed %d has the result %+v", seed, result)
		}
	}
}

func newEventFault(operation reservation.Operation, alter func(*reservation.Event)) func(*reservation.Event) {
	return func(event *reservation.Event) {
		if event.Operation == operation {
			alter(event)
		}
	}
}

func newResultFault(operation reservation.Operation, alter func(*reservation.Result)) modelTour {
	return modelTour{alterResult: func(actual reservation.Operation, result *reservation.Result) {
		if actual == operation && result.Status == reservation.StatusOK {
			alter(result)
		}
	}}
}

func newShowSearchFault(alter func(*reservation.Event)) modelTour {
	return modelTour{mix: showMix, alterEvent: newEventFault(reservation.OperationHoldInShow, alter)}
}

func newShowResultFault(status reservation.Status, alter func(*reservation.Result)) modelTour {
	return modelTour{mix: showMix, alterResult: func(operation reservation.Operation, result *reservation.Result) {
		if operation == reservation.OperationHoldInShow && result.Status == status {
			alter(result)
		}
	}}
}

func TestChecksFindWrongAnswersOfATour(t *testing.T) {
	type event = reservation.Event
	const createShow, availability = reservation.OperationCreateShow, reservation.OperationLookupAvailability
	const release = reservation.OperationReleaseReservation
	for name, test := range map[string]struct {
		expectedText string
		tour         modelTour
	}{
		"the limit is too high": {"above the limit",
			modelTour{alterEvent: newEventFault(createShow, func(e *event) { e.Value++ })}},
		"the limit is too low": {"its customer would have",
			modelTour{alterEvent: newEventFault(createShow, func(e *event) { e.Value-- })}},
		"the limit applies per reservation": {"above the limit",
			modelTour{alterEvent: func(e *event) { e.CustomerID = reservation.ID{} }}},
		"a search crosses rows": {"seats has status",
			modelTour{alterEvent: newEventFault(reservation.OperationCreateSection, func(e *event) { e.Quantity = 0 })},
		},
		"counts are of another show": {"sold seats from seat",
			modelTour{alterEvent: newEventFault(availability, func(e *event) { e.Show = 1 })}},
		"counts ignore the price level": {"names other seats",
			modelTour{alterEvent: newEventFault(availability, func(e *event) { e.Flags = 0 })}},
		"the free count is wrong": {"names other seats",
			newResultFault(availability, func(r *reservation.Result) { r.GetPayload()[0]++ })},
		"a confirmation sells another seat": {"names other seats",
			newResultFault(reservation.OperationConfirmReservation, func(r *reservation.Result) { r.Quantity++ })},
		"a release misses its reservation": {"cannot have expired",
			modelTour{alterEvent: newEventFault(release, func(e *event) { e.ReservationID[15]++ })}},
		"a redelivered hold takes seats": {"the redelivered",
			modelTour{alterRedelivery: newEventFault(reservation.OperationHold, func(e *event) { e.Value++ })}},
		"an operation ID is forgotten": {"the redelivered", modelTour{alterRedelivery: newEventFault(
			reservation.OperationConfirmReservation, func(e *event) { e.OperationID[0]++ })}},
		"a hold in a show ignores the price level": {"expected price level", newShowSearchFault(func(e *event) {
			*e = e.WithClass(tourLayout.GetLevelClass(1))
		})},
		"a hold in a show crosses rows": {"are not adjacent", newShowResultFault(reservation.StatusOK,
			func(r *reservation.Result) { r.Seat = 9 })},
		"a hold in a show names no section": {"names other seats", newShowResultFault(reservation.StatusOK,
			func(r *reservation.Result) { r.GetPayload()[0] = 2 })},
		"a hold in a show omits a section": {"expected ok", newShowSearchFault(func(e *event) {
			*e = e.WithSectionRange(0, 0)
		})},
		"held seats count as sold out": {"has status sold_out", newShowResultFault(
			reservation.StatusTemporarilyHeld, func(r *reservation.Result) { r.Status = reservation.StatusSoldOut })},
		"a hold in a show ignores the limit": {"above the limit",
			newShowSearchFault(func(e *event) { e.CustomerID = reservation.ID{} })},
		"a redelivered hold in a show takes seats": {"the redelivered", modelTour{mix: showMix,
			alterRedelivery: newEventFault(reservation.OperationHoldInShow, func(e *event) { e.Value++ })}},
		"a refused hold takes seats": {"expected free", newResultFault(reservation.OperationHold,
			func(r *reservation.Result) { r.Status = reservation.StatusStateFull })},
	} {
		test.tour.requireViolation(t, name, test.expectedText)
	}
}

func TestBothCheckersFindTheEarlyExpiryOfAWholeReservation(t *testing.T) {
	for _, operation := range []reservation.Operation{
		reservation.OperationConfirmReservation, reservation.OperationReleaseReservation,
	} {
		tour := modelTour{alterEvent: newEventFault(operation, func(e *reservation.Event) { e.ReservationID[15]++ })}
		tour.requireViolation(t, operation.String()+" misses its reservation", "cannot have expired")
		_, chunks := tour.runAndCheck(t, 1)
		verdict, err := checker.CheckLinearizability(t.Context(), tourShape, chunks, time.Minute)
		if err != nil || len(verdict.IllegalSeats) == 0 {
			t.Errorf("%v has the verdict %+v and the error %v, expected illegal seats", operation, verdict, err)
		}
	}
}

func TestOrdersInTwoShowsOfALimitGroupHaveNoViolation(t *testing.T) {
	for seed := range uint64(12) {
		tour := modelTour{mix: []workload.OperationMix{sectionMix, showMix}[seed%2], secondShowFraction: 0.5,
			unknownFraction: []float64{0, 0.03}[seed/2%2], timeoutFraction: []float64{0, 0, 0.3}[seed%3]}
		if result := tour.requireNoViolation(t, seed); min(result.SecondHoldCount, result.LateEventCount) == 0 {
			t.Fatalf("seed %d has the result %+v, expected second holds and expired ones", seed, result)
		}
	}
}

func TestChecksFindWrongAnswersToOrdersInTwoShows(t *testing.T) {
	type event = reservation.Event
	nameFirstShow := func(e *event) { *e = e.WithShow(cmp.Or(e.Show, 1)) }
	for name, test := range map[string]struct {
		expectedText string
		alterEvent   func(*event)
	}{
		"the limit counts one show": {"above the limit",
			newEventFault(reservation.OperationSetLimitScope, func(e *event) { e.Value = 0 })},
		"a confirmation omits a show": {"names other seats",
			newEventFault(reservation.OperationConfirmReservation, nameFirstShow)},
		"a release omits a show": {"names other seats",
			newEventFault(reservation.OperationReleaseReservation, nameFirstShow)},
	} {
		tour := modelTour{secondShowFraction: 1, alterEvent: test.alterEvent}
		tour.requireViolation(t, name, test.expectedText)
	}
}

func TestTourRequestsAllocateNothing(t *testing.T) {
	checkAllocations(t, sectionMix)
	checkAllocations(t, showMix)
}

func checkAllocations(t *testing.T, mix workload.OperationMix) {
	s, results := newTourStream(t, 1, mix), make([]reservation.Result, workload.MaxEventsPerRequest)
	s.assignment.IsNullServer = true
	s.environment.Emit = func(_ *history.Chunk, release func()) { release() }
	const arrivalCount = 20_000
	allocationCount := testing.AllocsPerRun(1, func() {
		for range arrivalCount {
			s.runArrival(func(r *request) []reservation.Result { return results[:len(r.events)] })
		}
	})
	if allocationCount > arrivalCount/1000 { // A pool still grows at each new peak.
		t.Errorf("%d arrivals made %v allocations", arrivalCount, allocationCount)
	}
}

func TestRefusedHoldsAreNoViolation(t *testing.T) {
	tour := modelTour{
		alterEvent: newEventFault(reservation.OperationHold, func(event *reservation.Event) { event.Show = 0 }),
		alterResult: func(_ reservation.Operation, result *reservation.Result) {
			if result.Status == reservation.StatusShowNotFound {
				result.Status = reservation.StatusStateFull
			}
		},
	}
	if result, _ := tour.runAndCheck(t, 1); result.GetViolationCount() != 0 {
		t.Errorf("holds without effect give the violations %v", result.Examples)
	}
}
