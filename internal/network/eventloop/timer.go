package eventloop

import (
	"container/heap"
	"time"
)

// Timer is a function scheduled on a loop.
type Timer struct {
	owner    *timerHeap
	deadline time.Duration
	function func()
	index    int // position in owner, or -1 after the timer ran or was cancelled
}

// ScheduleAfter runs function on the loop after delay, unless the loop stops first.
func (l *Loop) ScheduleAfter(delay time.Duration, function func()) *Timer {
	return l.timers.addTimer(ReadClock()+delay, function)
}

// Cancel prevents the timer from running. It has no effect on a nil or finished timer.
func (t *Timer) Cancel() {
	if t != nil && t.index >= 0 {
		heap.Remove(t.owner, t.index)
	}
}

func (l *Loop) runTimers() {
	l.timers.runDueTimers(l.now)
	l.inputTimers.runDueTimers(l.GetInputHorizon())
}

// timerEntry repeats the deadline of timer, so that a comparison takes no cache miss in it.
type timerEntry struct {
	deadline time.Duration
	timer    *Timer
}

// timerHeap implements heap.Interface, ordered by deadline.
type timerHeap []timerEntry

func (h *timerHeap) addTimer(deadline time.Duration, function func()) *Timer {
	timer := &Timer{owner: h, deadline: deadline, function: function}
	heap.Push(h, timer)
	return timer
}

// reschedule makes the timer run at deadline, also if it has run or was cancelled.
func (t *Timer) reschedule(deadline time.Duration) {
	t.Cancel()
	t.deadline = deadline
	heap.Push(t.owner, t)
}

func (h *timerHeap) runDueTimers(now time.Duration) {
	for h.getNextDeadline() <= now {
		timer := (*h)[0].timer
		timer.Cancel()
		timer.function()
	}
}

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
	h[i].timer.index, h[j].timer.index = i, j
}

func (h *timerHeap) Push(value any) {
	timer, _ := value.(*Timer)
	timer.index = len(*h)
	*h = append(*h, timerEntry{timer.deadline, timer})
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last].timer
	(*h)[last], timer.index = timerEntry{}, -1
	*h = (*h)[:last]
	return timer
}
