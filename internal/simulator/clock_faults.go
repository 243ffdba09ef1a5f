package simulator

import (
	"slices"
	"time"
)

const (
	// maxClockError bounds the error of a right clock.
	maxClockError = 5 * time.Millisecond
	// wrongClockOffset bounds the error of a wrong clock in a minority.
	wrongClockOffset = 24 * time.Hour
	year             = 365 * 24 * time.Hour

	stepAllClocksName = "step all clocks"
)

// machineClocks are the clocks of one machine.
type machineClocks struct {
	// wallOffset and monotonicOffset are the clocks minus the simulated time.
	wallOffset, monotonicOffset time.Duration
	// bootID is 0 while the machine has no power.
	bootID uint64
}

// GetTime implements replica.Environment.
func (n *replicaNode) GetTime() (time.Duration, int64) {
	return n.now + n.monotonicOffset, int64(startWallTime + n.now + n.wallOffset + n.commonClockOffset)
}

// startMonotonicClock starts a new clock after a power loss, and sometimes as in a new container.
func (n *replicaNode) startMonotonicClock() {
	if n.bootID == 0 || n.drawChance(0.1) {
		n.bootID, n.monotonicOffset = n.random.Uint64()|1, time.Duration(n.random.Int64N(int64(time.Hour)))
	}
}

func (s *simulation) setWrongClock(*replicaNode) {
	node := s.replicas[drawOneOf(s.random, s.plan.wrongClockIndexes...)]
	// Together with a step of all clocks, a small error can put a majority less than clock.MaxTrustedGap ahead
	// during a reboot of all machines. No rule can tell that from a longer outage.
	smallError := time.Second
	if slices.ContainsFunc(s.plan.faults, func(planned fault) bool { return planned.name == stepAllClocksName }) {
		smallError = 17 * time.Minute
	}
	node.wallOffset = drawOneOf(s.random, -wrongClockOffset, -smallError, smallError, wrongClockOffset)
	s.oracle.time.hadWrongClock = true
	if s.drawChance(0.3) {
		s.restartReplica(node, drawOneOf(s.random, stopKill, stopPowerLoss))
	}
	s.scheduleUndo(node.correctClock)
}

func (n *replicaNode) correctClock() {
	n.wallOffset = time.Duration(n.random.Int64N(2*int64(maxClockError))) - maxClockError
}

// stepAllClocks makes every wall clock wrong, for a while or until the end, and sometimes at a restart.
func (s *simulation) stepAllClocks(node *replicaNode) {
	s.setCommonClockOffset(drawOneOf(s.random, 5*time.Minute, time.Hour, year) * drawOneOf[time.Duration](s.random, -1,
		1))
	if s.drawChance(0.3) {
		s.restartSeveralReplicas(node)
	}
	if s.drawChance(0.7) {
		s.scheduleUndo(func() { s.setCommonClockOffset(0) })
	}
}

func (s *simulation) setCommonClockOffset(offset time.Duration) {
	s.tracef("all wall clocks are off by %v", offset)
	s.commonClockOffset = offset
	s.oracle.time.hadWrongClock, s.oracle.time.hadCommonClockError = true, true
}

// correctTime is an operator who does not check the wall clocks first.
func (s *simulation) correctTime(*replicaNode) {
	if primary := s.findPrimary(); primary != nil {
		primary.dispatch(func() {
			primary.core.CorrectTime()
			primary.finishCall()
		})
	}
}

// repairClocks follows the runbook, after which the log must hold the true time.
func (s *simulation) repairClocks() {
	s.commonClockOffset = 0
	s.waitUntil("calendar time is right", func() bool {
		s.requestCheckpoint()
		s.correctTime(nil)
		last := s.oracle.log[len(s.oracle.log)-1].prepare
		return (time.Duration(last.GetCalendarTime()) - startWallTime - s.now).Abs() < time.Second
	})
}
