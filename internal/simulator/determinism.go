package simulator

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// sampleCount is the number of replays under equal conditions in a diagnosis.
	sampleCount = 24
	// quickReloadInterval is the number of ops between two restarts or rollbacks outside a diagnosis.
	quickReloadInterval = 16
	// wallClockStep changes every unit of the time from the nanosecond to the day.
	wallClockStep = 25*time.Hour + 61*time.Second + 1_001_001*time.Nanosecond
	// maxScannedStateSize is the size of the arrays above which only a diagnosis scans them, once.
	maxScannedStateSize = 64 << 20
)

// The likely causes of a difference under equal conditions.
const (
	causeSharedState = "a package variable or other state that the state machines share; keep all state in the Store"
	causeMapOrder    = "the iteration order of a map, or else a random number from a small range; sort the keys"
	causeRandomness  = "a random number or hash seed, or else the order of a large map; put the value into the event"
)

// experiment is a replay of the committed log in which one condition differs from the first execution.
type experiment struct {
	// condition completes "differs ...".
	condition, likelyCause string
	// ignoresChanges says that the replay records none.
	ignoresChanges bool
	// isRandom says that the condition differs in each replay, so that a diagnosis repeats it.
	isRandom bool
	// beforePrepare applies the condition. It is nil for equal conditions.
	beforePrepare func(replay *execution, entry *logEntry)
}

// checkDeterminism returns an error that names the first difference between replays of the log. It diagnoses,
// which is slower, only if the run has failed or a quick pass finds a difference.
func (o *oracle) checkDeterminism(hasRunFailed bool) (err error) {
	if !hasRunFailed {
		err = o.runExperiments(false)
		if err == nil {
			return o.checkWallClock()
		}
	}
	return cmp.Or(o.runExperiments(true), err)
}

func (o *oracle) runExperiments(isDiagnosis bool) error {
	repeatCount, reloadInterval := 1, uint64(quickReloadInterval)
	if isDiagnosis {
		repeatCount, reloadInterval = sampleCount, 1
	}
	for range repeatCount {
		if found := o.replayLog(experiment{}); found != nil {
			return found.describe("between two executions of the same log", o.classifyVariation(found))
		}
	}
	if err := o.findUnsavedWrite(isDiagnosis); err != nil {
		return err
	}
	for _, experiment := range o.listExperiments(reloadInterval) {
		for count := 0; count == 0 || experiment.isRandom && count < repeatCount; count++ {
			if found := o.replayLog(experiment); found != nil {
				return found.describe(experiment.condition, experiment.likelyCause)
			}
		}
	}
	return nil
}

func (o *oracle) listExperiments(reloadInterval uint64) []experiment {
	return []experiment{{
		condition:     "if the results do not start as zeros",
		likelyCause:   "ApplyBatch of a BatchCompiler does not write every byte of the results; clear them first",
		beforePrepare: func(replay *execution, _ *logEntry) { replay.resultFill = 0xa5 },
	}, {
		condition:      "if change recording is off",
		likelyCause:    "SetChangeRecording affects the state or the results",
		ignoresChanges: true,
		beforePrepare:  func(replay *execution, _ *logEntry) { replay.Executor.SetChangeRecording(false) },
	}, {
		condition: "if batches are evaluated", isRandom: true,
		likelyCause: "an answer of EvaluateBatches lacks a read key or differs from the results of ApplyBatch, or " +
			"ApplyBatch omits a key of the WriteSet or has an effect for an answered batch",
		beforePrepare: func(replay *execution, _ *logEntry) { replay.Executor.RandomizeSchedule(o.takeScheduleSeed()) },
	}, {
		condition:   "after a restart from a checkpoint",
		likelyCause: "state outside the Store; move that field into an array, or rebuild it in ReloadState",
		beforePrepare: func(replay *execution, entry *logEntry) {
			if entry.prepare.Op%reloadInterval == 0 {
				restarted := o.newExecution()
				restarted.loadChunks(replay.chunks)
				replay.Close()
				*replay = *restarted
			}
		},
	}, {
		condition:   "after a rollback to a checkpoint",
		likelyCause: "a derived field or cache that ReloadState does not reset",
		beforePrepare: func(replay *execution, entry *logEntry) {
			// The rollback spans the interval, so that it covers every op.
			if index := entry.prepare.Op - 1; index%reloadInterval == 0 {
				for _, discarded := range o.log[index:min(index+reloadInterval, uint64(len(o.log)))] {
					replay.applyPrepare(discarded.prepare)
				}
				replay.loadChunks(replay.chunks)
			}
		},
	}}
}

// checkWallClock is the last experiment, because the wall clock cannot go back.
func (o *oracle) checkWallClock() error {
	advanceWallClock := o.parameters.advanceWallClock
	advanceWallClock(400 * wallClockStep)
	found := o.replayLog(experiment{beforePrepare: func(*execution, *logEntry) { advanceWallClock(wallClockStep) }})
	if found == nil {
		return nil
	}
	return found.describe("if the wall clock is later", "a call of time.Now or time.Since; use PrepareInfo.Time")
}

// replayLog returns the first difference from the oracle's execution, or nil.
func (o *oracle) replayLog(experiment experiment) *difference {
	replay, expectedChunks := o.newExecution(), map[uint64][]byte{}
	defer func() { replay.Close() }()
	for index := range o.log {
		entry := &o.log[index]
		var actual outcome
		if err := o.catchFailure(func() {
			if experiment.beforePrepare != nil {
				experiment.beforePrepare(replay, entry)
			}
			actual = replay.executePrepare(entry.prepare)
		}); err != nil {
			return &difference{op: entry.prepare.Op, subject: "the execution", failure: err}
		}
		if experiment.ignoresChanges {
			actual.changes = entry.changes
		}
		maps.Copy(expectedChunks, entry.modifiedChunks)
		found := cmp.Or(
			compareResults(entry, actual.results),
			replay.compareChunks(expectedChunks, entry.modifiedChunks, actual.modifiedChunks),
			compareDeadlines(entry.deadline, actual.deadline),
			compareRecords(entry.changes.Records, actual.changes.Records))
		if found != nil {
			found.op = entry.prepare.Op
			return found
		}
	}
	return nil
}

// classifyVariation returns the likely cause of a difference under equal conditions. Shared state accumulates, so
// later replays never restore the first value, and give constant or monotonic ones. A map has few iteration
// orders, so its values recur.
func (o *oracle) classifyVariation(first *difference) string {
	var values [][]byte
	for range sampleCount {
		value := first.expected
		if found := o.replayLog(experiment{}); found != nil && found.op == first.op && found.subject == first.subject {
			value = found.actual
		}
		values = append(values, slices.Clone(value))
	}
	isFirstRestored := slices.ContainsFunc(values, func(value []byte) bool {
		return bytes.Equal(value, first.expected)
	})
	isMonotonic := false
	for range 2 { // Big-endian and little-endian.
		for range 2 { // Ascending and descending.
			isMonotonic = isMonotonic || slices.IsSortedFunc(values, bytes.Compare)
			slices.Reverse(values)
		}
		for _, value := range values {
			slices.Reverse(value)
		}
	}
	slices.SortFunc(values, bytes.Compare)
	switch {
	case isMonotonic && !isFirstRestored:
		return causeSharedState
	case len(slices.CompactFunc(values, bytes.Equal)) < sampleCount:
		return causeMapOrder
	default:
		return causeRandomness
	}
}

// findUnsavedWrite compares the memory of the arrays with what a checkpoint would hold: after the last op, and in
// a diagnosis after every op.
func (o *oracle) findUnsavedWrite(isDiagnosis bool) error {
	isLarge := o.stateSize > maxScannedStateSize
	if isLarge && !isDiagnosis {
		return nil
	}
	replay := o.newExecution()
	defer replay.Close()
	for index, entry := range o.log {
		replay.executePrepare(entry.prepare)
		if index < len(o.log)-1 && (isLarge || !isDiagnosis) {
			continue
		}
		if found := replay.compareMemory(); found != nil {
			found.op = entry.prepare.Op
			return found.describe("between the memory and a checkpoint",
				"a write through GetRange, or through a result of Mutate from an earlier prepare; call Mutate")
		}
	}
	return nil
}
