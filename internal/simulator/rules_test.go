package simulator

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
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
	upgradeCount := 0
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := drawParameters(random, drawTicketingWorkload)
		p.upgradeProbability, p.storage.Archive = 0.5, nil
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

func TestUpgradeFromTheFirstRulesUnderFaults(t *testing.T) {
	hasUsedFirstRules := false
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := drawParameters(random, drawTicketingWorkload)
		p.upgradeProbability, p.storage.Archive = 0.3, nil
		s := newSimulation(p, random, nil)
		s.replicas[2].maxRulesVersion = wire.RulesVersion1
		if err := s.catchFailure(s.runPhases); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		hasUsedFirstRules = hasUsedFirstRules || s.counters[CounterRequestUnderEarlierRules] > 0
	}
	if !hasUsedFirstRules {
		t.Fatal("no seed has executed a request under rules version 1")
	}
}

// A gateway that took the discarded op's rules for granted would send packs that the cluster cannot decode.
func TestUncommittedRulesChangeEnablesNoSalesChannel(t *testing.T) {
	s := newSimulation(newScriptedParameters(3, 1), rand.New(rand.NewPCG(1, 0)), nil)
	require.NoError(t, s.catchFailure(func() {
		// The last replica is upgraded between the bootstrap and the first op.
		s.replicas[2].maxRulesVersion = wire.RulesVersion1
		s.network.filters = []messageFilter{func(_ int, m *wire.PeerMessage) (time.Duration, bool) {
			return 0, !m.HistoryID.IsZero()
		}}
		s.startServers()
		s.waitUntil("the bootstrap", func() bool { return !s.replicas[0].storage.GetHistoryID().IsZero() })
		s.replaceBuild(s.replicas[2], wire.LatestRulesVersion)
		s.network.filters = []messageFilter{func(_ int, m *wire.PeerMessage) (time.Duration, bool) {
			return 0, s.replicas[m.Sender].core.GetStatus().HeadOp > 0
		}}
		s.waitUntil("a replica has prepared the first op", func() bool { return len(s.oracle.prepares) > 0 })
		s.runFor(5 * time.Millisecond)
		s.replicas[1].stop(stopKill)
		s.network.filters = nil
		s.clients[0].start()
		s.expectRulesVersion(wire.RulesVersion1)
		for range 50 {
			s.submitKeyedRequest()
		}
		s.runFor(time.Second)
	}))
}

// A pack with a sales channel is malformed under rules version 1, and release 0.2 refuses one with a deadline.
func TestGatewaysIgnoreRulesThatAViewChangeDiscards(t *testing.T) {
	s := newSimulation(newScriptedParameters(3, 1), rand.New(rand.NewPCG(1, 0)), nil)
	require.NoError(t, s.catchFailure(func() {
		lastUpgraded := s.replicas[2]
		lastUpgraded.maxRulesVersion = wire.RulesVersion1
		s.startServers()
		s.runFor(time.Second)
		primary, hasNewRules := s.findPrimary(), false
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			hasPrepare := len(message.Prepares) > 0 || message.Type == wire.PeerCompactPrepare
			isDropped := hasPrepare && message.HeadRulesVersion == wire.RulesVersion2
			hasNewRules = hasNewRules || isDropped
			return 0, isDropped
		}}
		s.replaceBuild(lastUpgraded, wire.RulesVersion2)
		s.waitUntil("the primary has a prepare of rules version 2", func() bool { return hasNewRules })
		s.runFor(time.Second)
		primary.stop(stopKill)
		s.runFor(time.Second)
		for range 100 {
			s.submitKeyedRequest()
			s.runFor(10 * time.Millisecond)
		}
		version, count := s.findPrimary().core.GetStatus().RulesVersion, s.counters[CounterKeyedRequest]
		if version != wire.RulesVersion1 || count == 0 {
			failf("%d keyed requests have applied under rules version %d, expected some under 1", count, version)
		}
	}))
}
