package inventory

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
)

func TestListCopyEqualsTheStateAtItsLastStep(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			options := referencemodel.NewRandomGeneratorOptions(random)
			options.HasOrderTransfers = true
			generator := referencemodel.NewGenerator(random, options)
			h := newHarness(t, Limits{MaxSeatCount: 8192, SweepBudget: 1})
			h.reference = nil
			h.machine.SetChangeRecording(false)
			h.executeRequest(generator.GenerateSetup(), true)
			scan := []ReservationScan{{}, {Show: new(uint32(0))}, {CustomerID: reservation.ID{1}}}[seed%3]
			scan.Limit = math.MaxInt
			for range 100 {
				listCopy := NewListCopy(scan)
				listCopy.stepBudget = 1
				for !h.machine.AdvanceListCopy(listCopy, 0) {
					events := generator.GenerateRequest()
					generator.ObserveResults(events, h.executeRequest(events, true))
					h.now += time.Duration(random.IntN(8)/7) * time.Second
					h.machine.AdvanceTime(int64(h.now), wire.LatestRulesVersion)
					if random.IntN(200) == 0 {
						step := packlog.CalendarStep{Size: time.Second, IsCorrection: random.IntN(2) == 0}
						h.machine.ApplyCalendarStep(step)
					}
				}
				expected, _ := h.machine.AdvanceScan(new(scan), 0)
				if actual := listCopy.BuildPages()[0].FormatReservations(); !reflect.DeepEqual(actual, expected) {
					t.Fatalf("list = %+v, expected %+v", actual, expected)
				}
			}
		})
	}
}

func TestListCopyFollowsEachChangeOfACopiedReservation(t *testing.T) {
	seat := selectSeats(seatedSection, 0, 1)
	for _, events := range [][]reservation.Event{
		{reservation.NewTransfer(seat, alice, bob, bob)},
		{reservation.NewTransferReservation(alice, carol, carol)},
		{reservation.NewRefund(seat, alice)},
		{reservation.NewSetSeatLabel(0, seatedSection, 0, reservation.Label{'1'}, false)},
		{reservation.NewSetSectionLabel(0, seatedSection, reservation.Label{'S'})},
		{reservation.NewSetSaleState(0, reservation.SaleClosed), reservation.NewDeleteShow(0, true)},
	} {
		h, scan := newVenue(t, 10), ReservationScan{Limit: math.MaxInt}
		h.sellSeats(seat, alice)
		h.sellSeats(selectSeats(seatedSection, 1, 1), bob)
		listCopy := NewListCopy(scan)
		listCopy.stepBudget = 1
		isFinished := h.machine.AdvanceListCopy(listCopy, 0)
		for h.expectOK(events...); !isFinished; {
			isFinished = h.machine.AdvanceListCopy(listCopy, 0)
		}
		expected, _ := h.machine.AdvanceScan(&scan, 0)
		if actual := listCopy.BuildPages()[0].FormatReservations(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("list after %v = %+v, expected %+v", events[0].Operation, actual, expected)
		}
	}
}

func TestClosedListCopyStopsTheRecording(t *testing.T) {
	h := newVenue(t, 10)
	h.expectOK(newHold(selectSeats(seatedSection, 0, 1), alice), newHold(selectSeats(seatedSection, 1, 1), bob))
	h.machine.SetChangeRecording(false)
	listCopy := NewListCopy(ReservationScan{Limit: 1})
	listCopy.stepBudget = 1
	h.machine.AdvanceListCopy(listCopy, 0)
	wasRecording := h.machine.isRecording
	listCopy.Close()
	if h.advanceTime(0); !wasRecording || h.machine.isRecording {
		t.Errorf("isRecording = %t and then %t, expected true and false", wasRecording, h.machine.isRecording)
	}
}

// BenchmarkListCopy copies 1,048,576 tickets in reservations of 4.
func BenchmarkListCopy(b *testing.B) {
	h := newHarnessWithChunkSize(b, Limits{MaxSeatCount: 1 << 22}, 1<<16)
	h.reference = nil
	h.machine.SetChangeRecording(false)
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, 1<<20))
	for seat := uint32(0); seat < 1<<20; seat += 4 {
		h.expectOK(newHold(selectSeats(seatedSection, seat, 4), reservation.NewID()))
	}
	var stepDurations []time.Duration
	for b.Loop() {
		listCopy := NewListCopy(ReservationScan{Limit: 1000})
		for isFinished := false; !isFinished; {
			start := time.Now()
			isFinished = h.machine.AdvanceListCopy(listCopy, 0)
			stepDurations = append(stepDurations, time.Since(start))
		}
		listCopy.BuildPages()
	}
	slices.Sort(stepDurations)
	b.ReportMetric(float64(len(stepDurations))/float64(b.N), "steps/op")
	b.ReportMetric(stepDurations[len(stepDurations)/2].Seconds()*1e3, "median-step-ms")
	b.ReportMetric(slices.Max(stepDurations).Seconds()*1e3, "max-step-ms")
}
