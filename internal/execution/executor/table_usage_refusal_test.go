package executor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/statestore"
)

func TestRefusedKeyIsReportedForAMinute(t *testing.T) {
	limits := newSmallLimits()
	limits.KeyTableBytes = 0
	f := newFixture(t, limits, newCounterMachine)
	expectReport := func(expected bool) {
		t.Helper()
		tables := f.GetStatistics().Tables
		hasRejection := func(table statestore.TableUsage) bool { return table.HasRecentRejection }
		if actual := slices.ContainsFunc(tables.CopyEntries(), hasRejection); actual != expected {
			t.Fatalf("HasRecentRejection is %t, expected %t", actual, expected)
		}
	}
	expectReport(false)
	f.requireStatus(multibatch.NewKeyedBatch("", "key", newEvents(1, 1)), multibatch.StatusTableFull)
	expectReport(true)
	f.now += int64(time.Minute)
	f.executeBatches()
	expectReport(false)
}
