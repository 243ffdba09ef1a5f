package simulator

import (
	"slices"
	"time"
)

// process is what replicas, gateways and clients have in common: it can be paused and killed.
type process struct {
	*simulation
	name string
	// node is the index in network.isBlocked.
	node int
	// generation changes at every stop, which cancels the events of the process.
	generation int
	isRunning  bool
	isPaused   bool
	// deferred holds the events that became due during a pause.
	deferred  []func()
	endpoints []*endpoint
	// slowdownNumber changes with slowdown, which ends its pauses.
	slowdown       slowdown
	slowdownNumber int
}

// post runs function in this process after delay, unless the process has stopped by then.
func (p *process) post(delay time.Duration, function func()) {
	p.pushEvent(event{time: p.now + delay, process: p, generation: p.generation, run: function})
}

// dispatch runs function in this process now, or at the end of its pause.
func (p *process) dispatch(function func()) {
	switch {
	case p.isPaused:
		p.deferred = append(p.deferred, function)
	case p.isRunning:
		function()
	}
}

func (p *process) pause() { p.isPaused = p.isRunning }

func (p *process) resume() {
	deferred, generation := p.deferred, p.generation
	p.isPaused, p.deferred = false, nil
	for _, function := range deferred {
		if p.generation == generation {
			p.dispatch(function)
		}
	}
}

// terminate ends the process. After a power loss its connections end without notice.
func (p *process) terminate(isPowerLoss bool) {
	p.generation++
	p.isRunning, p.isPaused, p.deferred = false, false, nil
	for _, endpoint := range slices.Clone(p.endpoints) {
		if isPowerLoss {
			endpoint.discard()
		} else {
			endpoint.Close()
		}
	}
}

// timer calls a function of a process at the earliest deadline that it was given since the last call.
type timer struct {
	deadline time.Duration
	isSet    bool
}

func (t *timer) setDeadline(p *process, deadline time.Duration, function func()) {
	if t.isSet && t.deadline <= deadline {
		return
	}
	t.deadline, t.isSet = deadline, true
	p.post(max(deadline-p.now, 0), func() {
		if t.isSet && t.deadline == deadline {
			t.isSet = false
			function()
		}
	})
}
