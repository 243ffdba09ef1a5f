package simulator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
)

const slowNodeSeedCount = 12

// runSlowNodeScript runs script with the production timeouts under load, for seeds that draw the replica count, the
// replication mode and the jitter.
func runSlowNodeScript(t *testing.T, script func(s *simulation)) {
	for seed := range uint64(slowNodeSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			p := newScriptedParameters(drawOneOf(random, 3, 5), 2)
			p.replica.FanOut = random.IntN(2) == 0
			p.network.meanDelay = drawOneOf(random, 50*time.Microsecond, 2*time.Millisecond)
			for worker := range replica.WorkerCount {
				p.meanWorkerDelays[worker] = 200 * time.Microsecond
			}
			runScript(t, p, func(s *simulation) {
				s.random = random
				s.measureLongestWait(time.Second)
				script(s)
				s.stopFaults()
				s.startServers()
				s.waitForConvergence()
			})
		})
	}
}

// measureLongestWait keeps one request of each client in flight for duration, and returns the longest latency.
func (s *simulation) measureLongestWait(duration time.Duration) (longest time.Duration) {
	submitTimes := slices.Repeat([]time.Duration{s.now}, len(s.clients)) // A pending request counts from now.
	for endTime := s.now + duration; s.now < endTime; s.runFor(5 * time.Millisecond) {
		for index, client := range s.clients {
			if client.session.GetPendingCount() == 0 {
				client.submit(s.workload.GenerateRequest(), 0)
				submitTimes[index] = s.now
			} else {
				longest = max(longest, s.now-submitTimes[index])
			}
		}
	}
	return longest
}

// expectViewChanges runs the load for duration.
func (s *simulation) expectViewChanges(duration time.Duration, minCount, maxCount int) {
	count, view := 0, s.oracle.highestView
	for endTime := s.now + duration; s.now < endTime; s.measureLongestWait(20 * time.Millisecond) {
		if primary := s.findPrimary(); primary != nil && primary.role.View > view {
			count, view = count+1, primary.role.View
		}
	}
	if count < minCount || count > maxCount {
		failf("%d view changes in %v, expected %d to %d\n%s", count, duration, minCount, maxCount,
			s.describeSlowdowns())
	}
}

func (s *simulation) describeSlowdowns() (text string) {
	for _, node := range s.replicas {
		text += fmt.Sprintf("%s: %+v, %+v\n", node.name, node.role, node.slowdown)
	}
	return text
}

// expectHealthyLatency allows for the tail of the network's exponential delays.
func (s *simulation) expectHealthyLatency() {
	s.waitForProgress()
	if wait, limit := s.measureLongestWait(time.Second), 10*time.Millisecond+25*s.network.meanDelay; wait > limit {
		failf("a request took %v, expected at most %v\n%s", wait, limit, s.describeSlowdowns())
	}
}

func TestFailedPrimaryStallsWritesBriefly(t *testing.T) {
	for name, inject := range map[string]func(s *simulation, primary *replicaNode){
		"pause":      func(_ *simulation, primary *replicaNode) { primary.pause() },
		"power loss": func(_ *simulation, primary *replicaNode) { primary.stop(stopPowerLoss) },
		"no input": func(s *simulation, primary *replicaNode) {
			for _, row := range s.network.isBlocked {
				row[primary.node] = true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSlowNodeScript(t, func(s *simulation) {
				s.waitForProgress()
				inject(s, s.findPrimary())
				limit := 80*time.Millisecond + 25*s.network.meanDelay
				if stall := s.measureLongestWait(time.Second); stall > limit {
					failf("a request took %v, expected at most %v", stall, limit)
				}
			})
		})
	}
}

func TestSlowPrimaryTransfersTheRoleOncePastASlowSuccessor(t *testing.T) {
	runSlowNodeScript(t, func(s *simulation) {
		primary := s.findPrimary()
		if len(s.replicas) == 5 {
			s.getBackup(primary, 1).setSlowdown(s.drawSlowdown())
			s.expectViewChanges(2*time.Second, 0, 0)
		}
		primary.setSlowdown(s.drawSlowdown())
		s.expectViewChanges(2*time.Second, 1, 1)
		s.expectHealthyLatency()
		primary.setSlowdown(slowdown{})
		s.expectViewChanges(2*time.Second, 0, 0)
	})
}

func TestSlowMinorityOfBackupsCostsNothing(t *testing.T) {
	runSlowNodeScript(t, func(s *simulation) {
		primary := s.findPrimary()
		for distance := range s.getMinority() {
			s.getBackup(primary, 1+distance).setSlowdown(s.drawSlowdown())
		}
		s.expectHealthyLatency()
		s.expectViewChanges(3*time.Second, 0, 0)
	})
}

func TestUniformSlowdownCausesNoViewChange(t *testing.T) {
	runSlowNodeScript(t, func(s *simulation) {
		for _, common := range []slowdown{s.drawSlowdown(), {}} {
			for _, node := range s.replicas {
				node.setSlowdown(common)
			}
			s.expectViewChanges(3*time.Second, 0, 0)
		}
	})
}

func TestUniformlySlowDisksOfAnIdleClusterCauseNoViewChange(t *testing.T) {
	runSlowNodeScript(t, func(s *simulation) {
		view := s.findPrimary().role.View
		for round := range 16 {
			for _, node := range s.replicas {
				node.setSlowdown(slowdown{syncDelay: time.Duration(1-round/4%2) * 60 * time.Millisecond})
			}
			s.waitForProgress()
			s.runFor(500*time.Millisecond + s.drawDelay(50*time.Millisecond))
		}
		s.expectProgressWithoutViewChange(view)
	})
}

func TestSlowMajorityCausesNoFlapping(t *testing.T) {
	runSlowNodeScript(t, func(s *simulation) {
		primary := s.findPrimary()
		for distance := range s.getMinority() + 1 {
			s.getBackup(primary, distance).setSlowdown(s.drawSlowdown())
			s.measureLongestWait(s.drawDelay(50 * time.Millisecond))
		}
		s.expectViewChanges(4*time.Second, 0, len(s.replicas)/2+1)
		s.expectViewChanges(6*time.Second, 0, 0)
	})
}

func TestShortPausesOfSuccessivePrimariesCauseOneViewChange(t *testing.T) {
	runSlowNodeScript(t, func(s *simulation) {
		for round := range 3 {
			primary := s.findPrimary()
			primary.pause()
			s.schedule(130*time.Millisecond, primary.resume)
			expectedCount := max(1-round, 0)
			s.expectViewChanges(400*time.Millisecond, expectedCount, expectedCount)
		}
	})
}

func TestRoleThatMakesEveryReplicaSlowMovesOnce(t *testing.T) {
	runScript(t, newScriptedParameters(3, 2), func(s *simulation) {
		s.findPrimary().setSlowdown(slowdown{outputDelay: 20 * time.Millisecond})
		first := s.findPrimary()
		s.waitUntil("another replica leads", func() bool { return s.findPrimary() != nil && s.findPrimary() != first })
		first.setSlowdown(slowdown{})
		s.findPrimary().setSlowdown(slowdown{outputDelay: 20 * time.Millisecond})
		s.expectViewChanges(25*time.Second, 0, 0)
		s.expectViewChanges(10*time.Second, 1, 1)
	})
}

func TestPlannedViewChangeCausesNoRollback(t *testing.T) {
	runSlowNodeScript(t, func(s *simulation) {
		primary := s.findPrimary()
		primary.setSlowdown(slowdown{outputDelay: 20 * time.Millisecond})
		s.expectViewChanges(2*time.Second, 1, 1)
		if count := primary.core.GetStatus().RollbackCount; count != 0 {
			failf("%s made %d rollbacks, expected none", primary.name, count)
		}
	})
}

// The resumed primary reads the packs that have waited for it before it learns of the new view. It prepares them only
// if a waiting heartbeat of its own view confirms the pause.
func TestResumedPrimaryDoesNotRollBack(t *testing.T) {
	for pause, expectedCount := range map[time.Duration]uint64{90 * time.Millisecond: 1, time.Second: 0} {
		runScript(t, newScriptedParameters(3, 10), func(s *simulation) {
			primary := s.findPrimary()
			primary.pause()
			s.measureLongestWait(pause)
			primary.resume()
			s.waitForConvergence()
			status := primary.core.GetStatus()
			if status.TruncationCount != expectedCount || status.RollbackCount != 0 {
				failf("%s made %d truncations and %d rollbacks after a pause of %v, expected %d and 0",
					primary.name, status.TruncationCount, status.RollbackCount, pause, expectedCount)
			}
		})
	}
}
