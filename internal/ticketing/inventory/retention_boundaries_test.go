package inventory

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// correctCalendar moves calendar time as correct-time does. Logged time stays.
func (h *harness) correctCalendar(seconds int64) {
	h.machine.calendarOffset += wire.CalendarOffset(seconds)
	h.advanceTime(0)
	h.machine.ApplyCalendarStep(packlog.CalendarStep{Size: time.Duration(seconds) * time.Second, IsCorrection: true})
}

// Each hold ends by a release or by its expiry. The sweeps span many prepares, in which the time advances.
func TestFullTableRefusesEachRedeliveryForAnHourAcrossCorrections(t *testing.T) {
	type endedHold struct {
		hold    reservation.Event
		endTime time.Duration
	}
	corrections := []int64{-1, -200, -1800, -3 * 3600, -secondsPerYear, 50, 3 * 3600, 1 << dateRingBitCount}
	for seed, correction := range corrections {
		t.Run(fmt.Sprint(correction), func(t *testing.T) {
			h := newVenueWithLimits(t, Limits{MaxEndedHoldCount: 3000, MaxExpiredTicketCount: 8, SweepBudget: 1})
			random, statusCounts := rand.New(rand.NewPCG(uint64(seed), 0)), map[reservation.Status]int{}
			var ended []endedHold
			for step := range uint32(9000) {
				if step%2500 == 2499 {
					h.correctCalendar(correction)
				}
				h.advanceTime(time.Duration(random.IntN(3000)) * time.Millisecond)
				lead := time.Duration(random.IntN(3)/2*(random.IntN(5000)-4300)) * time.Second
				id := h.makeDatedID(step, lead)
				hold := []reservation.Event{newOrderLine(0, 2, id), newHold(selectSeats(poolSection, 0, 2), id),
					newHold(selectSeats(seatedSection, 500+step%200*2, 2), id)}[random.IntN(3)]
				if h.executeRequest([]reservation.Event{hold}, false)[0].Status == reservation.StatusOK {
					endTime := h.now + time.Minute
					if random.IntN(2) == 0 {
						h.expectOK(reservation.NewReleaseReservation(id))
						endTime = h.now
					}
					ended = append(ended, endedHold{hold, endTime})
				}
				ended = slices.DeleteFunc(ended, func(e endedHold) bool {
					return h.now >= e.endTime+time.Hour-time.Second
				})
				for _, index := range []int{0, random.IntN(len(ended) + 1)} {
					if index == len(ended) {
						continue
					}
					status := h.executeRequest([]reservation.Event{ended[index].hold}, false)[0].Status
					if statusCounts[status]++; status == reservation.StatusOK {
						t.Fatalf("step %d: a hold applied again %v after its end", step, h.now-ended[index].endTime)
					}
				}
			}
			if statusCounts[reservation.StatusReservationEnded] == 0 ||
				statusCounts[reservation.StatusReservationIDTooOld] == 0 {
				t.Errorf("statuses of redeliveries = %v, expected both refusals", statusCounts)
			}
		})
	}
}

func TestOperationIDOfADeletedShowLastsFrom30To31Days(t *testing.T) {
	const day = 24 * time.Hour
	for _, timeOfDay := range []time.Duration{0, day - time.Second} {
		for _, correction := range []int64{0, -secondsPerYear, secondsPerYear} {
			h := newOrderOfTwoShows(t)
			h.reference = nil
			h.advanceIdleTime(day - h.now%day + timeOfDay)
			h.advanceTime(0)
			confirmation := reservation.NewConfirmReservation(bob).WithShow(1).WithOperationID(carol)
			h.expectOK(newHold(otherShowSeats, bob), confirmation, reservation.NewRefund(otherShowSeats, bob))
			h.closeAndDeleteShow(1)
			h.correctCalendar(correction)
			h.advanceIdleTime(operationRetention)
			h.restartMachine()
			h.expectStatus(reservation.StatusAlreadyApplied, confirmation)
			h.advanceIdleTime(day)
			if count := h.machine.getDetachedTombstoneCount(); count != 0 {
				t.Errorf("%d detached tombstones remain after 31 days, expected 0", count)
			}
		}
	}
}

func TestSequenceWrapsAround(t *testing.T) {
	h := newVenue(t, 10)
	h.reference = nil
	h.machine.header.mutate(0).EventCount = math.MaxUint32 - 1
	for number, expected := range []uint32{math.MaxUint32 - 1, math.MaxUint32, 0, 1} {
		if h.machine.HasExecuted(expected) || h.machine.GetNextSequence() != expected {
			t.Fatalf("next sequence = %d, expected %d and not executed", h.machine.GetNextSequence(), expected)
		}
		result := h.expectStatus(reservation.StatusOK, newOrderLine(0, 1, makeID(uint32(number))))
		h.restartMachine()
		if result.Sequence != expected || !h.machine.HasExecuted(expected) || !h.machine.HasExecuted(math.MaxUint32-1) {
			t.Fatalf("sequence = %d, expected %d, executed like the first", result.Sequence, expected)
		}
	}
}
