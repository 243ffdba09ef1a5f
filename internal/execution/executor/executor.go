// Package executor runs prepares against the session tables and a state
// machine, and encodes one result pack per pack.
//
// A prepare passes through five stages: Decode, AdmitBatches, ApplyRequests, FinishReplies and EncodeResults. Each
// takes the prepares in log order and may have its own goroutine. The middle three write separate arrays of the
// replicated state, so a snapshot needs all at the same op. Execute runs all stages in turn.
//
// Decode, ApplyRequests and EncodeResults share a large prepare with a pool of workers. No result depends on that.
package executor

import (
	"fmt"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/platform/workerpool"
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
	// EvaluatedBatchCount counts the batches that a packlog.BatchEvaluator answered. It differs between replicas.
	EvaluatedBatchCount uint64 `json:"-"`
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

// Executor applies prepares in log order. Each stage allows one caller at a time.
type Executor struct {
	sessions *session.Table
	keys     *session.KeyTable
	system   *system.Table
	machine  machine
	schedule schedule
	task     Task // For Execute.

	usesCatalogLineage bool // Set by UseCatalogLineage.
	catalogLineage     atomic.Pointer[changestream.Lineage]

	hasLegacyDigest bool // Set by AddResultsDigestFromRules3.
	digestsRecords  bool // Set by AddRecordsToDigest.

	// Each stage has its own cache lines.
	decoding decodeStage
	applyStage
	_         cpu.CacheLinePad
	finishing finishStage
	encoding  encodeStage
}

// New adds the session tables and the system state to store. It panics unless limits.Validate accepts the limits.
func New(store *arraystore.Store, limits session.Limits, stateMachine packlog.StateMachine) *Executor {
	if err := limits.Validate(); err != nil {
		panic(fmt.Sprintf("executor: invalid session limits: %v", err))
	}
	sessions := session.NewTable(store, limits)
	e := &Executor{
		sessions: sessions,
		keys:     session.NewKeyTable(store, limits),
		system:   system.NewTable(store),
		machine:  newMachine(stateMachine),
	}
	e.finishing.replies = sessions.GetReplies()
	e.decoding.job, e.evaluation.job, e.encoding.job = e.decodePacks, e.evaluateBatches, e.encoding.encodePacks
	e.UsePool(workerpool.GetDefault())
	e.appliedSessions = e.summarizeSessions()
	return e
}

// AddResultsDigest adds a hash of all results to the state, so that replicas whose state machines have given
// different results have different state hashes. It follows New.
func (e *Executor) AddResultsDigest(store *arraystore.Store) {
	e.finishing.digest = arraystore.NewArray[uint64](store, ResultsDigestArrayID, 1)
}

// HasResultsDigest reports whether AddResultsDigest was called.
func (e *Executor) HasResultsDigest() bool { return e.finishing.digest != nil && !e.hasLegacyDigest }

// AddResultsDigestFromRules3 replaces AddResultsDigest for an application whose checkpoints have no digest before
// wire.RulesVersion3. From wire.RulesVersion4 on it covers the records, as after AddRecordsToDigest.
func (e *Executor) AddResultsDigestFromRules3(store *arraystore.Store) {
	e.AddResultsDigest(store)
	e.hasLegacyDigest = true
}

// OmitCachedReplies saves their memory in a state that answers no client and takes no snapshot. Their content does
// not decide which requests are applied. It precedes the loading of a checkpoint.
func (e *Executor) OmitCachedReplies() { e.finishing.replies.Omit() }

// Execute runs all stages of a prepare. With hasReplies it returns one result pack per
// pack, in order; the caller owns them.
func (e *Executor) Execute(prepare *wire.Prepare, hasReplies bool) []ResultPack {
	e.Decode(&e.task, prepare, hasReplies)
	e.AdmitBatches(&e.task)
	e.Apply(&e.task)
	return e.EncodeResults(&e.task, nil)
}

// Apply runs ApplyRequests and FinishReplies.
func (e *Executor) Apply(task *Task) {
	e.ApplyRequests(task)
	e.FinishReplies(task)
}

// GetNextDeadline returns the logged time, in Unix nanoseconds, from which a prepare
// has expiry work to do, or 0. It stays in the past while bounded work remains. It belongs to ApplyRequests.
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

// GetStatistics returns the current statistics. It must not overlap with ApplyRequests or FinishReplies.
func (e *Executor) GetStatistics() (statistics Statistics) {
	e.CollectApplyStatistics(&statistics)
	e.CollectReplyStatistics(&statistics)
	return statistics
}

// CollectApplyStatistics sets the fields that CollectReplyStatistics does not. It belongs to the ApplyRequests stage.
func (e *Executor) CollectApplyStatistics(statistics *Statistics) {
	statistics.PrepareCount, statistics.PackCount = e.counts.prepareCount, e.counts.packCount
	statistics.BatchCount, statistics.EventCount = e.counts.batchCount, e.counts.eventCount
	statistics.EvaluatedBatchCount = e.counts.evaluatedBatchCount
	statistics.SessionCount = e.appliedSessions.sessionCount
	statistics.ReplyCacheBytes = e.appliedSessions.replyCacheBytes
	statistics.KeyTableBytes = e.keys.GetUsedBytes()
	statistics.HasUnsettledGap = e.machine.stepper != nil && e.machine.stepper.HasUnsettledGap()
	e.collectTableUsages(statistics)
}

// CollectReplyStatistics sets StatusCounts and ResultsDigest. It belongs to the FinishReplies stage.
func (e *Executor) CollectReplyStatistics(statistics *Statistics) {
	statistics.StatusCounts, statistics.ResultsDigest = e.finishing.statusCounts, e.GetResultsDigest()
}
