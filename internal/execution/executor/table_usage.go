package executor

import (
	"slices"

	"github.com/palomar-seats/packlog/statestore"
)

// maxTableCount bounds the tables of the executor and the state machine together.
const maxTableCount = 24

// TableUsages lists the bounded tables of the replicated state. It is a value, so that the statistics
// of each prepare are copied without an allocation.
type TableUsages struct {
	count   int
	entries [maxTableCount]statestore.TableUsage
}

// CopyEntries returns the tables in a new slice.
func (u *TableUsages) CopyEntries() []statestore.TableUsage { return slices.Clone(u.entries[:u.count]) }

// largeSectionReporter is an optional part of StateMachine.
type largeSectionReporter interface{ GetWeightHint() uint64 }

// collectTableUsages fills statistics.Tables from the other fields and from the state machine.
func (e *Executor) collectTableUsages(statistics *Statistics) {
	keyUsage := newTableUsage("idempotency_key_bytes", statistics.KeyTableBytes, e.keys.GetLimit())
	keyUsage.HasRecentRejection = e.keys.HasRecentRefusal()
	usages := append(statistics.Tables.entries[:0],
		newTableUsage("sessions", int64(statistics.SessionCount), e.appliedSessions.maxSessionCount),
		newTableUsage("reply_cache_bytes", statistics.ReplyCacheBytes, e.appliedSessions.maxReplyCacheBytes),
		keyUsage,
	)
	usages = e.keys.AppendReserveUsages(usages)
	statistics.Tables.count = len(e.stateMachine.AppendTableUsages(usages))
	if reporter, isReporter := e.stateMachine.(largeSectionReporter); isReporter {
		statistics.WeightHint = reporter.GetWeightHint()
	}
}

func newTableUsage(name string, used, limit int64) statestore.TableUsage {
	return statestore.TableUsage{Name: name, Used: uint64(used), Limit: uint64(limit)}
}
