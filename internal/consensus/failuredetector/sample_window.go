package failuredetector

import (
	"slices"
	"time"
)

// SamplePeriodTicks is the time that one sample of a gap, pause or latency summarizes.
const SamplePeriodTicks = 10

// maxSampleCount bounds the capacity of a sampleWindow.
const maxSampleCount = 50

// sampleWindow keeps the latest samples and their rank-th highest, which ignores rank-1 outliers.
type sampleWindow struct {
	samples   []time.Duration
	nextIndex int
	rank      int
	// value is 0 until there are rank samples.
	value time.Duration
}

func newSampleWindow(capacity, rank int) sampleWindow {
	return sampleWindow{samples: make([]time.Duration, capacity), rank: rank}
}

func (w *sampleWindow) addSample(sample time.Duration) {
	replaced := w.samples[w.nextIndex]
	w.samples[w.nextIndex], w.nextIndex = sample, (w.nextIndex+1)%len(w.samples)
	if sample != replaced {
		var buffer [maxSampleCount]time.Duration
		sorted := append(buffer[:0], w.samples...)
		slices.Sort(sorted)
		w.value = sorted[len(sorted)-w.rank]
	}
}
