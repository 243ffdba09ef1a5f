package executor_test

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

func TestSequencesApplyOnceAndInOrder(t *testing.T) {
	f := newFixture(t, newSmallLimits(), newCounterMachine)
	id := f.openSessions(0, 1)[0]
	first, second := newRequest(id, 1, 1, newEvents(1, 64)), newRequest(id, 2, 1, newEvents(2, 3))

	f.requireStatus(second, multibatch.StatusGap)
	firstReply, secondReply := f.requireStatus(first, multibatch.StatusApplied),
		f.requireStatus(second, multibatch.StatusApplied)
	f.requireDuplicate(first, firstReply)
	f.requireDuplicate(second, secondReply)

	// Sequence 4 abandons sequence 3, so a delayed copy of that must not apply.
	f.requireStatus(newRequest(id, 4, 4, newEvents(4, 1)), multibatch.StatusApplied)
	f.requireStatus(newRequest(id, 3, 1, newEvents(3, 1)), multibatch.StatusStale)
	f.requireStatus(first, multibatch.StatusStale)
}

func TestReusedSequenceDoesNotGetAnotherRequestsReply(t *testing.T) {
	f := newFixture(t, newSmallLimits(), newCounterMachine)
	id := f.openSessions(0, 1)[0]
	f.requireStatus(newRequest(id, 1, 1, newEvents(1, 2)), multibatch.StatusApplied)
	f.requireStatus(newRequest(id, 1, 1, newEvents(2, 2)), multibatch.StatusConflict)
	f.requireStatus(newRequest(id, 1, 1, newEvents(1, 9)), multibatch.StatusConflict)
}

func TestFullWindowOfRepliesIsCached(t *testing.T) {
	f := newFixture(t, newSmallLimits(), newCounterMachine)
	id := f.openSessions(0, 1)[0]
	var batches []multibatch.Batch
	for sequence := uint64(1); sequence <= multibatch.MaxInFlight; sequence++ {
		batches = append(batches, newRequest(id, sequence, 1, newEvents(sequence, int(sequence))))
	}
	for index, reply := range f.executeBatches(batches...) {
		f.requireDuplicate(batches[index], reply)
	}
}

func TestEverySessionKeepsOneReplyWhenTheCacheIsFull(t *testing.T) {
	limits := newSmallLimits()
	limits.ReplyCacheBytes = 0
	f := newFixture(t, limits, newCounterMachine)
	for _, id := range f.openSessions(0, limits.MaxSessionCount) {
		first := newRequest(id, 1, 1, newEvents(1, 64))
		reply := f.requireStatus(first, multibatch.StatusApplied)
		f.requireStatus(newRequest(id, 2, 1, newEvents(2, 64)), multibatch.StatusBusy)
		f.requireDuplicate(first, reply)
		f.requireStatus(newRequest(id, 2, 2, newEvents(2, 64)), multibatch.StatusApplied)
	}
}

func TestOnlyTheSecretResumesASession(t *testing.T) {
	f := newFixture(t, newSmallLimits(), newCounterMachine)
	ids := f.openSessions(0, 2)
	f.requireStatus(newOpenBatch(ids[0], 0), multibatch.StatusApplied)
	f.requireStatus(newOpenBatch(ids[0], 1), multibatch.StatusUnknownSession)
	for _, id := range []uint64{0, 2, ids[1] + 1, 1<<64 - 1} {
		f.requireStatus(newRequest(id, 1, 1, newEvents(1, 1)), multibatch.StatusUnknownSession)
	}
	f.requireStatus(newOpenBatch(1<<64-1, 0), multibatch.StatusUnknownSession)
}

func TestFullTableRefusesAndEvictsNothing(t *testing.T) {
	f := newFixture(t, newSmallLimits(), newCounterMachine)
	ids := f.openSessions(0, 4)
	f.requireStatus(newOpenBatch(0, 4), multibatch.StatusTableFull)
	for clientIndex, id := range ids {
		if replayedID := f.openSessions(clientIndex, 1)[0]; replayedID != id {
			t.Fatalf("replayed registration got session %d, expected %d", replayedID, id)
		}
		f.requireStatus(newRequest(id, 1, 1, newEvents(1, 1)), multibatch.StatusApplied)
	}
}

func TestDelayedRegistrationDoesNotReviveASession(t *testing.T) {
	for name, endSession := range map[string]func(*fixture, uint64){
		"expired": func(f *fixture, _ uint64) { f.advanceTime(time.Minute) },
		"closed": func(f *fixture, id uint64) {
			f.requireStatus(multibatch.Batch{Session: id, Kind: multibatch.KindCloseSession}, multibatch.StatusApplied)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newSmallLimits(), newCounterMachine)
			id := f.openSessions(0, 1)[0]
			request := newRequest(id, 1, 1, newEvents(1, 1))
			f.requireStatus(request, multibatch.StatusApplied)
			endSession(f, id)
			if f.openSessions(0, 1)[0] == id {
				t.Fatalf("session ID %d was reused", id)
			}
			f.requireStatus(request, multibatch.StatusUnknownSession)
			f.requireStatus(newOpenBatch(id, 0), multibatch.StatusUnknownSession)
		})
	}
}

func TestSessionExpiresAtExactlyTheIdleTimeout(t *testing.T) {
	f := newFixture(t, newSmallLimits(), newCounterMachine)
	ids := f.openSessions(0, 2)
	f.advanceTime(time.Minute - 1)
	f.requireStatus(newOpenBatch(ids[0], 0), multibatch.StatusApplied)
	f.advanceTime(1)
	f.requireStatus(newRequest(ids[0], 1, 1, newEvents(1, 1)), multibatch.StatusApplied)
	f.requireStatus(newRequest(ids[1], 1, 1, newEvents(1, 1)), multibatch.StatusUnknownSession)
}

func TestIdleClusterReclaimsSessionsInBoundedSteps(t *testing.T) {
	const sessionCount = 3000
	limits := session.NewDefaultLimits()
	f := newFixture(t, limits, newCounterMachine)
	var batches []multibatch.Batch
	for _, id := range f.openSessions(0, sessionCount) {
		batches = append(batches, newRequest(id, 1, 1, newEvents(1, 1)), newRequest(id, 2, 1, newEvents(2, 1)))
	}
	f.advanceTime(time.Second)
	f.executeBatches(batches...)

	for prepareCount := 0; f.GetNextDeadline() != 0; prepareCount++ {
		previousCount := f.GetStatistics().SessionCount
		f.now = max(f.now+1, f.GetNextDeadline())
		f.executeBatches()
		if removedCount := previousCount - f.GetStatistics().SessionCount; removedCount > 256 || prepareCount > 100 {
			t.Fatalf("prepare %d reclaimed %d sessions", prepareCount, removedCount)
		}
	}
	statistics, elapsed := f.GetStatistics(), time.Duration(f.now-startTime)
	if statistics.SessionCount != 0 || statistics.ReplyCacheBytes != 0 ||
		elapsed > limits.IdleTimeout*17/16+time.Second {
		t.Fatalf("statistics %+v after %v", statistics, elapsed)
	}
}

func TestNextDeadlineIsTheEarlierOne(t *testing.T) {
	f := newFixture(t, newSmallLimits(), newCounterMachine)
	requireDeadline := func(stateMachineDeadline, expected int64) {
		t.Helper()
		f.stateMachine.(*counterMachine).deadline = stateMachineDeadline
		if deadline := f.GetNextDeadline(); deadline != expected {
			t.Fatalf("deadline %d, expected %d", deadline, expected)
		}
	}
	requireDeadline(0, 0)
	requireDeadline(startTime, startTime)
	f.openSessions(0, 1)
	requireDeadline(0, startTime+int64(time.Minute))
	requireDeadline(startTime, startTime)
	requireDeadline(2*startTime, startTime+int64(time.Minute))
}

func TestKeyedRequestAppliesOnceWithinTheWindow(t *testing.T) {
	f := newFixture(t, newSmallLimits(), newCounterMachine)
	batch := multibatch.NewKeyedBatch("shop", "order-1", newEvents(1, 64))
	reply := f.requireStatus(batch, multibatch.StatusApplied)
	f.requireStatus(multibatch.NewKeyedBatch("shop", "order-1", newEvents(2, 64)), multibatch.StatusConflict)
	f.requireStatus(multibatch.NewKeyedBatch("kiosk", "order-1", newEvents(2, 1)), multibatch.StatusApplied)

	overflow := multibatch.NewKeyedBatch("shop", "order-2", newEvents(3, 64))
	f.advanceTime(10 * time.Minute)
	f.requireStatus(overflow, multibatch.StatusTableFull)
	f.requireDuplicate(batch, reply)

	f.advanceTime(time.Second)
	f.requireDuplicate(overflow, f.requireStatus(overflow, multibatch.StatusApplied))
	if usedBytes := f.GetStatistics().KeyTableBytes; usedBytes != 65*32 {
		t.Fatalf("key table uses %d bytes, expected %d", usedBytes, 65*32)
	}
}

func TestKeyTableWithoutBudgetRefuses(t *testing.T) {
	limits := newSmallLimits()
	limits.KeyTableBytes = 0
	newFixture(t, limits, newCounterMachine).requireStatus(multibatch.NewKeyedBatch("", "key", newEvents(1, 1)),
		multibatch.StatusTableFull)
}

func TestMalformedPackIsSkippedWhole(t *testing.T) {
	f := newFixture(t, newSmallLimits(), newCounterMachine)
	var batches []multibatch.Batch
	for tag := range uint64(6) {
		batches = append(batches, multibatch.Batch{Kind: multibatch.KindQuery, Events: newEvents(tag, 2)})
	}
	packs := buildPacks(batches, 2)
	packs[1][len(packs[1])-3] = 0xff // The kind of its last batch.
	binary.LittleEndian.PutUint64(packs[1], xxh3.Hash(packs[1][8:]))
	if err := multibatch.VerifyPack(packs[1]); err != nil {
		t.Fatal(err)
	}
	for index, reply := range f.executePacks(packs) {
		isSkipped := index/2 == 1
		if isSkipped != (reply.Status == multibatch.StatusMalformed) ||
			!isSkipped && !bytes.Equal(reply.Results[8:16], batches[index].Events[:8]) {
			t.Errorf("reply %d has status %v and results %x", index, reply.Status, reply.Results)
		}
	}
	statistics := f.GetStatistics()
	if statistics.EventCount != 8 || statistics.StatusCounts[multibatch.StatusMalformed] != 2 {
		t.Fatalf("statistics %+v, expected 8 events and 2 malformed batches", statistics)
	}
}
