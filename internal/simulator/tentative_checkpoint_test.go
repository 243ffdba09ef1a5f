package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// startTentativeTransfer returns once lagging has been sent the manifest of a tentative checkpoint.
func (s *simulation) startTentativeTransfer() (primary, lagging, other *replicaNode) {
	primary = s.findPrimary()
	lagging, other = s.getBackup(primary, 1), s.getBackup(primary, 2)
	missedOp := lagging.core.GetHeadOp() + 10
	lagging.stop(stopKill)
	s.measureLongestWait(outageDuration)
	s.waitForProgress()
	other.pause() // It misses the next op, and keeps its watermark for a view without the primary.
	s.clients[0].submit(s.workload.GenerateRequest(), 0)
	s.runFor(time.Second)
	other.stop(stopKill)
	primary.corruptRecord(missedOp)
	isSent := false
	s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
		isSent = isSent || message.Type == wire.PeerManifest && message.HasTentativeCheckpoint
		return 0, false
	}}
	s.parameters.meanWorkerDelays[replica.WorkerCheckpoint] = 500 * time.Millisecond
	lagging.start()
	s.waitUntil("the primary sends a tentative checkpoint", func() bool { return isSent })
	return primary, lagging, other
}

// Slow checkpoint jobs let a view change or a recovery finish within each step of the transfer.
func TestTentativeCheckpointSurvivesAFaultAtEachStep(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(s *simulation, primary, lagging *replicaNode){
		"primary stops": func(_ *simulation, primary, _ *replicaNode) { primary.stop(stopKill) },
		"primary loses its disk": func(s *simulation, primary, _ *replicaNode) {
			primary.stop(stopKill)
			s.eraseDisk(primary)
			primary.start()
		},
		"backup restarts": func(_ *simulation, primary, lagging *replicaNode) {
			primary.stop(stopKill)
			lagging.stop(stopKill)
			lagging.start()
		},
		"backup is isolated": func(s *simulation, _, lagging *replicaNode) { s.isolateReplica(lagging) },
	} {
		for delay := time.Duration(0); delay < 8*time.Second; delay += 400 * time.Millisecond {
			t.Run(fmt.Sprintf("%s after %v", name, delay), func(t *testing.T) {
				t.Parallel()
				p := newRepairParameters()
				p.replica.TransferChunkCount = 128
				runScript(t, p, func(s *simulation) {
					primary, lagging, other := s.startTentativeTransfer()
					s.runFor(delay)
					injectFault(s, primary, lagging)
					other.start()
					s.runFor(5 * time.Second)
					s.parameters.meanWorkerDelays = p.meanWorkerDelays
					s.network.unblockAll()
					if primary.core == nil {
						s.eraseDisk(primary) // The oracle does not expect a start to find the corrupt record.
					}
					s.startServers()
					s.waitForProgress()
					s.waitForConvergence()
				})
			})
		}
	}
}

func TestSlowTransferOfATentativeCheckpointCompletes(t *testing.T) {
	t.Parallel()
	runScript(t, newRepairParameters(), func(s *simulation) {
		_, lagging, _ := s.startTentativeTransfer()
		s.runFor(time.Minute)
		s.waitUntil("the checkpoint is installed", lagging.hasInstalledCheckpoint)
		s.waitForProgress()
	})
}

func TestKnownBugCorruptRecordStopsAMajorityOfFiveReplicas(t *testing.T) {
	t.Parallel()
	p := newRepairParameters()
	p.replicaCount = 5
	var violation error
	runScript(t, p, func(s *simulation) {
		secondLagging, thirdBackup := s.getBackup(s.findPrimary(), 4), s.getBackup(s.findPrimary(), 3)
		secondLagging.stop(stopKill)
		primary, lagging, missedOp := s.leavePrimaryAlone(true)
		thirdBackup.stop(stopKill)
		primary.corruptRecord(missedOp)
		secondLagging.start()
		violation = s.findStall(lagging)
	})
	knownbug.ExpectFailure(t, violation)
}
