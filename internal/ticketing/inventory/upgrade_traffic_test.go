package inventory

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
)

var upgradeSeedCount = flag.Uint64("upgrade-seed-count", 100,
	"number of seeds for each upgrade path of TestUnrestrictedTrafficMatchesModelAcrossUpgrades")

// Unlike in TestUpgradedMachineMatchesModel, the earlier rules get every request of the generator.
func TestUnrestrictedTrafficMatchesModelAcrossUpgrades(t *testing.T) {
	for _, earlierVersions := range [][]wire.RulesVersion{
		{wire.RulesVersion1}, {wire.RulesVersion2}, {wire.RulesVersion1, wire.RulesVersion2}, {wire.RulesVersion3},
		{wire.RulesVersion5},
	} {
		for seed := range *upgradeSeedCount {
			t.Run(fmt.Sprintf("versions=%v/seed=%d", earlierVersions, seed), func(t *testing.T) {
				t.Parallel()
				compareTrafficAcrossUpgrades(t, earlierVersions, rand.New(rand.NewPCG(seed, 0)))
			})
		}
	}
}

func compareTrafficAcrossUpgrades(t *testing.T, earlierVersions []wire.RulesVersion, random *rand.Rand) {
	options, isRecent := referencemodel.NewRandomGeneratorOptions(random), earlierVersions[0] >= wire.RulesVersion5
	options.HasVoids, options.HasRequiredCustomerIDs, options.HasShowSearches = isRecent, isRecent, isRecent
	generator := referencemodel.NewGenerator(random, options)
	limits := Limits{MaxSeatCount: 8192, ExpiredRetentionSeconds: 1 + random.IntN(6), SweepBudget: 1 + random.IntN(8)}
	h := newHarnessBeforeUpgrade(t, limits, earlierVersions[0])
	model := h.reference
	checkRequest := func(events []reservation.Event, isPrivileged bool) {
		h.reference, h.channel = nil, 0
		if h.rulesVersion >= wire.RulesVersion2 && !isPrivileged {
			h.channel = uint8(random.IntN(2))
		}
		results := h.executeRequest(events, isPrivileged)
		h.reference = model
		model.SetChannel(h.channel)
		require.NoError(t, model.CheckRequest(events, results, isPrivileged))
		generator.ObserveResults(events, results)
	}
	runVersion := func(version wire.RulesVersion, requestCount int) {
		// The rules of the prepare that reclaims a hold of a deleted show decide how long it is remembered.
		h.finishReclamation()
		h.rulesVersion = version
		model.SetRulesVersion(version)
		h.restartMachine()
		for range requestCount {
			h.advanceRandomTime(random)
			checkRequest(generator.GenerateRequest(), random.IntN(10) != 0)
		}
	}
	model.SetRulesVersion(earlierVersions[0])
	checkRequest(generator.GenerateSetup(), true)
	for _, version := range earlierVersions {
		runVersion(version, 60)
	}
	runVersion(wire.LatestRulesVersion, 200)
	h.verifyChanges()
}
