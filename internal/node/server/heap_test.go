package server

import (
	"math"
	"runtime/debug"
	"sync"
	"testing"
	"time"
)

func TestMemoryLimitExcludesTheBallast(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	t.Setenv("GOGC", "")
	for limit, expectedLimit := range map[int64]int64{512 << 20: 1 << 30, math.MaxInt64: math.MaxInt64} {
		processHeap.once = sync.Once{}
		debug.SetMemoryLimit(limit)
		configureHeap(true)
		if actualLimit := debug.SetMemoryLimit(-1); actualLimit != expectedLimit {
			t.Errorf("GOMEMLIMIT %d gives the limit %d, expected %d", limit, actualLimit, expectedLimit)
		}
	}
}

func TestHeapIsPrefaultedOnlyOutsideASale(t *testing.T) {
	var schedule prefaultSchedule
	var eventCount uint64
	now := time.Unix(1, 0)
	for _, phase := range []struct {
		name                         string
		duration                     time.Duration
		sessionCount, eventsPerCheck uint64
		expectedCount                int
	}{
		{"few sessions", time.Hour, minPrefaultSessionCount - 1, 0, 0},
		{"import", time.Second, minPrefaultSessionCount, maxIdleEventCount + 1, 0},
		{"before the sale", prefaultInterval * 3 / 2, minPrefaultSessionCount, maxIdleEventCount, 2},
		{"sale", 2 * prefaultInterval, minPrefaultSessionCount, maxIdleEventCount + 1, 0},
		{"view change", time.Second, minPrefaultSessionCount, 0, 0},
		{"after the sale", prefaultInterval, minPrefaultSessionCount, 0, 1},
	} {
		count := 0
		for endTime := now.Add(phase.duration); now.Before(endTime); now = now.Add(sessionCheckInterval) {
			eventCount += phase.eventsPerCheck
			if schedule.isPrefaultDue(now, phase.sessionCount, eventCount) {
				count++
			}
		}
		if count != phase.expectedCount {
			t.Errorf("%s: %d prefaults, expected %d", phase.name, count, phase.expectedCount)
		}
	}
}
