package executor_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// floodRequestCount exceeds the number of keys that newReserveFixture holds.
const floodRequestCount = 1000

// newReserveFixture returns a show of 1,000 seats. In keys of 64 bytes, its limit is 64, and the higher classes
// add 32, 256 and 8.
func newReserveFixture(t *testing.T) *fixture {
	limits := newSmallLimits()
	limits.OverflowKeyBytes, limits.CriticalKeyBytes = overflowEntryCount*64, 256*64
	f := newFixture(t, limits, newInventory)
	f.rulesVersion = wire.LatestRulesVersion
	events := []reservation.Event{reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 1000)}
	f.executeBatches(multibatch.Batch{
		Kind: multibatch.KindQuery, Privileged: true, Events: eventview.ViewEventBytes(events),
	})
	return f
}

func newHoldEvent(seatIndex int, id byte) reservation.Event {
	return reservation.NewHold(newSeat(seatIndex), reservation.ID{id}, reservation.ID{id}, 0)
}

func newPurchaseEvents(seatIndex int, id byte) []reservation.Event {
	confirm := reservation.NewConfirm(newSeat(seatIndex), reservation.ID{id})
	return reservation.LinkEvents([]reservation.Event{newHoldEvent(seatIndex, id), confirm})
}

// floodWithKeys executes events under floodRequestCount keys, and returns the batches and their replies.
func (f *fixture) floodWithKeys(name string, events ...reservation.Event) ([]multibatch.Batch, []multibatch.Reply) {
	batches := make([]multibatch.Batch, floodRequestCount)
	for index := range batches {
		batches[index] = multibatch.NewKeyedBatch(name, fmt.Sprint(index), eventview.ViewEventBytes(events))
	}
	return batches, f.executeBatches(batches...)
}

func TestFloodNeitherEvictsKeysNorBlocksSalesOrAdministration(t *testing.T) {
	pause := reservation.NewSetSaleState(1, reservation.SalePaused)
	for name, events := range map[string][]reservation.Event{
		"lookups":            {reservation.NewLookupShow(1)},
		"rejected holds":     {newHoldEvent(1, 9)},
		"repeated holds":     {newHoldEvent(9, 9)},
		"holds and releases": {newHoldEvent(9, 9), reservation.NewRelease(newSeat(9), reservation.ID{9})},
		"rejected purchases": newPurchaseEvents(1, 9),
		"rejected confirms":  {reservation.NewConfirm(newSeat(1), reservation.ID{9})},
		"forbidden calls":    {pause},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReserveFixture(t)
			f.requireSuccess(newKeyedHold("abandoned cart", 0, 1))
			f.requireSuccess(newKeyedHold("paid cart", 1, 2))
			f.floodWithKeys("main ring", newHoldEvent(8, 8))

			pauseBatch, purchase := newKeyedEvents("pause", pause), newKeyedEvents("buy", newPurchaseEvents(0, 3)...)
			pauseReply := f.requireSuccess(pauseBatch)
			f.requireSuccess(newKeyedEvents("open", reservation.NewSetSaleState(1, reservation.SaleOpen)))
			rejection := f.requireStatus(purchase, multibatch.StatusApplied)
			f.requireSuccess(newKeyedEvents("release", reservation.NewRelease(newSeat(0), reservation.ID{1})))

			batches, replies := f.floodWithKeys(name, events...)
			chunks := checkpoint{}
			chunks.addSnapshot(f.store.BeginSnapshot())
			f.restoreCheckpoint(chunks)
			f.requireDuplicate(pauseBatch, pauseReply)
			f.requireDuplicate(purchase, rejection)
			for index, reply := range replies {
				if reply.Status.HasResults() {
					f.requireDuplicate(batches[index], reply)
				}
			}
			for index, event := range []reservation.Event{
				reservation.NewConfirm(newSeat(1), reservation.ID{2}),
				reservation.NewRefund(newSeat(1), reservation.ID{2}),
				pause,
			} {
				batch := newKeyedEvents(fmt.Sprint("after the flood ", index), event)
				f.requireDuplicate(batch, f.requireSuccess(batch))
			}
		})
	}
}

func TestFloodOfRejectionsRefusesNoSuccessfulHold(t *testing.T) {
	f := newReserveFixture(t)
	f.requireSuccess(newKeyedHold("first", 0, 1))
	_, replies := f.floodWithKeys("rejections", newHoldEvent(0, 2))
	isUnrecorded := func(reply multibatch.Reply) bool { return reply.Status == multibatch.StatusUnrecorded }
	const rejectionSize = 48
	if index := slices.IndexFunc(replies, isUnrecorded); index != (2*64+overflowEntryCount/2)*64/rejectionSize {
		t.Fatalf("%d rejections were recorded, expected twice KeyTableBytes and half of OverflowKeyBytes", index)
	}
	f.requireSuccess(newKeyedHold("second", 1, 3))
	rejectedConfirm := newKeyedEvents("confirm", reservation.NewConfirm(newSeat(0), reservation.ID{2}))
	f.requireDuplicate(rejectedConfirm, f.requireStatus(rejectedConfirm, multibatch.StatusApplied))
}

func TestFloodOfRejectedPurchasesRefusesNoFence(t *testing.T) {
	f := newReserveFixture(t)
	f.requireSuccess(newKeyedHold("first", 0, 1))
	_, replies := f.floodWithKeys("rejections", newPurchaseEvents(0, 2)...)
	if status := replies[len(replies)-1].Status; status != multibatch.StatusUnrecorded {
		t.Fatalf("the last rejection has status %v, expected a full table", status)
	}
	marker := eventview.ViewEventBytes([]reservation.Event{{Operation: reservation.OperationConfirm}})
	for index := range 10 {
		fence := multibatch.NewFenceBatch(multibatch.ComputeFenceID("a", fmt.Sprint(index)), marker)
		f.requireStatus(fence, multibatch.StatusApplied)
	}
}

func TestFullReserveRefusesWithoutExecutingUntilItsKeysExpire(t *testing.T) {
	f := newReserveFixture(t)
	f.floodWithKeys("repeated purchases", newPurchaseEvents(0, 1)...)
	eventCount := f.GetStatistics().EventCount
	purchase := newKeyedEvents("purchase", newPurchaseEvents(1, 2)...)
	f.requireStatus(purchase, multibatch.StatusTableFull)
	if f.GetStatistics().EventCount != eventCount {
		t.Fatal("a refused request was executed")
	}
	f.requireSuccess(newKeyedEvents("admin", reservation.NewCreateShow(2, 0)))

	f.now = f.GetNextDeadline()
	f.executeBatches()
	if usedBytes := f.GetStatistics().KeyTableBytes; usedBytes != 0 {
		t.Fatalf("%d key bytes are in use after the empty prepare at the next deadline, expected 0", usedBytes)
	}
	f.requireSuccess(purchase)
}

// executeWithDeadline executes a pack with batch that a gateway accepted at the logged time acceptTime.
func (f *fixture) executeWithDeadline(batch multibatch.Batch, acceptTime int64, expected multibatch.Status) {
	f.t.Helper()
	packs := buildPacks([]multibatch.Batch{batch}, 1)
	multibatch.SetPackDeadline(packs[0], multibatch.ComputeDeadline(acceptTime))
	if status := f.executePacks(packs)[0].Status; status != expected {
		f.t.Fatalf("batch of kind %d and age %v has status %v, expected %v",
			batch.Kind, time.Duration(f.now-acceptTime), status, expected)
	}
}

func TestRetryWithinTheKeyWindowNeverAppliesAfterAnyDelay(t *testing.T) {
	window := newSmallLimits().KeyWindow
	for _, retryDelay := range []time.Duration{3 * time.Second, window} {
		f := newFixture(t, newSmallLimits(), newCounterMachine)
		f.rulesVersion = wire.LatestRulesVersion
		batch := multibatch.NewKeyedBatch("", "key", newEvents(1, 1))
		f.executeWithDeadline(batch, startTime, multibatch.StatusApplied)
		for age := retryDelay; age < 2*window; age += 500 * time.Millisecond {
			f.now = startTime + int64(age)
			expected := multibatch.StatusDuplicate
			if age >= window+session.KeyRetentionMargin+time.Second {
				expected = multibatch.StatusExpired
			}
			f.executeWithDeadline(batch, startTime+int64(retryDelay), expected)
		}
	}
}

func TestDeadlineStopsOnlyNewWrites(t *testing.T) {
	f := newFixture(t, newSmallLimits(), newCounterMachine)
	f.rulesVersion = wire.LatestRulesVersion
	id, events := f.openSessions(0, 1)[0], newEvents(1, 1)
	f.advanceTime(multibatch.MaxWriteAge - 1)
	f.executeWithDeadline(newRequest(id, 1, 1, events), startTime, multibatch.StatusApplied)
	f.advanceTime(1)
	f.executeWithDeadline(newRequest(id, 1, 1, events), startTime, multibatch.StatusDuplicate)
	f.executeWithDeadline(newRequest(id, 2, 1, events), startTime, multibatch.StatusExpired)
	f.executeWithDeadline(newRequest(id, 2, 1, events), f.now, multibatch.StatusApplied)
	f.executeWithDeadline(newOpenBatch(0, 1), startTime, multibatch.StatusApplied)
	query := multibatch.Batch{Kind: multibatch.KindQuery, Events: events}
	f.executeWithDeadline(query, startTime, multibatch.StatusApplied)
}

func TestDelayedCopiesDoNotReviveAnEndedSession(t *testing.T) {
	for name, endSession := range map[string]func(*fixture){
		"expired": func(f *fixture) { f.advanceTime(time.Minute) },
		"evicted": func(f *fixture) {
			f.advanceTime(time.Millisecond)
			f.openSessions(100, 16)
		},
	} {
		t.Run(name, func(t *testing.T) {
			limits := newSmallLimits()
			limits.OverflowSessionCount = 16
			f := newFixture(t, limits, newCounterMachine)
			f.rulesVersion = wire.LatestRulesVersion
			request := newRequest(f.openSessions(0, 5)[4], 1, 1, newEvents(1, 1))
			f.requireStatus(request, multibatch.StatusApplied)
			endSession(f)
			f.requireStatus(newOpenBatch(0, 4), multibatch.StatusApplied)
			f.requireStatus(request, multibatch.StatusUnknownSession)
		})
	}
}

func TestUnappliedRequestLeavesNoRecordOfItsRejection(t *testing.T) {
	id := reservation.ID{3}
	confirm := reservation.NewConfirm(newSeat(5), id).WithOperationID(reservation.ID{4})
	for name, rejected := range map[string]reservation.Event{
		"confirm": confirm, "release": reservation.NewRelease(newSeat(5), id),
	} {
		t.Run(name, func(t *testing.T) {
			f := newReserveFixture(t)
			f.floodWithKeys("rejections", reservation.NewConfirm(newSeat(0), reservation.ID{2}))
			f.requireStatus(newKeyedEvents("rejected", rejected), multibatch.StatusUnrecorded)
			f.requireSuccess(newKeyedEvents("hold", newHoldEvent(5, 3)))
			f.requireSuccess(newKeyedEvents("confirm", confirm))
		})
	}
}
