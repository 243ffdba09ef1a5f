package packlog

import "github.com/palomar-seats/packlog/internal/execution/conflict"

// BatchEvaluator is a [StateMachine] that answers requests without an effect, such as lookups and rejections, on
// several cores.
//
// The log first evaluates a series of batches in parallel, against the state before the series. It then visits them
// in order, and keeps each answer unless an earlier batch has written one of the keys that it has read. The other
// batches get ApplyBatch. Each replica decides by itself when to evaluate, so an answer must equal the results of
// ApplyBatch, which must have no effect for that batch. packlogtest.Simulate checks that.
//
// The CompileBatch and the ParseLimitRaise of a BatchEvaluator run on several threads at once too.
type BatchEvaluator interface {
	// BeginEvaluation precedes a series, and returns false to decline it. From then on, ApplyBatch reports to
	// writes what it changes of anything that EvaluateBatches reads.
	BeginEvaluation(writes *WriteSet) (isAccepted bool)
	// EvaluateBatches answers any of the batches. It runs on several threads at once, while no method that uses the
	// state runs. It must write neither the arrays nor a field, not even a cache.
	EvaluateBatches(evaluations []Evaluation)
}

// Evaluation is one batch of [BatchEvaluator.EvaluateBatches].
type Evaluation struct {
	// Batch and Results are the arguments of ApplyBatch.
	Batch   Batch
	Results []byte
	// EventOffset is the number of events that the series applies or answers before this batch.
	EventOffset int

	// IsAnswered and ReadKeys are set by Answer.
	IsAnswered bool
	ReadKeys   []uint64
}

// Answer declares that Results is complete, and stays right until one of readKeys is written. A key is any number
// for a part of the state, such as an account's ID. Parts that share a key cost only speed.
func (e *Evaluation) Answer(readKeys ...uint64) {
	e.IsAnswered, e.ReadKeys = true, append(e.ReadKeys, readKeys...)
}

// EventCounter is a [BatchEvaluator] whose state counts all events, including those without an effect.
type EventCounter interface {
	// CountAnsweredEvents replaces ApplyBatch for consecutive batches whose answers were kept.
	CountAnsweredEvents(eventCount int)
}

// WriteSet collects the keys that ApplyBatch writes. Its methods do nothing outside a series, and on nil.
type WriteSet conflict.Set

// IsActive reports whether a series is in progress. Otherwise the computation of a key can be skipped.
func (w *WriteSet) IsActive() bool { return (*conflict.Set)(w).IsStarted() }

// AddKey discards the later answers of the series that have read key.
func (w *WriteSet) AddKey(key uint64) {
	if w.IsActive() {
		(*conflict.Set)(w).AddKey(key)
	}
}

// AddAllKeys discards all later answers of the series. It suits a rare write, such as that of a setting.
func (w *WriteSet) AddAllKeys() {
	if w.IsActive() {
		(*conflict.Set)(w).AddAllKeys()
	}
}
