package packlog

import (
	"time"

	"github.com/palomar-seats/packlog/statestore"
)

// BatchCompiler is a [StateMachine] that parses events on another thread, ahead of their execution. The results
// that its ApplyBatch gets do not start as zeros: it must overwrite every byte.
type BatchCompiler interface {
	// CompileBatch appends what ApplyBatch needs of one request's events to commands, in any format. It runs
	// concurrently with the other methods, so it must not use the state.
	CompileBatch(commands, events []byte) []byte
}

// Prefetcher is a [StateMachine] that loads its state into the CPU cache ahead of ApplyBatch.
type Prefetcher interface {
	// PrefetchBatches gets the concatenated [Batch.Events] of some of the next batches. It changes no state.
	PrefetchBatches(events []byte)
}

// ChangeRecorder is a [StateMachine] that defines the records of its change feed. The feed of any other
// StateMachine has each applied event with its result.
//
// The records are rules of the application. A build that adds a ChangeRecorder raises [Application.RulesVersion], and
// the feed has its records from that version on. A later build must give the same records for the earlier versions.
type ChangeRecorder interface {
	// SetChangeRecording starts or stops the recording, between two prepares. It is off at first, and may be off
	// while the feed has no consumer. It must affect neither the state nor the results.
	SetChangeRecording(isRecording bool)
	// SwapChanges returns the records since the start of the last BeginPrepare, of [EventSize] bytes each. They
	// must be deterministic. The caller owns them, and the recorder continues in spare[:0]. spare is nil or an
	// earlier result.
	SwapChanges(spare []byte) (records []byte)
}

// StateLister is a [StateMachine] whose change feed can start with a snapshot.
type StateLister interface {
	// ListState describes the state after the prepare head as records of [EventSize] bytes, in a deterministic
	// order. It runs on a copy of the state, so it delays no request. visit does not retain its argument.
	ListState(head PrepareInfo, visit func(record []byte))
}

// MaxTableCount bounds the tables of a [TableReporter]. Further ones are not reported.
const MaxTableCount = 17

// TableReporter is a [StateMachine] whose bounded tables appear in the status and the metrics.
type TableReporter interface {
	// AppendTableUsages appends the occupancy of each table. It is called once per prepare. A name that an
	// earlier table has, such as the log's "sessions", is reported with a suffix: "sessions_2".
	AppendTableUsages(usages []statestore.TableUsage) []statestore.TableUsage
}

// KeyClassifier is a [StateMachine] that ranks the requests with a [Request.IdempotencyKey], so that a flood of
// one class does not fill the table of keys for a higher one.
type KeyClassifier interface {
	// ClassifyBatch returns the class of a batch. It changes no state.
	ClassifyBatch(batch Batch) KeyClass
	// HasSuccess reports whether any of one batch's results is a success. A batch without one must have no effect.
	HasSuccess(results []byte) bool
}

// KeyClass is the priority of a request with an idempotency key.
type KeyClass uint8

// The classes, in ascending order. Each but KeyClassLow has a reserve in the table of keys.
const (
	KeyClassLow KeyClass = iota
	KeyClassNormal
	KeyClassCritical
	KeyClassAdmin
)

// SessionLimitRaiser is a [StateMachine] with an event that raises a limit of the log's session tables on a
// running cluster. The event counts only as the single event of a privileged session's request.
type SessionLimitRaiser interface {
	// ParseLimitRaise returns the limit that event raises and its new value, or 0. It runs concurrently with the
	// other methods, so it must not use the state.
	ParseLimitRaise(event []byte) (limit SessionLimit, value uint64)
	// ApplyLimitRaise replaces ApplyBatch for that request. The log has already decided the outcome.
	ApplyLimitRaise(batch Batch, results []byte, outcome RaiseOutcome)
}

// SessionLimit identifies a limit that a [SessionLimitRaiser] can raise.
type SessionLimit uint8

// The limits, with their keys in the cluster file.
const (
	LimitSessionCount    SessionLimit = iota + 1 // limits.max_session_count
	LimitReplyCacheBytes                         // limits.reply_cache_bytes
	LimitKeyTableBytes                           // limits.idempotency_key_bytes
)

// RaiseOutcome is the result of an attempt to raise a [SessionLimit].
type RaiseOutcome uint8

// The outcomes.
const (
	RaiseApplied    RaiseOutcome = iota + 1
	RaiseRepeated                // The limit already has the value.
	RaiseOutOfRange              // The value is below the current limit or above its ceiling.
)

// CalendarStepper is a [StateMachine] that reacts to changes of [PrepareInfo.CalendarOffset].
type CalendarStepper interface {
	// ApplyCalendarStep follows BeginPrepare if the prepare has a step.
	ApplyCalendarStep(step CalendarStep)
	// HasUnsettledGap reports whether the state waits for the correct-time command after a step that was no
	// correction. The status shows that to the operator.
	HasUnsettledGap() bool
}

// CalendarStep is one change of [PrepareInfo.CalendarOffset].
type CalendarStep struct {
	// Size is the new offset minus the previous one, in whole seconds. It may be 0.
	Size time.Duration
	// IsCorrection marks the operator's statement that the wall clocks are right. Any other step follows an outage
	// that logged time omits. It lasted for Size if the wall clocks are right; a Size up to 0 means they are not.
	IsCorrection bool
}

// WeightHinter is a [StateMachine] that tells the gateways, which have no state, what is expensive to execute.
type WeightHinter interface {
	// GetWeightHint returns the hint of [HintWeigher], in any format. It is called once per prepare.
	GetWeightHint() uint64
}

// Restorer is a [StateMachine] that adjusts a state which the restore command has rebuilt from a backup.
type Restorer interface {
	// FinishRestore may change the state, deterministically, before the new cluster starts. It follows the
	// BeginPrepare of an op without batches, which has the time and the rules version of the last restored op.
	// The change feed omits that op. So with [Application.KeepsDataInLog], the restore fails if a [ChangeRecorder] adds
	// a record in it. Set a flag in an array instead, and make the change in the next prepare.
	FinishRestore() RestoreReport
}

// RestoreReport tells the operator what a [Restorer] has changed.
type RestoreReport struct {
	// Message is printed by the restore command.
	Message string
	// FileName, if set, must end in ".txt". Each restored data directory gets that file with FileContent.
	FileName, FileContent string
}
