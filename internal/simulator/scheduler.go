package simulator

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"
)

// defaultMaxEventCount ends a run in which events follow each other without any time passing.
const defaultMaxEventCount = 2_000_000

// event is a function that runs at a simulated time. It belongs to one generation of a process, or
// to the simulator itself if process is nil.
type event struct {
	time       time.Duration
	sequence   uint64
	process    *process
	generation int
	run        func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// scheduler is the simulated clock and the only source of randomness.
type scheduler struct {
	random *rand.Rand
	now    time.Duration
	// events is a binary heap. container/heap would allocate for each event.
	events        []event
	lastSequence  uint64
	maxEventCount uint64
	traceHash     uint64
	// trace is nil unless the run is traced.
	trace io.Writer
}

func (s *scheduler) schedule(delay time.Duration, run func()) {
	s.pushEvent(event{time: s.now + delay, run: run})
}

func (s *scheduler) pushEvent(next event) {
	s.lastSequence++
	next.sequence = s.lastSequence
	index := len(s.events)
	s.events = append(s.events, next)
	for index > 0 && next.isBefore(&s.events[(index-1)/2]) {
		s.events[index], index = s.events[(index-1)/2], (index-1)/2
	}
	s.events[index] = next
}

func (s *scheduler) popEvent() event {
	first, count := s.events[0], len(s.events)-1
	last, index := s.events[count], 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && s.events[child+1].isBefore(&s.events[child]) {
			child++
		}
		if last.isBefore(&s.events[child]) {
			break
		}
		s.events[index], index = s.events[child], child
	}
	s.events[index] = last
	s.events[count], s.events = event{}, s.events[:count]
	return first
}

// runFor runs the events of the next duration.
func (s *scheduler) runFor(duration time.Duration) {
	endTime := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= endTime {
		if s.lastSequence > s.maxEventCount {
			failf("liveness: more than %d events", s.maxEventCount)
		}
		next := s.popEvent()
		s.now = next.time
		s.addToTraceHash(uint64(next.time) ^ next.sequence<<40)
		switch {
		case next.process == nil:
			next.run()
		case next.generation == next.process.generation:
			next.process.dispatch(next.run)
		}
	}
	s.now = endTime
}

func (s *scheduler) addToTraceHash(value uint64) {
	const prime = 0x9e3779b97f4a7c15
	s.traceHash = (s.traceHash ^ s.traceHash>>32 ^ value) * prime
}

func (s *scheduler) tracef(format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *scheduler) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawDelay returns an exponentially distributed duration.
func (s *scheduler) drawDelay(mean time.Duration) time.Duration {
	return time.Duration(s.random.ExpFloat64() * float64(mean))
}

// drawOneOf returns one of values, each with the same probability.
func drawOneOf[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// violation is the panic value of a failed check. Run turns it into an error.
type violation string

func failf(format string, arguments ...any) { panic(violation(fmt.Sprintf(format, arguments...))) }

func requireNoError(err error, action string) {
	if err != nil {
		failf("%s: %v", action, err)
	}
}
