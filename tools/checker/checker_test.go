package checker_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

func findIllegalSeats(t *testing.T, chunks []*history.Chunk) []uint32 {
	t.Helper()
	result, err := checker.CheckLinearizability(t.Context(), testShape, chunks, time.Minute)
	if err != nil || result.UndecidedSeatCount != 0 {
		t.Fatalf("CheckLinearizability returned %+v, %v", result, err)
	}
	return result.IllegalSeats
}

func TestCorrectHistoriesHaveNoViolation(t *testing.T) {
	unknownOutcomeCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRecording()
		r.addRandomTraffic(random, 400)
		r.addFinalRead()
		chunks := r.getChunks(random, time.Duration(seed%3)*20*time.Millisecond)
		result := checkChunks(chunks)
		if result.GetViolationCount() != 0 {
			t.Fatalf("seed %d: %v", seed, result.Examples)
		}
		if checkedCount := result.RequestCount + result.UnknownOutcomeCount; checkedCount != len(r.records) {
			t.Fatalf("seed %d: checked %d of %d requests", seed, checkedCount, len(r.records))
		}
		unknownOutcomeCount += result.UnknownOutcomeCount
		if illegalSeats := findIllegalSeats(t, chunks); len(illegalSeats) != 0 {
			t.Fatalf("seed %d: seats %v are not linearizable", seed, illegalSeats)
		}
	}
	if unknownOutcomeCount == 0 {
		t.Fatal("no history had an unknown outcome")
	}
}

type corruption struct {
	name          string
	expectedCheck checker.Check
	// isIllegalSeat is set if the history of a single seat reveals the corruption.
	isIllegalSeat bool
	// apply runs after client 0 has held seats 0 and 1 under owner 7.
	apply func(r *recording, firstHold *record)
}

var corruptions = []corruption{
	{"reply with a wrong checksum", checker.CheckResults, false, func(r *recording, _ *record) {
		r.addRequest(1, lookup, 0, 5).Outcome = history.OutcomeInvalidReply
	}},
	{"result for another seat", checker.CheckResults, false, func(r *recording, _ *record) {
		r.addAcknowledged(1, lookup, 0, 5).events[0].Flags = history.EventWrongSeat
	}},
	{"invalid event succeeds", checker.CheckResults, false, func(r *recording, _ *record) {
		r.addAcknowledged(1, lookup, 0, 5).events[0].Flags = history.EventInvalid
	}},
	{"valid event gets a validation error", checker.CheckResults, true, func(r *recording, _ *record) {
		r.addAcknowledged(1, lookup, 0, 5).events[0].Status = reservation.StatusSeatNotFound
	}},
	{"request is executed twice and the first reply is kept", checker.CheckAtMostOnce, false,
		func(r *recording, firstHold *record) {
			r.position += uint32(firstHold.EventCount)
		}},
	{"request is executed twice and the second reply is kept", checker.CheckAtMostOnce, true,
		func(_ *recording, firstHold *record) {
			firstHold.events[0].Status = reservation.StatusRepeated
		}},
	{"request with unknown outcome is executed twice", checker.CheckAtMostOnce, false, func(r *recording, _ *record) {
		request := r.addRequest(1, lookup, 0, 5)
		r.executeRequest(request)
		r.executeRequest(request)
	}},
	{"request that was reported as not applied is executed", checker.CheckAtMostOnce, true,
		func(r *recording, _ *record) {
			request := r.addRequest(1, hold, 8, 5)
			request.Outcome = history.OutcomeNotApplied
			r.executeRequest(request)
		}},
	{"request is split", checker.CheckAtMostOnce, false, func(_ *recording, firstHold *record) {
		firstHold.events[1].Flags = history.EventWrongPosition
	}},
	{"release with unknown outcome is applied in part", checker.CheckAtMostOnce, false, func(r *recording, _ *record) {
		r.addRequest(0, release, 7, 0, 1)
		r.seats[1] = seat{state: reservation.SeatFree}
	}},
	{"hold with unknown outcome is applied in part", checker.CheckAtMostOnce, false, func(r *recording, _ *record) {
		r.addRequest(1, hold, 8, 5, 6)
		r.seats[6] = seat{reservation.SeatHeld, 8}
	}},
	{"pipelined requests are reordered", checker.CheckAtMostOnce, false, func(r *recording, _ *record) {
		first, second := r.addRequest(1, lookup, 0, 5), r.addRequest(1, lookup, 0, 6)
		first.Completed = second.Completed
		r.acknowledgeRequest(second)
		r.acknowledgeRequest(first)
	}},
	{"acknowledged lookup is dropped from the log", checker.CheckAtMostOnce, false, func(r *recording, _ *record) {
		r.position = r.addAcknowledged(1, lookup, 0, 5).Position
	}},
	{"seat has two owners", checker.CheckSeatState, true, func(r *recording, _ *record) {
		r.seats[0] = seat{state: reservation.SeatFree}
		r.addAcknowledged(1, hold, 8, 0)
	}},
	{"acknowledged hold is missing from the final state", checker.CheckSeatState, true, func(r *recording, _ *record) {
		r.seats[1] = seat{state: reservation.SeatFree}
	}},
	{"final state has another owner", checker.CheckSeatState, true,
		func(r *recording, _ *record) { r.seats[1].owner = 8 }},
	{"final state has a hold that nobody sent", checker.CheckSeatState, true, func(r *recording, _ *record) {
		r.addRequest(1, hold, 8, 5)
		r.seats[5] = seat{reservation.SeatHeld, 9}
	}},
	{"hold of a free seat is rejected", checker.CheckSeatState, true, func(r *recording, _ *record) {
		r.seats[5].state = reservation.SeatSold
		r.addAcknowledged(1, hold, 8, 5)
	}},
	{"owner cannot release", checker.CheckSeatState, true, func(r *recording, _ *record) {
		r.addAcknowledged(0, release, 7, 0).events[0].Status = reservation.StatusNotOwner
	}},
	{"lookup returns a stale state", checker.CheckRealTime, true, func(r *recording, _ *record) {
		r.addAcknowledged(2, lookup, 0, 0).events[0].State = reservation.SeatFree
	}},
	{"lookup is ordered before an acknowledged write", checker.CheckRealTime, true, func(r *recording, _ *record) {
		write, read := r.addRequest(1, hold, 8, 5), r.addRequest(2, lookup, 0, 5)
		r.acknowledgeRequest(read)
		r.acknowledgeRequest(write)
	}},
	{"lookup sees a write that was sent later", checker.CheckRealTime, true, func(r *recording, _ *record) {
		r.seats[5] = seat{reservation.SeatHeld, 8}
		r.addAcknowledged(2, lookup, 0, 5)
		r.addRequest(1, hold, 8, 5)
	}},
}

func TestEachCorruptionFailsItsCheck(t *testing.T) {
	for _, test := range corruptions {
		t.Run(test.name, func(t *testing.T) {
			for seed := range uint64(20) {
				r := newRecording()
				test.apply(r, r.addAcknowledged(0, hold, 7, 0, 1))
				r.addFinalRead()
				chunks := r.getChunks(rand.New(rand.NewPCG(seed, 0)), 0)
				if result := checkChunks(chunks); result.ViolationCounts[test.expectedCheck-1] == 0 {
					t.Fatalf("seed %d: check %d has no violation; the violations are %v", seed, test.expectedCheck,
						result.Examples)
				}
				if illegalSeats := findIllegalSeats(t, chunks); (len(illegalSeats) > 0) != test.isIllegalSeat {
					t.Fatalf("seed %d: illegal seats are %v, expected some: %v", seed, illegalSeats, test.isIllegalSeat)
				}
			}
		})
	}
}

func TestDifferentReplyIsAViolation(t *testing.T) {
	result := checkChunks([]*history.Chunk{{Incidents: []history.Incident{
		{Kind: history.IncidentIdenticalReply}, {Kind: history.IncidentDifferentReply},
	}}})
	if result.GetViolationCount() != 1 || result.ViolationCounts[checker.CheckAtMostOnce-1] != 1 ||
		result.RepeatedReplyCount != 2 {
		t.Fatalf("result is %+v, expected one violation of check 2 in two compared replies", result)
	}
}

// Without unknown outcomes the history determines every result, so any change must be detected.
func TestAnyChangedResultIsDetected(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		r := newRecording()
		r.addRandomTraffic(random, 30)
		r.addFinalRead()
		if slices.ContainsFunc(r.records, func(request *record) bool {
			return request.Outcome == history.OutcomeUnknown
		}) {
			continue
		}
		request := r.records[random.IntN(30)]
		switch event := &request.events[random.IntN(len(request.events))]; {
		case random.IntN(4) == 0:
			request.Position += 1 + random.Uint32N(3)
		case event.Status != reservation.StatusOK:
			event.Status = reservation.StatusOK
		case request.Operation == lookup:
			event.State = event.State%reservation.SeatSold + 1
		default:
			event.Status = reservation.StatusSeatHeld
		}
		if checkChunks(r.getChunks(random, 0)).GetViolationCount() == 0 {
			t.Fatalf("seed %d: the change of %+v was not detected", seed, request)
		}
	}
}

func TestClockErrorIsNeededForSkewedStreams(t *testing.T) {
	r := newRecording()
	r.addAcknowledged(4, hold, 7, 0)
	r.addAcknowledged(0, lookup, 0, 0)
	chunks := r.getChunks(rand.New(rand.NewPCG(1, 0)), 30*time.Millisecond)
	if result := checkChunks(chunks); result.GetViolationCount() != 0 {
		t.Fatalf("with the clock error: %v", result.Examples)
	}
	for _, chunk := range chunks {
		chunk.ClockError = 0
	}
	if checkChunks(chunks).ViolationCounts[checker.CheckRealTime-1] == 0 {
		t.Fatal("without the clock error, the skew did not look like a violation")
	}
}

func TestRequestsAreCheckedBeforeTheStreamsEnd(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	r := newRecording()
	r.addRandomTraffic(random, 400)
	r.addFinalRead()
	chunks := slices.DeleteFunc(r.getChunks(random, 0), func(chunk *history.Chunk) bool {
		return chunk.Watermark == history.EndOfStream
	})
	if result := checkChunks(chunks); result.RequestCount+result.UnknownOutcomeCount < 400 {
		t.Fatalf("only %d requests were checked, so the rest would stay in memory", result.RequestCount)
	}
}
