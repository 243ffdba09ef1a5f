package executor_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

const (
	benchmarkSectionCount = 10_000 // 10 million seats.
	requestsPerPrepare    = 500
	preparesPerRound      = 48
)

var usesRandomIDs = flag.Bool("random-ids", false, "benchmark with the random reservation IDs of version 0.4")

// stageTimer executes on-sale traffic and times each stage, AdmitBatches as part of Decode. One benchmark iteration
// is a round: it generates prepares, executes them back to back, and checks the replies.
type stageTimer struct {
	fixture *fixture
	traffic *traffic
	// With several, each stage finds its input outside the CPU cache, as on another core.
	tasks                                  []executor.Task
	decodeTimes, applyTimes, encodeTimes   []time.Duration
	eventCount, packBytes, resultPackBytes int
}

func newStageTimer(f *fixture, sessionCount int, inFlightCount uint64, taskCount int) *stageTimer {
	f.rulesVersion = wire.LatestRulesVersion
	s := &stageTimer{fixture: f, traffic: newTraffic(benchmarkSectionCount, sessionCount, f),
		tasks: make([]executor.Task, taskCount)}
	s.traffic.inFlightCount = inFlightCount
	if !*usesRandomIDs {
		s.traffic.getTime = func() time.Time { return time.Unix(0, f.now) }
	}
	for range max(500_000, 6*sessionCount) / (requestsPerPrepare * preparesPerRound) {
		s.executeRound(nil)
	}
	return &stageTimer{fixture: f, traffic: s.traffic, tasks: s.tasks}
}

// executeRound calls beforeExecution, unless it is nil, when the prepares are ready.
func (s *stageTimer) executeRound(beforeExecution func()) {
	var batches [preparesPerRound][]multibatch.Batch
	var prepares [preparesPerRound]*wire.Prepare
	var resultPacks [preparesPerRound][]executor.ResultPack
	for index := range prepares {
		s.fixture.advanceTime(time.Millisecond)
		batches[index] = s.traffic.drawBatches(requestsPerPrepare)
		prepares[index] = s.fixture.newPrepare(buildPacks(batches[index], 100))
	}
	if beforeExecution != nil {
		beforeExecution()
	}
	for index := 0; index < len(prepares); index += len(s.tasks) {
		s.timeStages(prepares[index:], resultPacks[index:])
	}
	for index, prepare := range prepares {
		s.checkReplies(batches[index], s.fixture.decodeReplies(prepare, resultPacks[index]))
	}
}

func (s *stageTimer) checkReplies(batches []multibatch.Batch, replies []multibatch.Reply) {
	for index, reply := range replies {
		batch := &batches[index]
		if reply.Status != multibatch.StatusApplied || reply.Checksum != multibatch.ComputeReplyChecksum(batch.Session,
			batch.Sequence, batch.Events, reply.Results) {
			s.fixture.t.Fatalf("reply %d has status %v or a wrong checksum", index, reply.Status)
		}
		s.eventCount += batch.GetEventCount()
	}
	s.traffic.recordReplies(batches, replies)
}

// timeStages executes one prepare per task, one stage after another.
func (s *stageTimer) timeStages(prepares []*wire.Prepare, resultPacks [][]executor.ResultPack) {
	timeStage := func(times *[]time.Duration, runStage func(index int, task *executor.Task)) {
		for index := range s.tasks {
			started := time.Now()
			runStage(index, &s.tasks[index])
			*times = append(*times, time.Since(started))
		}
	}
	timeStage(&s.decodeTimes, func(index int, task *executor.Task) {
		s.fixture.Decode(task, prepares[index], true)
		s.fixture.AdmitBatches(task)
	})
	timeStage(&s.applyTimes, func(_ int, task *executor.Task) { s.fixture.Apply(task) })
	timeStage(&s.encodeTimes, func(index int, task *executor.Task) {
		resultPacks[index] = s.fixture.EncodeResults(task, nil)
	})
	for index := range s.tasks {
		s.packBytes += len(prepares[index].Bytes)
		for _, resultPack := range resultPacks[index] {
			s.resultPackBytes += len(resultPack.Bytes)
		}
	}
}

// reportMetrics reports each stage's median prepare, which preemption does not affect, per event.
func (s *stageTimer) reportMetrics(b *testing.B) {
	eventsPerPrepare := float64(s.eventCount) / float64(len(s.applyTimes))
	for name, times := range map[string][]time.Duration{"decode": s.decodeTimes, "apply": s.applyTimes,
		"encode": s.encodeTimes} {
		slices.Sort(times)
		b.ReportMetric(float64(times[len(times)/2])/eventsPerPrepare, name+"-ns/event")
	}
	b.ReportMetric(float64(s.applyTimes[len(s.applyTimes)*99/100])/eventsPerPrepare, "apply-p99-ns/event")
	b.ReportMetric(float64(s.packBytes)/float64(s.eventCount), "pack-B/event")
	b.ReportMetric(float64(s.resultPackBytes)/float64(s.eventCount), "result-B/event")
	b.ReportMetric(0, "ns/op")
}

func BenchmarkOnSale(b *testing.B) { benchmarkSessionCounts(b, newInventory) }

// BenchmarkSessionsOnly measures everything but the inventory.
func BenchmarkSessionsOnly(b *testing.B) { benchmarkSessionCounts(b, newCounterMachine) }

func benchmarkSessionCounts(b *testing.B, newStateMachine func(*arraystore.Store) packlog.StateMachine) {
	for _, shape := range []struct{ sessionCount, inFlightCount, taskCount int }{
		{256, 64, 1}, {256, 64, 16}, {60_000, 1, 1}, {60_000, 1, 16}, {250_000, 1, 1},
	} {
		b.Run(fmt.Sprintf("sessions=%d,tasks=%d", shape.sessionCount, shape.taskCount), func(b *testing.B) {
			s := newStageTimer(newFixture(b, session.NewDefaultLimits(), newStateMachine), shape.sessionCount,
				uint64(shape.inFlightCount), shape.taskCount)
			for b.Loop() {
				s.executeRound(nil)
			}
			s.reportMetrics(b)
		})
	}
}

// BenchmarkOnSaleDuringSnapshot measures the worst case: the first round after each
// BeginSnapshot, with a reader that has not released any chunk.
func BenchmarkOnSaleDuringSnapshot(b *testing.B) {
	s := newStageTimer(newInventoryFixture(b), 60_000, 1, 1)
	var longestBegin time.Duration
	var chunkCount int
	for b.Loop() {
		started := time.Now()
		snapshot := s.fixture.store.BeginSnapshot()
		longestBegin, chunkCount = max(longestBegin, time.Since(started)), snapshot.GetChunkCount()
		s.executeRound(nil)
		snapshot.Finish(false)
	}
	s.reportMetrics(b)
	b.ReportMetric(float64(longestBegin.Microseconds()), "begin-max-µs")
	b.ReportMetric(float64(chunkCount), "chunks")
}

// BenchmarkOnSaleDuringCheckpoint executes traffic while a reader takes each snapshot at 256 MiB/s.
func BenchmarkOnSaleDuringCheckpoint(b *testing.B) {
	s := newStageTimer(newInventoryFixture(b), 60_000, 1, 1)
	store := s.fixture.store
	readSnapshot := func(snapshot *arraystore.Snapshot) {
		due := time.Now()
		snapshot.Finish(nil == snapshot.ForEachDirtyChunk(func(_ uint64, data []byte) error {
			due = due.Add(time.Duration(len(data)) * time.Second / (256 << 20))
			time.Sleep(time.Until(due))
			return nil
		}))
	}
	for b.Loop() {
		s.executeRound(func() { go readSnapshot(store.BeginSnapshot()) })
		for store.IsSnapshotActive() {
			s.executeRound(nil)
		}
	}
	s.reportMetrics(b)
	b.ReportMetric(float64(store.GetStatistics().UndoLogPeakBytes)/(1<<20), "undo-MiB")
}
