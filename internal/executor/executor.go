// Package executor runs prepares against the session tables and a state
// machine, and encodes one result pack per pack.
//
// A prepare passes through three stages: Task.Decode, Executor.Apply and
// Task.EncodeResults. Only Apply touches replicated state, so a caller may run the
// other two on other goroutines. Execute runs all three in turn.
package executor

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/session"
	"github.com/palomar-seats/packlog/internal/statestore"
	"github.com/palomar-seats/packlog/internal/wire"
)

// StateMachine is the deterministic application. It keeps all its replicated state
// in the executor's store. Timestamps are logged time in Unix nanoseconds.
type StateMachine interface {
	// BeginPrepare is called once per prepare, also for an empty one, before its batches.
	BeginPrepare(op uint64, timestamp int64)
	// Prefetch announces each batch, in order, some batches before Execute may get it.
	// After the last batch of a prepare it gets nil once. It changes no state.
	Prefetch(events []byte)
	// Execute applies one batch and overwrites every byte of results, one result per event.
	Execute(events, results []byte, privileged bool)
	// GetNextDeadline returns the time from which BeginPrepare has work to do, or 0.
	GetNextDeadline() int64
	// Reload rebuilds derived state after the store was reset or loaded.
	Reload()
}

// Statistics holds counters since the process started, and the current use of the session limits.
type Statistics struct {
	PrepareCount uint64 `json:"prepare_count"`
	PackCount    uint64 `json:"pack_count"`
	BatchCount   uint64 `json:"batch_count"`
	// EventCount counts the events that the state machine executed.
	EventCount uint64 `json:"event_count"`
	// StatusCounts counts batches by multibatch.Status.
	StatusCounts [multibatch.StatusLimit]uint64 `json:"status_counts"`

	SessionCount    int   `json:"session_count"`
	ReplyCacheBytes int64 `json:"reply_cache_bytes"`
	KeyTableBytes   int64 `json:"key_table_bytes"`
}

// Executor applies prepares in log order. Only the writer of its store may call its methods.
type Executor struct {
	sessions     *session.Table
	keys         *session.KeyTable
	stateMachine StateMachine
	statistics   Statistics
	task         Task // For Execute.
}

// New adds the session tables to store. It panics unless limits.Validate accepts the limits.
func New(store *statestore.Store, limits session.Limits, stateMachine StateMachine) *Executor {
	if err := limits.Validate(); err != nil {
		panic(fmt.Sprintf("executor: invalid session limits: %v", err))
	}
	return &Executor{
		sessions:     session.NewTable(store, limits),
		keys:         session.NewKeyTable(store, limits),
		stateMachine: stateMachine,
	}
}

// Execute runs all stages of a prepare. With encodesResults it returns one
// result pack per pack, in order; the caller owns them.
func (e *Executor) Execute(prepare *wire.Prepare, encodesResults bool) []ResultPack {
	e.task.Decode(prepare)
	e.Apply(&e.task)
	if !encodesResults {
		return nil
	}
	return e.task.EncodeResults()
}

// Apply executes a decoded prepare and leaves its statuses and results in task.
func (e *Executor) Apply(task *Task) {
	e.sessions.BeginPrepare(task.timestamp)
	e.keys.BeginPrepare(task.timestamp)
	e.stateMachine.BeginPrepare(task.op, task.timestamp)

	batches, results := task.decoder.GetBatches(), task.results
	var cursors prefetchCursors
	for index := range batches {
		e.prefetchAhead(task, index, &cursors)
		batch, outcome := &batches[index], &task.outcomes[index]
		size := batch.GetEventCount() * multibatch.ResultSize
		outcome.status = e.applyBatch(batch, outcome.digest, results[:size:size])
		if outcome.status.HasResults() {
			results = results[size:]
		}
		e.statistics.StatusCounts[outcome.status]++
	}

	e.statistics.PrepareCount++
	e.statistics.PackCount += uint64(len(task.packs))
	e.statistics.BatchCount += uint64(len(batches) + task.malformedBatchCount)
	e.statistics.StatusCounts[multibatch.StatusMalformed] += uint64(task.malformedBatchCount)
}

func (e *Executor) applyBatch(batch *multibatch.Batch, digest uint64, results []byte) (status multibatch.Status) {
	switch batch.Kind {
	case multibatch.KindRequest:
		if status = e.sessions.Admit(batch, digest, results); status == multibatch.StatusApplied {
			e.executeEvents(batch, results)
			e.sessions.Record(batch, digest, results)
		}
	case multibatch.KindKeyedRequest:
		if status = e.keys.Admit(batch, digest, results); status == multibatch.StatusApplied {
			e.executeEvents(batch, results)
			e.keys.Record(batch, digest, results)
		}
	case multibatch.KindQuery:
		status = multibatch.StatusApplied
		e.executeEvents(batch, results)
	case multibatch.KindOpenSession:
		var id uint64
		id, status = e.sessions.Open(batch.Session, batch.GetSecretHash())
		multibatch.PutOpenSessionResult(results, id)
	case multibatch.KindCloseSession:
		status = e.sessions.Close(batch.Session)
	}
	return status
}

func (e *Executor) executeEvents(batch *multibatch.Batch, results []byte) {
	e.stateMachine.Execute(batch.Events, results, batch.Privileged)
	e.statistics.EventCount += uint64(batch.GetEventCount())
}

// GetNextDeadline returns the logged time, in Unix nanoseconds, from which a prepare
// has expiry work to do, or 0. It stays in the past while bounded work remains.
func (e *Executor) GetNextDeadline() int64 {
	sessionDeadline, stateMachineDeadline := e.sessions.GetNextDeadline(), e.stateMachine.GetNextDeadline()
	if sessionDeadline == 0 || stateMachineDeadline == 0 {
		return max(sessionDeadline, stateMachineDeadline)
	}
	return min(sessionDeadline, stateMachineDeadline)
}

// Reload must be called after the store was reset or loaded.
func (e *Executor) Reload() { e.stateMachine.Reload() }

// GetStatistics returns the current statistics.
func (e *Executor) GetStatistics() Statistics {
	statistics := e.statistics
	statistics.SessionCount = e.sessions.GetSessionCount()
	statistics.ReplyCacheBytes = e.sessions.GetReplyCacheBytes()
	statistics.KeyTableBytes = e.keys.GetUsedBytes()
	return statistics
}
