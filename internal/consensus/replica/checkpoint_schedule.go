package replica

import (
	"time"

	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

const (
	// maxCheckpointSlot bounds what each earlier group of replicas adds to the age of a checkpoint.
	maxCheckpointSlot = time.Second
	// checkpointDelayStep is the interval at which a delayed checkpoint checks whether it is awaited.
	checkpointDelayStep = 10 * time.Millisecond
	// snapshotCopyPause follows each arraystore.CopyBurstSize bytes, which take about 40 µs. A thread that wakes
	// on the CPU of an unpaused copy waits for a scheduler tick.
	snapshotCopyPause = 250 * time.Microsecond
)

// checkpointSchedule staggers the disk writes of the regular checkpoints, so that each commit finds a majority that
// writes none. All replicas still take their snapshots at the same op (journal/310-checkpoint-pacing.md).
type checkpointSchedule struct {
	// startTime and workDuration describe the last checkpoint. workDuration excludes its delay.
	startTime, workDuration time.Duration
}

// computeDelay returns the time between the snapshot at now and its first write. The replicas write in groups of
// groupSize, the largest minority. The last group ends within half of the time since startTime, so in the other half
// all replicas have the same checkpoint, and compare its state hash.
func (s checkpointSchedule) computeDelay(now time.Duration, replicaIndex, replicaCount int) time.Duration {
	groupSize, groupCount := divideIntoMinorities(replicaCount)
	spareDuration := max((now-s.startTime)/2-s.workDuration, 0)
	slot := min(s.workDuration, spareDuration/time.Duration(groupCount-1), maxCheckpointSlot)
	return slot * time.Duration(replicaIndex/groupSize)
}

func divideIntoMinorities(replicaCount int) (groupSize, groupCount int) {
	groupSize = max((replicaCount-1)/2, 1)
	return groupSize, max((replicaCount-1)/groupSize, 1) + 1
}

// computeRateFactor returns the multiple of the usual rate at which a checkpoint of byteCount changed bytes is written.
// Execution needs the undo log until the last chunk is in the copy buffer, so all turns of a larger checkpoint
// together take as long as one write at the usual rate.
func computeRateFactor(byteCount int64, groupCount int) int64 {
	if byteCount <= arraystore.DefaultCopyBufferLimit {
		return 1
	}
	return int64(max(groupCount, 1))
}
