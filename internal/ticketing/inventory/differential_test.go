package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

const startTime = 1_800_000_000 * time.Second

// harness runs every request on a Machine and on the reference model, and requires equal results.
type harness struct {
	testing.TB
	store     *arraystore.Store
	chunkSize int
	machine   *Machine
	reference *referencemodel.Model // nil if the inventory is too large for the model.
	now       time.Duration
	// rulesVersion is that of the next prepare. 0 selects the latest.
	rulesVersion wire.RulesVersion
	// channel is that of the next unprivileged request.
	channel uint8
	// chunks is the latest checkpoint, and seats is the state that the recorded changes imply.
	chunks map[uint64][]byte
	seats  map[seatOfReservation]Change
}

type seatOfReservation struct {
	show, section, seat uint32
	reservationID       reservation.ID
}

func newHarness(t testing.TB, limits Limits) *harness {
	return newHarnessWithChunkSize(t, limits, 1024)
}

func newHarnessWithChunkSize(t testing.TB, limits Limits, chunkSize int) *harness {
	h := &harness{TB: t, now: startTime, chunks: map[uint64][]byte{}, seats: map[seatOfReservation]Change{}}
	h.chunkSize = chunkSize
	h.openMachine(limits)
	t.Cleanup(func() { h.store.Close() })
	h.reference = referencemodel.New(h.machine.limits.ExpiredRetentionSeconds)
	h.advanceTime(0)
	return h
}

func (h *harness) openMachine(limits Limits) {
	h.store = arraystore.New(arraystore.Options{ChunkSize: h.chunkSize})
	h.machine = New((*statestore.Store)(h.store), limits)
	h.machine.SetChangeRecording(true)
}

// advanceTime starts a new prepare.
func (h *harness) advanceTime(duration time.Duration) {
	h.applyChanges()
	h.now += duration
	h.machine.AdvanceTime(int64(h.now), cmp.Or(h.rulesVersion, wire.LatestRulesVersion))
	if h.reference != nil {
		h.reference.SetTime(int64(h.now))
	}
}

func (h *harness) executeRequest(events []reservation.Event, isPrivileged bool) []reservation.Result {
	h.Helper()
	results := slices.Repeat([]reservation.Result{{Seat: 0xdead}}, len(events))
	commands := h.machine.CompileBatch(nil, eventview.ViewEventBytes(events))
	h.machine.BeginPrefetch(commands)
	h.machine.PrefetchAhead(0)
	channel := h.channel
	if isPrivileged {
		channel = 0
		h.machine.Execute(commands, eventview.ViewResultBytes(results), true)
	} else {
		h.machine.ApplyBatch(packlog.Batch{Events: commands, Channel: channel}, eventview.ViewResultBytes(results))
	}
	if h.reference != nil {
		h.reference.SetChannel(channel)
		for index, expected := range h.reference.Execute(events, isPrivileged) {
			if results[index] != expected {
				h.Fatalf("event %d of %d: %+v\nresult   %+v\nexpected %+v", index, len(events), events[index],
					results[index], expected)
			}
		}
	}
	return results
}

// restartMachine replaces the machine by one that is loaded from an incremental checkpoint.
func (h *harness) restartMachine() {
	h.applyChanges()
	snapshot := h.store.BeginSnapshot()
	require.NoError(h, snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
		h.chunks[id] = slices.Clone(data)
		return nil
	}))
	snapshot.Finish(true)
	h.store.Close()
	h.openMachine(h.machine.limits)
	for id, data := range h.chunks {
		require.NoError(h, h.store.LoadChunk(id, data))
	}
	h.machine.ReloadState()
	h.advanceTime(0)
}

// applyChanges consumes the changes of the current prepare, as a feed consumer would.
func (h *harness) applyChanges() {
	for _, change := range h.machine.GetChanges() {
		if change.Event.Operation == reservation.OperationDeleteShow {
			maps.DeleteFunc(h.seats, func(key seatOfReservation, _ Change) bool {
				return key.show == change.Event.Show
			})
		}
		if change.State == 0 {
			continue
		}
		event := &change.Event
		key := seatOfReservation{event.Show, event.Section, event.Seat, event.ReservationID}
		isHold := event.Operation == reservation.OperationHold ||
			event.Operation == reservation.OperationHoldBestAvailable
		if _, exists := h.seats[key]; exists == isHold {
			h.Fatalf("change %+v: seat known = %t", change, exists)
		}
		delete(h.seats, key)
		if event.Operation == reservation.OperationTransfer {
			key.reservationID = event.TargetReservationID
			if event.Value != 0 {
				key.seat = event.Value - 1
			}
		}
		if change.State == reservation.SeatHeld || change.State == reservation.SeatSold {
			h.seats[key] = change
		}
	}
	h.machine.changes = nil
}

// verifyChanges requires that the recorded changes reproduce the held and sold tickets.
func (h *harness) verifyChanges() {
	h.applyChanges()
	ticketCount := 0
	h.machine.ForEachTicket(func(actual *Change) {
		ticketCount++
		event := &actual.Event
		change := h.seats[seatOfReservation{event.Show, event.Section, event.Seat, event.ReservationID}]
		if change.State != actual.State || change.ExpiresAt != actual.ExpiresAt ||
			change.Event.CustomerID != event.CustomerID || change.Event.UserData != event.UserData ||
			change.Event.TimeoutSeconds != event.TimeoutSeconds {
			h.Fatalf("ticket %+v, last change %+v", actual, change)
		}
	})
	if ticketCount != len(h.seats) {
		h.Fatalf("%d tickets, but the changes imply %d", ticketCount, len(h.seats))
	}
}

// verifyNoLeak refunds every sale, lets every hold expire, and requires empty tables.
func (h *harness) verifyNoLeak() {
	h.applyChanges()
	for key := range h.seats {
		seats := reservation.Seats{Show: key.show, Section: key.section, Seat: key.seat, Quantity: 1}
		refund := reservation.NewRefund(seats, key.reservationID)
		if h.executeRequest([]reservation.Event{refund}, true)[0].Status == reservation.StatusOperationIDRequired {
			h.executeRequest([]reservation.Event{refund.WithOperationID(computeDigest(fmt.Append(nil, key)))}, true)
		}
	}
	h.advanceTime(2 * reservation.MaxTimeoutSeconds * time.Second)
	h.advanceIdleTime(0)
	h.verifyEndedHoldsExpire()
	m := h.machine
	if actual, expected := m.getNextSweepTime(), m.getTombstoneSweepTime(); actual != expected {
		h.Fatalf("deadline = %d, expected %d, that of the detached tombstones", actual, expected)
	}
	counts := []int{
		int(m.header.get(0).TicketCount), int(m.header.get(0).ExpiredCount),
		m.reservations.getEntryCount(), m.customers.getEntryCount(), m.poolExpiries.getEntryCount(),
	}
	if slices.Max(counts) != 0 {
		h.Fatalf("ticket, expired, reservation, customer and pool expiry counts = %v, expected zeros", counts)
	}
}

func TestMachineMatchesModel(t *testing.T) {
	statusCounts := map[reservation.Status]int{}
	for seed := range uint64(760) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			options := referencemodel.NewRandomGeneratorOptions(random)
			options.HasOrderTransfers = seed >= 600
			options.HasVoids, options.HasRequiredCustomerIDs = seed >= 700, seed >= 700
			switch seed % 20 {
			case 0: // Several slot groups per section, relocation, and full reservations.
				options.SeatsPerSection, options.MaxQuantity, options.ReservationCount = 250, reservation.MaxQuantity, 2
			case 1, 2: // Many tickets, so that the sweep lags.
				options.SeatsPerSection, options.MaxQuantity, options.ReservationCount = 150, 12, 100
			}
			options.FirstIDDate = int64(seed%3/2) * int64(startTime/time.Second)
			h := newHarness(t, Limits{MaxSeatCount: 8192, ExpiredRetentionSeconds: 1 + random.IntN(6),
				SweepBudget: 1 + random.IntN(8)})
			generator := referencemodel.NewGenerator(random, options)
			h.executeRequest(generator.GenerateSetup(), true)
			for range 300 {
				if random.IntN(8) == 0 {
					h.advanceTime(0) // Uses up the sweep's share for the previous holds.
					h.advanceTime(time.Duration(random.IntN(8)) * time.Second / 4)
				}
				if seed >= 400 && random.IntN(15) == 0 {
					h.stepCalendar(wire.StepUncountedGap+wire.StepCause(random.IntN(2)), random.Int64N(6)-2)
				}
				if random.IntN(150) == 0 {
					h.restartMachine()
				}
				if seed >= 500 && random.IntN(10) == 0 {
					h.channel = uint8(random.IntN(3))
				}
				events := generator.GenerateRequest()
				results := h.executeRequest(events, random.IntN(10) != 0)
				generator.ObserveResults(events, results)
				for _, result := range results {
					statusCounts[result.Status]++
				}
			}
			h.verifyChanges()
			if seed%2 == 0 {
				h.verifyNoLeak()
			}
			h.verifyDeletionFreesEverything()
		})
	}
	t.Log(statusCounts)
	for value := range 256 {
		status := reservation.Status(value)
		if status.GetDescription() != "" && statusCounts[status] == 0 &&
			status != reservation.StatusStateFull && status != reservation.StatusWorkLimitExceeded &&
			status != reservation.StatusClassLimitExceeded && status != reservation.StatusReservationIDTooOld &&
			status != reservation.StatusHeldSeatLimitExceeded {
			t.Errorf("no event had status %v", status)
		}
	}
}

// FuzzExecute compares the machine with the model on arbitrary event bytes.
func FuzzExecute(f *testing.F) {
	options := referencemodel.NewRandomGeneratorOptions(rand.New(rand.NewPCG(1, 0)))
	options.SectionsPerShow = 3
	generator := referencemodel.NewGenerator(rand.New(rand.NewPCG(2, 0)), options)
	setup := generator.GenerateSetup()
	for range 20 {
		f.Add(eventview.ViewEventBytes(generator.GenerateRequest()))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		events := slices.Clone(eventview.ViewEvents(data))
		for index := range events {
			if events[index].Operation.IsPrivileged() && events[index].Value <= reservation.MaxSectionCapacity {
				events[index].Value %= 256 // The model has no limit on the number of seats.
			}
			if events[index].Operation == reservation.OperationRaiseLimit {
				clear(events[index].UserData[:]) // The model does not know the current limits.
			}
		}
		h := newHarness(t, Limits{MaxSeatCount: 1 << 14, MaxSectionCount: 1 << 15})
		h.executeRequest(setup, true)
		for range 2 {
			h.executeRequest(events[:min(len(events), 32)], true)
			h.advanceTime(2 * time.Second)
		}
	})
}
