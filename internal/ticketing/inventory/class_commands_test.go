package inventory

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// machinePair runs each prepare as the executor does, and on the general path with a new seatIndex.
type machinePair struct {
	*tourTraffic
	general *benchmarkMachine
}

const pairSectionCount, pairSectionCapacity = 24, 200

func newMachinePair(t *testing.T, showCount uint32) machinePair {
	p := machinePair{
		newTourTraffic(t, showCount, pairSectionCount, pairSectionCapacity),
		newTourTraffic(t, showCount, pairSectionCount, pairSectionCapacity).benchmarkMachine,
	}
	p.SetChangeRecording(true)
	p.general.SetChangeRecording(true)
	return p
}

// comparePrepare executes each event as a request, and requires equal results and changes.
func (p machinePair) comparePrepare(events ...reservation.Event) []reservation.Result {
	for _, event := range events {
		p.addRequest(event)
	}
	_, results := p.executePrepare()
	p.general.resetSeatIndex()
	p.general.AdvanceTime(int64(p.now), wire.LatestRulesVersion)
	for index := range events {
		expected := make([]reservation.Result, 1)
		commands := appendEvents(nil, commandEvents, events[index:][:1], 0)
		if p.general.Execute(commands, eventview.ViewResultBytes(expected), true); results[index] != expected[0] {
			p.Fatalf("event %+v\nresult   %+v\nexpected %+v", events[index], results[index], expected[0])
		}
	}
	if !slices.Equal(p.changes, p.general.changes) {
		p.Fatalf("the changes differ at time %v", p.now)
	}
	return results
}

// drawFollowUp returns a redelivery of hold, or an operation on its reservation.
func (p machinePair) drawFollowUp(hold reservation.Event) reservation.Event {
	event := reservation.NewReleaseReservation(hold.ReservationID).WithOperationID(makeID(1 + p.random.Uint32N(2)))
	switch p.random.IntN(8) {
	case 0:
		return hold
	case 1:
		event.Operation, event.UserData[0] = reservation.OperationConfirmReservation, 1
	case 2, 3:
		event.Operation = reservation.OperationRefundReservation
	}
	return event
}

func TestCompiledCommandsMatchTheGeneralPath(t *testing.T) {
	p, counts := newMachinePair(t, 2), map[reservation.Status]int{}
	var holds []reservation.Event
	for range 400 {
		var events []reservation.Event
		for range p.random.IntN(400) {
			event := p.drawEvent(0.6)
			switch choice := p.random.Uint32N(20); {
			case choice < 4 && len(holds) > 0:
				event = p.drawFollowUp(holds[len(holds)-1-p.random.IntN(min(len(holds), 2000))])
			case event.Operation != reservation.OperationHoldInShow:
			case choice == 4:
				event = event.WithSectionRange(p.random.Uint32N(pairSectionCount), pairSectionCount)
			case choice == 5:
				other := getTourClass(1 + p.random.Uint32N(5))
				event = event.WithPriceLevels(getTourClass(0).PriceLevel, other.PriceLevel)
			case choice == 6:
				event = reservation.NewHoldInShow(event.Show, uint16(1+p.random.IntN(26)), p.drawID(), alice, 20)
			}
			events = append(events, event)
		}
		p.now += 150 * time.Millisecond
		for index, result := range p.comparePrepare(events...) {
			counts[result.Status] += int(toBit(events[index].Operation == reservation.OperationHoldInShow))
			if events[index].Operation.IsHold() && result.Status == reservation.StatusOK {
				holds = append(holds, events[index])
			}
		}
	}
	snapshot := p.general.store.BeginSnapshot()
	defer snapshot.Finish(true)
	require.NoError(t, snapshot.ForEachDirtyChunk(func(id uint64, expected []byte) error {
		if !bytes.Equal(p.store.GetChunk(id), expected) {
			t.Errorf("chunk %#x differs", id)
		}
		return nil
	}))
	for _, status := range []reservation.Status{
		reservation.StatusOK, reservation.StatusRepeated, reservation.StatusTemporarilyHeld,
		reservation.StatusReservationEnded, reservation.StatusCustomerLimitExceeded,
	} {
		if counts[status] == 0 {
			t.Errorf("no hold in a show had status %v", status)
		}
	}
}

func TestCachedClassFollowsItsShow(t *testing.T) {
	p := newMachinePair(t, 2)
	search := func(expected reservation.Status, earlierEvents ...reservation.Event) {
		t.Helper()
		results := p.comparePrepare(append(earlierEvents,
			reservation.NewLookupAvailability(0, 0).WithClass(getTourClass(1)),
			reservation.NewHoldInShow(0, 2, p.drawID(), p.drawID(), 20).WithClass(getTourClass(1)))...)
		if status := results[len(results)-1].Status; status != expected {
			t.Fatalf("status %v, expected %v", status, expected)
		}
	}
	search(reservation.StatusOK)
	search(reservation.StatusOK, reservation.NewSetSectionRanking(0, 5, reservation.SectionRanking{Rank: 1}))
	search(reservation.StatusOK,
		reservation.NewSetSeatClass(reservation.Seats{Section: 5, Quantity: 50}, getTourClass(2), false))
	search(reservation.StatusSaleClosed, reservation.NewSetSaleState(0, reservation.SaleClosed))
	search(reservation.StatusShowNotFound, reservation.NewDeleteShow(0, true))
	for p.isReclamationDue() {
		p.comparePrepare()
	}
	search(reservation.StatusShowNotFound, listTourSetup(7, pairSectionCount, pairSectionCapacity, 3)...)
}

// searchEachShow holds two seats of one level in each of showCount shows.
func (p machinePair) searchEachShow(showCount, level uint32) []reservation.Event {
	var events []reservation.Event
	for show := range showCount {
		hold := reservation.NewHoldInShow(show, 2, p.drawID(), p.drawID(), 20)
		events = append(events, hold.WithClass(getTourClass(level)))
	}
	if status := p.comparePrepare(events...)[showCount-1].Status; status != reservation.StatusOK {
		p.Fatalf("status %v for level %d, expected OK", status, level)
	}
	return events
}

func TestClassCacheKeepsTheClassesOfManyShows(t *testing.T) {
	const showCount, changedShow = 1000, 7
	p := newMachinePair(t, 2)
	for show := uint32(2); show < showCount; show++ {
		p.comparePrepare(listTourSetup(show, tourLevelCount, 25, show)...)
	}
	var events []reservation.Event
	for round := range uint32(2 * tourLevelCount) {
		events = append(events, p.searchEachShow(showCount, round)...)
	}
	p.comparePrepare(reservation.NewSetSectionRanking(changedShow, 1, reservation.SectionRanking{Rank: 1000}))
	missCount := 0
	for index := range events {
		isCached := p.probeClass(&events[index]) != nil
		if isCached && events[index].Show == changedShow {
			t.Fatalf("event %d has a cached class after the change of its show", index)
		}
		missCount += int(toBit(!isCached))
	}
	if missCount > len(events)/100 {
		t.Errorf("%d of %d events have no cached class, expected at most 1%%", missCount, len(events))
	}
}

// TestMoreClassesThanTheCacheHolds makes keys that differ only in bytes that an event without FlagClass ignores.
func TestMoreClassesThanTheCacheHolds(t *testing.T) {
	const maxSlotCount = maxClassSlotsPerShow * (2 + spareClassShowCount)
	p := newMachinePair(t, 2)
	for number := range uint32(4 * maxSlotCount) {
		event := reservation.NewLookupAvailability(number%2, 0)
		id := makeID(number)
		copy(event.UserData[:], id[:])
		if resolved := p.resolveClass(&event); resolved.showIndex != p.findShow(event.Show) {
			t.Fatalf("key %d has show index %d, expected %d", number, resolved.showIndex, p.findShow(event.Show))
		}
	}
	if slotCount := len(p.seatIndex.classCache.slots); slotCount > maxSlotCount {
		t.Errorf("the cache has %d slots, expected at most %d", slotCount, maxSlotCount)
	}
	p.searchEachShow(2, 1)
}

// TestDiscardedIndexesAreFreed frees them between the holds of one chain, whose failure must still restore the index.
func TestDiscardedIndexesAreFreed(t *testing.T) {
	const sectionCount, changeCount = 2000, 300
	traffic := newTourTraffic(t, 1, sectionCount, 25)
	newSearch := func() reservation.Event {
		return reservation.NewHoldInShow(0, 2, traffic.drawID(), traffic.drawID(), 20).WithClass(getTourClass(1))
	}
	var chain []reservation.Event
	for rank := range uint32(changeCount) {
		ranking := reservation.SectionRanking{Rank: math.MaxUint32 - rank}
		chain = append(chain, newSearch(), reservation.NewSetSectionRanking(0, sectionCount-1, ranking))
	}
	for index := range chain {
		chain[index].Flags |= reservation.FlagLinked
	}
	first := traffic.applyEvent(newSearch())
	arena := traffic.seatIndex.arena
	traffic.addRequest(append(chain, reservation.NewHoldInShow(1, 2, alice, alice, 20))...)
	if _, results := traffic.executePrepare(); results[len(chain)].Status != reservation.StatusShowNotFound {
		t.Fatalf("the last event has status %v, expected StatusShowNotFound", results[len(chain)].Status)
	}
	if size := traffic.seatIndex.getUsedSize(); traffic.seatIndex.arena == arena || size > 2*maxDiscardedSize {
		t.Errorf("the index uses %d bytes, expected a new arena with at most %d", size, 2*maxDiscardedSize)
	}
	if next := traffic.applyEvent(newSearch()); next.GetSection() != first.GetSection() || next.Seat != first.Seat+2 {
		t.Errorf("the search after the chain gave %+v, expected the seats after %+v", next, first)
	}
}

func TestIndexElementsFillWholeCacheLines(t *testing.T) {
	for _, element := range []any{indexedSection{}, classCounter{}, indexedClass{}, resolvedClass{}} {
		if size := reflect.TypeOf(element).Size(); size%prefetch.LineSize != 0 && strconv.IntSize == 64 {
			t.Errorf("%T has %d bytes, expected a multiple of %d", element, size, prefetch.LineSize)
		}
	}
}
