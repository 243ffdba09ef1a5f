package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

const secondsPerYear = 365 * 24 * 60 * 60

// stepCalendar starts a new prepare with a step.
func (h *harness) stepCalendar(cause wire.StepCause, seconds int64) {
	h.advanceTime(0)
	size := time.Duration(seconds) * time.Second
	h.machine.ApplyCalendarStep(packlog.CalendarStep{Size: size, IsCorrection: cause == wire.StepCorrection})
	if h.reference != nil && cause == wire.StepUncountedGap {
		h.reference.ApplyUncountedGap(seconds)
	} else if h.reference != nil {
		h.reference.SettleGaps(seconds)
	}
	// The recorded expiry times are in logged time, whose relation to calendar time has changed.
	h.applyChanges()
	h.machine.ForEachTicket(func(actual *Change) {
		key := seatOfReservation{actual.Event.Show, actual.Event.Section, actual.Event.Seat, actual.Event.ReservationID}
		if change, exists := h.seats[key]; exists {
			change.ExpiresAt = actual.ExpiresAt
			h.seats[key] = change
		}
	})
}

// expectHoldUntil requires that the only hold of a section of capacity 1 keeps its seat for exactly duration.
func (h *harness) expectHoldUntil(section uint32, duration time.Duration) {
	h.Helper()
	h.advanceTime(duration - time.Second)
	h.expectCounts(section, 0, 1, 0)
	h.advanceTime(time.Second)
	h.expectCounts(section, 1, 0, 0)
}

func TestHoldThatAnUncountedGapMayHaveEndedIsNeitherConfirmedNorResold(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		for _, gapSeconds := range []int64{600, secondsPerYear, 0, -3600} {
			h, seats := newVenue(t, 1), selectSeats(section, 0, 1)
			h.expectOK(newHold(seats, alice))
			h.stepCalendar(wire.StepUncountedGap, gapSeconds)
			h.restartMachine()
			h.expectStatus(reservation.StatusHoldSuspended, reservation.NewConfirm(seats, alice))
			h.expectStatus(reservation.StatusHoldSuspended, reservation.NewExtend(seats, alice, 120))
			h.expectStatus(reservation.StatusHoldSuspended, newHold(seats, alice))
			h.expectHoldUntil(section, time.Minute)
			h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirm(seats, alice))
			h.sellSeats(seats, bob)
		}
	})
}

func TestSuspendedHoldCanBeReleasedAndTakenAgain(t *testing.T) {
	h, seats := newVenue(t, 1), selectSeats(seatedSection, 0, 1)
	h.expectOK(newHold(seats, alice))
	h.stepCalendar(wire.StepUncountedGap, 600)
	h.expectOK(reservation.NewRelease(seats, alice), newHold(seats, alice).WithAttempt(1),
		reservation.NewConfirm(seats, alice))
}

func TestHoldThatOutlastsAnUncountedGapKeepsItsCalendarExpiry(t *testing.T) {
	h, seats := newVenue(t, 1), selectSeats(seatedSection, 0, 1)
	hold := reservation.NewHold(seats, alice, alice, 900)
	expiresAt := h.expectStatus(reservation.StatusOK, hold).ExpiresAt
	h.stepCalendar(wire.StepUncountedGap, 300)
	h.stepCalendar(wire.StepUncountedGap, 300)
	if actual := h.expectStatus(reservation.StatusRepeated, hold).ExpiresAt + 600; actual != expiresAt {
		t.Fatalf("the hold expires at calendar time %d, expected %d", actual, expiresAt)
	}
	h.advanceTime(299 * time.Second)
	h.expectOK(reservation.NewExtend(seats, alice, 100))
	h.advanceTime(99 * time.Second)
	h.expectStatus(reservation.StatusRepeated, reservation.NewExtend(seats, alice, 1))
	h.advanceTime(time.Second)
	h.expectStatus(reservation.StatusHoldSuspended, reservation.NewConfirm(seats, alice))
	h.expectHoldUntil(seatedSection, 600*time.Second)
}

func TestCorrectionSettlesAnUncountedGap(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		for _, trueGapSeconds := range []int64{0, 20, 600} {
			h, seats := newVenue(t, 1), selectSeats(section, 0, 1)
			h.expectOK(newHold(seats, alice))
			h.stepCalendar(wire.StepUncountedGap, secondsPerYear+trueGapSeconds)
			h.stepCalendar(wire.StepCorrection, -secondsPerYear)
			if trueGapSeconds < 60 {
				h.expectStatus(reservation.StatusRepeated, reservation.NewExtend(seats, alice, 1))
				h.expectHoldUntil(section, time.Duration(60-trueGapSeconds)*time.Second)
			}
			h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirm(seats, alice))
			h.sellSeats(seats, bob)
			h.verifyChanges()
		}
	})
}

func TestSettlementOfManyHoldsTakesSeveralPrepares(t *testing.T) {
	const seatCount = 3 * settlementBatchSize
	h := newHarness(t, Limits{MaxSeatCount: 2 * seatCount})
	h.reference = nil
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, seatCount))
	for seat := uint32(0); seat < seatCount; seat += reservation.MaxQuantity {
		id := reservation.ID{1, byte(seat), byte(seat >> 8)}
		h.expectOK(newHold(selectSeats(seatedSection, seat, reservation.MaxQuantity), id))
	}
	h.stepCalendar(wire.StepUncountedGap, 600)
	h.stepCalendar(wire.StepCorrection, 0)
	for freeCount := uint32(settlementBatchSize); freeCount < seatCount; freeCount += settlementBatchSize {
		h.expectCounts(seatedSection, freeCount, seatCount-freeCount, 0)
		if deadline := h.machine.getNextSweepTime(); deadline == 0 || deadline > int64(h.now) {
			t.Fatalf("the next deadline is %d during the settlement, expected a time before %d", deadline, h.now)
		}
		h.advanceTime(0)
	}
	h.expectCounts(seatedSection, seatCount, 0, 0)
	if h.machine.HasUnsettledGap() {
		t.Fatal("the gap is unsettled after the last ticket")
	}
}

func TestGapsBeyondTheLimitSuspendHoldsAndShortenNone(t *testing.T) {
	h, seats := newVenue(t, 1), selectSeats(seatedSection, 0, 1)
	h.reference = nil
	for range maxTimeGapCount {
		h.stepCalendar(wire.StepUncountedGap, 600)
		h.advanceTime(time.Second)
	}
	h.expectOK(reservation.NewHold(seats, alice, alice, 900))
	h.stepCalendar(wire.StepUncountedGap, 300)
	h.expectStatus(reservation.StatusHoldSuspended, reservation.NewConfirm(seats, alice))
	h.stepCalendar(wire.StepCorrection, 0)
	h.expectHoldUntil(seatedSection, 900*time.Second)
}

func TestCorrectionKeepsTheDurationOfAnExtension(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		for _, test := range []struct{ timeoutSeconds, correctionSeconds, expectedSeconds int64 }{
			{1000, -600, 1000}, {1000, 0, 1000}, {1000, 200, 1000}, {400, -600, 900},
		} {
			h, seats := newVenue(t, 1), selectSeats(section, 0, 1)
			h.expectOK(reservation.NewHold(seats, alice, alice, 900))
			h.stepCalendar(wire.StepUncountedGap, 600)
			h.advanceTime(time.Second)
			h.expectOK(reservation.NewExtend(seats, alice, 350),
				reservation.NewExtend(seats, alice, uint32(test.timeoutSeconds-1)))
			h.restartMachine()
			h.stepCalendar(wire.StepCorrection, test.correctionSeconds)
			h.expectHoldUntil(section, time.Duration(test.expectedSeconds-1)*time.Second)
		}
	})
}
