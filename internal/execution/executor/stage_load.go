package executor

import "time"

const (
	stageLoadPeriod = 20 * time.Millisecond
	// Each thread has two stages, so a stage limits the rate from about half of the time. The workers lower that share.
	minSaturatedLoad, maxUnsaturatedLoad = 0.5, 0.4
)

// stageLoad finds out whether a stage limits the rate. Otherwise workers would only add CPU time to it.
type stageLoad struct {
	isSaturated  bool
	periodStart  time.Time
	busyDuration time.Duration
}

// addWork takes one prepare's time in the stage.
func (l *stageLoad) addWork(start, end time.Time) {
	l.busyDuration += end.Sub(start)
	if elapsed := end.Sub(l.periodStart); elapsed >= stageLoadPeriod {
		load := float64(l.busyDuration) / float64(elapsed)
		l.isSaturated = load >= minSaturatedLoad || l.isSaturated && load > maxUnsaturatedLoad
		l.periodStart, l.busyDuration = end, 0
	}
}

// addWorkSince is deferred.
func (l *stageLoad) addWorkSince(start time.Time) { l.addWork(start, time.Now()) }
