package simulator

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// revertBackupsBeforeNewRulesCommit returns the stopped primary, which alone stores the first op with the new rules.
// The backups are reverted and continue without that op.
func (s *simulation) revertBackupsBeforeNewRulesCommit() *replicaNode {
	for _, node := range s.replicas[:2] {
		s.replaceBuild(node, futureRulesVersion)
		s.waitForConvergence()
	}
	s.replicas[2].stop(stopClose)
	s.expectRulesVersion(wire.LatestRulesVersion)
	primary, hasProposedNewRules := s.findPrimary(), false
	s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
		hasNewRules := message.HeadRulesVersion == futureRulesVersion
		hasProposedNewRules = hasProposedNewRules || hasNewRules
		return 0, hasNewRules
	}}
	s.replaceBuild(s.replicas[2], futureRulesVersion)
	s.waitUntil("the primary has proposed the new rules", func() bool { return hasProposedNewRules })
	s.runFor(20 * time.Millisecond) // The primary writes the op to its log.
	primary.stop(stopClose)
	for offset := range 2 {
		s.replaceBuild(s.getBackup(primary, offset+1), wire.LatestRulesVersion)
	}
	s.expectRulesVersion(wire.LatestRulesVersion)
	s.network.filters = nil
	return primary
}

func TestAbandonedOpWithNewRulesStopsNoRevertedPeer(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptedParameters(3, 4), func(s *simulation) {
		primary := s.revertBackupsBeforeNewRulesCommit()
		primary.start()
		s.waitForConvergence()
		s.replaceBuild(primary, wire.LatestRulesVersion)
		s.waitForConvergence()
		s.expectRulesVersion(wire.LatestRulesVersion)
	})
}

func TestKnownBugUncommittedOpWithNewRulesPreventsARevert(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, newScriptedParameters(3, 4), func(s *simulation) {
		primary := s.revertBackupsBeforeNewRulesCommit()
		primary.maxRulesVersion = wire.LatestRulesVersion
		if violation = primary.openCore(); violation != nil && !errors.Is(violation, wire.ErrUnknownRules) {
			failf("opening the data directory gives error %v, expected nil or %v", violation, wire.ErrUnknownRules)
		}
	})
	knownbug.ExpectFailure(t, violation)
}
