package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestHistoryBeginsWithTheRulesThatAllReplicasHadAtTheBootstrap(t *testing.T) {
	for _, expected := range []wire.RulesVersion{wire.RulesVersion3, wire.LatestRulesVersion} {
		c := newEmptyCluster(t, 3)
		c.nodes[2].Limits.RulesVersions.Max = expected
		c.waitUntil("the bootstrap", func() bool { return c.nodes[BootstrapIndex].Bootstrap() == nil })
		c.nodes[2].kill()
		c.advance(1)
		for _, node := range c.nodes[:2] {
			node.start()
			node.TrustDisk()
		}
		if actual := c.waitForPrimary().GetPrepare(1).RulesVersion; actual != expected {
			t.Errorf("op 1 has rules version %v, expected %v", actual, expected)
		}
	}
}
