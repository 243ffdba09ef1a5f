package executor_test

import (
	"bytes"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/platform/workerpool"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

func newInventoryFixture(t testing.TB) *fixture {
	return newFixture(t, session.NewDefaultLimits(), newInventory)
}

// F2: 2,000 batches in one prepare, with scattered rejected events and refused batches.
func TestLargePrepareMatchesExecutionOneBatchAtATime(t *testing.T) {
	const clientCount = 2000
	packed, single := newInventoryFixture(t), newInventoryFixture(t)
	g := newTraffic(20, clientCount, packed, single)
	g.invalidFraction, single.maxBatchCount = 0.03, 1
	for range 4 {
		batches := g.generateBatches(g.random.Perm(clientCount))
		for index := range batches {
			batch := &batches[index]
			// 2,000 batches must fit 1 MiB.
			batch.Events = batch.Events[:min(len(batch.Events), 4*multibatch.EventSize)]
			switch g.random.IntN(100) {
			case 0:
				batch.Session = 1 // No such session.
			case 1:
				batch.Sequence++
			}
		}
		replies := packed.executeBatches(batches...)
		for index, batch := range batches {
			if expected := single.executeBatches(batch)[0]; !areRepliesEqual(replies[index], expected) {
				t.Fatalf("batch %d has reply %+v, expected %+v", index, replies[index], expected)
			}
		}
		if rejectedCount := g.recordReplies(batches, replies); rejectedCount < 100 || rejectedCount > 4000 {
			t.Fatalf("%d rejected events, expected scattered rejections", rejectedCount)
		}
	}
	counts := packed.GetStatistics().StatusCounts
	if counts[multibatch.StatusGap] == 0 || counts[multibatch.StatusUnknownSession] == 0 {
		t.Fatalf("status counts %v, expected refused batches", counts)
	}
}

func TestRepliesDoNotDependOnPackAndPrepareLimits(t *testing.T) {
	reference, split := newInventoryFixture(t), newInventoryFixture(t)
	g := newTraffic(5, 50, reference, split)
	g.inFlightCount = 8
	for range 30 {
		reference.advanceTime(time.Second)
		split.advanceTime(time.Second)
		batches := g.drawBatches(300)
		withRetries := slices.Concat(batches, batches[200:])
		expected := reference.executeBatches(withRetries...)
		g.recordReplies(batches, expected[:len(batches)])

		var replies []multibatch.Reply
		for group := range slices.Chunk(withRetries, 1+g.random.IntN(100)) {
			split.maxBatchCount = 1 + g.random.IntN(20)
			replies = append(replies, split.executeBatches(group...)...)
		}
		if !slices.EqualFunc(replies, expected, areRepliesEqual) {
			t.Fatalf("replies differ at op %d", split.op)
		}
	}
}

func TestLinkedChainNeverCrossesABatch(t *testing.T) {
	f := newInventoryFixture(t)
	g := newTraffic(1, 2, f)
	newHoldBatch := func(client trafficClient, flags reservation.Flags) multibatch.Batch {
		event := reservation.NewHold(reservation.Seats{Quantity: 1}, g.drawID(), client.customerID, 60)
		event.Flags = flags
		return newRequest(client.session, 1, 1, eventview.ViewEventBytes([]reservation.Event{event}))
	}
	replies := f.executeBatches(newHoldBatch(g.clients[0], reservation.FlagLinked), newHoldBatch(g.clients[1], 0))
	for index, expected := range []reservation.Status{reservation.StatusLinkedChainOpen, reservation.StatusOK} {
		if status := eventview.ViewResults(replies[index].Results)[0].Status; status != expected {
			t.Errorf("batch %d has result %v, expected %v", index, status, expected)
		}
	}
}

func TestReplicaRestoredFromConcurrentSnapshotConverges(t *testing.T) {
	primary, restored := newInventoryFixture(t), newInventoryFixture(t)
	g := newTraffic(20, 500, primary)
	g.inFlightCount = 4
	chunks := checkpoint{}
	for range 5 {
		snapshot := primary.store.BeginSnapshot()
		go chunks.addSnapshot(snapshot)
		var prepares []*wire.Prepare
		var expected [][]executor.ResultPack
		for len(prepares) < 10 || primary.store.IsSnapshotActive() {
			primary.advanceTime(time.Millisecond)
			batches := g.drawBatches(100)
			prepare := primary.newPrepare(buildPacks(batches, 20))
			resultPacks := primary.Execute(prepare, true)
			g.recordReplies(batches, primary.decodeReplies(prepare, resultPacks))
			prepares, expected = append(prepares, prepare), append(expected, resultPacks)
		}
		restored.restoreCheckpoint(chunks)
		for index, prepare := range prepares {
			// Like a backup, the restored replica skips the results of most prepares.
			resultPacks := restored.Execute(prepare, index%3 == 0)
			if index%3 == 0 && !slices.EqualFunc(resultPacks, expected[index], areResultPacksEqual) {
				t.Fatalf("results of op %d differ after the restore", prepare.Op)
			}
		}
	}
	restoredChunks := maps.Clone(chunks)
	restoredChunks.addSnapshot(restored.store.BeginSnapshot())
	chunks.addSnapshot(primary.store.BeginSnapshot())
	if !maps.EqualFunc(chunks, restoredChunks, bytes.Equal) {
		t.Fatal("final checkpoints differ")
	}
}

func areResultPacksEqual(a, b executor.ResultPack) bool {
	return a.ID == b.ID && bytes.Equal(a.Bytes, b.Bytes)
}

// Each worker's buffers grow once, in the first prepare that it gets a job of. So this test bounds the median.
func TestParallelExecutionAllocatesNothingPerRequest(t *testing.T) {
	const prepareCount, packCount, workerCount, parallelStageCount = 41, 4, 4, 3
	f := newInventoryFixture(t)
	f.rulesVersion = wire.LatestRulesVersion
	f.UsePool(workerpool.New(workerCount))
	g := newTraffic(20, 500, f)
	var allocationCounts []float64
	for range prepareCount {
		prepare := f.newPrepare(buildPacks(g.drawBatches(1000), 1000/packCount))
		f.ForceParallelStages()
		var before, after runtime.MemStats // AllocsPerRun sets GOMAXPROCS to 1, so no worker would run.
		runtime.ReadMemStats(&before)
		f.Execute(prepare, true)
		runtime.ReadMemStats(&after)
		allocationCounts = append(allocationCounts, float64(after.Mallocs-before.Mallocs))
	}
	if f.GetStatistics().EvaluatedBatchCount == 0 {
		t.Fatal("EvaluatedBatchCount is 0, expected evaluated batches")
	}
	slices.Sort(allocationCounts)
	const maxWorkerStartCount = parallelStageCount * workerCount
	if median := allocationCounts[prepareCount/2]; median > 2+packCount+maxWorkerStartCount {
		t.Errorf("the median is %v allocations per prepare of 1,000 requests; all counts: %v", median, allocationCounts)
	}
}

func TestExecutionAllocatesOnlyResultPacks(t *testing.T) {
	f := newInventoryFixture(t)
	f.UsePool(nil)
	g := newTraffic(20, 500, f)
	const runCount, packCount = 10, 2
	var prepares []*wire.Prepare
	for range 2 * (runCount + 1) {
		prepares = append(prepares, f.newPrepare(buildPacks(g.drawBatches(1000), 1000/packCount)))
	}
	for _, encodesResults := range []bool{true, false} {
		allocationCount := testing.AllocsPerRun(runCount, func() {
			f.Execute(prepares[0], encodesResults)
			prepares = prepares[1:]
		})
		if allocationCount > 2+packCount {
			t.Errorf("%v allocations per prepare of 1,000 requests with encodesResults %v", allocationCount,
				encodesResults)
		}
	}
}

func TestStatisticsListEveryTable(t *testing.T) {
	store := arraystore.New(arraystore.Options{})
	defer store.Close()
	limits := session.NewDefaultLimits()
	statistics := executor.New(store, limits,
		inventory.New((*statestore.Store)(store), inventory.Limits{MaxSeatCount: 1000})).GetStatistics()
	tables := statistics.Tables.CopyEntries()
	for _, expected := range []statestore.TableUsage{
		{Name: "sessions", Limit: uint64(limits.MaxSessionCount)}, {Name: "tickets", Limit: 1000},
	} {
		if !slices.Contains(tables, expected) {
			t.Errorf("tables = %+v, expected an entry %+v", tables, expected)
		}
	}
}
