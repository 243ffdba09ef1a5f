package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The status of a backup whose commit precedes rules version 4 would make a new gateway omit the actors.
func TestBackupForwardsOnlyOnceItAcceptsTheActorsOfItsPrimary(t *testing.T) {
	p := newScriptedParameters(3, 10)
	p.replica.Protocol.RulesVersions.Min, p.upgradeProbability = wire.RulesVersion3, 0
	p.replica.Protocol.RulesVersions.Max = wire.RulesVersion3
	runScript(t, p, func(s *simulation) {
		s.expectRulesVersion(wire.RulesVersion3)
		for _, node := range s.replicas[:2] {
			s.replaceBuild(node, wire.RulesVersion4)
			s.waitForConvergence()
		}
		lagging := s.replicas[2]
		s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
			return 0, receiver == lagging.index && message.HeadRulesVersion >= wire.RulesVersion4 &&
				message.Type >= wire.PeerPrepare && message.Type <= wire.PeerChunks
		}}
		s.replaceBuild(lagging, wire.RulesVersion4)
		s.waitUntil("the primary has rules version 4", func() bool {
			return s.findPrimary() != nil && s.findPrimary().core.GetStatus().RulesVersion == wire.RulesVersion4
		})
		for _, node := range s.replicas[:2] {
			s.blockGatewayLinks(node, s.gateways[:1], 3)
		}
		s.gateways[0].stop(false)
		s.runFor(time.Second)
		s.gateways[0].start()
		isForwarding := func() bool { return s.gateways[0].core.GetStatistics().IsForwarding }
		for range 300 {
			s.runFor(10 * time.Millisecond)
			if version := lagging.core.GetStatus().RulesVersion; version != wire.RulesVersion3 || isForwarding() {
				failf("the backup has rules version %d and forwarding is %t, expected 3 and false", version,
					isForwarding())
			}
		}
		s.network.filters = nil
		s.waitUntil("the gateway forwards", isForwarding)
	})
}
