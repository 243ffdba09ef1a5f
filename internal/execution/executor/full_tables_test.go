package executor_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

const overflowEntryCount = 100 // Of one event each.

// newFullTableFixture returns a show of 1,000 seats, a main ring of 64 one-event keys and 4 + 16 sessions.
func newFullTableFixture(t *testing.T) *fixture {
	limits := newSmallLimits()
	limits.OverflowKeyBytes, limits.OverflowSessionCount = overflowEntryCount*64, 16
	f := newFixture(t, limits, newInventory)
	f.rulesVersion = wire.RulesVersion1
	events := []reservation.Event{reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 1000)}
	setup := multibatch.Batch{Kind: multibatch.KindQuery, Privileged: true, Events: eventview.ViewEventBytes(events)}
	f.executeBatches(setup)
	return f
}

func newKeyedEvents(key string, events ...reservation.Event) multibatch.Batch {
	batch := multibatch.NewKeyedBatch("", key, eventview.ViewEventBytes(events))
	batch.Privileged = true // Without credentials every caller is.
	return batch
}

func newSeat(index int) reservation.Seats {
	return reservation.Seats{Show: 1, Seat: uint32(index), Quantity: 1}
}

func newKeyedHold(key string, seatIndex int, id byte) multibatch.Batch {
	return newKeyedEvents(key, reservation.NewHold(newSeat(seatIndex), reservation.ID{id}, reservation.ID{id}, 0))
}

func (f *fixture) requireSuccess(batch multibatch.Batch) multibatch.Reply {
	f.t.Helper()
	reply := f.requireStatus(batch, multibatch.StatusApplied)
	if result := eventview.ViewResults(reply.Results)[0]; result.Status != reservation.StatusOK {
		f.t.Fatalf("%v has status %v, expected ok", eventview.ViewEvents(batch.Events)[0].Operation, result.Status)
	}
	return reply
}

func TestRejectedHoldsNeitherRefuseNorEvictOtherKeys(t *testing.T) {
	f := newFullTableFixture(t)
	hold := newKeyedHold("hold", 0, 1)
	holdReply := f.requireSuccess(hold)
	floodWithRejections := func(name string) {
		for index := range 10 * overflowEntryCount {
			rejected := newKeyedHold(fmt.Sprint(name, index), 0, 2)
			f.requireDuplicate(rejected, f.requireStatus(rejected, multibatch.StatusApplied))
		}
	}
	floodWithRejections("first")
	confirm := newKeyedEvents("confirm", reservation.NewConfirm(newSeat(0), reservation.ID{1}))
	confirmReply := f.requireSuccess(confirm)
	f.requireSuccess(newKeyedHold("another hold", 1, 3))
	floodWithRejections("second")
	f.requireDuplicate(hold, holdReply)
	f.requireDuplicate(confirm, confirmReply)
}

func TestFullKeyTableRefusesOnlyHolds(t *testing.T) {
	f := newFullTableFixture(t)
	id := reservation.ID{1}
	for index := range 64 {
		f.requireSuccess(newKeyedHold(fmt.Sprint(index), index, 1))
	}
	f.requireStatus(newKeyedHold("refused", 64, 1), multibatch.StatusTableFull)
	var batches []multibatch.Batch
	var replies []multibatch.Reply
	for _, event := range []reservation.Event{
		reservation.NewExtend(newSeat(0), id, 3600), reservation.NewConfirm(newSeat(0), id),
		reservation.NewConfirm(newSeat(1), id), reservation.NewRelease(newSeat(2), id),
		reservation.NewRefund(newSeat(0), id),
		reservation.NewTransfer(newSeat(1), id, reservation.ID{2}, id),
		reservation.NewSetSaleState(1, reservation.SalePaused),
	} {
		batch := newKeyedEvents(fmt.Sprint("finish", len(batches)), event)
		batches, replies = append(batches, batch), append(replies, f.requireSuccess(batch))
	}
	chunks := checkpoint{}
	chunks.addSnapshot(f.store.BeginSnapshot())
	f.restoreCheckpoint(chunks)

	// The first overflow key lasts until exactly overflowEntryCount later ones have followed it.
	for index := len(batches); index < overflowEntryCount; index++ {
		later := newKeyedEvents(fmt.Sprint("later", index), reservation.NewRelease(newSeat(2), id))
		f.requireStatus(later, multibatch.StatusApplied)
	}
	for index, batch := range batches {
		f.requireDuplicate(batch, replies[index])
	}
	f.requireSuccess(newKeyedEvents("evicting", reservation.NewRelease(newSeat(3), id)))
	f.requireDuplicate(batches[1], replies[1])
	f.requireStatus(batches[0], multibatch.StatusApplied)
	f.requireStatus(newKeyedHold("0", 0, 1), multibatch.StatusDuplicate)

	f.rulesVersion = wire.RulesVersion0
	f.requireStatus(newKeyedEvents("old rules", reservation.NewRelease(newSeat(4), id)), multibatch.StatusTableFull)
}

func TestFullSessionTableEvictsOnlyIdleOverflowSessions(t *testing.T) {
	f := newFullTableFixture(t)
	f.rulesVersion = wire.RulesVersion0
	protectedIDs := f.openSessions(0, 4)
	f.requireStatus(newOpenBatch(0, 4), multibatch.StatusTableFull)

	f.rulesVersion = wire.RulesVersion1
	lookup := eventview.ViewEventBytes([]reservation.Event{reservation.NewLookupShow(1)})
	overflowIDs := f.openSessions(4, 2)
	for sequence := uint64(1); sequence <= 100; sequence++ {
		f.advanceTime(time.Millisecond)
		f.requireSuccess(newRequest(f.openSessions(100+int(sequence), 1)[0], 1, 1, lookup))
		f.requireSuccess(newRequest(overflowIDs[0], sequence, sequence, lookup))
	}
	f.requireStatus(newRequest(overflowIDs[1], 1, 1, lookup), multibatch.StatusUnknownSession)
	for _, id := range protectedIDs {
		f.requireSuccess(newRequest(id, 1, 1, lookup))
	}
	if sessionCount := f.GetStatistics().SessionCount; sessionCount != 4+16 {
		t.Fatalf("%d sessions, expected the limit of 4 and 16 overflow sessions", sessionCount)
	}
	f.advanceTime(2 * time.Minute)
	f.executeBatches()
	if sessionCount := f.GetStatistics().SessionCount; sessionCount != 0 {
		t.Fatalf("%d sessions after the idle timeout, expected 0", sessionCount)
	}
}
