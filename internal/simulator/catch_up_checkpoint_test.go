package simulator

import (
	"testing"
	"time"
)

func TestBackupThatKeepsLaggingGetsOneCheckpoint(t *testing.T) {
	t.Parallel()
	p := newCatchUpParameters(true)
	p.replica.ReplayTime, p.replica.MinCheckpointInterval = 50*time.Millisecond, time.Hour
	p.replica.Protocol.CheckpointIntervalBytes = 1 << 30
	runScript(t, p, func(s *simulation) {
		primary := s.findPrimary()
		slow, initialCount := s.getBackup(primary, 1), primary.core.GetStatus().CheckpointCount
		for _, duration := range []time.Duration{2 * time.Second, 6 * time.Second} {
			s.loadWithSlowExecution(slow, duration)
			checkpointCount := primary.core.GetStatus().CheckpointCount - initialCount
			if transferCount := slow.core.GetStatus().StateTransferCount; checkpointCount != 1 || transferCount != 1 {
				failf("the primary has written %d checkpoints and the backup has fetched %d, expected 1 and 1",
					checkpointCount, transferCount)
			}
		}
	})
}
