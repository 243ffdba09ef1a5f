package replica

import "time"

const (
	// executionRateWindow is the execution time at which executionRate halves the weight of its samples.
	executionRateWindow = time.Second
	// maxExecutionSample bounds the effect of a pause of the process.
	maxExecutionSample = 100 * time.Millisecond
)

// executionRate sums the decoded sizes and the execution times of the recent prepares.
type executionRate struct {
	byteCount uint64
	duration  time.Duration
}

func (r *executionRate) addSample(byteCount uint64, duration time.Duration) {
	if r.duration >= executionRateWindow {
		r.byteCount, r.duration = r.byteCount/2, r.duration/2
	}
	r.byteCount += byteCount
	r.duration += min(duration, maxExecutionSample)
}

// estimateDuration returns the time to execute byteCount decoded bytes, or 0 without a sample.
func (r *executionRate) estimateDuration(byteCount uint64) time.Duration {
	return time.Duration(float64(r.duration) * float64(byteCount) / float64(max(r.byteCount, 1)))
}
