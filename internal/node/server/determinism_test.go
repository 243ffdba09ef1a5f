package server

import (
	"testing"
	"time"
)

func TestBurstsDoNotPostponeTheComparison(t *testing.T) {
	const burstInterval = 190 * time.Second
	var schedule comparisonSchedule
	for elapsed := time.Duration(0); elapsed <= maxComparisonInterval; elapsed += determinismPollInterval {
		eventCount := uint64(1+elapsed/burstInterval) * 2 * maxComparisonEventCount
		isDue := schedule.recordPoll(time.Unix(1, 0).Add(elapsed), eventCount)
		if isDue != (elapsed == maxComparisonInterval) {
			t.Fatalf("isDue is %t after %v, expected a comparison after %v", isDue, elapsed, maxComparisonInterval)
		}
	}
}
