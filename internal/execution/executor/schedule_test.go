package executor_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/platform/workerpool"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// scheduleComparison runs one log serially and with other schedules. The states are on the Go heap, because the race
// detector ignores mapped memory.
type scheduleComparison struct {
	serial *fixture
	others []*fixture
}

func newScheduleComparison(t *testing.T, seed uint64, limits inventory.Limits) *scheduleComparison {
	newTicketingFixture := func(pool *workerpool.Pool) *fixture {
		sessionLimits := session.Limits{
			MaxSessionCount: 32, IdleTimeout: time.Hour, ReplyCacheBytes: 1 << 20, KeyWindow: 5 * time.Second,
			KeyTableBytes: 1 << 16,
		}
		f := newFixtureWithStore(t, arraystore.Options{
			UseHeap: true, ChunkSize: 4096, CopyBufferLimit: 1 << 16, UndoLogLimit: 1 << 16,
		}, sessionLimits, func(store *arraystore.Store) packlog.StateMachine {
			return inventory.New((*statestore.Store)(store), limits)
		})
		f.rulesVersion = wire.LatestRulesVersion
		f.AddResultsDigestFromRules3(f.store)
		f.UsePool(pool)
		f.SetChangeRecording(true)
		return f
	}
	c := &scheduleComparison{serial: newTicketingFixture(nil)}
	for _, workerCount := range []int{1, 2, 8} {
		f := newTicketingFixture(workerpool.New(workerCount))
		f.RandomizeSchedule(seed<<16 | uint64(workerCount)<<12)
		c.others = append(c.others, f)
	}
	return c
}

// executeBatches requires equal results, changes, statistics and modified chunks.
func (c *scheduleComparison) executeBatches(batches []multibatch.Batch, packSize int) []multibatch.Reply {
	t, packs := c.serial.t, buildPacks(batches, packSize)
	prepare := c.serial.newPrepare(packs)
	expectedPacks, expectedChanges := c.serial.Execute(prepare, true), c.serial.SwapChanges(executor.Changes{})
	expectedChunks := checkpoint{}
	expectedChunks.addSnapshot(c.serial.store.BeginSnapshot())
	expectedReplies := c.serial.decodeReplies(prepare, expectedPacks)
	for _, f := range c.others {
		for index, reply := range f.decodeReplies(prepare, f.Execute(prepare, true)) {
			if expected := expectedReplies[index]; !areRepliesEqual(reply, expected) {
				t.Fatalf("op %d, batch %d with the events %+v:\nthe results are %+v,\nexpected %+v", prepare.Op, index,
					eventview.ViewEvents(batches[index].Events), eventview.ViewResults(reply.Results),
					eventview.ViewResults(expected.Results))
			}
		}
		chunks, statistics := checkpoint{}, f.GetStatistics()
		chunks.addSnapshot(f.store.BeginSnapshot())
		statistics.EvaluatedBatchCount = 0
		switch {
		case !bytes.Equal(f.SwapChanges(executor.Changes{}).Records, expectedChanges.Records):
			t.Fatalf("the changes of op %d differ", prepare.Op)
		case !maps.EqualFunc(chunks, expectedChunks, bytes.Equal):
			t.Fatalf("the states after op %d differ", prepare.Op)
		case statistics != c.serial.GetStatistics():
			t.Fatalf("the statistics after op %d are %+v, expected %+v", prepare.Op, statistics,
				c.serial.GetStatistics())
		}
	}
	return expectedReplies
}

func (c *scheduleComparison) executeSetup(events []reservation.Event, isStrict bool) {
	for group := range slices.Chunk(events, multibatch.MaxEventCount) {
		reply := c.executeBatches([]multibatch.Batch{newQuery(group...)}, 1)[0]
		for index, result := range eventview.ViewResults(reply.Results) {
			if isStrict && !result.Status.IsSuccess() {
				c.serial.t.Fatalf("the setup's event %+v has status %v", group[index], result.Status)
			}
		}
	}
}

func (c *scheduleComparison) getEvaluatedCount() (count uint64) {
	for _, f := range c.others {
		count += f.GetStatistics().EvaluatedBatchCount
	}
	return count
}

func TestConcurrentSchedulesMatchSerialExecutionOfAContendedSale(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			limits := inventory.Limits{MaxSeatCount: 4096, MaxSectionCount: 128, ExpiredRetentionSeconds: 4}
			if seed%2 == 1 {
				limits.SweepBudget = 1 // Expired holds remain.
			}
			if seed%4 == 3 {
				limits.MaxEndedHoldCount = 64 // The table fills.
			}
			c, random := newScheduleComparison(t, seed, limits), newRandom(seed)
			c.executeSetup(listSaleSetup(), true)
			sale := &contendedSale{random: random, sequences: map[uint64]uint64{}, hasAccessRules: seed%4 == 2}
			for index := range 16 {
				id, _ := multibatch.ParseOpenSessionResult(
					c.executeBatches([]multibatch.Batch{newOpenBatch(0, index)}, 1)[0].Results)
				sale.sessions = append(sale.sessions, id)
			}
			for range 80 {
				var batches []multibatch.Batch
				for range 1 + random.IntN(200) {
					batches = sale.appendRequest(batches)
				}
				c.serial.advanceTime(time.Duration(random.IntN(600)) * time.Millisecond)
				sale.observeReplies(batches, c.executeBatches(batches, 1+random.IntN(30)))
			}
			if count := c.getEvaluatedCount(); count < 1000 {
				t.Fatalf("%d batches were evaluated, expected at least 1000", count)
			}
		})
	}
}

// The generator of the reference model has every operation.
func TestConcurrentSchedulesMatchSerialExecutionOfAllOperations(t *testing.T) {
	evaluatedCount := uint64(0)
	for seed := range uint64(8) {
		random := newRandom(seed)
		options := referencemodel.NewRandomGeneratorOptions(random)
		options.HasShowSearches, options.HasOrderTransfers, options.HasSeatChanges = true, true, seed%2 == 0
		options.MaxEventCount = 1 + int(seed%3)
		generator := referencemodel.NewGenerator(random, options)
		c := newScheduleComparison(t, seed, inventory.Limits{
			MaxSeatCount: 4096, MaxSectionCount: 128, ExpiredRetentionSeconds: 2, SweepBudget: 1 + random.IntN(8),
		})
		c.executeSetup(generator.GenerateSetup(), false)
		for range 100 {
			batches := make([]multibatch.Batch, 1+random.IntN(30))
			for index := range batches {
				batches[index] = newQuery(generator.GenerateRequest()...)
			}
			c.serial.advanceTime(time.Duration(random.IntN(400)) * time.Millisecond)
			for index, reply := range c.executeBatches(batches, 1+random.IntN(8)) {
				generator.ObserveResults(eventview.ViewEvents(batches[index].Events),
					eventview.ViewResults(reply.Results))
			}
		}
		evaluatedCount += c.getEvaluatedCount()
	}
	if evaluatedCount < 100 {
		t.Fatalf("%d batches were evaluated, expected at least 100", evaluatedCount)
	}
}
