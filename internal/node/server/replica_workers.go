package server

import (
	"sync"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/platform/workerpool"
)

// workerPool runs a replica's blocking work. Each worker is an event loop without sockets: posting to
// one wakes its thread directly, where a channel would go through the Go scheduler.
type workerPool struct {
	owner *eventloop.Loop
	loops [replica.WorkerCount]*eventloop.Loop
	group sync.WaitGroup
	// releaseProcessors frees those of the executor's own workers.
	releaseProcessors func()
}

func startWorkers(owner *eventloop.Loop, pinsExecution bool) (*workerPool, error) {
	pool := &workerPool{owner: owner}
	pool.releaseProcessors = sync.OnceFunc(eventloop.ReserveProcessors(workerpool.GetDefault().GetWorkerCount() - 1))
	for worker := range pool.loops {
		loop, err := eventloop.NewLoop(eventloop.LoopOptions{IsPinned: pinsExecution &&
			replica.Worker(worker) == replica.WorkerApply})
		if err != nil {
			pool.stop()
			return nil, err
		}
		pool.loops[worker] = loop
		pool.group.Go(func() {
			if err := loop.Run(); err != nil {
				panic(err) // epoll_wait fails only for an invalid descriptor or buffer.
			}
		})
	}
	return pool, nil
}

// Submit implements replica.Environment.
func (p *workerPool) Submit(done func(), stages ...replica.JobStage) {
	if len(stages) == 0 {
		p.owner.Post(done)
		return
	}
	p.loops[stages[0].Worker].Post(func() {
		stages[0].Run()
		if stages[0].Worker == replica.WorkerApply {
			p.loops[replica.WorkerApply].ExpectWork()
		}
		p.Submit(done, stages[1:]...)
	})
}

// stop returns when no stage is running or will run.
func (p *workerPool) stop() {
	for _, loop := range p.loops {
		if loop != nil {
			loop.Stop()
		}
	}
	p.group.Wait()
	p.releaseProcessors()
}
