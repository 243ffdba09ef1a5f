package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestHistoryBeginsWithTheRulesThatAllReplicasHadAtTheBootstrap(t *testing.T) {
	for _, expected := range []wire.RulesVersion{wire.RulesVersion5, wire.LatestRulesVersion} {
		c := newEmptyCluster(t, 3)
		c.nodes[2].Limits.RulesVersions.Max = expected
		c.waitUntil("the bootstrap", func() bool { return c.nodes[0].Bootstrap() == nil })
		c.shouldHold = func(m envelope) bool { return m.Type == wire.PeerDoViewChange }
		c.waitForVerification(0)
		c.waitForVerification(1)
		c.nodes[2].kill()
		c.advance(2 * GetDefaultLimits().FailureTicks)
		c.shouldHold = nil
		if actual := c.waitForPrimary().GetPrepare(1).RulesVersion; actual != expected {
			t.Errorf("op 1 has rules version %v, expected %v", actual, expected)
		}
	}
}
