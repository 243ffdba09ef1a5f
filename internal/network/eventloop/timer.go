package eventloop

import (
	"container/heap"
	"time"
)

// Timer is a function scheduled on a loop.
type Timer struct {
	loop     *Loop
	deadline time.Duration
	function func()
	index    int // position in the heap, or -1 after the timer ran or was cancelled
}

// ScheduleAfter runs function on the loop after delay, unless the loop stops first.
func (l *Loop) ScheduleAfter(delay time.Duration, function func()) *Timer {
	timer := &Timer{loop: l, deadline: ReadClock() + delay, function: function}
	heap.Push(&l.timers, timer)
	return timer
}

// Cancel prevents the timer from running. It has no effect on a nil or finished timer.
func (t *Timer) Cancel() {
	if t != nil && t.index >= 0 {
		heap.Remove(&t.loop.timers, t.index)
	}
}

func (l *Loop) runTimers() {
	for l.timers.getNextDeadline() <= l.now {
		timer := l.timers[0]
		timer.Cancel()
		timer.function()
	}
}

// timerHeap implements heap.Interface, ordered by deadline.
type timerHeap []*Timer

func (h timerHeap) getNextDeadline() time.Duration {
	if len(h) == 0 {
		return NoDeadline
	}
	return h[0].deadline
}

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(value any) {
	timer, _ := value.(*Timer)
	timer.index = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last]
	(*h)[last], timer.index = nil, -1
	*h = (*h)[:last]
	return timer
}
