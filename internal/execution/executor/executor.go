// Package executor runs prepares against the session tables and a state
// machine, and encodes one result pack per pack.
//
// A prepare passes through four stages: Decode, AdmitBatches, Apply and EncodeResults. Each takes
// the prepares in log order and may have its own goroutine. AdmitBatches and Apply write replicated
// state, so a snapshot needs both at the same op. Execute runs all stages in turn.
package executor

import (
	"fmt"

	"golang.org/x/sys/cpu"

	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/statestore"
)

// StateMachine is the deterministic application. It keeps all its replicated state
// in the executor's store. Timestamps are logged time in Unix nanoseconds.
type StateMachine interface {
	// BeginPrepare is called once per prepare, also for an empty one, before its batches.
	// rulesVersion applies until the next call.
	BeginPrepare(op uint64, timestamp int64, rulesVersion wire.RulesVersion)
	// ApplyCalendarStep follows BeginPrepare if the prepare has a step.
	ApplyCalendarStep(step wire.CalendarStep)
	// HasUnsettledGap reports whether a wire.StepUncountedGap still affects the state.
	HasUnsettledGap() bool
	// CompileBatch appends what Prefetch and Execute need of one batch's events to commands, in any form.
	// It belongs to the Decode stage, so it must not use the state.
	CompileBatch(commands, events []byte) []byte
	// Prefetch announces the commands of the next batches. It changes no state.
	Prefetch(commands []byte)
	// Execute applies one batch and overwrites every byte of results, one result per event.
	Execute(commands, results []byte, privileged bool)
	// ExecuteInChannel replaces Execute for a batch whose multibatch.Batch.Channel is not 0.
	ExecuteInChannel(commands, results []byte, channel uint8)
	// ParseLimitRaise returns the limit that one batch's events raise and its new value, or 0. It belongs to
	// the Decode stage.
	ParseLimitRaise(events []byte) (session.Limit, uint64)
	// ExecuteLimitRaise replaces Execute for such a batch of a privileged session.
	ExecuteLimitRaise(commands, results []byte, outcome session.RaiseOutcome)
	// ClassifyRequest returns the class of a keyed request with one batch's commands.
	ClassifyRequest(commands []byte, privileged bool) session.KeyClass
	// HasSuccess reports whether one batch's results say that any of its events has succeeded. A batch
	// without a success must have no effect.
	HasSuccess(results []byte) bool
	// ConvertResultTimes converts the times in the results of Execute to calendar time.
	ConvertResultTimes(results []byte, offset wire.CalendarOffset)
	// GetNextDeadline returns the time from which BeginPrepare has work to do, or 0.
	GetNextDeadline() int64
	// Reload rebuilds derived state after the store was reset or loaded.
	Reload()
	// AppendTableUsages appends the occupancy of each bounded table. It is called once per prepare.
	AppendTableUsages(usages []statestore.TableUsage) []statestore.TableUsage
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

	HasUnsettledGap bool `json:"has_unsettled_gap"`

	Tables TableUsages `json:"-"`
	// WeightHint is wire.GatewayStatus.WeightHint.
	WeightHint uint64 `json:"-"`
}

// Executor applies prepares in log order. Each stage allows one caller at a time. GetNextDeadline and
// GetStatistics belong to the Apply stage.
type Executor struct {
	sessions     *session.Table
	replies      session.Replies
	keys         *session.KeyTable
	stateMachine StateMachine
	task         Task // For Execute.

	// Each stage has its own cache lines. Its buffers hold one pack, so they stay in the CPU cache.
	decoder         multibatch.PackDecoder
	_               cpu.CacheLinePad
	statistics      Statistics
	appliedSessions sessionSummary
	calendarOffset  wire.CalendarOffset
	_               cpu.CacheLinePad
	builder         multibatch.ResultBuilder
}

// New adds the session tables to store. It panics unless limits.Validate accepts the limits.
func New(store *arraystore.Store, limits session.Limits, stateMachine StateMachine) *Executor {
	if err := limits.Validate(); err != nil {
		panic(fmt.Sprintf("executor: invalid session limits: %v", err))
	}
	sessions := session.NewTable(store, limits)
	e := &Executor{
		sessions:     sessions,
		replies:      sessions.GetReplies(),
		keys:         session.NewKeyTable(store, limits),
		stateMachine: stateMachine,
	}
	e.appliedSessions = e.summarizeSessions()
	return e
}

// Execute runs all stages of a prepare. With hasReplies it returns one result pack per
// pack, in order; the caller owns them.
func (e *Executor) Execute(prepare *wire.Prepare, hasReplies bool) []ResultPack {
	e.Decode(&e.task, prepare, hasReplies)
	e.AdmitBatches(&e.task)
	e.Apply(&e.task)
	return e.EncodeResults(&e.task, nil)
}

// Apply is the third stage: it executes an admitted prepare and leaves its results in task.
func (e *Executor) Apply(task *Task) {
	e.prefetchStart(task)
	e.keys.BeginPrepare(task.timestamp, task.rulesVersion)
	e.calendarOffset = task.calendarOffset
	e.stateMachine.BeginPrepare(task.op, task.timestamp, task.rulesVersion)
	if task.calendarStep.Cause != 0 {
		e.stateMachine.ApplyCalendarStep(task.calendarStep)
	}

	commandsStart, resultsOffset, openings := uint32(0), 0, task.openings
	for index := range task.batches {
		e.prefetchAhead(task, index, resultsOffset)
		batch := &task.batches[index]
		size := batch.getResultsSize()
		results := task.results[resultsOffset:][:size:size]
		switch commands := task.commands[commandsStart:batch.commandsEnd]; {
		case batch.kind == multibatch.KindOpenSession:
			multibatch.PutOpenSessionResult(results, openings[0].session)
			openings = openings[1:]
		case task.isLimitRaise(index):
			e.applyLimitRaise(batch, task.raises[index], commands, results)
		default:
			e.applyBatch(batch, commands, results)
		}
		if task.hasReplies && batch.status.HasResults() {
			resultsOffset += size
		}
		commandsStart = batch.commandsEnd
		e.statistics.StatusCounts[batch.status]++
	}

	e.appliedSessions = task.sessions
	e.statistics.PrepareCount++
	e.statistics.PackCount += uint64(len(task.packs))
	e.statistics.BatchCount += uint64(len(task.batches) + task.malformedBatchCount)
	e.statistics.StatusCounts[multibatch.StatusMalformed] += uint64(task.malformedBatchCount)
}

func (e *Executor) applyBatch(batch *decodedBatch, commands, results []byte) {
	switch {
	case batch.isNewRequest():
		e.executeCommands(batch, commands, results)
		e.replies.Write(batch.location, &batch.Request, results)
	case batch.status == multibatch.StatusDuplicate:
		batch.status = e.replies.Read(batch.location, &batch.Request, results)
	case batch.kind == multibatch.KindKeyedRequest:
		batch.status = e.applyKeyedBatch(batch, commands, results)
	case batch.kind == multibatch.KindQuery:
		e.executeCommands(batch, commands, results)
	}
}

func (e *Executor) applyKeyedBatch(batch *decodedBatch, commands, results []byte) multibatch.Status {
	class := e.stateMachine.ClassifyRequest(commands, batch.isPrivileged)
	status := e.keys.Admit(&batch.Request, results, class, batch.isExpired)
	if status != multibatch.StatusApplied {
		return status
	}
	e.executeCommands(batch, commands, results)
	return e.keys.Record(&batch.Request, results, class, e.stateMachine.HasSuccess(results))
}

func (e *Executor) executeCommands(batch *decodedBatch, commands, results []byte) {
	if batch.channel == 0 {
		e.stateMachine.Execute(commands, results, batch.isPrivileged)
	} else {
		e.stateMachine.ExecuteInChannel(commands, results, batch.channel)
	}
	if e.calendarOffset != 0 {
		e.stateMachine.ConvertResultTimes(results, e.calendarOffset)
	}
	e.statistics.EventCount += uint64(batch.eventCount)
}

// GetNextDeadline returns the logged time, in Unix nanoseconds, from which a prepare
// has expiry work to do, or 0. It stays in the past while bounded work remains.
func (e *Executor) GetNextDeadline() (earliest int64) {
	deadlines := [...]int64{e.appliedSessions.deadline, e.keys.GetNextDeadline(), e.stateMachine.GetNextDeadline()}
	for _, deadline := range deadlines {
		if deadline != 0 && (earliest == 0 || deadline < earliest) {
			earliest = deadline
		}
	}
	return earliest
}

// Reload must be called after the store was reset or loaded, while no stage runs.
func (e *Executor) Reload() {
	e.appliedSessions = e.summarizeSessions()
	e.keys.Reload()
	e.stateMachine.Reload()
}

// GetStatistics returns the current statistics.
func (e *Executor) GetStatistics() Statistics {
	statistics := &e.statistics
	statistics.SessionCount = e.appliedSessions.sessionCount
	statistics.ReplyCacheBytes = e.appliedSessions.replyCacheBytes
	statistics.KeyTableBytes = e.keys.GetUsedBytes()
	statistics.HasUnsettledGap = e.stateMachine.HasUnsettledGap()
	e.collectTableUsages(statistics)
	return *statistics
}
