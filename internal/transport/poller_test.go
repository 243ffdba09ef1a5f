package transport

import (
	"testing"
	"time"
)

func TestBatchesGrowOnlyWhileTheLoopIsBusy(t *testing.T) {
	p := &poller{coalescingInterval: 200 * time.Microsecond}
	for _, phase := range []struct{ busyPercent, expectedScale time.Duration }{
		{5, 1}, {65, 1}, {90, maxBatchScale}, {50, 1},
	} {
		for range 50 {
			p.lastPollTime += loadWindow
			p.waitDuration = loadWindow * (100 - phase.busyPercent) / 100
			p.measureLoad(100)
		}
		if interval := scaleBatchSize(p, p.coalescingInterval); interval != phase.expectedScale*p.coalescingInterval {
			t.Errorf("the interval is %v at %d%% load, expected scale %d", interval, phase.busyPercent, phase.expectedScale)
		}
	}
}
