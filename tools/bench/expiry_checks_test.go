package bench

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

var (
	saleLayout = venue.Layout{FirstShow: 1, ShowCount: 1, SectionsPerShow: 2, SeatsPerSection: 40}
	saleShape  = history.Shape{
		SeatCount: 80, SeatsPerSection: 40, ClientCount: 1, StreamCount: 1, IsExclusive: true, HasExpiry: true,
	}
)

// modelSale records the history of random traffic with best available holds and expiry on the reference model.
type modelSale struct {
	unknownFraction float64
	// alterEvent, alterResult and getClusterTime inject faults, unless they are nil.
	alterEvent     func(*reservation.Event)
	alterResult    func(*reservation.Result)
	getClusterTime func(now time.Duration) time.Duration

	random *rand.Rand
	model  *referencemodel.Model
	chunk  history.Chunk
	holds  []reservation.Event
	now    time.Duration
}

func (s *modelSale) drawEvents() []reservation.Event {
	id := reservation.ID{byte(len(s.chunk.Requests)), byte(len(s.chunk.Requests) >> 8), 1}
	seats, timeoutSeconds := saleLayout.LocateSeat(2*s.random.Uint32N(40)), 2+s.random.Uint32N(3)
	choice := s.random.IntN(100)
	switch {
	case choice < 25:
		return []reservation.Event{reservation.NewLookup(seats.Show, seats.Section, seats.Seat)}
	case choice < 45:
		events := slices.Repeat([]reservation.Event{reservation.NewHold(seats, id, id, timeoutSeconds)}, 2)
		events[1].Seat++
		return events
	case choice < 80 || len(s.holds) < 2:
		quantity := uint16(1 + s.random.IntN(6))
		return []reservation.Event{reservation.NewHoldBestAvailable(1, seats.Section, quantity, id, id, timeoutSeconds)}
	}
	index := max(len(s.holds)-2-s.random.IntN(100), 0)
	events := slices.Clone(s.holds[index : index+2])
	s.holds = slices.Delete(s.holds, index, index+2)
	if choice < 83 {
		events[0].Operation, events[1].Operation = reservation.OperationConfirm, reservation.OperationConfirm
	}
	return events
}

func (s *modelSale) executeEvents(events []reservation.Event) []reservation.Result {
	clusterTime, events := s.now, slices.Clone(events)
	if s.getClusterTime != nil {
		clusterTime = s.getClusterTime(s.now)
	}
	s.model.SetTime(1_800_000_000e9 + 1 + int64(clusterTime))
	for index := 0; s.alterEvent != nil && index < len(events); index++ {
		s.alterEvent(&events[index])
	}
	results := s.model.Execute(events, true)
	for index := 0; s.alterResult != nil && index < len(results); index++ {
		s.alterResult(&results[index])
	}
	return results
}

func (s *modelSale) recordRequest(events []reservation.Event, outcome history.Outcome, results []reservation.Result) {
	request := history.Request{
		Scheduled: s.now, Sent: s.now, Completed: s.now + time.Millisecond,
		Ordinal: uint32(len(s.chunk.Requests) + 1), Outcome: outcome,
	}
	for index, record := range saleLayout.RecordRequest(&s.chunk, request, events, results, 0) {
		if event := events[index]; event.TimeoutSeconds != 0 && record.Status == reservation.StatusOK {
			for offset := range uint32(event.Quantity) {
				seats := saleLayout.LocateSeat(record.Seat + offset)
				s.holds = append(s.holds, reservation.NewRelease(seats, event.ReservationID))
			}
		}
	}
}

func (s *modelSale) runAndCheck(seed uint64) *checker.Result {
	s.random, s.model = rand.New(rand.NewPCG(seed, 0)), referencemodel.New(2)
	s.executeEvents([]reservation.Event{
		reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 40), reservation.NewCreateSection(1, 1, 40),
	})
	var delayed []reservation.Event
	for range 1500 {
		s.now += time.Duration(2+s.random.IntN(60)) * time.Millisecond
		if events := s.drawEvents(); s.random.Float64() < s.unknownFraction {
			s.recordRequest(events, history.OutcomeUnknown, nil)
			delayed = events
		} else {
			s.recordRequest(events, history.OutcomeAcknowledged, s.executeEvents(events))
		}
		if delayed != nil && s.random.IntN(10) == 0 {
			s.executeEvents(delayed)
			delayed = nil
		}
	}
	s.chunk.Watermark = history.EndOfStream
	streamingChecker := checker.New(saleShape)
	streamingChecker.AddChunk(&s.chunk)
	return streamingChecker.GetResult()
}

func TestCorrectSalesWithExpiryHaveNoViolation(t *testing.T) {
	for seed := range uint64(150) {
		sale := modelSale{unknownFraction: []float64{0, 0.002, 0.03}[seed%3]}
		result := sale.runAndCheck(seed)
		if result.GetViolationCount() != 0 || result.LateEventCount == 0 {
			t.Fatalf("seed %d has the result %+v", seed, result)
		}
		verdict, err := checker.CheckLinearizability(t.Context(), saleShape, []*history.Chunk{&sale.chunk}, time.Minute)
		require.NoError(t, err)
		isUndecided := verdict.UndecidedSeatCount+result.UndecidedSearchCount > 0
		if len(verdict.IllegalSeats) > 0 || isUndecided && sale.unknownFraction == 0 {
			t.Fatalf("seed %d has the result %+v and the verdict %+v", seed, result, verdict)
		}
	}
}

func replaceStatus(oldStatus, newStatus reservation.Status) func(*reservation.Result) {
	return func(result *reservation.Result) {
		if result.Status == oldStatus {
			result.Status = newStatus
		}
	}
}

// newWrongTimeoutSale reports the right expiry times, but ends each hold errorSeconds after that time.
func newWrongTimeoutSale(errorSeconds int32) modelSale {
	return modelSale{
		alterEvent: func(event *reservation.Event) {
			if event.TimeoutSeconds != 0 {
				event.TimeoutSeconds += uint32(errorSeconds)
			}
		},
		alterResult: func(result *reservation.Result) { result.ExpiresAt -= uint32(errorSeconds) },
	}
}

func TestChecksFindWrongSearchesAndExpiries(t *testing.T) {
	const noAdjacentSeats, temporarilyHeld = reservation.StatusNoAdjacentSeats, reservation.StatusTemporarilyHeld
	for name, sale := range map[string]modelSale{
		"holds end a second early": newWrongTimeoutSale(-1),
		"holds end a second late":  newWrongTimeoutSale(1),
		"the clock is fast":        {getClusterTime: func(now time.Duration) time.Duration { return now + now/10 }},
		"the clock is slow":        {getClusterTime: func(now time.Duration) time.Duration { return now - now/10 }},
		"a late confirm succeeds":  {alterResult: replaceStatus(reservation.StatusHoldExpired, reservation.StatusOK)},
		"held seats are sold out":  {alterResult: replaceStatus(temporarilyHeld, reservation.StatusSoldOut)},
		"free seats are held":      {alterResult: replaceStatus(noAdjacentSeats, temporarilyHeld)},
		"the search takes the last seats": {
			alterEvent: func(event *reservation.Event) {
				if event.Operation == reservation.OperationHoldBestAvailable && event.ReservationID[0] < 4 {
					event.Operation, event.Seat = reservation.OperationHold, 40-uint32(event.Quantity)
				}
			},
		},
	} {
		if result := sale.runAndCheck(1); result.GetViolationCount() == 0 {
			t.Errorf("the checks pass although %s", name)
		}
	}
}

func TestFeedCheckFollowsExpiries(t *testing.T) {
	const hold, expire = reservation.OperationHold, reservation.OperationExpire
	for name, test := range map[string]struct {
		lookupTime     time.Duration
		state          reservation.SeatState
		changes        []reservation.Operation
		violationCount int
	}{
		"delivered": {9 * time.Second, reservation.SeatFree, []reservation.Operation{hold, expire}, 0},
		"missing":   {9 * time.Second, reservation.SeatFree, []reservation.Operation{hold}, 1},
		"repeated":  {9 * time.Second, reservation.SeatFree, []reservation.Operation{hold, expire, expire}, 1},
		"early":     {time.Second, reservation.SeatHeld, []reservation.Operation{hold, expire}, 1},
	} {
		streamingChecker := checker.New(saleShape)
		streamingChecker.ExpectConsumers(1, func([]history.FeedLag) {})
		streamingChecker.AddChunk(&history.Chunk{Watermark: history.EndOfStream, Requests: []history.Request{
			{Operation: hold, Ordinal: 1, Outcome: history.OutcomeAcknowledged, EventCount: 1, TimeoutSeconds: 5},
			{
				Operation: reservation.OperationLookup, Ordinal: 2, Outcome: history.OutcomeAcknowledged, EventCount: 1,
				Position: 1, Sent: test.lookupTime, Completed: test.lookupTime,
			},
		}, Events: []history.Event{
			{Owner: 7, Status: reservation.StatusOK}, {Owner: 7, Status: reservation.StatusOK, State: test.state},
		}})
		for _, operation := range test.changes {
			streamingChecker.AddConsumerChunk(&history.Chunk{
				Requests: []history.Request{{Operation: operation, EventCount: 1, Completed: test.lookupTime}},
				Events:   []history.Event{{Owner: 7}},
			})
		}
		streamingChecker.FinishFeedCheck()
		if result := streamingChecker.GetResult(); result.GetViolationCount() != test.violationCount {
			t.Errorf("an expiry that is %s gives %v, expected %d violations", name, result.Examples,
				test.violationCount)
		}
	}
}

func TestStadiumSaleWithExpirySurvivesAFailover(t *testing.T) {
	t.Parallel()
	w := loadScaledWorkload(t, "stadium", 0.25, 2000)
	w.Inventory.SeatsPerSection, w.Faults = 200, loadScaledWorkload(t, "smoke", 0.25, 0).Faults
	result := requirePass(t, Options{Workload: w})
	requireEveryCheck(t, result)
	if details := result.CheckDetails; details.SearchCount == 0 || details.LateEventCount == 0 {
		t.Errorf("the run has %+v, expected searches and expired holds", details)
	}
}
