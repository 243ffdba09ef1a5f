package packlog

import "time"

const (
	// EventSize is the size in bytes of every event, and of every record of the change feed.
	EventSize = 128
	// ResultSize is the size in bytes of the one result that each event gets.
	ResultSize = 32
	// MaxEventCount bounds the events of one request.
	MaxEventCount = 64
)

// StateMachine executes the log. Every replica has one, and calls its methods from one goroutine at a time.
//
// It must be deterministic: its results and its writes may depend only on its arguments and on the arrays of its
// statestore.Store. So it must not use the wall clock, random numbers, the iteration order of a map, or I/O.
// Those arrays are all that a checkpoint saves. Any other field must be constant, or follow from them or from the
// current prepare. A replica refuses to start unless the tag `statestore:",derived"` declares that for each such field.
//
// A primary applies a prepare before the commit and may discard the outcome, and a restart applies prepares again,
// so no method may have an external effect. Consume the change feed for that.
//
// A panic stops every replica at the same op, so answer an invalid event with a result. After a panic the
// cluster is down until it runs a build without the panic, which continues at that op.
//
// A StateMachine may also implement [BatchCompiler], [BatchEvaluator], [Prefetcher], [ChangeRecorder], [StateLister],
// [TableReporter], [KeyClassifier], [SessionLimitRaiser], [CalendarStepper], [WeightHinter] and [Restorer].
type StateMachine interface {
	// BeginPrepare is called once for each entry of the log, before its batches. An entry may have none. Keep
	// prepare in a field if ApplyBatch needs the time or the rules version.
	BeginPrepare(prepare PrepareInfo)
	// ApplyBatch applies the events of one request in order, and writes [ResultSize] bytes for each to results,
	// which starts as zeros. A retried request is not applied again. Neither slice is valid after the call.
	ApplyBatch(batch Batch, results []byte)
	// GetNextDeadline returns the earliest [PrepareInfo.Time] at which BeginPrepare has work to do, such as an
	// expiry. An idle cluster logs empty prepares for as long as the deadline is in the past.
	GetNextDeadline() (deadline time.Time, exists bool)
	// ReloadState is called after the arrays were reset or loaded from a checkpoint. It rebuilds derived fields.
	ReloadState()
}

// PrepareInfo describes one prepare: an entry of the log, with the requests of many clients.
type PrepareInfo struct {
	// Op is the position in the log, from 1.
	Op uint64
	// Time is the logged time, in UTC. It increases with Op and measures elapsed time, so use it for deadlines.
	Time time.Time
	// CalendarOffset, in whole seconds, converts Time to the time that users see. It changes after a long outage
	// of all replicas, and when an operator corrects the time.
	CalendarOffset time.Duration
	// RulesVersion selects the application's behavior for this prepare. See [Application.RulesVersion].
	RulesVersion uint8
	// LogRulesVersion is the same for the log's own rules, such as those of sessions.
	LogRulesVersion uint8
}

// Batch is one client's request.
type Batch struct {
	// Events holds 1 to [MaxEventCount] events of [EventSize] bytes, which nothing has validated. It is read-only.
	// A [BatchCompiler] gets the output of CompileBatch instead.
	Events []byte
	// IsPrivileged says that the sender has the admin role, as every sender has in a cluster without credentials.
	IsPrivileged bool
	// Channel is the number that an operator has given an unprivileged sender's credential, or 0.
	Channel uint8
}

// GetEventCount returns the number of events.
func (b Batch) GetEventCount() int { return len(b.Events) / EventSize }

// GetEvent returns the event at index.
func (b Batch) GetEvent(index int) []byte { return b.Events[index*EventSize:][:EventSize:EventSize] }

// GetResult returns the part of results that belongs to the event at index.
func GetResult(results []byte, index int) []byte {
	return results[index*ResultSize:][:ResultSize:ResultSize]
}
