package bench

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/platform/heap"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const (
	// maxQueuedChunkCount bounds the history that waits for a stage, to about 1.6 GB.
	maxQueuedChunkCount = 8192
	// checkerNiceness lets the measured processes preempt the checks.
	checkerNiceness = 5
	// ballastBytes holds about 3 s of history. The runtime would keep resizing a smaller heap.
	ballastBytes = 128 << 20
)

// stage runs tasks on its own goroutine, in arrival order.
type stage chan func()

// consumerChunk is a consumer's chunk that arrived after earlierChunkCount calls of addChunk.
type consumerChunk struct {
	chunk             *history.Chunk
	earlierChunkCount int64
}

// pipeline passes each chunk of the history to the metrics, the checks and the history file.
type pipeline struct {
	shape      history.Shape
	aggregator *measure.Aggregator
	// checker is nil for a null server. Only checkStage uses it.
	checker *checker.Checker
	// countsExecutions says that the checker supplies late_execution_fraction.
	countsExecutions bool
	// lookups is nil without Shape.HasHTTPClients. Only checkStage uses it.
	lookups *lookupCounter
	// file is nil unless the history is recorded.
	file *history.FileWriter

	metricsStage, checkStage stage
	// addedChunkCount counts the calls of addChunk, and checkedChunkCount those that checkStage has completed.
	addedChunkCount   atomic.Int64
	checkedChunkCount int64
	consumerMutex     sync.Mutex
	consumerChunks    fifo.Queue[consumerChunk]
	// maxClockError is in nanoseconds.
	maxClockError atomic.Int64
	stopped       chan struct{}
	goroutines    sync.WaitGroup
	// ballast only raises the heap's goal.
	ballast []byte
}

// newPipeline with usesIdleTime runs the stages only on CPUs that nothing else wants. That keeps them
// from delaying a replica, and needs CPUs to spare.
func newPipeline(options *Options, shape history.Shape, usesIdleTime bool) (*pipeline, error) {
	p := &pipeline{shape: shape, aggregator: measure.NewAggregator(&options.Workload.Clients, shape.StreamCount),
		stopped: make(chan struct{})}
	if !options.IsNullServer {
		p.checker = checker.New(shape)
		p.checker.ExpectConsumers(options.getConsumerCount(), p.aggregator.AddFeedLags)
		if p.countsExecutions = options.Workload.Clients.CallTimeoutMs != 0 && shape.IsExclusive; p.countsExecutions {
			p.checker.CountExecutions(p.aggregator.AddExecutions)
		}
		if options.hasReaders() {
			p.checker.ExpectCachedReads()
		}
	}
	if shape.HasHTTPClients {
		p.lookups = newLookupCounter(&options.Workload.Clients)
	}
	if options.HistoryPath != "" {
		var err error
		if p.file, err = history.CreateFile(options.HistoryPath, shape); err != nil {
			return nil, err
		}
	}
	metricsPriority, checkerPriority := unix.SchedAttr{}, unix.SchedAttr{Nice: checkerNiceness}
	if usesIdleTime {
		metricsPriority, checkerPriority = unix.SchedAttr{Policy: unix.SCHED_IDLE},
			unix.SchedAttr{Policy: unix.SCHED_IDLE}
	}
	p.metricsStage, p.checkStage = p.startStage(metricsPriority), p.startStage(checkerPriority)
	return p, nil
}

func (p *pipeline) startStage(priority unix.SchedAttr) stage {
	s := make(stage, maxQueuedChunkCount)
	p.goroutines.Go(func() {
		if priority != (unix.SchedAttr{}) {
			runtime.LockOSThread() // The thread ends with the goroutine, and its priority with it.
			_ = unix.SchedSetAttr(0, &priority, 0)
		}
		for {
			select {
			case <-p.stopped:
				return
			case task := <-s:
				task()
			}
		}
	})
	return s
}

func (p *pipeline) enqueueTask(s stage, task func()) {
	select {
	case s <- task:
	case <-p.stopped:
	}
}

// addChunk is safe for concurrent use. It blocks while a stage is maxQueuedChunkCount chunks behind.
func (p *pipeline) addChunk(chunk *history.Chunk) {
	p.enqueueTask(p.metricsStage, func() {
		p.maxClockError.Store(max(p.maxClockError.Load(), int64(chunk.ClockError)))
		p.aggregator.AddChunk(chunk)
	})
	p.addedChunkCount.Add(1)
	p.enqueueTask(p.checkStage, func() {
		if p.file != nil {
			p.file.AddChunk(chunk)
		}
		if p.lookups != nil {
			p.lookups.addChunk(chunk)
		}
		if p.checker != nil {
			p.checker.AddChunk(chunk)
			p.checkedChunkCount++
			p.checkConsumerChunks()
		}
	})
}

// addConsumerChunk is addChunk for the changes that a consumer has received. It never blocks, because a blocked
// consumer loses its offset. addChunk limits the unchecked requests, and so their changes.
func (p *pipeline) addConsumerChunk(chunk *history.Chunk) {
	p.consumerMutex.Lock()
	defer p.consumerMutex.Unlock()
	p.consumerChunks.Push(consumerChunk{chunk, p.addedChunkCount.Load()})
}

// checkConsumerChunks runs on checkStage. It checks the consumer chunks that arrived before the next unchecked
// chunk of addChunk.
func (p *pipeline) checkConsumerChunks() {
	for chunk := p.popDueConsumerChunk(); chunk != nil; chunk = p.popDueConsumerChunk() {
		p.checker.AddConsumerChunk(chunk)
	}
}

func (p *pipeline) popDueConsumerChunk() *history.Chunk {
	p.consumerMutex.Lock()
	defer p.consumerMutex.Unlock()
	if chunks := p.consumerChunks.GetItems(); len(chunks) == 0 || chunks[0].earlierChunkCount > p.checkedChunkCount {
		return nil
	}
	return p.consumerChunks.Pop().chunk
}

// runTask runs task after those that are queued, and waits for it.
func (p *pipeline) runTask(ctx context.Context, s stage, task func()) error {
	done := make(chan struct{})
	p.enqueueTask(s, func() {
		defer close(done)
		task()
	})
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// waitForMetrics returns when the aggregator has every chunk that was added so far.
func (p *pipeline) waitForMetrics(ctx context.Context) error {
	return p.runTask(ctx, p.metricsStage, func() {})
}

// inspectChecker calls inspect, unless there is no checker, once that has every chunk that was added so far.
func (p *pipeline) inspectChecker(ctx context.Context, inspect func(*checker.Checker)) error {
	return p.runTask(ctx, p.checkStage, func() {
		if p.checker != nil {
			p.checkConsumerChunks()
			inspect(p.checker)
		}
	})
}

// prefaultMemory keeps the page faults of the stages out of the measurement. A virtual CPU that waits for its host to
// supply a page handles no interrupt, and may be the one that completes the replicas' writes.
func (p *pipeline) prefaultMemory(ctx context.Context) error {
	p.ballast = make([]byte, ballastBytes)
	heap.Prefault(heap.MeasureHeadroom())
	return p.inspectChecker(ctx, (*checker.Checker).PrefaultModel)
}

// waitForChecks returns when the checker has every chunk that was added so far.
func (p *pipeline) waitForChecks(ctx context.Context) error {
	return p.inspectChecker(ctx, func(*checker.Checker) {})
}

// close stops the stages, without consuming queued chunks, and closes the history file.
func (p *pipeline) close() error {
	close(p.stopped)
	p.goroutines.Wait()
	if p.file == nil {
		return nil
	}
	return p.file.Close()
}
