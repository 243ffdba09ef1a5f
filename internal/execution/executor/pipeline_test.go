package executor_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/statestore"
)

// executePipelined runs the stages on three goroutines, like a replica with a backlog.
func (f *fixture) executePipelined(prepares []*wire.Prepare, hasReplies bool) (resultPacks [][]executor.ResultPack) {
	admitted, applied := make(chan *executor.Task, len(prepares)), make(chan *executor.Task, len(prepares))
	go func() {
		defer close(admitted)
		for _, prepare := range prepares {
			task := new(executor.Task)
			f.Decode(task, prepare, hasReplies)
			f.AdmitBatches(task)
			admitted <- task
		}
	}()
	go func() {
		defer close(applied)
		for task := range admitted {
			f.ApplyRequests(task)
			f.GetNextDeadline()
			f.CollectApplyStatistics(new(executor.Statistics))
			applied <- task
		}
	}()
	for task := range applied {
		f.FinishReplies(task)
		f.CollectReplyStatistics(new(executor.Statistics))
		resultPacks = append(resultPacks, f.EncodeResults(task, nil))
	}
	return resultPacks
}

// The state is on the Go heap, because the race detector ignores mapped memory. Each snapshot is read
// only after its round, so all writers use the undo log throughout.
func TestPipelinedStagesMatchSerialExecution(t *testing.T) {
	const clientCount = 100
	newHeapFixture := func() *fixture {
		limits := session.Limits{
			MaxSessionCount: 2 * clientCount, IdleTimeout: 20 * time.Second, ReplyCacheBytes: 1 << 20,
			KeyWindow: 5 * time.Second, KeyTableBytes: 1 << 16,
		}
		return newFixtureWithStore(t, arraystore.Options{UseHeap: true, ChunkSize: 4096}, limits,
			func(store *arraystore.Store) packlog.StateMachine {
				return inventory.New((*statestore.Store)(store),
					inventory.Limits{MaxSeatCount: 8 * seatsPerSection, MaxSectionCount: 8})
			})
	}
	serial, pipelined := newHeapFixture(), newHeapFixture()
	g := newTraffic(4, clientCount, serial, pipelined)
	g.inFlightCount = 8
	serialChunks, pipelinedChunks := checkpoint{}, checkpoint{}
	for round := range 8 {
		serialChunks.addSnapshot(serial.store.BeginSnapshot())
		snapshot := pipelined.store.BeginSnapshot()
		var prepares []*wire.Prepare
		var expected [][]executor.ResultPack
		var retries []multibatch.Batch
		for range 16 {
			serial.advanceTime(time.Second)
			batches := g.drawBatches(100)
			keyed := multibatch.Batch{Kind: multibatch.KindKeyedRequest, Session: 1 + serial.op/2, Sequence: 1,
				Events: batches[0].Events}
			prepare := serial.newPrepare(buildPacks(slices.Concat(batches, retries,
				[]multibatch.Batch{keyed, newOpenBatch(0, clientCount+int(serial.op))}), 20))
			resultPacks := serial.Execute(prepare, true)
			g.recordReplies(batches, serial.decodeReplies(prepare, resultPacks)[:len(batches)])
			prepares, expected, retries = append(prepares, prepare), append(expected, resultPacks), batches[50:]
		}
		hasReplies := round%2 == 0
		for index, resultPacks := range pipelined.executePipelined(prepares, hasReplies) {
			if hasReplies && !slices.EqualFunc(resultPacks, expected[index], areResultPacksEqual) {
				t.Fatalf("the results of op %d differ", prepares[index].Op)
			}
		}
		pipelinedChunks.addSnapshot(snapshot)
		if !maps.EqualFunc(pipelinedChunks, serialChunks, bytes.Equal) {
			t.Fatalf("the checkpoints before round %d differ", round)
		}
	}
	actual, expected := pipelined.GetStatistics(), serial.GetStatistics()
	if actual != expected || expected.StatusCounts[multibatch.StatusDuplicate] == 0 {
		t.Fatalf("the statistics are %+v, expected %+v with duplicates", actual, expected)
	}
}
