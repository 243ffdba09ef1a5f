package replica

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestOnlyAMinorityWritesACheckpointAtATime(t *testing.T) {
	const interval = 6500 * time.Millisecond
	schedule := checkpointSchedule{startTime: time.Hour, workDuration: 800 * time.Millisecond}
	for replicaCount := 3; replicaCount <= wire.MaxReplicaCount; replicaCount++ {
		for elapsed := time.Duration(0); elapsed < interval; elapsed += 10 * time.Millisecond {
			idleCount := 0
			for index := range replicaCount {
				delay := schedule.computeDelay(schedule.startTime+interval, index, replicaCount)
				if elapsed < delay || elapsed >= delay+schedule.workDuration {
					idleCount++
				}
			}
			if 2*idleCount <= replicaCount {
				t.Fatalf("after %v only %d of %d replicas write no checkpoint", elapsed, idleCount, replicaCount)
			}
		}
	}
}

func TestDelayedCheckpointEndsWithinHalfOfTheInterval(t *testing.T) {
	for _, workDuration := range []time.Duration{0, time.Millisecond, time.Second, time.Minute} {
		for _, interval := range []time.Duration{0, time.Second, 3 * time.Second, time.Hour} {
			delay := checkpointSchedule{workDuration: workDuration}.computeDelay(interval, 2, 3)
			if delay < 0 || delay > 2*maxCheckpointSlot || delay > 0 && delay+workDuration > interval/2 {
				t.Errorf("workDuration %v and interval %v give a delay of %v", workDuration, interval, delay)
			}
		}
	}
}
