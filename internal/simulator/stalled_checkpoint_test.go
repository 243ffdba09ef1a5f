package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
)

func TestStalledCheckpointWritesDelayNeitherRequestsNorAFailover(t *testing.T) {
	t.Parallel()
	for stalledCount := 1; stalledCount <= 3; stalledCount++ {
		runScript(t, newRetentionParameters(), func(s *simulation) {
			primary := s.findPrimary()
			for distance := range stalledCount {
				s.getBackup(primary, distance).workerTimes[replica.WorkerCheckpoint] = s.now + 4*time.Second
			}
			longestWait := s.measureLongestWait(2 * time.Second)
			primary.stop(stopKill)
			if longestWait = max(longestWait, s.measureLongestWait(time.Second)); longestWait > 100*time.Millisecond {
				failf("a request waited %v with %d stalled writes, expected at most 100 ms", longestWait, stalledCount)
			}
			successor := s.findPrimary()
			headOp := successor.core.GetHeadOp()
			s.loadUntil("a later checkpoint is stored", livenessTimeout, func() bool {
				latest := successor.storage.Checkpoints.GetLatest()
				return latest != nil && latest.Head.Op > headOp
			})
		})
	}
}
