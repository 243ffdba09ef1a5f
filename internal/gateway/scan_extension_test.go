package gateway

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// budgetedRequestCount requests of 64 searches in a small section fill scanBudget.
const budgetedRequestCount = 36

func (h *harness) answerAllPacksWithTiming(executionDelay time.Duration) {
	timing := wire.AppendPackTiming(nil, wire.PackTiming{Sync: 25 * time.Millisecond, Execution: executionDelay})
	for len(h.replicas[0].messages) > 0 {
		_, err := h.gateway.uplink.HandleReplicaData(h.now, 0, timing)
		require.NoError(h.t, err)
		h.answerOldestPack(0, nil)
	}
}

// newHarnessWithExtendedBudget returns an idle gateway that has served a burst of searches without execution delay.
func newHarnessWithExtendedBudget(t *testing.T) *harness {
	h := newHarness(t, Options{})
	h.sendSearches(h.openSearchingSessions(400), 1, 64)
	h.answerAllPacksWithTiming(0)
	return h
}

func TestScanBudgetGrowsWhileExecutionHasNoBacklog(t *testing.T) {
	h := newHarnessWithExtendedBudget(t)
	requireEqual(t, "admitted searches", h.sendSearches(h.openSearchingSessions(100), 1, 64), 100*64)
}

func TestExecutionBacklogRemovesTheScanBudgetExtension(t *testing.T) {
	h := newHarnessWithExtendedBudget(t)
	h.sendSearches(h.openSearchingSessions(400), 1, 64)
	h.answerAllPacksWithTiming(100 * time.Millisecond)
	requireEqual(t, "admitted searches", h.sendSearches(h.openSearchingSessions(100), 1, 64), budgetedRequestCount*64)
}

func TestUnusedScanBudgetExtensionDecays(t *testing.T) {
	h := newHarnessWithExtendedBudget(t)
	h.advance(30 * time.Second)
	requireEqual(t, "admitted searches", h.sendSearches(h.openSearchingSessions(100), 1, 64), budgetedRequestCount*64)
}

func TestWaitingClientCountIncludesScanWaiters(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendSearches(h.openSearchingSessions(100), 1, 64)
	requireEqual(t, "WaitingClientCount", h.gateway.GetStatistics().WaitingClientCount, 100-budgetedRequestCount)
}

func TestKnownBugScanAllowancesOfManyConnectionsAddUp(t *testing.T) {
	// A filtered search of a large section takes up to 0.12 ms, so this count is about 250 ms of execution.
	const maxAdmittedCount = 2000
	h := newHarness(t, Options{})
	clients := h.openSearchingSessions(maxAdmittedCount + 500)
	h.gateway.uplink.weightHint.Store(math.MaxUint64)
	var violation error
	if count := h.sendSearches(clients, 1, 1); count > maxAdmittedCount {
		violation = fmt.Errorf("%d searches are in flight, expected at most %d", count, maxAdmittedCount)
	}
	knownbug.ExpectFailure(t, violation)
}
