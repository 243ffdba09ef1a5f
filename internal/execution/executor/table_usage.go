package executor

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/statestore"
)

// The names of the tables whose limits a system.RaiseLimit raises.
const (
	KeyTableName     = "idempotency_key_bytes"
	sessionTableName = "sessions"
	replyTableName   = "reply_cache_bytes"
)

// maxTableCount bounds the 4 tables of the executor and the state machine together.
const maxTableCount = 4 + packlog.MaxTableCount

// TableUsages lists the bounded tables of the replicated state. It is a value, so that the statistics
// of each prepare are copied without an allocation.
type TableUsages struct {
	count   int
	entries [maxTableCount]statestore.TableUsage
}

// CopyEntries returns the tables in a new slice. A repeated name gets a numeric suffix, because the name
// identifies a series of the metrics.
func (u *TableUsages) CopyEntries() []statestore.TableUsage {
	entries, isNameUsed := slices.Clone(u.entries[:u.count]), map[string]bool{}
	for index, entry := range entries {
		for suffix := 2; isNameUsed[entries[index].Name]; suffix++ {
			entries[index].Name = fmt.Sprintf("%s_%d", entry.Name, suffix)
		}
		isNameUsed[entries[index].Name] = true
	}
	return entries
}

// collectTableUsages fills statistics.Tables from the other fields and from the state machine.
func (e *Executor) collectTableUsages(statistics *Statistics) {
	keyUsage := newTableUsage(KeyTableName, statistics.KeyTableBytes, e.keys.GetLimit())
	keyUsage.HasRecentRejection = e.keys.HasRecentRefusal()
	rejectionBytes, rejectionLimit := e.keys.GetRejectionBytes()
	usages := append(statistics.Tables.entries[:0],
		newTableUsage(sessionTableName, int64(statistics.SessionCount), e.appliedSessions.maxSessionCount),
		newTableUsage(replyTableName, statistics.ReplyCacheBytes, e.appliedSessions.maxReplyCacheBytes),
		keyUsage,
		newTableUsage("rejected_key_bytes", rejectionBytes, rejectionLimit),
	)
	if e.machine.tableReporter != nil {
		usages = e.machine.tableReporter.AppendTableUsages(usages)
	}
	statistics.Tables.count = copy(statistics.Tables.entries[:], usages)
	if e.machine.hinter != nil {
		statistics.WeightHint = e.machine.hinter.GetWeightHint()
	}
}

func newTableUsage(name string, used, limit int64) statestore.TableUsage {
	return statestore.TableUsage{Name: name, Used: uint64(used), Limit: uint64(limit)}
}
