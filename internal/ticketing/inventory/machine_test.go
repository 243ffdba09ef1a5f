package inventory

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
)

func makeID(number uint32) (id reservation.ID) {
	binary.LittleEndian.PutUint32(id[:], number+1)
	return id
}

func TestMassExpiryIsFreeAtOnceAndSweptInSteps(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		const holdCount, budget = 50_000, 100
		h := newHarness(t, Limits{MaxSeatCount: 2 * holdCount, SweepBudget: budget})
		h.reference = nil
		h.expectOK(reservation.NewCreateShow(0, 1), reservation.NewCreateSection(0, seatedSection, holdCount),
			reservation.NewCreatePool(0, poolSection, holdCount))
		lastSeats := selectSeats(section, 0, 1)
		for index := range uint32(holdCount) {
			if section == seatedSection {
				lastSeats.Seat = index
			}
			h.expectOK(newHold(lastSeats, makeID(index)))
		}
		if deadline := time.Duration(h.machine.getNextSweepTime()); deadline != h.now+time.Minute {
			t.Fatalf("deadline = %v, expected %v", deadline, h.now+time.Minute)
		}
		h.advanceTime(0)
		h.advanceTime(time.Minute)
		h.expectCounts(section, holdCount, 0, 0)
		h.expectOK(reservation.NewHold(lastSeats, reservation.ID{0: 1, 15: 1}, makeID(holdCount-2), 60))
		for h.machine.getNextSweepTime() <= int64(h.now) {
			if changeCount := len(h.machine.GetChanges()); changeCount > budget+2*deadlineFanOut {
				t.Fatalf("one prepare made %d changes with a budget of %d", changeCount, budget)
			}
			h.advanceTime(0)
		}
		h.expectCounts(section, holdCount-1, 1, 0)
		h.verifyChanges()
		h.verifyNoLeak()
	})
}

// With 200,000 keys, several pairs share a 32-bit hash.
func TestKeysWithEqualHashesStayDistinct(t *testing.T) {
	const keyCount = 200_000
	m := newBenchmarkMachine(t)
	hashes := map[uint32]bool{}
	for index := range uint32(keyCount) {
		m.applyEvent(reservation.NewCreateShow(index*7919, 1+index%1000))
		m.applyEvent(reservation.NewCreatePool(index*7919, 0, 1))
		m.applyEvent(reservation.NewHold(reservation.Seats{Show: index * 7919, Quantity: 1}, makeID(index), alice, 0))
		hashes[hashID(m.hashSeed, new(makeID(index)))] = true
	}
	if len(hashes) == keyCount || len(hashes) < keyCount-50 {
		t.Fatalf("%d distinct hashes of %d keys, expected a few collisions", len(hashes), keyCount)
	}
	for index := range uint32(keyCount) {
		result := m.applyEvent(reservation.NewLookupReservation(makeID(index), 0))
		if result.GetReservedSeat().Show != index*7919 || result.Quantity != 1 {
			t.Fatalf("reservation %d: result = %+v", index, result)
		}
		m.applyEvent(reservation.NewRelease(reservation.Seats{Show: index * 7919, Quantity: 1}, makeID(index)))
	}
}

// Replicas differ in their restarts, their prefetching and their recording, but not in their state.
func TestStateDependsOnlyOnTheLog(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		generator := referencemodel.NewGenerator(random, referencemodel.NewRandomGeneratorOptions(random))
		limits := Limits{MaxSeatCount: 4096, ExpiredRetentionSeconds: 2, SweepBudget: 1}
		restarted, continuous := newHarness(t, limits), newHarness(t, limits)
		continuous.machine.SetChangeRecording(false)
		events := generator.GenerateSetup()
		for range 200 {
			generator.ObserveResults(events, restarted.executeRequest(events, true))
			continuous.machine.Execute(continuous.machine.CompileBatch(nil, eventview.ViewEventBytes(events)),
				make([]byte, len(events)*reservation.ResultSize), true)
			if random.IntN(5) == 0 {
				restarted.restartMachine()
				restarted.advanceTime(time.Second / 2)
				continuous.advanceTime(0)
				continuous.advanceTime(time.Second / 2)
			}
			events = generator.GenerateRequest()
		}
		for _, h := range []*harness{restarted, continuous} {
			h.restartMachine()
			maps.DeleteFunc(h.chunks, func(_ uint64, data []byte) bool { return slices.Max(data) == 0 })
		}
		if !maps.EqualFunc(restarted.chunks, continuous.chunks, slices.Equal) {
			t.Fatalf("seed %d: the checkpoints differ", seed)
		}
	}
}

func TestExecutionDoesNotAllocate(t *testing.T) {
	m := newBenchmarkMachine(t)
	generator := referencemodel.NewGenerator(m.random, referencemodel.GeneratorOptions{
		ShowCount: 2, SectionsPerShow: 3, SeatsPerSection: 100, ReservationCount: 50, CustomerCount: 5,
		MaxQuantity: 4, MaxTimeoutSeconds: 3, MaxEventCount: 8,
	})
	m.addRequest(generator.GenerateSetup()...)
	var requests [][]reservation.Event
	for range 500 {
		requests = append(requests, generator.GenerateRequest())
	}
	// Without results the generator deletes no show of its setup.
	showLife := []reservation.Event{
		reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, 0, 100),
		newHold(selectSeats(0, 0, 4), alice), reservation.NewConfirm(selectSeats(0, 0, 2), alice),
		reservation.NewSetSaleState(0, reservation.SaleClosed), reservation.NewDeleteShow(0, true),
	}
	show := uint32(1000)
	// The mean is rounded down, which allows the reused buffers to grow a few times.
	allocationCount := testing.AllocsPerRun(100, func() {
		for _, request := range requests {
			m.addRequest(request...)
		}
		show++
		for index := range showLife {
			showLife[index].Show = show
			if !showLife[index].Operation.IsPrivileged() {
				showLife[index].ReservationID = makeID(show)
			}
		}
		m.addRequest(showLife...)
		m.now += time.Second
		_, results := m.executePrepare()
		if status := results[len(results)-1].Status; status != reservation.StatusOK {
			t.Fatalf("the deletion of show %d has status %v", show, status)
		}
	})
	if allocationCount != 0 {
		t.Fatalf("%v allocations per prepare, expected 0", allocationCount)
	}
}

// TestLongRunsMatchTheModel covers runs beyond reservation.MaxQuantity, runs that leave the section or
// wrap the seat index, and a release of tickets that are not neighbors in their reservation.
func TestLongRunsMatchTheModel(t *testing.T) {
	const capacity = 150
	h := newHarness(t, Limits{MaxSeatCount: 8192})
	h.executeRequest([]reservation.Event{reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, 0, capacity)},
		true)
	executeRun := func(operation reservation.Operation, id byte, firstSeat, count uint32) {
		events := make([]reservation.Event, count)
		for offset := range count {
			events[offset] = reservation.NewHold(reservation.Seats{Seat: firstSeat + offset, Quantity: 1},
				reservation.ID{id}, reservation.ID{id}, 60)
			events[offset].Operation, events[offset].UserData[0] = operation, byte(offset)
			events[offset].Value = uint32(reservation.SeatFieldUserDataLow)
		}
		h.executeRequest(events, false)
	}
	executeRun(reservation.OperationHold, 1, 20, 5)
	executeRun(reservation.OperationHold, 2, 70, 3)
	executeRun(reservation.OperationHold, 1, 10, capacity)
	executeRun(reservation.OperationHold, 3, 1<<32-3, 8)
	executeRun(reservation.OperationLookup, 0, 0, capacity+5)
	executeRun(reservation.OperationRelease, 1, 0, capacity+5)
	executeRun(reservation.OperationLookup, 0, 0, capacity)
	h.verifyChanges()
	h.verifyNoLeak()
}
