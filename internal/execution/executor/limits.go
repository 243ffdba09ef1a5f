package executor

import (
	"fmt"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/system"
)

// AdmitBatches runs ahead of Apply by a varying number of prepares, so it cannot use a limit that the state
// machine has raised. Instead Decode recognizes a request that raises a limit of the session tables, the
// stage that owns the table raises it, and the state machine only reports the outcome.

// limitRaise is such a request.
type limitRaise struct {
	limit   packlog.SessionLimit
	value   uint64
	outcome packlog.RaiseOutcome
}

// isLimitRaise reports whether an admitted batch is a session's new request that raises a limit.
func (t *Task) isLimitRaise(batchIndex int) bool {
	return t.raises != nil && t.raises[batchIndex] != nil && t.batches[batchIndex].isNewRequest()
}

// admitLimitRaise belongs to the AdmitBatches stage.
func (e *Executor) admitLimitRaise(raise *limitRaise) {
	switch raise.limit {
	case packlog.LimitSessionCount:
		raise.outcome = e.sessions.RaiseSessionCount(raise.value)
	case packlog.LimitReplyCacheBytes:
		raise.outcome = e.sessions.RaiseReplyCacheBytes(raise.value)
	case packlog.LimitKeyTableBytes:
	}
}

var sessionLimitsByTable = map[string]packlog.SessionLimit{
	sessionTableName: packlog.LimitSessionCount,
	replyTableName:   packlog.LimitReplyCacheBytes,
	KeyTableName:     packlog.LimitKeyTableBytes,
}

// applySystemRaise is applyLimitRaise for a system op.
func (e *Executor) applySystemRaise(raise *limitRaise, table string) error {
	if raise.limit == 0 {
		return fmt.Errorf("%w: the table is %.80q, expected %s, %s or %s", system.ErrRejected, table,
			sessionTableName, replyTableName, KeyTableName)
	}
	if raise.limit == packlog.LimitKeyTableBytes {
		raise.outcome = e.keys.RaiseLimit(raise.value)
	}
	if raise.outcome == packlog.RaiseOutOfRange {
		return fmt.Errorf("%w: %d is below the limit of %s, or above its ceiling", system.ErrRejected, raise.value,
			table)
	}
	return nil
}

// applyLimitRaise belongs to the Apply stage.
func (e *Executor) applyLimitRaise(raise *limitRaise, commands, results []byte) {
	if raise.limit == packlog.LimitKeyTableBytes {
		raise.outcome = e.keys.RaiseLimit(raise.value)
	}
	clear(results)
	e.machine.raiser.ApplyLimitRaise(packlog.Batch{Events: commands, IsPrivileged: true}, results, raise.outcome)
	e.counts.eventCount++
}
