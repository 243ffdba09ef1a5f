package inventory

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	maxRequestEventCount = 64
	// maxEventScanWork refreshes the largest section, builds its taken bits and searches all of it.
	maxEventScanWork = 2*reservation.MaxSectionCapacity*workPerScannedSeat + int64(blockFitCount)*
		(reservation.MaxSectionCapacity/spanSize)*(1+spanGroupCount*(workPerSearchedGroup+reservation.MaxQuantity))
	// maxBurstScanWork bounds the scans of one session's window of requests at one logged time.
	maxBurstScanWork = wire.ClientMaxInFlight*requestScanAllowance + maxWorkDebt + maxEventScanWork
	// maxEventListStepCount allows 12 walks of a reservation.
	maxEventListStepCount = 12 * reservation.MaxReservationSeatCount
)

// executeMetered executes a request and requires that it stays within each bound. It returns the scan work.
func (h *harness) executeMetered(events []reservation.Event, isPrivileged bool) ([]reservation.Result, int64) {
	h.Helper()
	m := h.machine
	initialStepCount := m.work.listStepCount
	results := h.executeRequest(events, isPrivileged)
	switch stepCount := m.work.listStepCount - initialStepCount; {
	case stepCount > int64(len(events))*maxEventListStepCount:
		h.Fatalf("%d events visited %d tickets of reservations", len(events), stepCount)
	case m.work.administrationWork > administrationBudget:
		h.Fatalf("administration work = %d, expected at most %d", m.work.administrationWork, administrationBudget)
	case m.work.scanWork > requestScanAllowance+maxWorkDebt+maxEventScanWork+m.work.administrationWork:
		h.Fatalf("scan work = %d with administration work %d", m.work.scanWork, m.work.administrationWork)
	case m.undo.peakSize > maxUndoSize:
		h.Fatalf("undo log has %d bytes, expected at most %d", m.undo.peakSize, maxUndoSize)
	}
	return results, m.work.scanWork
}

// executeBurst executes a session's window of sales requests and returns their results and scan work.
// From wire.RulesVersion2 on, the bound applies to each part that a gateway has in flight at once.
func (h *harness) executeBurst(generateRequest func() []reservation.Event) (all []reservation.Result, total int64) {
	h.Helper()
	computeWeight := h.newWeigher()
	var inFlightWeight int32
	var inFlightWork int64
	for range wire.ClientMaxInFlight {
		if inFlightWeight >= packlog.MaxInFlightWeight && h.machine.rulesVersion >= wire.RulesVersion2 {
			inFlightWeight, inFlightWork = 0, 0
		}
		events := generateRequest()
		results, scanWork := h.executeMetered(events, false)
		all, total = append(all, results...), total+scanWork
		inFlightWeight += computeWeight(events)
		inFlightWork += scanWork
		if inFlightWork > maxBurstScanWork {
			h.Fatalf("scan work of a burst = %d, expected at most %d", inFlightWork, maxBurstScanWork)
		}
	}
	return all, total
}

func buildRequest(buildEvent func(index uint32) reservation.Event) []reservation.Event {
	events := make([]reservation.Event, maxRequestEventCount)
	for index := range events {
		events[index] = buildEvent(uint32(index))
	}
	return events
}

// buildFailingChains returns a request of chains, each of one event and then of an invalid one.
func buildFailingChains(buildEvent func(index uint32) reservation.Event) []reservation.Event {
	return buildRequest(func(index uint32) (event reservation.Event) {
		if index%2 == 0 {
			event = buildEvent(index / 2)
			event.Flags |= reservation.FlagLinked
		}
		return event
	})
}

func newLargestSection(section uint32, rowLength uint16) reservation.Event {
	event := reservation.NewCreateSection(0, section, reservation.MaxSectionCapacity)
	event.Quantity = rowLength
	return event
}

func countStatus(results []reservation.Result, status reservation.Status) (count int) {
	for _, result := range results {
		count += int(toBit(result.Status == status))
	}
	return count
}

func newLargeHarness(t testing.TB, limits Limits) *harness {
	return newHarnessWithRules(t, limits, wire.LatestRulesVersion)
}

// newHarnessWithRules returns a harness without the model, which has only the latest rules.
func newHarnessWithRules(t testing.TB, limits Limits, rulesVersion wire.RulesVersion) *harness {
	h := &harness{TB: t, now: startTime, chunks: map[uint64][]byte{}, seats: map[seatOfReservation]Change{}}
	h.rulesVersion = rulesVersion
	h.openMachine(limits)
	t.Cleanup(func() { h.store.Close() })
	h.advanceTime(0)
	return h
}

// newMassExpiry returns sectionCount of the largest sections in rows of 63, each with expired holds
// that the sweep has not visited.
func newMassExpiry(t testing.TB, sectionCount uint32, rulesVersion wire.RulesVersion) *harness {
	h := newHarnessWithRules(t, Limits{SweepBudget: 1}, rulesVersion)
	h.expectOK(reservation.NewCreateShow(0, 0))
	for section := range sectionCount {
		h.expectOK(newLargestSection(section, 63))
		h.expectOK(newHold(selectSeats(section, 0, 64), makeID(section)))
	}
	h.advanceTime(0)
	h.advanceTime(time.Minute)
	return h
}

func TestLinkedCreationOfTheLargestSectionsIsCheap(t *testing.T) {
	for _, rulesVersion := range []wire.RulesVersion{wire.RulesVersion0, wire.RulesVersion1} {
		h := newLargeHarness(t, Limits{})
		h.machine.AdvanceTime(int64(h.now), rulesVersion)
		h.expectOK(reservation.NewCreateShow(0, 0))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		events := buildRequest(func(index uint32) reservation.Event { return newLargestSection(index, 1) })
		results, _ := h.executeMetered(reservation.LinkEvents(events), true)
		runtime.ReadMemStats(&after)
		if size := after.TotalAlloc - before.TotalAlloc; size > 16<<20 {
			t.Errorf("rules version %d: the request allocated %d bytes", rulesVersion, size)
		}
		if rulesVersion == wire.RulesVersion1 && results[32].GetFullTable() != reservation.TableSeats {
			t.Errorf("result of the 33rd section = %+v, expected state_full of the seats", results[32])
		}
	}
}

func TestResizingStaysWithinTheAdministrationBudget(t *testing.T) {
	const capacity = reservation.MaxSectionCapacity - 64
	h := newLargeHarness(t, Limits{})
	h.expectOK(reservation.NewCreateShow(0, 0))
	for section := range uint32(4) {
		h.expectOK(reservation.NewCreateSection(0, section, capacity), newHold(selectSeats(section, 7, 1), alice))
	}
	growth := buildRequest(func(index uint32) reservation.Event {
		return reservation.NewSetCapacity(0, index%4, reservation.MaxSectionCapacity)
	})
	results, _ := h.executeMetered(reservation.LinkEvents(slices.Clone(growth)), true)
	if countStatus(results, reservation.StatusWorkLimitExceeded) != 1 {
		t.Fatalf("statuses of the chain = %+v, expected one work_limit_exceeded", results[:4])
	}
	h.expectCounts(0, capacity-1, 1, 0)
	for section := range uint32(4) { // The first event of a request always fits.
		h.expectOK(growth[section])
		h.expectCounts(section, reservation.MaxSectionCapacity-1, 1, 0)
	}
	for seat := uint32(64); seat < reservation.MaxSectionCapacity; seat += 64 {
		h.expectOK(reservation.NewBlock(selectSeats(0, seat, 64)))
	}
	shrinking := buildFailingChains(func(uint32) reservation.Event { return reservation.NewSetCapacity(0, 0, 8) })
	h.executeMetered(shrinking, true)
	h.expectCounts(0, 63, 1, 0)
	h.expectOK(reservation.NewSetCapacity(0, 0, 8))
	h.expectCounts(0, 7, 1, 0)
}

func TestFailingChainsDoNotRepeatARefresh(t *testing.T) {
	h := newMassExpiry(t, 1, wire.LatestRulesVersion)
	results, scanWork := h.executeBurst(func() []reservation.Event {
		return buildFailingChains(func(uint32) reservation.Event { return reservation.NewLookupAvailability(0, 0) })
	})
	if scanWork != reservation.MaxSectionCapacity || countStatus(results, reservation.StatusWorkLimitExceeded) != 0 {
		t.Fatalf("scan work = %d, expected one refresh and no work_limit_exceeded", scanWork)
	}
}

func TestScansBeyondTheSharedBudgetAreRejectedUntilTimeRepaysIt(t *testing.T) {
	const sectionCount, smallSection = 30, 100
	h := newMassExpiry(t, sectionCount, wire.RulesVersion1)
	h.expectOK(reservation.NewCreateSection(0, smallSection, 50_000))
	lookups := buildRequest(func(index uint32) reservation.Event {
		return reservation.NewLookupAvailability(0, index%sectionCount)
	})
	results, _ := h.executeBurst(func() []reservation.Event { return lookups })
	if countStatus(results, reservation.StatusWorkLimitExceeded) == 0 {
		t.Fatal("no lookup got work_limit_exceeded")
	}
	h.restartMachine() // The debt is replicated state.
	h.expectStatus(reservation.StatusWorkLimitExceeded, lookups[sectionCount-1])
	h.expectOK(reservation.NewHoldBestAvailable(0, smallSection, 4, bob, bob, 60))
	h.expectOK(newHold(selectSeats(20, 500, 2), bob))
	h.advanceTime(10 * time.Millisecond)
	h.expectCounts(sectionCount-1, reservation.MaxSectionCapacity, 0, 0)
}

func TestScansOfOtherRequestsRejectNoEvent(t *testing.T) {
	const sectionCount = 30
	h := newMassExpiry(t, sectionCount, wire.LatestRulesVersion)
	results, _ := h.executeMetered(buildRequest(func(index uint32) reservation.Event {
		return reservation.NewLookupAvailability(0, index%sectionCount)
	}), false)
	if countStatus(results, reservation.StatusWorkLimitExceeded) == 0 {
		t.Fatal("no lookup exceeded the budget of its own request")
	}
	h.expectOK(reservation.NewHoldBestAvailable(0, sectionCount-1, 4, bob, bob, 60))
	h.expectCounts(sectionCount-2, reservation.MaxSectionCapacity, 0, 0)
	h.closeAndDeleteShow(0)
	h.finishReclamation()
	if mask := h.machine.GetWeightHint(); mask != 0 {
		t.Fatalf("mask of the large sections = %#x after their deletion, expected 0", mask)
	}
}

func TestPoolRefreshAfterALongOutageProbesNoIdleSeconds(t *testing.T) {
	h := newLargeHarness(t, Limits{MaxSeatCount: 1024, SweepBudget: 1})
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, 1000))
	h.expectOK(reservation.NewCreatePool(0, poolSection, 10))
	for index := range uint32(10) {
		h.expectOK(newHold(selectSeats(seatedSection, index*64, 64), makeID(100+index)))
	}
	h.advanceTime(0)
	h.advanceTime(365 * 24 * time.Hour)
	h.expectOK(newHold(selectSeats(poolSection, 0, 1), alice))
	h.advanceTime(time.Second)
	_, work := h.executeMetered([]reservation.Event{reservation.NewLookupAvailability(0, poolSection)}, false)
	if work != workPerPoolSecond {
		t.Fatalf("scan work = %d, expected that of one second", work)
	}
}

// Each ticket that is due asks whether its reservation has a live hold.
func TestExpiryOfAFullReservationIsLinear(t *testing.T) {
	h := newLargeHarness(t, Limits{MaxSeatCount: 4096, SweepBudget: 1, ExpiredRetentionSeconds: 1})
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, 0, 4096))
	for seat := uint32(0); seat < 4096; seat += 64 {
		h.expectOK(newHold(selectSeats(0, seat, 64), makeID(seat/reservation.MaxReservationSeatCount)))
	}
	h.advanceTime(0)
	h.advanceTime(time.Hour)
	h.executeMetered([]reservation.Event{reservation.NewLookupReservation(makeID(15), 0)}, false)
	h.executeMetered([]reservation.Event{newHold(selectSeats(0, 2048, 64), makeID(99))}, false)
	h.verifyChanges()
	h.verifyNoLeak()
}

// costGenerator draws events that address the largest sections, reservations and customers.
type costGenerator struct{ random *rand.Rand }

const costSectionCount = 12

func (g costGenerator) drawExtreme(limit uint32) uint32 {
	return []uint32{0, 1, limit / 2, limit - 1, limit, g.random.Uint32N(limit + 1)}[g.random.IntN(6)]
}

func (g costGenerator) generateEvent(operation reservation.Operation) reservation.Event {
	id := makeID(g.random.Uint32N(48))
	event := reservation.Event{
		Operation: operation, Section: g.random.Uint32N(costSectionCount),
		ReservationID: id, CustomerID: reservation.ID{id[0] % 8},
		Quantity: uint16(max(1, g.drawExtreme(reservation.MaxQuantity))), Seat: g.random.Uint32N(4) * 64,
		TimeoutSeconds: 1 + g.drawExtreme(3), TargetReservationID: makeID(g.random.Uint32N(48)),
	}
	switch operation {
	case reservation.OperationCreateSection, reservation.OperationSetCapacity:
		event.Value = g.drawExtreme(reservation.MaxSectionCapacity)
		event.Show = g.random.Uint32N(2)
	case reservation.OperationCreateShow, reservation.OperationDeleteShow, reservation.OperationSetCustomerLimit:
		event.Show, event.Value = 1, g.random.Uint32N(2)
	case reservation.OperationSetSaleState, reservation.OperationSetHoldLimit:
		event.Show = 1
	default:
	}
	return event
}

// generateRequest mixes a few operations, because the expensive requests repeat a short pattern.
func (g costGenerator) generateRequest(pattern []byte, isPrivileged bool) []reservation.Event {
	var operations []reservation.Operation
	for value := range 256 {
		operation := reservation.Operation(value)
		if operation.IsValid() && (isPrivileged || !operation.IsPrivileged()) {
			operations = append(operations, operation)
		}
	}
	chainLength := uint32(1) << (pattern[0] % 7)
	return buildRequest(func(index uint32) reservation.Event {
		event := g.generateEvent(operations[int(pattern[1+index%3])%len(operations)])
		if index%chainLength != chainLength-1 {
			event.Flags = reservation.FlagLinked
		} else if pattern[0]&8 != 0 {
			event.Operation = 0 // Rolls the chain back.
		}
		return event
	})
}

// buildCostCorpus returns the steps for each seed of the corpus of FuzzRequestCost.
func buildCostCorpus() (corpus [6][]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for seed := range corpus {
		for range 60 {
			corpus[seed] = append(corpus[seed], byte(random.Uint32()))
		}
	}
	return corpus
}

// FuzzRequestCost searches for requests that exceed a bound on work or memory. An input takes 0.1 s, so
// run it with -fuzzminimizetime 0. Each 5 bytes of steps select the time that passes, the role, the
// chains and three operations.
func FuzzRequestCost(f *testing.F) {
	for seed, steps := range buildCostCorpus() {
		f.Add(uint64(seed), steps)
	}
	f.Fuzz(func(t *testing.T, seed uint64, steps []byte) {
		verifyRequestCost(t, wire.RulesVersion1, seed, steps)
		verifyRequestCost(t, wire.LatestRulesVersion, seed, steps)
	})
}

func verifyRequestCost(t *testing.T, rulesVersion wire.RulesVersion, seed uint64, steps []byte) {
	g := costGenerator{rand.New(rand.NewPCG(seed, 0))}
	h := newHarnessWithRules(t, Limits{MaxSeatCount: 1 << 24, SweepBudget: 1, ExpiredRetentionSeconds: 2}, rulesVersion)
	h.expectOK(reservation.NewCreateShow(0, reservation.MaxCustomerLimit), reservation.NewCreatePool(0, 0, 1<<30))
	for section := range uint32(costSectionCount - 1) {
		h.expectOK(newLargestSection(section+1, uint16(g.drawExtreme(63))))
	}
	for step := range slices.Chunk(steps[:min(len(steps), 60)/5*5], 5) {
		h.executeMetered(g.generateRequest([]byte{0, 0, 0, 0}, false), false) // Holds, which expire later.
		h.advanceTime(0)
		h.advanceTime([]time.Duration{0, time.Millisecond, time.Second, 5 * time.Second}[step[0]%4])
		if isPrivileged := step[0]&4 != 0; isPrivileged {
			h.executeMetered(g.generateRequest(step[1:], true), true)
		} else {
			h.executeBurst(func() []reservation.Event { return g.generateRequest(step[1:], false) })
		}
	}
	h.verifyChanges()
}

// newWeigher returns the weights of a gateway that has the machine's current hint.
func (h *harness) newWeigher() func([]reservation.Event) int32 {
	rules, hint := admission.New(), h.machine.GetWeightHint()
	weighWithHint := rules.NewHintWeigher()
	return func(events []reservation.Event) int32 {
		eventBytes := eventview.ViewEventBytes(events)
		return max(rules.ComputeWeight(eventBytes), weighWithHint(h.now, hint, eventBytes))
	}
}

func TestBurstOfFilteredSearchesStaysWithinTheScanBound(t *testing.T) {
	h, requests := newFilteredSearches(t, reservation.MaxClassifiedCapacity)
	results, _ := h.executeBurst(func() []reservation.Event { return requests[0] })
	if count := countStatus(results, reservation.StatusNoAdjacentSeats); count != len(results) {
		t.Fatalf("%d of %d searches have run, expected all", count, len(results))
	}
	h.expectOK(reservation.NewSetSaleState(0, reservation.SaleClosed), reservation.NewDeleteShow(0, false))
	for h.machine.isReclamationDue() {
		h.advanceTime(0)
	}
	if hint := h.machine.GetWeightHint(); hint != 0 {
		t.Errorf("weight hint after the deletion = %#x, expected 0", hint)
	}
}
