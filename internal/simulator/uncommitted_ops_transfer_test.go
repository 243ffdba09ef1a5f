package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// corruptPrimaryWithUncommittedOp stops both backups. Only primary has its last executed op, and lagging needs a
// record that is corrupt on primary.
func (s *simulation) corruptPrimaryWithUncommittedOp() (primary, lagging, other *replicaNode) {
	primary = s.findPrimary()
	lagging, other = s.getBackup(primary, 2), s.getBackup(primary, 1)
	missedOp := lagging.core.GetHeadOp() + 10
	lagging.stop(stopKill)
	s.measureLongestWait(outageDuration)
	s.waitForProgress()
	other.pause()
	s.clients[0].submit(s.workload.GenerateRequest(), 0)
	s.runFor(time.Second)
	other.stop(stopKill)
	primary.corruptRecord(missedOp)
	return primary, lagging, other
}

// A checkpoint holds no prepare, so the change feed and the archive cannot get a committed op from it.
func TestOpCommitsOnlyInTheLogsOfAMajority(t *testing.T) {
	t.Parallel()
	runScript(t, newRepairParameters(), func(s *simulation) {
		primary, lagging, _ := s.corruptPrimaryWithUncommittedOp()
		op := primary.core.GetHeadOp()
		if op <= uint64(len(s.oracle.log)) {
			failf("op %d is committed, expected an uncommitted head", op)
		}
		lagging.start()
		s.runFor(livenessTimeout)
		if _, err := lagging.storage.Log.Read(op, op, 0); err != nil && op <= uint64(len(s.oracle.log)) {
			failf("op %d is committed, and only the log of %s has it: %v", op, primary.name, err)
		}
	})
}

// A view change discards the uncommitted op while the primary's read of any requested manifest is delayed. The oracle
// fails if the lagging backup then installs the state after that op.
func TestStateTransferInstallsNoOpThatAViewChangeDiscards(t *testing.T) {
	t.Parallel()
	p := newRepairParameters()
	p.replica.TransferChunkCount, p.replica.TransferTicks = 128, replica.GetDefaultLimits().TransferTicks
	runScript(t, p, func(s *simulation) {
		primary, lagging, other := s.corruptPrimaryWithUncommittedOp()
		requestCount := 0
		s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
			if message.Type != wire.PeerRequestManifest {
				return 0, requestCount > 0 && receiver == lagging.index && message.Type == wire.PeerRepairResponse
			}
			if requestCount++; requestCount == 1 {
				primary.completionTimes[replica.WorkerRead] = s.now + 1500*time.Millisecond
			}
			return 0, requestCount > 1
		}}
		lagging.start()
		for deadline := s.now + livenessTimeout; requestCount == 0 && s.now < deadline; {
			s.runFor(10 * time.Millisecond)
		}
		s.runFor(10 * time.Millisecond)
		primary.completionTimes[replica.WorkerApply] = s.now + 10*time.Second // Its rollback would read the record.
		s.isolateReplica(primary)
		other.start()
		s.waitUntil("the backups have a new view", func() bool { return other.core.GetStatus().IsPrimary })
		s.network.unblockAll()
		s.clients[1].submit(s.workload.GenerateRequest(), 0)
		s.runFor(3 * time.Second)

		s.network.filters = nil
		primary.stop(stopKill)
		s.eraseDisk(primary)
		primary.start()
		s.waitForProgress()
		s.waitForConvergence()
	})
}

func TestEventLogWaitsForTheOnlyIntactCopyOfARecord(t *testing.T) {
	t.Parallel()
	p := newRepairParameters()
	p.replica.Protocol.KeepsDataInLog = true
	runScript(t, p, func(s *simulation) {
		primary, lagging, missedOp := s.leavePrimaryAlone(false)
		primary.corruptRecord(missedOp)
		s.requireWaitForTheOnlyCopy(primary, lagging, missedOp)
	})
}

// findRefusedTrustState corrupts a record whose only other copy is on a replica that never returns.
func findRefusedTrustState(t *testing.T, p parameters, hasUncommittedOp bool) (violation error) {
	t.Helper()
	runScript(t, p, func(s *simulation) {
		primary, lagging, missedOp := s.leavePrimaryAlone(hasUncommittedOp)
		primary.corruptRecord(missedOp)
		if s.findStall(lagging) != nil {
			violation = primary.core.TrustState()
		}
		if violation == nil {
			s.waitForProgress()
		}
	})
	return violation
}

func TestKnownBugCorruptRecordStopsAMajorityWithUncommittedOps(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, findRefusedTrustState(t, newRepairParameters(), true))
}

func TestKnownBugCorruptRecordStopsAMajorityOfAnEventLog(t *testing.T) {
	t.Parallel()
	p := newRepairParameters()
	p.replica.Protocol.KeepsDataInLog = true
	knownbug.ExpectFailure(t, findRefusedTrustState(t, p, false))
}
