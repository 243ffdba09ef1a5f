package resourceusage

import (
	"os"
	"testing"
	"time"
)

func TestCountersStartAtZeroAndOutlastTheProcess(t *testing.T) {
	var sampler Sampler
	counters := sampler.TakeSample(os.Getpid())
	if counters != (Counters{}) {
		t.Fatalf("the first sample is %+v, expected zero", counters)
	}
	for deadline := time.Now().Add(time.Minute); counters.ProcessSeconds == 0 || counters.BusySeconds == 0; {
		if counters = sampler.TakeSample(os.Getpid()); time.Now().After(deadline) {
			t.Fatalf("a busy process has the counters %+v", counters)
		}
	}
	if after := sampler.TakeSample(0); after.ProcessSeconds != counters.ProcessSeconds ||
		after.ThreadSeconds != counters.ThreadSeconds {
		t.Errorf("the counters without a process are %+v, expected those of the process in %+v", after, counters)
	}
}

func TestSamplerCountsOnlyItsCPUs(t *testing.T) {
	const nonexistentCPU = 1 << 20
	selected, all := Sampler{CPUs: []int{nonexistentCPU}}, Sampler{}
	selected.TakeSample(0)
	for deadline := time.Now().Add(time.Minute); all.TakeSample(0).BusySeconds == 0 && time.Now().Before(deadline); {
		continue
	}
	if counters := selected.TakeSample(0); counters.BusySeconds+counters.IdleSeconds != 0 {
		t.Errorf("CPU %d has the counters %+v, expected no time", nonexistentCPU, counters)
	}
}
