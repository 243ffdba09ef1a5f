// Package executor runs prepares against the session tables and a state
// machine, and encodes one result pack per pack.
//
// A prepare passes through four stages: Decode, AdmitBatches, Apply and EncodeResults. Each takes
// the prepares in log order and may have its own goroutine. AdmitBatches and Apply write replicated
// state, so a snapshot needs both at the same op. Execute runs all stages in turn.
package executor

import (
	"fmt"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/cpu"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// ResultsDigestArrayID is one of the array IDs that statestore reserves. Package session has most others.
const ResultsDigestArrayID = 119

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
	// ResultsDigest is Executor.GetResultsDigest.
	ResultsDigest uint64 `json:"-"`
}

// Executor applies prepares in log order. Each stage allows one caller at a time. GetNextDeadline and
// GetStatistics belong to the Apply stage.
type Executor struct {
	sessions *session.Table
	replies  session.Replies
	keys     *session.KeyTable
	system   *system.Table
	machine  machine
	task     Task // For Execute.

	usesCatalogLineage bool // Set by UseCatalogLineage.
	catalogLineage     atomic.Pointer[changestream.Lineage]

	// Each stage has its own cache lines. Its buffers hold one pack, so they stay in the CPU cache.
	decoder              multibatch.PackDecoder
	_                    cpu.CacheLinePad
	statistics           Statistics
	appliedSessions      sessionSummary
	isRecording          bool
	isRecordingEvents    bool                      // isRecording and Task.hasEventChanges, for the current prepare.
	changes              Changes                   // Of the current prepare.
	resultsDigest        *arraystore.Array[uint64] // nil without AddResultsDigest.
	hasLegacyDigest      bool                      // Set by AddResultsDigestFromRules3.
	isDigestingReplies   bool                      // For the current prepare.
	isDigestingResults   bool                      // For the current prepare.
	digestsRecords       bool                      // Set by AddRecordsToDigest.
	isDigestingRecords   bool                      // For the current prepare.
	recordsHasher        xxh3.Hasher               // Has the recordsSize bytes of the current prepare so far.
	recordsSize          int
	prefetchQueue        prefetch.Queue
	prefetchedResultsEnd int
	_                    cpu.CacheLinePad
	builder              multibatch.ResultBuilder
}

// New adds the session tables and the system state to store. It panics unless limits.Validate accepts the limits.
func New(store *arraystore.Store, limits session.Limits, stateMachine packlog.StateMachine) *Executor {
	if err := limits.Validate(); err != nil {
		panic(fmt.Sprintf("executor: invalid session limits: %v", err))
	}
	sessions := session.NewTable(store, limits)
	e := &Executor{
		sessions: sessions,
		replies:  sessions.GetReplies(),
		keys:     session.NewKeyTable(store, limits),
		system:   system.NewTable(store),
		machine:  newMachine(stateMachine),
	}
	e.appliedSessions = e.summarizeSessions()
	return e
}

// AddResultsDigest adds a hash of all results to the state, so that replicas whose state machines have given
// different results have different state hashes. It follows New.
func (e *Executor) AddResultsDigest(store *arraystore.Store) {
	e.resultsDigest = arraystore.NewArray[uint64](store, ResultsDigestArrayID, 1)
}

// HasResultsDigest reports whether AddResultsDigest was called.
func (e *Executor) HasResultsDigest() bool { return e.resultsDigest != nil && !e.hasLegacyDigest }

// AddResultsDigestFromRules3 replaces AddResultsDigest for an application whose checkpoints have no digest before
// wire.RulesVersion3. From wire.RulesVersion4 on it covers the records, as after AddRecordsToDigest.
func (e *Executor) AddResultsDigestFromRules3(store *arraystore.Store) {
	e.AddResultsDigest(store)
	e.hasLegacyDigest = true
}

// OmitCachedReplies saves their memory in a state that answers no client and takes no snapshot. Their content does
// not decide which requests are applied. It precedes the loading of a checkpoint.
func (e *Executor) OmitCachedReplies() { e.replies.Omit() }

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
	defer e.machine.annotatePanic(task.info.Op)
	e.prefetchStart(task)
	e.applySystemPart(task)
	e.replies.ReleaseSegments(task.releasedSegments)
	e.keys.BeginPrepare(task.header.Timestamp, task.rulesVersion)
	e.isDigestingResults = e.HasResultsDigest() || e.hasLegacyDigest && task.rulesVersion >= wire.RulesVersion3
	e.isDigestingReplies = e.isDigestingResults && task.rulesVersion >= wire.RulesVersion4
	e.beginChanges(task)
	if e.machine.checksumReceiver != nil {
		e.machine.checksumReceiver.SetPrepareChecksum(task.header.Checksum)
	}
	e.machine.BeginPrepare(task.info)
	e.machine.applyCalendarStep(task.header.CalendarStep)
	if task.header.HasSystemOp() && task.systemOp.IsPromotion() && e.machine.promotionObserver != nil {
		e.machine.promotionObserver.ApplyPromotion()
	}

	commandsStart, resultsOffset, openings, events := uint32(0), 0, task.openings, task.events
	actorNames := task.actorNames
	for index := range task.batches {
		if index%batchesPerRecordsHash == batchesPerRecordsHash-1 {
			e.hashUnusedRecords()
		}
		if index%batchesPerPrefetch == 0 {
			e.prefetchAhead(task, index, int(commandsStart), resultsOffset)
		}
		batch := &task.batches[index]
		size := batch.getResultsSize()
		results := task.results[resultsOffset:][:size:size]
		if e.machine.actorObserver != nil {
			e.machine.actorObserver.SetActor(batch.Actor, &task.actorLimits[batch.limitsIndex])
		}
		switch commands := task.commands[commandsStart:batch.commandsEnd:batch.commandsEnd]; {
		case batch.kind == multibatch.KindOpenSession:
			multibatch.PutOpenSessionResult(results, openings[0].session)
			openings = openings[1:]
		case batch.kind == multibatch.KindNameActor:
			clear(results)
			e.machine.setActorName(&actorNames[0])
			actorNames = actorNames[1:]
		case task.isLimitRaise(index):
			e.applyLimitRaise(batch, task.raises[index], commands, results)
		case batch.isFence() && task.rulesVersion >= wire.RulesVersion5:
			e.applyFence(batch, commands, results)
		case e.isFenced(task, index):
			e.applyFencedBatch(batch, commands, results)
		default:
			e.applyBatch(batch, commands, results)
		}
		if e.isDigestingReplies &&
			(batch.status != multibatch.StatusApplied || batch.kind == multibatch.KindOpenSession) {
			e.addReplyToDigest(batch, index, results)
		}
		if e.isRecordingEvents {
			events = e.recordEvents(batch, events, results)
		}
		if task.hasReplies && batch.status.HasResults() {
			resultsOffset += size
		}
		commandsStart = batch.commandsEnd
		if batch.getCheckedFenceID() == 0 {
			e.statistics.StatusCounts[batch.status]++
		}
	}

	e.finishChanges()
	e.appliedSessions = task.sessions
	e.statistics.PrepareCount++
	e.statistics.PackCount += uint64(len(task.packs))
	e.statistics.BatchCount += uint64(len(task.batches) + task.malformedBatchCount)
	e.statistics.StatusCounts[multibatch.StatusMalformed] += uint64(task.malformedBatchCount)
}

func (e *Executor) applyBatch(batch *decodedBatch, commands, results []byte) {
	switch {
	case batch.isNewRequest():
		e.cacheReply(batch, results, e.executeCommands(batch, commands, results))
	case batch.status == multibatch.StatusDuplicate:
		batch.status = e.readCachedReply(batch, results)
	case batch.kind == multibatch.KindKeyedRequest:
		batch.status = e.applyKeyedBatch(batch, commands, results)
	case batch.kind == multibatch.KindQuery:
		e.executeCommands(batch, commands, results)
	}
}

func (e *Executor) applyKeyedBatch(batch *decodedBatch, commands, results []byte) multibatch.Status {
	class := e.machine.classifier.ClassifyBatch(batch.describe(commands))
	status := e.keys.Admit(&batch.Request, results, class, batch.isExpired)
	if status != multibatch.StatusApplied {
		return status
	}
	if e.machine.keyObserver != nil {
		e.machine.keyObserver.ObserveKeyedBatch(batch.describe(commands), e.keys.GetNewKeyExpiry())
	}
	e.executeCommands(batch, commands, results)
	status = e.keys.Record(&batch.Request, results, class, e.machine.classifier.HasSuccess(results))
	if status == multibatch.StatusUnrecorded && e.machine.keyObserver != nil {
		e.machine.keyObserver.RevertRejections()
	}
	return status
}

func (e *Executor) executeCommands(batch *decodedBatch, commands, results []byte) (resultsHash uint64) {
	if e.machine.compiler == nil {
		clear(results)
	}
	e.machine.ApplyBatch(batch.describe(commands), results)
	e.statistics.EventCount += uint64(batch.eventCount)
	return e.addToDigestIfEnabled(results)
}

// GetNextDeadline returns the logged time, in Unix nanoseconds, from which a prepare
// has expiry work to do, or 0. It stays in the past while bounded work remains.
func (e *Executor) GetNextDeadline() (earliest int64) {
	deadlines := [...]int64{e.appliedSessions.deadline, e.keys.GetNextDeadline(), e.machine.getDeadlineNanoseconds()}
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
	e.system.Reload()
	e.publishCatalogLineage()
	e.machine.ReloadState()
}

// GetStatistics returns the current statistics.
func (e *Executor) GetStatistics() Statistics {
	statistics := &e.statistics
	statistics.SessionCount = e.appliedSessions.sessionCount
	statistics.ReplyCacheBytes = e.appliedSessions.replyCacheBytes
	statistics.KeyTableBytes = e.keys.GetUsedBytes()
	statistics.HasUnsettledGap = e.machine.stepper != nil && e.machine.stepper.HasUnsettledGap()
	statistics.ResultsDigest = e.GetResultsDigest()
	e.collectTableUsages(statistics)
	return *statistics
}
