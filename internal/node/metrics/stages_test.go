package metrics

import (
	"testing"
	"time"
)

func TestLatencyIsAttributedToItsCause(t *testing.T) {
	const ms = time.Millisecond
	for expected, durations := range map[Stage]StageDurations{
		StageSync:    {StageSocket: 2 * ms, StageSync: 7 * ms, StageReply: ms, StageCPUWait: 4 * ms},
		StageCPUWait: {StageSocket: 2 * ms, StageSync: 7 * ms, StageReply: ms, StageCPUWait: 5 * ms},
	} {
		var statistics StageStatistics
		statistics.ObserveMany(&durations, 3)
		var expectedLatencies [StageCount]Histogram
		expectedLatencies[expected].ObserveMany(10*ms, 3)
		if statistics.Latencies != expectedLatencies || statistics.SumSeconds[StageReply] != 0.003 {
			t.Errorf("the statistics are %+v, expected 3 requests of 10 ms under %s", statistics, expected)
		}
	}
}
