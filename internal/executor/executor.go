// Package executor runs prepares against the session tables and a state
// machine, and encodes one result pack per pack.
//
// A prepare passes through three stages: Decode, Apply and EncodeResults. Only Apply
// touches replicated state, so each stage may have its own goroutine. Execute runs all
// three in turn.
package executor

import (
	"fmt"

	"golang.org/x/sys/cpu"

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
	// Compile appends what Prefetch and Execute need of one batch's events to commands, in any form.
	// It belongs to the Decode stage, so it must not use the state.
	Compile(commands, events []byte) []byte
	// Prefetch announces the commands of the next batches. It changes no state.
	Prefetch(commands []byte)
	// Execute applies one batch and overwrites every byte of results, one result per event.
	Execute(commands, results []byte, privileged bool)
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

// Executor applies prepares in log order. Decode and EncodeResults each allow one caller at a time.
// Only the writer of its store may call the other methods.
type Executor struct {
	sessions     *session.Table
	keys         *session.KeyTable
	stateMachine StateMachine
	task         Task // For Execute.

	// Each stage has its own cache lines. Its buffers hold one pack, so they stay in the CPU cache.
	decoder    multibatch.PackDecoder
	_          cpu.CacheLinePad
	statistics Statistics
	_          cpu.CacheLinePad
	builder    multibatch.ResultBuilder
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

// Execute runs all stages of a prepare. With hasReplies it returns one result pack per
// pack, in order; the caller owns them.
func (e *Executor) Execute(prepare *wire.Prepare, hasReplies bool) []ResultPack {
	e.Decode(&e.task, prepare, hasReplies)
	e.Apply(&e.task)
	return e.EncodeResults(&e.task)
}

// Apply executes a decoded prepare and leaves its statuses and results in task.
func (e *Executor) Apply(task *Task) {
	e.prefetchStart(task)
	e.sessions.BeginPrepare(task.timestamp)
	e.keys.BeginPrepare(task.timestamp)
	e.stateMachine.BeginPrepare(task.op, task.timestamp)

	commandsStart, resultsOffset, secretHashes := uint32(0), 0, task.secretHashes
	for index := range task.batches {
		e.prefetchAhead(task, index, resultsOffset)
		batch := &task.batches[index]
		size := batch.getResultsSize()
		results := task.results[resultsOffset:][:size:size]
		var status multibatch.Status
		if batch.kind == multibatch.KindOpenSession {
			var id uint64
			id, status = e.sessions.Open(batch.Session, secretHashes[0])
			multibatch.PutOpenSessionResult(results, id)
			secretHashes = secretHashes[1:]
		} else {
			status = e.applyBatch(batch, task.commands[commandsStart:batch.commandsEnd], results)
		}
		if task.hasReplies && status.HasResults() {
			resultsOffset += size
		}
		commandsStart, task.statuses[index] = batch.commandsEnd, status
		e.statistics.StatusCounts[status]++
	}

	e.statistics.PrepareCount++
	e.statistics.PackCount += uint64(len(task.packs))
	e.statistics.BatchCount += uint64(len(task.batches) + task.malformedBatchCount)
	e.statistics.StatusCounts[multibatch.StatusMalformed] += uint64(task.malformedBatchCount)
}

func (e *Executor) applyBatch(batch *decodedBatch, commands, results []byte) (status multibatch.Status) {
	switch batch.kind {
	case multibatch.KindRequest:
		if status = e.sessions.Admit(&batch.Request, results); status == multibatch.StatusApplied {
			e.executeCommands(batch, commands, results)
			e.sessions.Record(&batch.Request, results)
		}
	case multibatch.KindKeyedRequest:
		if status = e.keys.Admit(&batch.Request, results); status == multibatch.StatusApplied {
			e.executeCommands(batch, commands, results)
			e.keys.Record(&batch.Request, results)
		}
	case multibatch.KindCloseSession:
		status = e.sessions.Close(batch.Session)
	case multibatch.KindQuery:
		status = multibatch.StatusApplied
		e.executeCommands(batch, commands, results)
	}
	return status
}

func (e *Executor) executeCommands(batch *decodedBatch, commands, results []byte) {
	e.stateMachine.Execute(commands, results, batch.isPrivileged)
	e.statistics.EventCount += uint64(batch.eventCount)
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
