package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/consensus/vsr"
)

// One pause must make a primary count neither as failed nor as slow.
func TestPauseWithinTheFailureTimeoutCausesNoViewChange(t *testing.T) {
	for _, usesFanOut := range []bool{false, true} {
		p := newScriptedParameters(3, 2)
		const failureTicks = int(30 * time.Second / vsr.TickInterval)
		limits := &p.replica.Protocol
		limits.MinFailureTicks, limits.FailureTicks, limits.ViewChangeTicks = failureTicks, failureTicks, 2*failureTicks
		limits.StallTicks, p.replica.FanOut = 2*failureTicks, usesFanOut
		for worker := range replica.WorkerCount {
			p.meanWorkerDelays[worker] = 200 * time.Microsecond
		}
		runScript(t, p, func(s *simulation) {
			s.measureLongestWait(time.Second)
			primary, view := s.findPrimary(), s.oracle.highestView
			backups := []*replicaNode{s.getBackup(primary, 1), s.getBackup(primary, 2)}
			for _, pausedNodes := range [][]*replicaNode{{primary}, backups} {
				for _, node := range pausedNodes {
					node.pause()
				}
				s.measureLongestWait(4 * time.Second)
				for _, node := range pausedNodes {
					node.resume()
				}
				s.measureLongestWait(4 * time.Second)
				s.waitForProgress()
			}
			if s.oracle.highestView != view {
				failf("the view is %d with FanOut %t, expected %d", s.oracle.highestView, usesFanOut, view)
			}
		})
	}
}
