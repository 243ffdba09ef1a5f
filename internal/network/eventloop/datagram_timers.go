package eventloop

import (
	"errors"
	"slices"
	"time"
)

const (
	// probeScanInterval is the period at which a loop creates the probe timers that are due before the next scan.
	probeScanInterval = 20 * time.Millisecond

	// An endpoint visits each of its connections once per keepAliveInterval, in sweepStepCount steps. It sends a
	// keep-alive from the second visit without a packet, and closes the connection after maxKeepAliveCount.
	keepAliveInterval = 15 * time.Second
	sweepStepCount    = 256
	maxKeepAliveCount = 3
)

// ErrPeerSilent is the close reason of an accepted datagram connection whose client answers no keep-alive.
var ErrPeerSilent = errors.New("the datagram client has answered no keep-alive")

// watchProbeTimer makes the loop check a dialed connection by its probe deadline. Most replies precede the next
// scan, so one list and one timer per loop cost less than a timer operation per request.
func (s *datagramSession) watchProbeTimer() {
	if s.endpoint != nil {
		return
	}
	loop := s.conn.loop
	deadline, isRunning := s.stream.GetProbeDeadline()
	switch {
	case !isRunning && s.isInProbeList: // The connection's state would be out of the cache at the next scan.
		loop.probeList.items[s.probeListIndex], s.isInProbeList = nil, false
	case !isRunning || s.probeTime != 0 && s.probeTime <= deadline:
	case deadline < loop.now+probeScanInterval:
		s.scheduleProbeTimer(deadline)
	case !s.isInProbeList:
		if loop.probeList.isEmpty() {
			loop.ScheduleAfter(probeScanInterval, loop.scanProbeList)
		}
		s.isInProbeList, s.probeListIndex = true, int32(len(loop.probeList.items))
		loop.probeList.push(s)
	}
}

// scheduleProbeTimer allocates only once, because each late reply of a backlog calls it.
func (s *datagramSession) scheduleProbeTimer(deadline time.Duration) {
	s.probeTime = deadline
	if s.probeTimer == nil {
		s.probeTimer = s.conn.loop.inputTimers.addTimer(deadline, s.checkProbeTimer)
	} else {
		s.probeTimer.reschedule(deadline)
	}
}

func (l *Loop) scanProbeList() {
	sessions := slices.DeleteFunc(l.probeList.takeAll(), func(s *datagramSession) bool { return s == nil })
	for group := range slices.Chunk(sessions, datagramBatchSize) {
		l.prefetchSessions(group)
		for _, session := range group {
			session.isInProbeList = false
			session.watchProbeTimer()
		}
	}
	clear(sessions)
}

func (s *datagramSession) isAwaitingInput() bool {
	awaiter, isAwaiter := s.conn.handler.(InputAwaiter)
	return isAwaiter && s.conn.state != stateClosed && awaiter.IsAwaitingInput(s.conn)
}

func (s *datagramSession) checkProbeTimer() {
	s.probeTime = 0
	if s.conn.state == stateClosed {
		return
	}
	err := s.stream.CheckTimeout(s.conn.loop.GetInputHorizon(), s.isAwaitingInput())
	if err != nil {
		s.conn.abort(err)
		return
	}
	s.scheduleOutput()
}

// sweepSessions visits the slots of one step. A client that exits or loses power sends nothing that would end its
// connection.
func (e *DatagramEndpoint) sweepSessions(stepIndex int) {
	for slot := stepIndex; slot < len(e.sessions); slot += sweepStepCount {
		session := e.sessions[slot]
		if session == nil {
			e.expireTicket(slot)
			continue
		}
		if session.silentSweepCount > maxKeepAliveCount {
			session.conn.abort(ErrPeerSilent)
		} else if session.silentSweepCount > 0 {
			session.stream.QueueKeepAlive()
			session.conn.queueFlush()
		}
		session.silentSweepCount++
	}
}

func (e *DatagramEndpoint) scheduleSweep(stepIndex int) {
	e.loop.ScheduleAfter(keepAliveInterval/sweepStepCount, func() {
		e.sweepSessions(stepIndex)
		e.scheduleSweep((stepIndex + 1) % sweepStepCount)
	})
}
