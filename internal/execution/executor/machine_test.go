package executor_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// echoMachine copies the first byte of a batch to its results unless that is 0, and panics at the byte 255.
type echoMachine struct{}

func (echoMachine) BeginPrepare(packlog.PrepareInfo)   {}
func (echoMachine) GetNextDeadline() (time.Time, bool) { return time.Time{}, false }
func (echoMachine) ReloadState()                       {}

func (echoMachine) ApplyBatch(batch packlog.Batch, results []byte) {
	if batch.Events[0] == 255 {
		panic("invalid event")
	}
	if batch.Events[0] != 0 {
		results[0] = batch.Events[0]
	}
}

// compilingEchoMachine gets only the first byte of a batch.
type compilingEchoMachine struct{ echoMachine }

func (compilingEchoMachine) CompileBatch(commands, events []byte) []byte {
	return append(commands, events[0])
}

func (m compilingEchoMachine) ApplyBatch(batch packlog.Batch, results []byte) {
	clear(results)
	m.echoMachine.ApplyBatch(batch, results)
}

// executeAsBackup executes op 7 without replies, so that all batches share one buffer of results.
func executeAsBackup(t *testing.T, machine packlog.StateMachine, batches ...multibatch.Batch) executor.Changes {
	store := arraystore.New(arraystore.Options{})
	t.Cleanup(store.Close)
	builder := multibatch.NewPackBuilder(wire.MaxPackSize)
	for _, batch := range batches {
		builder.TryAdd(batch)
	}
	header := wire.PrepareHeader{Op: 7, Timestamp: 1, RulesVersion: wire.LatestRulesVersion}
	e := executor.New(store, session.NewDefaultLimits(), machine)
	e.SetChangeRecording(true)
	e.Execute(wire.NewPrepare(header, [][]byte{builder.Finish(multibatch.PackID{}, true)}), false)
	return e.SwapChanges(executor.Changes{})
}

func padBytes(size int, firstBytes ...byte) (padded []byte) {
	for _, firstByte := range firstBytes {
		padded = append(append(padded, firstByte), make([]byte, size-1)...)
	}
	return padded
}

func TestDefaultChangesAreTheAppliedEventsWithZeroedResults(t *testing.T) {
	first := multibatch.NewKeyedBatch("", "first", padBytes(packlog.EventSize, 1))
	query := multibatch.Batch{Kind: multibatch.KindQuery, Events: padBytes(packlog.EventSize, 2)}
	second := multibatch.NewKeyedBatch("", "second", padBytes(packlog.EventSize, 0))
	for _, machine := range []packlog.StateMachine{echoMachine{}, compilingEchoMachine{}} {
		changes := executeAsBackup(t, machine, first, first, query, second)
		if !bytes.Equal(changes.Records, padBytes(packlog.EventSize, 1, 0)) ||
			!bytes.Equal(changes.Results, padBytes(packlog.ResultSize, 1, 0)) {
			t.Errorf("%T has the changes %v, expected those of the two keys", machine, changes)
		}
	}
}

func TestPanicNamesTheOp(t *testing.T) {
	defer func() {
		const expected = "state machine executor_test.echoMachine panicked at op 7: invalid event"
		if actual := fmt.Sprint(recover()); actual != expected {
			t.Errorf("the panic is %q, expected %q", actual, expected)
		}
	}()
	executeAsBackup(t, echoMachine{}, multibatch.NewKeyedBatch("", "key", padBytes(packlog.EventSize, 255)))
}
