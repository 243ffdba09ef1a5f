package bench

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/bench/measure"
	"github.com/palomar-seats/packlog/internal/checker"
	"github.com/palomar-seats/packlog/internal/checker/history"
)

const (
	// maxQueuedChunkCount bounds the history that waits for a stage, to about 1.6 GB.
	maxQueuedChunkCount = 8192
	// checkerNiceness lets the measured processes preempt the checks.
	checkerNiceness = 5
)

// stage consumes chunks on its own goroutine, in arrival order.
type stage struct {
	tasks chan stageTask
}

// stageTask holds a chunk, or a channel to close when every earlier chunk is consumed.
type stageTask struct {
	chunk   *history.Chunk
	reached chan struct{}
}

// pipeline passes each chunk of the history to the metrics, the checks and the history file.
type pipeline struct {
	shape      history.Shape
	aggregator *measure.Aggregator
	// checker is nil for a null server. It may be read only after waitForChecks.
	checker *checker.Checker
	// file is nil unless the history is recorded.
	file *history.FileWriter

	metricsStage, checkStage stage
	// maxClockError is in nanoseconds.
	maxClockError atomic.Int64
	stopped       chan struct{}
	goroutines    sync.WaitGroup
}

// newPipeline with usesIdleTime runs the stages only on CPUs that nothing else wants. That keeps them
// from delaying a replica, and needs CPUs to spare.
func newPipeline(options *Options, shape history.Shape, usesIdleTime bool) (*pipeline, error) {
	p := &pipeline{shape: shape, aggregator: measure.NewAggregator(&options.Workload.Clients, shape.StreamCount), stopped: make(chan struct{})}
	if !options.IsNullServer {
		p.checker = checker.New(shape)
	}
	if options.HistoryPath != "" {
		var err error
		if p.file, err = history.CreateFile(options.HistoryPath, shape); err != nil {
			return nil, err
		}
	}
	metricsPriority, checkerPriority := unix.SchedAttr{}, unix.SchedAttr{Nice: checkerNiceness}
	if usesIdleTime {
		metricsPriority, checkerPriority = unix.SchedAttr{Policy: unix.SCHED_IDLE}, unix.SchedAttr{Policy: unix.SCHED_IDLE}
	}
	p.metricsStage = p.startStage(metricsPriority, func(chunk *history.Chunk) {
		p.maxClockError.Store(max(p.maxClockError.Load(), int64(chunk.ClockError)))
		p.aggregator.AddChunk(chunk)
	})
	p.checkStage = p.startStage(checkerPriority, func(chunk *history.Chunk) {
		if p.file != nil {
			p.file.AddChunk(chunk)
		}
		if p.checker != nil {
			p.checker.AddChunk(chunk)
		}
	})
	return p, nil
}

func (p *pipeline) startStage(priority unix.SchedAttr, consume func(*history.Chunk)) stage {
	s := stage{tasks: make(chan stageTask, maxQueuedChunkCount)}
	p.goroutines.Go(func() {
		if priority != (unix.SchedAttr{}) {
			runtime.LockOSThread() // The thread ends with the goroutine, and its priority with it.
			_ = unix.SchedSetAttr(0, &priority, 0)
		}
		for {
			select {
			case <-p.stopped:
				return
			case task := <-s.tasks:
				if task.chunk != nil {
					consume(task.chunk)
				} else {
					close(task.reached)
				}
			}
		}
	})
	return s
}

func (p *pipeline) enqueueTask(s stage, task stageTask) {
	select {
	case s.tasks <- task:
	case <-p.stopped:
	}
}

// addChunk is safe for concurrent use. It blocks while a stage is maxQueuedChunkCount chunks behind.
func (p *pipeline) addChunk(chunk *history.Chunk) {
	p.enqueueTask(p.metricsStage, stageTask{chunk: chunk})
	p.enqueueTask(p.checkStage, stageTask{chunk: chunk})
}

func (p *pipeline) waitForStage(ctx context.Context, s stage) error {
	reached := make(chan struct{})
	p.enqueueTask(s, stageTask{reached: reached})
	select {
	case <-reached:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// waitForMetrics returns when the aggregator has every chunk that was added so far.
func (p *pipeline) waitForMetrics(ctx context.Context) error {
	return p.waitForStage(ctx, p.metricsStage)
}

// waitForChecks returns when the checker has every chunk that was added so far.
func (p *pipeline) waitForChecks(ctx context.Context) error { return p.waitForStage(ctx, p.checkStage) }

// close stops the stages, without consuming queued chunks, and closes the history file.
func (p *pipeline) close() error {
	close(p.stopped)
	p.goroutines.Wait()
	if p.file == nil {
		return nil
	}
	return p.file.Close()
}
