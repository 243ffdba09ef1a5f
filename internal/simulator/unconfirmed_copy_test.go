package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestConfirmedCopyCompletesAMajorityUnderRulesVersion3(t *testing.T) {
	t.Parallel()
	p := newScriptedParameters(3, 2)
	p.replica.Protocol.RulesVersions = wire.RulesVersionRange{Min: wire.RulesVersion3, Max: wire.RulesVersion3}
	p.upgradeProbability = 0
	p.storage.SegmentSize, p.storage.RetentionBytes = 4<<10, 8<<10
	p.replica.Protocol.CheckpointIntervalBytes = 4 << 10
	runScript(t, p, func(s *simulation) {
		primary := s.findPrimary()
		returning, other := s.getBackup(primary, 1), s.getBackup(primary, 2)
		returning.stop(stopKill)
		for primary.storage.Log.GetOldestOp() < 200 {
			s.waitForProgress()
		}
		returning.start()
		s.waitForConvergence()
		if !returning.hasInstalledCheckpoint() {
			failf("%s has installed no checkpoint", returning.name)
		}
		s.runFor(2 * time.Second)
		other.stop(stopKill)
		s.waitForProgress()
		s.waitForProgress()
	})
}

func TestConfirmedCopyCompletesAMajorityAfterItsRestart(t *testing.T) {
	t.Parallel()
	p := newScriptedParameters(3, 2)
	p.replica.Protocol.RulesVersions = wire.RulesVersionRange{Min: wire.RulesVersion3, Max: wire.RulesVersion3}
	p.upgradeProbability = 0
	p.storage.SegmentSize, p.storage.RetentionBytes = 4<<10, 256<<10
	p.replica.Protocol.CheckpointIntervalBytes = 128 << 10
	runScript(t, p, func(s *simulation) {
		primary := s.findPrimary()
		returning, other := s.getBackup(primary, 1), s.getBackup(primary, 2)
		returning.stop(stopKill)
		for missingOp := primary.storage.Log.GetHead().Op + 1; primary.storage.Log.GetOldestOp() <= missingOp; {
			s.waitForProgress()
		}
		returning.start()
		s.runFor(time.Second)
		if !returning.hasInstalledCheckpoint() {
			failf("%s has installed no checkpoint", returning.name)
		}
		other.stop(stopKill)
		s.waitForProgress()
		returning.stop(stopKill)
		returning.start()
		s.waitForProgress()
		s.waitForProgress()
	})
}
