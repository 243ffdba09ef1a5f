package simulator

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const futureRulesVersion = wire.LatestRulesVersion + 1

func (s *simulation) expectRulesVersion(expected wire.RulesVersion) {
	s.waitForProgress()
	if actual := s.oracle.log[len(s.oracle.log)-1].prepare.RulesVersion; actual != expected {
		failf("the last op has rules version %d, expected %d", actual, expected)
	}
}

func (s *simulation) replaceBuild(node *replicaNode, maxRulesVersion wire.RulesVersion) {
	node.stop(stopClose)
	node.maxRulesVersion = maxRulesVersion
	node.start()
}

func TestNewRulesStartAfterTheLastReplicaOfARollingUpgrade(t *testing.T) {
	runScript(t, newScriptedParameters(3, 4), func(s *simulation) {
		// The first two replicas are upgraded, reverted and upgraded again.
		for _, version := range []wire.RulesVersion{futureRulesVersion, wire.LatestRulesVersion, futureRulesVersion} {
			for _, node := range s.replicas[:2] {
				s.replaceBuild(node, version)
				s.waitForConvergence()
				s.expectRulesVersion(wire.LatestRulesVersion)
			}
		}
		s.replicas[2].stop(stopKill)
		s.expectRulesVersion(wire.LatestRulesVersion)
		s.replaceBuild(s.replicas[2], futureRulesVersion)
		s.waitUntil("the idle cluster has the new rules", func() bool {
			return s.replicas[0].core.GetStatus().RulesVersion == futureRulesVersion
		})
		s.waitForConvergence()
		s.findPrimary().stop(stopKill)
		s.expectRulesVersion(futureRulesVersion)
	})
}

func TestOldBuildRefusesLaterRules(t *testing.T) {
	runScript(t, newScriptedParameters(3, 4), func(s *simulation) {
		for _, node := range s.replicas {
			s.replaceBuild(node, futureRulesVersion)
			s.waitForConvergence()
		}
		node := s.getBackup(s.findPrimary(), 1)
		node.stop(stopClose)
		node.maxRulesVersion = wire.LatestRulesVersion
		if err := node.openCore(); !errors.Is(err, wire.ErrUnknownRules) {
			failf("opening the data directory gives error %v, expected %v", err, wire.ErrUnknownRules)
		}
		s.replaceBuild(node, futureRulesVersion)
		s.waitForConvergence()

		// With an empty disk it learns of the rules from its peers.
		s.eraseDisk(node)
		s.replaceBuild(node, wire.LatestRulesVersion)
		err := s.catchFailure(func() { s.runFor(time.Second) })
		isRefused := err != nil && strings.Contains(err.Error(), wire.ErrUnknownRules.Error())
		if !isRefused || node.core.GetStatus().AppliedOp != 0 {
			failf("the old build ends with error %v at op %d, expected %v at op 0",
				err, node.core.GetStatus().AppliedOp, wire.ErrUnknownRules)
		}
	})
}

// Each restart of a replica may upgrade it. The oracle checks when the new rules start.
func TestRollingUpgradeUnderFaults(t *testing.T) {
	t.Parallel()
	upgradeCount := 0
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := drawParameters(random, drawTicketingWorkload)
		p.upgradeProbability, p.archive = 0.5, nil
		s := newSimulation(p, random, nil)
		if err := s.catchFailure(s.runPhases); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if s.oracle.log[len(s.oracle.log)-1].prepare.RulesVersion == futureRulesVersion {
			upgradeCount++
		}
	}
	if upgradeCount == 0 {
		t.Fatal("no seed has started the new rules")
	}
}

func TestUpgradeFromThePreviousRulesUnderFaults(t *testing.T) {
	t.Parallel()
	hasUsedPreviousRules := false
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := drawParameters(random, drawTicketingWorkload)
		p.upgradeProbability, p.archive = 0.3, nil
		s := newSimulation(p, random, nil)
		s.replicas[2].maxRulesVersion = wire.RulesVersion5
		if err := s.catchFailure(s.runPhases); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		hasUsedPreviousRules = hasUsedPreviousRules || s.counters[CounterRequestUnderEarlierRules] > 0
	}
	if !hasUsedPreviousRules {
		t.Fatal("no seed has executed a request under rules version 5")
	}
}

// All replicas of release 0.2, 0.3, 0.4 or 0.5 lose their power under load, and start with this build.
func TestLogOfAnOlderReleaseContinuesUnderFaults(t *testing.T) {
	t.Parallel()
	hasUsedOldRules := false
	for seed := range uint64(34) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := drawParameters(random, drawTicketingWorkload)
		p.archive = nil
		s := newSimulation(p, random, nil)
		versions := &s.parameters.replica.Protocol.RulesVersions
		*versions = wire.RulesVersionRange{Min: wire.RulesVersion1, Max: wire.RulesVersion(1 + seed%2)}
		if seed >= 20 {
			versions.Min, versions.Max = wire.RulesVersion3, wire.RulesVersion(3+seed%2)
		}
		if err := s.catchFailure(func() {
			s.startServers()
			s.runFor(time.Second)
			for range 50 {
				s.submitKeyedRequest()
				s.runFor(2 * time.Millisecond)
			}
			s.stopReplicas(stopPowerLoss)
			hasUsedOldRules = hasUsedOldRules || s.counters[CounterRequestUnderEarlierRules] > 0
			*versions = wire.GetSupportedRulesVersions()
			s.runPhases()
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	if !hasUsedOldRules {
		t.Fatal("no seed has executed a request under the old rules")
	}
}
