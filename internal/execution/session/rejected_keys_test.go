package session

import (
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

const oneEventEntrySize, overflowKeyCount = 2 * keyCellSize, 64

func newRaisableKeyTable(t *testing.T, rulesVersion wire.RulesVersion) *KeyTable {
	limits := NewDefaultLimits()
	limits.KeyTableBytes, limits.OverflowKeyBytes = floodKeyCount*oneEventEntrySize, overflowKeyCount*oneEventEntrySize
	limits.IsRaisable = true
	store := arraystore.New(arraystore.Options{})
	t.Cleanup(store.Close)
	table := NewKeyTable(store, limits)
	table.BeginPrepare(1, rulesVersion)
	return table
}

// sendRejectedHolds uses the same keys in each call.
func sendRejectedHolds(table *KeyTable) map[multibatch.Status]int {
	statusCounts, results := map[multibatch.Status]int{}, make([]byte, multibatch.ResultSize)
	for key := range uint64(4 * floodKeyCount) {
		request := &Request{Session: key + 1}
		status := table.Admit(request, results, packlog.KeyClassLow, false)
		if status == multibatch.StatusApplied {
			status = table.Record(request, results, packlog.KeyClassLow, false)
		}
		statusCounts[status]++
	}
	return statusCounts
}

func TestCapacityForRejectionsFollowsKeyTableBytes(t *testing.T) {
	const expected = (floodKeyCount + overflowKeyCount) / 2
	for _, rulesVersion := range []wire.RulesVersion{wire.RulesVersion2, wire.RulesVersion3} {
		table := newRaisableKeyTable(t, rulesVersion)
		for range 2 {
			for _, status := range []multibatch.Status{multibatch.StatusApplied, multibatch.StatusDuplicate} {
				if count := sendRejectedHolds(table)[status]; count != expected {
					t.Fatalf("rules version %d: %d holds are %s, expected %d", rulesVersion, count, status, expected)
				}
			}
			for table.GetNextDeadline() != 0 {
				table.BeginPrepare(table.GetNextDeadline(), rulesVersion)
			}
		}
	}
}

func TestRaisedKeyLimitAddsCapacityForRejections(t *testing.T) {
	const raisedKeyCount = 4 * floodKeyCount
	table := newRaisableKeyTable(t, wire.LatestRulesVersion)
	if outcome := table.RaiseLimit(raisedKeyCount * oneEventEntrySize); outcome != packlog.RaiseApplied {
		t.Fatalf("RaiseLimit has outcome %v, expected RaiseApplied", outcome)
	}
	if count := sendRejectedHolds(table)[multibatch.StatusApplied]; count < raisedKeyCount {
		t.Errorf("%d rejections were recorded, expected at least %d", count, raisedKeyCount)
	}
}
