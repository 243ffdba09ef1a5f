package replica

import "testing"

func TestPacksAccumulateOnlyWhileAPrepareWaitsForExecution(t *testing.T) {
	limits := GetDefaultLimits()
	for _, test := range []struct {
		jobCount, rawSize int
		isDue             bool
	}{
		{0, 1, true},
		{1, 1, true},
		{2, limits.BusyPrepareBytes - 1, false},
		{maxExecutionJobCount, limits.BusyPrepareBytes, true},
	} {
		builder := prepareBuilder{coreContext: &coreContext{limits: &limits}, executionJobCount: &test.jobCount}
		builder.queue = packQueue{packs: make([]queuedPack, 1), rawSize: test.rawSize}
		if isDue := builder.isPrepareDue(0); isDue != test.isDue {
			t.Errorf("with %d jobs and %d queued bytes, isPrepareDue returned %t", test.jobCount, test.rawSize, isDue)
		}
	}
}
