package server

import (
	"sync"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
)

// laneSet runs a replica's blocking work. Each lane is an event loop without sockets: posting to
// one wakes its thread directly, where a channel would go through the Go scheduler.
type laneSet struct {
	owner *eventloop.Loop
	loops [replica.LaneCount]*eventloop.Loop
	group sync.WaitGroup
}

func startLanes(owner *eventloop.Loop, pinsExecution bool) (*laneSet, error) {
	lanes := &laneSet{owner: owner}
	for lane := range lanes.loops {
		loop, err := eventloop.NewLoop(eventloop.LoopOptions{IsPinned: pinsExecution &&
			replica.Lane(lane) == replica.LaneApply})
		if err != nil {
			lanes.stop()
			return nil, err
		}
		lanes.loops[lane] = loop
		lanes.group.Go(func() {
			if err := loop.Run(); err != nil {
				panic(err) // epoll_wait fails only for an invalid descriptor or buffer.
			}
		})
	}
	return lanes, nil
}

// Submit implements replica.Environment.
func (l *laneSet) Submit(done func(), stages ...replica.Stage) {
	if len(stages) == 0 {
		l.owner.Post(done)
		return
	}
	l.loops[stages[0].Lane].Post(func() {
		stages[0].Run()
		l.Submit(done, stages[1:]...)
	})
}

// stop returns when no stage is running or will run.
func (l *laneSet) stop() {
	for _, loop := range l.loops {
		if loop != nil {
			loop.Stop()
		}
	}
	l.group.Wait()
}
