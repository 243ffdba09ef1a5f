package replay

import (
	"sync"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// pipelineDepth is the number of prepares between the first and the last stage.
const pipelineDepth = 32

// Pipeline is State.Apply with one goroutine per stage of the executor. Its caller decodes.
// See journal/3102-restore-rate.md.
type Pipeline struct {
	state *State
	// head is the last submitted prepare.
	head                    wire.PrepareHeader
	free, decoded, admitted chan *pipelineTask
	pendingTasks            sync.WaitGroup
	failure                 atomic.Pointer[error]
}

type pipelineTask struct {
	executor.Task
	header wire.PrepareHeader
}

// StartPipeline returns a Pipeline that the caller must Close. The caller may use s only after Pipeline.WaitUntilIdle,
// and after an error of that only s.Head.
func (s *State) StartPipeline() *Pipeline {
	newQueue := func() chan *pipelineTask { return make(chan *pipelineTask, pipelineDepth) }
	p := &Pipeline{state: s, head: s.Head, free: newQueue(), decoded: newQueue(), admitted: newQueue()}
	p.failure.Store(new(error))
	for range pipelineDepth {
		p.free <- &pipelineTask{Task: executor.Task{HasBacklog: true}}
	}
	go func() {
		defer close(p.admitted)
		for task := range p.decoded {
			s.Executor.AdmitBatches(&task.Task)
			p.admitted <- task
		}
	}()
	applied := newQueue()
	go func() {
		defer close(applied)
		for task := range p.admitted {
			if *p.failure.Load() == nil {
				s.Executor.ApplyRequests(&task.Task)
			}
			applied <- task
		}
	}()
	go func() {
		for task := range applied {
			if *p.failure.Load() == nil {
				err := s.executeAndCheck(&task.header, func() { s.Executor.FinishReplies(&task.Task) })
				if err != nil {
					p.failure.Store(&err)
				}
			}
			p.free <- task
			p.pendingTasks.Done()
		}
	}()
	return p
}

// SubmitPrepare does not retain prepare. Its error may be that of an earlier one.
func (p *Pipeline) SubmitPrepare(prepare *wire.Prepare) error {
	if p.state.pendingRestore != nil { // No prepare has been submitted.
		if err := p.state.ResumeRestore(prepare.Parent); err != nil {
			return err
		}
		p.head = p.state.Head
	}
	if err := p.state.checkIsExecutable(p.head, prepare.PrepareHeader); err != nil {
		return err
	}
	task := <-p.free
	p.head, task.header = prepare.PrepareHeader, prepare.PrepareHeader
	p.state.Executor.Decode(&task.Task, prepare, false)
	p.pendingTasks.Add(1)
	p.decoded <- task
	return *p.failure.Load()
}

// WaitUntilIdle returns once each submitted prepare is executed, or is skipped after the returned error.
func (p *Pipeline) WaitUntilIdle() error {
	p.pendingTasks.Wait()
	return *p.failure.Load()
}

// Close is WaitUntilIdle, and ends the goroutines.
func (p *Pipeline) Close() error {
	close(p.decoded)
	return p.WaitUntilIdle()
}
