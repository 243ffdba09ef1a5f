package generator

import (
	"time"

	"github.com/palomar-seats/packlog/tools/bench/workload"
)

const (
	// maxSendersPerIteration keeps a burst or a backlog of arrivals from delaying replies and writes. It is a
	// quarter of the sockets that one iteration reads, so that unread replies do not accumulate. Only the first request
	// of a client counts, because the others share its write.
	maxSendersPerIteration = 64
	// A stream with at most maxPipeliningClientCount clients reads all their sockets in each iteration anyway.
	maxPipeliningClientCount = 4 * maxSendersPerIteration
	maxArrivalsPerIteration  = 1024
	// A stream whose lag exceeds saturatedLag takes more, so that each write carries several requests.
	// Otherwise it would limit an overload before the cluster does (journal/141-overload.md).
	saturatedLag                     = 100 * time.Millisecond
	maxSaturatedArrivalsPerIteration = 8192
)

// scheduleRun is the progress of Generator.Run in one stream.
type scheduleRun struct {
	// done is nil unless a schedule is running.
	done func()
	// idleSince is the end of the last schedule, or the creation of the stream.
	idleSince time.Duration
	schedule  Schedule
	models    []*trafficModel
	// nextPhaseIndex is the phase that begins at nextPhaseStart. After the last phase has ended,
	// it is len(schedule.Phases)+1.
	nextPhaseIndex int
	nextPhaseStart time.Duration
	phaseStart     time.Duration
	// start is that of the first phase.
	start time.Duration
	// traffic is the model of the current or last phase.
	traffic *trafficModel
	// senderCount is the number of clients that have sent an arrival in this iteration.
	senderCount int
	// initialRequestCount is the number of the phase's extra requests that are not scheduled yet.
	initialRequestCount                       int
	requests, reconnects, replacements, reads arrivalProcess
}

func (s *stream) startSchedule(schedule Schedule, models []*trafficModel, done func()) {
	idle := arrivalProcess{next: never}
	s.run = scheduleRun{
		done: done, schedule: schedule, models: models, traffic: models[0],
		// The delay of a schedule that arrives late counts as lag. Only a clock error can put its start
		// before the watermark.
		nextPhaseStart: max(schedule.Start-s.environment.ClockOffset, s.run.idleSince),
		requests:       idle, reconnects: idle, replacements: idle, reads: idle,
	}
	s.run.start = s.run.nextPhaseStart
	s.scheduleConnections(s.run.nextPhaseStart, schedule.Phases[0].InitialRequestsPerClient)
}

// getNextScheduledTime returns a lower bound of the scheduled time of every future request.
func (s *stream) getNextScheduledTime() time.Duration {
	switch run := &s.run; {
	case run.done == nil:
		return run.idleSince
	case run.nextPhaseIndex > len(run.schedule.Phases):
		return never
	case run.initialRequestCount > 0:
		return min(run.phaseStart, s.getNextOrderTime())
	default:
		return min(run.requests.next, run.nextPhaseStart, s.getNextOrderTime())
	}
}

// advanceSchedule handles everything that is due and returns the time at which more will be.
func (s *stream) advanceSchedule() time.Duration {
	run := &s.run
	if run.done == nil {
		return never
	}
	if run.nextPhaseIndex > len(run.schedule.Phases) {
		return s.continueDrain()
	}
	s.runOrderTimers()
	s.scheduleRequests()
	for ; run.reconnects.next <= s.now; run.reconnects.advance() {
		s.drawClient().resetConnection()
	}
	for ; run.replacements.next <= s.now; run.replacements.advance() {
		s.drawClient().startSessionReplacement()
	}
	s.scheduleReads()
	if run.nextPhaseStart <= s.now && run.requests.next == never && run.initialRequestCount == 0 {
		s.startNextPhase()
		return s.now
	}
	return min(s.getNextScheduledTime(), run.reconnects.next, run.replacements.next, run.reads.next)
}

func (s *stream) scheduleRequests() {
	run := &s.run
	budget, maxSenderCount := maxArrivalsPerIteration, maxSendersPerIteration
	if run.requests.next < s.now-saturatedLag {
		budget, maxSenderCount = maxSaturatedArrivalsPerIteration, maxSaturatedArrivalsPerIteration
	} else if len(s.clients) <= maxPipeliningClientCount {
		maxSenderCount = budget
	}
	for run.senderCount = 0; budget > 0 && run.senderCount < maxSenderCount && run.initialRequestCount > 0; budget-- {
		run.initialRequestCount--
		s.clients[run.initialRequestCount%len(s.clients)].scheduleRequest(run.phaseStart)
	}
	// Arrivals do not wait for unread replies, which would reduce the burst after a stall.
	for ; budget > 0 && run.senderCount < maxSenderCount && run.requests.next <= s.now; budget-- {
		s.takeNextSender().scheduleRequest(run.requests.next)
		run.requests.advance()
	}
}

func (s *stream) drawClient() *client {
	return &s.clients[s.random.DrawIndex(uint32(len(s.clients)))]
}

func (s *stream) startNextPhase() {
	run := &s.run
	phaseIndex := run.nextPhaseIndex
	run.nextPhaseIndex++
	if phaseIndex == len(run.schedule.Phases) {
		return
	}
	phase := &run.schedule.Phases[phaseIndex]
	run.traffic, run.phaseStart = run.models[phaseIndex], run.nextPhaseStart
	run.nextPhaseStart += workload.ConvertSeconds(phase.DurationS)
	run.initialRequestCount = phase.InitialRequestsPerClient * len(s.clients)
	s.distributeRequests(phase)

	stagger := (float64(s.index) + 0.5) / float64(s.assignment.TotalStreamCount)
	newProcess := func(kind workload.Arrival, ratePerS float64) arrivalProcess {
		return newArrivalProcess(s.distributions, kind, phase, run.phaseStart, ratePerS, stagger)
	}
	run.requests = newProcess(phase.Arrival, phase.RequestsPerS*s.requestShare)
	run.reads = newProcess(workload.ArrivalPoisson, s.getReadRate())
	run.reconnects = newProcess(workload.ArrivalPoisson, phase.Traffic.ReconnectFractionPerS*float64(len(s.clients)))
	run.replacements = newProcess(workload.ArrivalPoisson,
		phase.Traffic.SessionReplacementFractionPerS*float64(len(s.clients)))
	if phase.InitialReconnectFraction > 0 {
		for index := range s.clients {
			if s.random.DrawBool(phase.InitialReconnectFraction) {
				s.clients[index].resetConnection()
			}
		}
	}
}

func (s *stream) continueDrain() time.Duration {
	run := &s.run
	if deadline := run.nextPhaseStart + run.schedule.DrainTimeout; s.awaitedCount > 0 && s.now < deadline {
		return deadline
	}
	s.expireQueuedRequests(never)
	s.abandonRequests(never)
	s.expireAbandonedAttempts(never)
	s.flushChunk()
	run.done()
	run.done, run.idleSince = nil, s.now
	return never
}
