package executor_test

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestFenceStopsOnlyTheNewWritesOfItsToken(t *testing.T) {
	for _, rulesVersion := range []wire.RulesVersion{wire.RulesVersion4, wire.RulesVersion5} {
		f := newFixture(t, newSmallLimits(), newCounterMachine)
		f.rulesVersion = rulesVersion
		f.AddResultsDigest(f.store)
		id, err := multibatch.ParseOpenSessionResult(f.executeBatches(newOpenBatch(0, 1))[0].Results)
		require.NoError(t, err)
		fencedID, otherID := multibatch.ComputeFenceID("a", "token"), multibatch.ComputeFenceID("b", "token")
		checkWrite := func(name string, fenceID multibatch.FenceID, batch multibatch.Batch, isFenced bool) {
			isFenced = isFenced && rulesVersion == wire.RulesVersion5
			eventCount := f.GetStatistics().EventCount
			reply := f.executeBatches(multibatch.NewFenceCheck(fenceID), batch)[1]
			if !reply.Status.HasResults() || multibatch.AreResultsFenced(reply.Results) != isFenced ||
				isFenced && f.GetStatistics().EventCount != eventCount {
				t.Errorf("%s under rules %d has reply %+v, expected isFenced %v", name, rulesVersion, reply, isFenced)
			}
		}
		first, second := newRequest(id, 1, 1, newEvents(1, 2)), newRequest(id, 2, 2, newEvents(2, 2))
		firstKeyed := multibatch.NewKeyedBatch("a", "1", newEvents(3, 1))
		secondKeyed := multibatch.NewKeyedBatch("a", "2", newEvents(4, 1))
		checkWrite("request before the fence", fencedID, first, false)
		checkWrite("keyed request before the fence", fencedID, firstKeyed, false)
		f.requireStatus(multibatch.NewFenceBatch(fencedID, newEvents(5, 1)), multibatch.StatusApplied)
		checkWrite("copy of the applied request", fencedID, first, false)
		checkWrite("copy of the applied keyed request", fencedID, firstKeyed, false)
		checkWrite("request", fencedID, second, true)
		checkWrite("copy of the request", fencedID, second, true)
		checkWrite("keyed request", fencedID, secondKeyed, true)
		checkWrite("its key with another token", otherID, secondKeyed, false)
		checkWrite("request with another token", otherID, newRequest(id, 3, 3, newEvents(6, 1)), false)
	}
}

func TestExpiredFenceExecutesNothingUnderAnyRules(t *testing.T) {
	for rulesVersion, expected := range map[wire.RulesVersion]multibatch.Status{
		wire.RulesVersion4: multibatch.StatusExpired, wire.RulesVersion5: multibatch.StatusApplied,
	} {
		f := newFixture(t, newSmallLimits(), newCounterMachine)
		f.rulesVersion = rulesVersion
		fence := multibatch.NewFenceBatch(multibatch.ComputeFenceID("a", "token"), newEvents(1, 1))
		f.executeWithDeadline(fence, f.now-2*int64(multibatch.MaxWriteAge), expected)
		if eventCount := f.GetStatistics().EventCount; eventCount != 0 {
			t.Errorf("rules %d have executed %d events, expected 0", rulesVersion, eventCount)
		}
	}
}
