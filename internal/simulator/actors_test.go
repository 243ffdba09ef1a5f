package simulator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestSeedsWithCredentials(t *testing.T) {
	runSeeds(t, "ticketing-credentials", 1, 60)
	runSeeds(t, "eventlog-credentials", 1, 20)
}

func TestUpgradeWithCredentialsUnderFaults(t *testing.T) {
	hasUpgraded := false
	for seed := range uint64(15) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := drawParameters(random, drawTicketingWorkload)
		p.upgradeProbability, p.archive, p.gateway.Authenticator = 0.3, nil, actorAuthenticator{}
		s := newSimulation(p, random, nil)
		s.replicas[2].maxRulesVersion = wire.RulesVersion3
		if err := s.catchFailure(s.runPhases); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		actors := &s.oracle.history.actors
		hasUpgraded = hasUpgraded || actors.hasEarlierRules && len(actors.nameNumbers) > 0
	}
	if !hasUpgraded {
		t.Fatal("no seed has logged an actor after an op under rules version 3")
	}
}

// Version 0.4 could not read a log with such a pack.
func TestPrimaryDropsAPackWithActorsBeforeRulesVersion4(t *testing.T) {
	p := newScriptedParameters(3, 1)
	p.replica.Protocol.RulesVersions = wire.RulesVersionRange{Min: wire.RulesVersion3, Max: wire.RulesVersion3}
	p.upgradeProbability = 0
	runScript(t, p, func(s *simulation) {
		countLoggedBatches := func() (batchCount int, lastID multibatch.PackID) {
			for _, entry := range s.oracle.log {
				for header := range entry.prepare.Packs() {
					batchCount, lastID = batchCount+header.BatchCount, header.ID
				}
			}
			return batchCount, lastID
		}
		initialCount, id := countLoggedBatches()
		for _, actor := range []uint32{7, 0} {
			builder := multibatch.NewPackBuilder(wire.MaxPackSize)
			builder.TryAdd(multibatch.Batch{Kind: multibatch.KindCloseSession, Actor: actor})
			message := wire.PackMessage{Pack: builder.Finish(id, false)}
			for _, link := range s.gateways[0].links {
				link.Write(append(wire.AppendPackMessageHeader(nil, message), message.Pack...))
				link.Flush()
			}
			s.runFor(100 * time.Millisecond)
		}
		if batchCount, _ := countLoggedBatches(); batchCount != initialCount+1 {
			failf("%d batches are logged, expected only the one without an actor", batchCount-initialCount)
		}
	})
}
