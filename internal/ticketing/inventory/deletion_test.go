package inventory

import (
	"encoding/binary"
	"flag"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// finishReclamation runs empty prepares until nothing of a deleted show remains, and returns their number.
func (h *harness) finishReclamation() (prepareCount int) {
	for ; h.machine.isReclamationDue(); prepareCount++ {
		if deadline := h.machine.getNextSweepTime(); deadline == 0 || deadline > int64(h.now) {
			h.Fatalf("deadline = %d at %d, expected a past one while records await reclamation", deadline, h.now)
		}
		h.advanceTime(0)
	}
	return prepareCount
}

// verifyDeletionFreesEverything deletes every show and requires empty tables.
func (h *harness) verifyDeletionFreesEverything() {
	m := h.machine
	for index := range m.shows.header.get(0).EntryEnd {
		if !m.isShowDeleted(index + 1) {
			h.closeAndDeleteShow(m.shows.entries.get(index + 1).ID)
		}
	}
	h.verifyChanges()
	h.finishReclamation()
	h.verifyChanges()
	defer h.verifyDetachedTombstonesExpire()
	deletedNodeCount := int(m.idHeader.get(0).DeletedNodeCount)
	for _, usage := range m.AppendTableUsages(nil) {
		if usage.Name == reservation.TableShows.String() {
			usage.Used -= uint64(deletedNodeCount)
		}
		if usage.Name == reservation.TableTombstones.String() {
			usage.Used -= uint64(m.getDetachedTombstoneCount())
		}
		if usage.Used != 0 && usage.Name != reservation.TableEndedHolds.String() { // Those expire by time.
			h.Fatalf("table %s has %d entries after the deletion of every show", usage.Name, usage.Used)
		}
	}
	header := m.header.get(0)
	counts := []int{
		int(header.TicketCount - header.ExpiredCount), int(header.SlotEnd), int(header.SectionIndexEnd),
		m.customers.getEntryCount(), m.poolExpiries.getEntryCount(),
		m.sparseSections.getEntryCount(), m.idNodes.getEntryCount() - deletedNodeCount,
	}
	if slices.Max(counts) != 0 {
		h.Fatalf("counts of the internal tables = %v, expected zeros", counts)
	}
	slotBytes := [][]byte{
		viewBytes(m.slots.elements), viewBytes(m.slotLabels.elements), viewBytes(m.slotGroups.elements),
		viewBytes(m.classGroups.elements), viewBytes(m.saleSettings.elements),
	}
	for index, data := range slotBytes {
		if slices.Max(data) != 0 {
			h.Fatalf("slot table %d is not zero after the deletion of every show", index)
		}
	}
	h.verifyDetachedTicketsExpire()
}

// verifyDetachedTicketsExpire waits for the longest hold, which may have postponed a detached ticket's deadline.
func (h *harness) verifyDetachedTicketsExpire() {
	m := h.machine
	h.advanceTime(2 * reservation.MaxTimeoutSeconds * time.Second)
	for m.isSweepDue() {
		h.advanceTime(0)
	}
	h.verifyEndedHoldsExpire()
	h.verifyChanges()
	header := m.header.get(0)
	counts := []int{int(header.TicketCount), int(header.ExpiredCount), m.reservations.getEntryCount()}
	if slices.Max(counts) != 0 {
		h.Fatalf("counts of tickets, expired tickets and reservations = %v, expected zeros", counts)
	}
}

func (h *harness) getUsage(table reservation.Table) statestore.TableUsage {
	return h.machine.AppendTableUsages(nil)[slices.Index(inventoryTables, table)]
}

func TestDeletionNeedsForceWhileSeatsAreHeldOrSold(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, seats := newVenue(t, 10), selectSeats(section, 0, 2)
		h.expectOK(newHold(seats, alice), reservation.NewSetSaleState(0, reservation.SaleClosed))
		h.expectStatus(reservation.StatusShowInUse, reservation.NewDeleteShow(0, false))
		h.advanceTime(time.Minute) // An expired hold needs no force.
		h.expectOK(reservation.NewDeleteShow(0, false))
		h.expectStatus(reservation.StatusShowNotFound, reservation.NewDeleteShow(0, false))

		h = newVenue(t, 10)
		h.sellSeats(seats, alice)
		h.expectOK(reservation.NewSetSaleState(0, reservation.SaleClosed))
		h.expectStatus(reservation.StatusShowInUse, reservation.NewDeleteShow(0, false))
		results := h.executeRequest([]reservation.Event{reservation.NewDeleteShow(0, true)}, false)
		if results[0].Status != reservation.StatusPermissionDenied {
			t.Fatalf("status without the admin role = %v, expected permission_denied", results[0].Status)
		}
		h.expectOK(reservation.NewDeleteShow(0, true))
		h.expectStatus(reservation.StatusShowNotFound, reservation.NewRefund(seats, alice))
		h.expectStatus(reservation.StatusReservationNotFound, reservation.NewLookupReservation(alice, 0))
		h.verifyDeletionFreesEverything()
	})
}

func TestDeletionKeepsTheSeatsOfAReservationInOtherShows(t *testing.T) {
	h, otherSeats := newVenue(t, 10), reservation.Seats{Show: 1, Quantity: 3}
	h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 10))
	h.sellSeats(selectSeats(seatedSection, 0, 2), alice)
	h.sellSeats(otherSeats, alice)
	h.closeAndDeleteShow(0)
	h.expectOK(reservation.NewCreateShow(2, 0), reservation.NewCreateSection(2, 0, 5))
	h.sellSeats(reservation.Seats{Show: 2, Quantity: 1}, bob)
	h.finishReclamation()
	h.expectOK(reservation.NewLookupAvailability(2, 0)) // The model checks the counts.
	result := h.expectStatus(reservation.StatusOK, reservation.NewLookupReservation(alice, 0))
	if result.Quantity != 3 {
		t.Fatalf("the reservation has %d seats, expected 3", result.Quantity)
	}
	h.verifyDeletionFreesEverything()
}

// executeInPrepares sends events in full requests, and starts a prepare after each MiB of them.
func (h *harness) executeInPrepares(events []reservation.Event) {
	h.Helper()
	for prepare := range slices.Chunk(events, 1<<20/reservation.EventSize) {
		for request := range slices.Chunk(prepare, maxRequestEventCount) {
			if results := h.executeRequest(request, true); countStatus(results, reservation.StatusOK) != len(results) {
				h.Fatalf("%v of show %d: results = %+v", request[0].Operation, request[0].Show, results)
			}
		}
		h.advanceTime(time.Millisecond)
	}
}

// appendStadiumLife appends the events that import a labeled show, sell it out and refund some orders.
func appendStadiumLife(events []reservation.Event, show, seatCount uint32) []reservation.Event {
	const orderSize = 4
	events = append(events, reservation.NewCreateShow(show, 8))
	for section := uint32(0); seatCount > 0; section++ {
		capacity := min(seatCount, orderSize*(25+(show*7+section*13)%300))
		seatCount -= capacity
		label := reservation.Label{1, byte(section), byte(section >> 8)}
		events = append(events, reservation.NewCreateSection(show, section, capacity))
		events = append(events, reservation.NewSetSectionLabel(show, section, label))
		for seat := range capacity {
			label = reservation.Label{1, byte(seat), byte(seat >> 8)}
			events = append(events, reservation.NewSetSeatLabel(show, section, seat, label, seat%20 == 0))
		}
		for seat := uint32(0); seat < capacity; seat += orderSize {
			seats := reservation.Seats{Show: show, Section: section, Seat: seat, Quantity: orderSize}
			id := makeID(section<<16 | seat)
			binary.LittleEndian.PutUint32(id[4:], show)
			events = append(events, newHold(seats, id), reservation.NewConfirm(seats, id))
			if seat%100 == 0 {
				events = append(events, reservation.NewRefund(seats, id))
			}
		}
	}
	return events
}

var lifetimeShowCount = flag.Int("lifetime-show-count", 60, "shows of 50,000 seats in TestClusterHasNoEndOfLife")

// The memory of a table is its highest index ever allocated, because freed entries are reused first.
func (h *harness) sumHighestIndexes() (sum uint32) {
	m := h.machine
	header := m.header.get(0)
	for _, index := range []*hashIndex{&m.labels.hashIndex, &m.reservations.hashIndex, &m.customers.hashIndex} {
		sum += index.header.get(0).EntryEnd
	}
	return sum + header.TicketEnd + header.SlotEnd + header.SectionCount + header.SectionIndexEnd
}

// No prepare is empty, so the deletions advance only by the share that the traffic pays for.
func TestClusterHasNoEndOfLife(t *testing.T) {
	const seatCount, liveShowCount = 50_000, 5
	h := newLargeHarness(t, Limits{SeatCountCeiling: GetSeatCountCeiling(1 << 25)})
	h.machine.SetChangeRecording(false)
	var events []reservation.Event
	var steadySum uint32
	for show := range uint32(*lifetimeShowCount) {
		events = appendStadiumLife(events[:0], show, seatCount)
		if show >= liveShowCount {
			events = append(events, reservation.NewSetSaleState(show-liveShowCount, reservation.SaleClosed))
			events = append(events, reservation.NewDeleteShow(show-liveShowCount, true))
		}
		h.executeInPrepares(events)
		if show == 3*liveShowCount {
			steadySum = h.sumHighestIndexes()
		}
		if sum := h.sumHighestIndexes(); steadySum != 0 && sum > steadySum+steadySum/10 {
			t.Fatalf("the tables span %d entries after show %d, and %d in the steady state", sum, show, steadySum)
		}
		if show%1000 == 999 {
			var usage unix.Rusage
			require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
			t.Logf("show %d: %d entries, peak RSS %d MiB", show+1, h.sumHighestIndexes(), usage.Maxrss>>10)
		}
	}
}

func TestDeletionIsSpreadOverPrepares(t *testing.T) {
	const seatCount, sweepBudget = 20_000, 100
	h := newLargeHarness(t, Limits{MaxSeatCount: seatCount, SweepBudget: sweepBudget})
	closing := reservation.NewSetSaleState(0, reservation.SaleClosed)
	h.executeInPrepares(append(appendStadiumLife(nil, 0, seatCount), closing))
	h.expectOK(reservation.NewDeleteShow(0, true))
	if changes := h.machine.GetChanges(); len(changes) != 1 || changes[0].Event != reservation.NewDeleteShow(0, true) {
		t.Fatalf("changes = %+v, expected the deletion", changes)
	}
	countRecords := func() uint64 {
		return h.getUsage(reservation.TableTickets).Used + h.getUsage(reservation.TableLabels).Used
	}
	for prepareCount := 0; h.machine.isReclamationDue(); prepareCount++ {
		if prepareCount%100 == 50 {
			h.restartMachine()
		}
		recordCount := countRecords()
		h.advanceTime(0)
		if freedCount := recordCount - countRecords(); freedCount > sweepBudget+groupSize {
			t.Fatalf("one prepare freed %d records with a budget of %d", freedCount, sweepBudget)
		}
		if changes := h.machine.GetChanges(); len(changes) != 0 {
			t.Fatalf("changes after the deletion = %+v, expected none", changes)
		}
	}
	h.verifyDeletionFreesEverything()
}

// RulesVersion0 leaves unaligned ranges of section indexes, abandoned slots and no seat counts.
func TestShowsOfRulesVersion0CanBeDeleted(t *testing.T) {
	store := arraystore.New(arraystore.Options{})
	defer store.Close()
	h := &harness{TB: t, now: startTime, store: store,
		machine: New((*statestore.Store)(store), Limits{MaxSeatCount: 1000})}
	h.machine.AdvanceTime(int64(h.now), wire.RulesVersion0)
	for show := range uint32(2) {
		h.expectOK(reservation.NewCreateShow(show, 0), reservation.NewCreateSection(show, 2, 100))
		h.expectOK(reservation.NewCreatePool(show, 40_000, 5), reservation.NewSetCapacity(show, 2, 700))
		h.sellSeats(reservation.Seats{Show: show, Section: 2, Seat: 690, Quantity: 4}, alice)
	}
	h.expectStatus(reservation.StatusInvalidOperation, reservation.NewDeleteShow(0, true))
	h.advanceTime(0)
	if usage := h.getUsage(reservation.TableSeats); usage.Used != 1400 {
		t.Fatalf("usage = %+v, expected the 1400 seats that the old rules admitted", usage)
	}
	h.expectStatus(reservation.StatusStateFull, reservation.NewCreateSection(1, 3, 1))
	h.closeAndDeleteShow(0)
	h.finishReclamation()
	h.expectOK(reservation.NewCreateShow(2, 0), reservation.NewCreateSection(2, 0, 300))
	result := h.expectStatus(reservation.StatusOK, reservation.NewLookupAvailability(2, 0))
	if availability := result.GetAvailability(); availability != (reservation.Availability{Capacity: 300, Free: 300}) {
		t.Fatalf("availability = %+v, expected 300 free seats", availability)
	}
	h.expectOK(reservation.NewRefund(reservation.Seats{Show: 1, Section: 2, Seat: 690, Quantity: 4}, alice))
}
