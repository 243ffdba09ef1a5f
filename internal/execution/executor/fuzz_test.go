package executor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// fuzzInput decodes bytes into batches. Most values come from small domains, so that the batches
// refer to each other. An exhausted input yields zeros.
type fuzzInput struct {
	data       []byte
	operations []reservation.Operation
	lastEvent  reservation.Event
	lastBatch  multibatch.Batch
}

func (i *fuzzInput) takeByte() (value uint8) {
	if len(i.data) > 0 {
		value, i.data = i.data[0], i.data[1:]
	}
	return value
}

// takeNumber returns a number below limit or, rarely, one near a power of two.
func (i *fuzzInput) takeNumber(limit uint32) uint32 {
	if value := i.takeByte(); value < 252 {
		return uint32(value) % limit
	}
	value := i.takeByte()
	return uint32(1)<<(value%64) + uint32(value/64) - 2
}

func (i *fuzzInput) takeEvent() reservation.Event {
	event := reservation.Event{
		Operation: i.operations[int(i.takeByte())%len(i.operations)], Quantity: uint16(i.takeNumber(4) + 1),
		Section: i.takeNumber(3), Seat: i.takeNumber(12), TimeoutSeconds: i.takeNumber(4), Value: i.takeNumber(200),
	}
	owners, options := i.takeByte(), i.takeByte()
	event.ReservationID[0], event.CustomerID[0], event.TargetReservationID[0] = owners%8+1, owners%2, owners/8%8
	event.Show, event.UserData[0] = uint32(options%2), owners/64
	event.Flags = reservation.Flags(options>>2) & reservation.Flags(options>>5)
	if !event.Operation.IsPrivileged() || event.Operation == reservation.OperationSetSaleState {
		event.Value %= 4
	}
	if last := &i.lastEvent; options&2 != 0 {
		event.Show, event.Section, event.Seat, event.Quantity, event.ReservationID = last.Show, last.Section, last.Seat,
			last.Quantity, last.ReservationID
	}
	i.lastEvent = event
	return event
}

func (i *fuzzInput) takeBatch(sessions []uint64) multibatch.Batch {
	kind, sessionIndex, sequence := i.takeByte(), int(i.takeByte())%len(sessions), uint64(i.takeNumber(8))+1
	switch kind % 16 {
	case 0:
		return newOpenBatch(sessions[sessionIndex]*(sequence%2), int(sequence))
	case 1:
		return multibatch.Batch{Kind: multibatch.KindCloseSession, Session: sessions[sessionIndex]}
	case 2:
		return i.lastBatch
	}
	events := make([]reservation.Event, min(i.takeNumber(10), multibatch.MaxEventCount-1)+1)
	for index := range events {
		events[index] = i.takeEvent()
	}
	batch := newRequest(sessions[sessionIndex], sequence,
		sequence-uint64(kind/16)%min(sequence, multibatch.MaxInFlight), eventview.ViewEventBytes(events))
	if kind%16 >= 8 {
		batch.Kind = multibatch.KindQuery
	} else if kind%16 >= 6 {
		batch.Kind = multibatch.KindKeyedRequest
	}
	batch.Privileged = true
	i.lastBatch = batch
	return batch
}

func newTinyFixture(t *testing.T) *fixture {
	limits := session.Limits{MaxSessionCount: 3, IdleTimeout: time.Minute, ReplyCacheBytes: 3000,
		KeyWindow: 5 * time.Second, KeyTableBytes: 1000}
	return newFixtureWithStore(t, arraystore.Options{ChunkSize: 256, UseHeap: true}, limits,
		func(store *arraystore.Store) packlog.StateMachine {
			machine := inventory.New((*statestore.Store)(store), inventory.Limits{
				MaxSeatCount: 200, MaxSectionCount: 5, MaxTicketCount: 20, MaxExpiredTicketCount: 4,
				ExpiredRetentionSeconds: 3, SweepBudget: 1,
			})
			machine.SetChangeRecording(true)
			return machine
		})
}

// FuzzExecuteLog executes arbitrary logs with limits that fill every table. A panic here would stop
// every replica again at each restart. A replica that loads a checkpoint must give equal replies.
func FuzzExecuteLog(f *testing.F) {
	var operations []reservation.Operation
	for operation := range reservation.Operation(255) {
		if operation.IsValid() {
			operations = append(operations, operation)
		}
		if operation.IsValid() && !operation.IsReadOnly() && !operation.IsPrivileged() {
			operations = append(operations, operation, operation, reservation.OperationHold)
		}
	}
	setup := multibatch.Batch{Kind: multibatch.KindQuery, Privileged: true,
		Events: eventview.ViewEventBytes([]reservation.Event{
			{Operation: reservation.OperationCreateShow},
			{Operation: reservation.OperationCreateShow, Show: 1, Value: 5},
			{Operation: reservation.OperationCreateSection, Value: 64, Quantity: 5},
			{Operation: reservation.OperationCreatePool, Section: 1, Value: 12},
			{Operation: reservation.OperationCreateSection, Show: 1, Value: 10},
			{Operation: reservation.OperationCreatePool, Show: 1, Section: 1, Value: 6},
		})}
	for seed := range uint64(20) {
		random, data := newRandom(seed), make([]byte, 4000)
		for index := range data {
			data[index] = uint8(random.Uint32())
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		original, restarted, chunks := newTinyFixture(t), newTinyFixture(t), checkpoint{}
		var sessions []uint64
		for _, replica := range []*fixture{original, restarted} {
			sessions = replica.openSessions(1, 2)
			replica.executeBatches(setup)
		}
		input := &fuzzInput{data: data, operations: operations, lastBatch: setup}
		for len(input.data) > 0 {
			step := input.takeByte()
			batches := make([]multibatch.Batch, step%4)
			for index := range batches {
				batches[index] = input.takeBatch(sessions)
			}
			duration := time.Duration(input.takeNumber(8)%1000) * 300 * time.Millisecond
			original.advanceTime(duration)
			restarted.advanceTime(duration)
			replies := original.executeBatches(batches...)
			if !slices.EqualFunc(replies, restarted.executeBatches(batches...), areRepliesEqual) {
				t.Fatalf("replies to op %d differ after a restart", original.op)
			}
			for index, batch := range batches {
				id, err := multibatch.ParseOpenSessionResult(replies[index].Results)
				if err == nil && batch.Kind == multibatch.KindOpenSession {
					sessions[index%len(sessions)] = id
				}
			}
			if step >= 240 {
				chunks.addSnapshot(restarted.store.BeginSnapshot())
				restarted.restoreCheckpoint(chunks)
			}
		}
	})
}
