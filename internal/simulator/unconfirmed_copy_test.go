package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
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

// runWithCopiedState calls script under rules version 3, right after the start of a backup that needs a state transfer.
func runWithCopiedState(t *testing.T, script func(s *simulation, returning, other *replicaNode)) {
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
		script(s, returning, other)
	})
}

func TestConfirmedCopyCompletesAMajorityAfterItsRestart(t *testing.T) {
	t.Parallel()
	runWithCopiedState(t, func(s *simulation, returning, other *replicaNode) {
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

func TestKnownBugCrashBeforeTheConfirmationOfACopyIsStoredNeedsTheThirdVoter(t *testing.T) {
	t.Parallel()
	var violation error
	runWithCopiedState(t, func(s *simulation, returning, other *replicaNode) {
		var wasMarked, isConfirmed bool
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			if int(message.Sender) != returning.index {
				return 0, false
			}
			if isConfirmed = wasMarked && !message.Checkpoint.IsUnconfirmedCopy; message.Checkpoint.IsUnconfirmedCopy {
				wasMarked = true
				returning.workerTimes[replica.WorkerCheckpoint] = s.now + time.Minute // The rewrite stalls.
			}
			return 0, false
		}}
		s.waitUntil("the copy is confirmed", func() bool { return isConfirmed })
		other.stop(stopKill)
		s.waitForProgress()
		s.network.filters = nil
		returning.stop(stopKill)
		returning.start()
		violation = s.catchFailure(func() {
			s.waitForProgress()
			s.waitForProgress()
		})
		other.start()
		s.waitForProgress()
	})
	knownbug.ExpectFailure(t, violation)
}
