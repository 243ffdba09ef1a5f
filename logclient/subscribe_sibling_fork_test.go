package logclient

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// Both forks continue one history: the lost one after op 10, and the present one after op 20.
var (
	siblingRootID = wire.HistoryID{1}
	lostForkID    = wire.NewForkHistoryID(2<<16, siblingRootID, 0)
	presentForkID = wire.NewForkHistoryID(3<<16, lostForkID, 0)
	presentStatus = changestream.Status{
		HistoryID: &presentForkID, Op: 30, Forks: []changestream.EarlierHistory{{ID: siblingRootID, LastOp: 20}},
	}
	expectedResumption = "start at offset " + Offset{Cluster: [4]byte(presentForkID[:]), Op: 11}.String()
)

func TestRunningSubscriptionLeavesASiblingForkAtTheCommonOp(t *testing.T) {
	for nextOp, expected := range map[uint64]bool{5: true, 11: true, 12: false} {
		monitor := &replicaMonitor{successor: &presentStatus}
		monitor.historyID.Store(&lostForkID)
		monitor.forks.Store(&[]changestream.EarlierHistory{{ID: siblingRootID, LastOp: 10}})
		require.ErrorText(t, monitor.checkHistory(&presentStatus), "after op 10")
		subscription := &Subscription[Change]{monitor: monitor, nextOffset: Offset{Op: nextOp}}
		if hasMoved := subscription.followFork(); hasMoved != expected {
			t.Errorf("followFork returns %t before op %d, expected %t", hasMoved, nextOp, expected)
		}
	}
}

// The offset that the error names must be one that the present history accepts.
func TestErrorOfASiblingForkNamesAValidOffset(t *testing.T) {
	monitor := &replicaMonitor{from: Offset{Cluster: [4]byte(lostForkID[:]), Op: 15}}
	monitor.historyID.Store(&lostForkID)
	monitor.forks.Store(&[]changestream.EarlierHistory{{ID: siblingRootID, LastOp: 10}})
	require.ErrorText(t, monitor.checkHistory(&presentStatus), expectedResumption)
	resumed := &replicaMonitor{from: Offset{Cluster: [4]byte(presentForkID[:]), Op: 11}}
	require.NoError(t, resumed.checkHistory(&presentStatus))
}

func TestKnownBugSavedOffsetOfASiblingForkGetsNoOffsetToResumeAt(t *testing.T) {
	monitor := &replicaMonitor{from: Offset{Cluster: [4]byte(lostForkID[:]), Op: 15}}
	err := monitor.checkHistory(&presentStatus)
	require.ErrorIs(t, err, ErrOffsetNotRetained, "")
	var violation error
	if !strings.Contains(err.Error(), expectedResumption) {
		violation = fmt.Errorf("the error names no offset: %w", err)
	}
	knownbug.ExpectFailure(t, violation)
}
