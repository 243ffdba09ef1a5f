package simulator

import (
	"testing"
	"time"
)

// replaceSlowPrimary slows the primary down until it hands over, and returns its successor.
func (s *simulation) replaceSlowPrimary(cause slowdown) *replicaNode {
	first := s.findPrimary()
	first.setSlowdown(cause)
	s.waitUntil("another replica leads", func() bool { return s.findPrimary() != nil && s.findPrimary() != first })
	first.setSlowdown(slowdown{})
	return s.findPrimary()
}

// The replica that starts first has no majority, and reports the highest latency estimate until its next sample.
func TestTransferFromTheFirstPrimaryIsNotSuppressed(t *testing.T) {
	runSlowNodeScript(t, func(s *simulation) {
		previous := s.findPrimary()
		s.stopReplicas(stopKill)
		previous.start()
		s.runFor(time.Second + s.drawDelay(50*time.Millisecond))
		s.startServers()
		s.waitUntil("a replica leads", func() bool { return s.findPrimary() != nil })
		s.findPrimary().setSlowdown(slowdown{outputDelay: 20 * time.Millisecond})
		s.expectViewChanges(2*time.Second, 1, 1)
	})
}

func TestSuccessorThatIsClearlySlowerThanItsPredecessorTransfersTheRole(t *testing.T) {
	runScript(t, newScriptedParameters(3, 2), func(s *simulation) {
		successor := s.replaceSlowPrimary(slowdown{outputDelay: 8 * time.Millisecond})
		successor.setSlowdown(slowdown{outputDelay: 25 * time.Millisecond})
		s.expectViewChanges(2*time.Second, 1, 1)
	})
}

// A paused process misses ticks, which must not lengthen its transfer suppression.
func TestTransferSuppressionOfAStutteringPrimaryEndsAfterThirtySeconds(t *testing.T) {
	p := newScriptedParameters(3, 2)
	p.replica.Protocol.MinFailureTicks, p.replica.Protocol.FailureTicks = 1000, 1000
	runScript(t, p, func(s *simulation) {
		stutter := slowdown{pauseDuration: 250 * time.Millisecond, pausePeriod: 350 * time.Millisecond}
		s.replaceSlowPrimary(stutter).setSlowdown(stutter)
		s.expectViewChanges(25*time.Second, 0, 0)
		s.expectViewChanges(10*time.Second, 1, 1)
	})
}
