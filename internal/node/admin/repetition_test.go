package admin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// newCutOffFixture has a serving promotion of west. The replicas of east that run have eastID and have not heard of it.
func newCutOffFixture(t *testing.T, eastID wire.HistoryID, stoppedIndexes ...int) (*recoveryFixture, RecoveryOptions) {
	f, getWestStatus := newRecoveryFixture(t, westIndexes, stoppedIndexes), newPromotedFixture(t).getStatus
	forkID := wire.NewForkHistoryID(3<<20, westHistoryID, 0)
	f.getStatus = func(index, probeCount int) *replica.Status {
		status := getWestStatus(index, probeCount)
		if status.HistoryID, status.HasServedFork = forkID, true; slices.Contains(eastIndexes, index) {
			status = newRecoveringStatus(10)
			status.HistoryID = eastID
		}
		return status
	}
	return f, RecoveryOptions{ReplicaIndex: AnyReplica, Record: RecoveryRecord{HistoryID: forkID}}
}

func TestRefusedRepetitionStopsTheReplacedReplicaThatItReaches(t *testing.T) {
	t.Parallel()
	for _, region := range []string{"", "west"} {
		f, options := newCutOffFixture(t, recoveryHistoryID, 1, 2)
		require.ErrorText(t, f.runRecovery(t, region, &options), "[replica-0] have an earlier history")
		f.requireForcedIndexes(t)
	}
}

func TestRepetitionNamesAnUnknownForkAndDoesNotStopIt(t *testing.T) {
	t.Parallel()
	f, options := newCutOffFixture(t, westHistoryID)
	recovery, err := f.client.PromoteRegion(t.Context(), "west", options)
	require.NoError(t, err)
	primary := recovery.survey.getPrimaryStatus()
	if ids, err := recovery.StopReplacedReplicas(t.Context(), primary); len(ids) > 0 || err != nil {
		t.Fatalf("the replicas %v were told with the error %v, expected none", ids, err)
	}
	require.ErrorText(t, recovery.CheckUnknownForks(primary), "replica-0 has history "+westHistoryID.String())
	recovery.options.Record.KnownIDs = []wire.HistoryID{westHistoryID}
	require.NoError(t, recovery.CheckUnknownForks(primary))
}

// repeatUnbegunPromotion records a promotion that no replica enters, and repeats it while east serves. The replicas
// have incarnation 1 at the request. It returns the remaining pending forks.
func repeatUnbegunPromotion(t *testing.T, region string, laterIncarnation uint64) []PendingFork {
	return repeatPromotionOfInitiator(t, region, laterIncarnation, false)
}

// With hasEntered, the replicas of west have the fork only in memory.
func repeatPromotionOfInitiator(t *testing.T, region string, laterIncarnation uint64, hasEntered bool) []PendingFork {
	var options RecoveryOptions
	var enteredID wire.HistoryID
	setIncarnation := func(f *recoveryFixture, incarnation uint64) *recoveryFixture {
		getStatus := f.getStatus
		f.getStatus = func(index, probeCount int) *replica.Status {
			status := getStatus(index, probeCount)
			if status.Incarnation, status.ForkOp = incarnation, 0; index >= 3 && hasEntered {
				status.LatestHistoryID = enteredID
			}
			return status
		}
		return f
	}
	f := setIncarnation(newParentFixture(t, eastIndexes, eastIndexes), 1)
	require.NoError(t, f.runRecovery(t, "west", &options))
	if len(options.Record.PendingForks) != 1 {
		t.Fatalf("the record is %+v, expected one pending fork", options.Record)
	}
	f = setIncarnation(newRefilledFixture(t, eastIndexes), laterIncarnation)
	enteredID = options.Record.PendingForks[0].ID
	expectedText := "is the primary of a majority"
	if laterIncarnation != 1 || hasEntered {
		expectedText = "--abandon-inherited-log"
	}
	require.ErrorText(t, f.runRecovery(t, region, &options), expectedText)
	f.requireForcedIndexes(t)
	return options.Record.PendingForks
}

func TestRepetitionWithdrawsAForkThatItsInitiatorHasNeverEntered(t *testing.T) {
	t.Parallel()
	for _, region := range []string{"", "west"} {
		if forks := repeatUnbegunPromotion(t, region, 1); len(forks) > 0 {
			t.Errorf("the pending forks are %+v, expected none", forks)
		}
	}
}

func TestRepetitionKeepsAForkThatItsInitiatorHasYetToStore(t *testing.T) {
	t.Parallel()
	if forks := repeatPromotionOfInitiator(t, "west", 1, true); len(forks) != 1 {
		t.Errorf("the pending forks are %+v, expected one", forks)
	}
}

func TestRepetitionKeepsAForkWhoseRequestItCannotFence(t *testing.T) {
	t.Parallel()
	for refusesFence, expectedCount := range map[bool]int{false: 0, true: 1} {
		f := newRefilledFixture(t, eastIndexes)
		getStatus := f.getStatus
		f.refusesFence, f.getStatus = refusesFence, func(index, probeCount int) *replica.Status {
			status := getStatus(index, probeCount)
			status.Incarnation = 1
			return status
		}
		options := RecoveryOptions{Record: RecoveryRecord{PendingForks: []PendingFork{{
			ID: westHistoryID, LatestID: recoveryHistoryID, InitiatorIndex: 3, InitiatorIncarnation: 1,
			Voters: westIndexes,
		}}}}
		require.ErrorText(t, f.runRecovery(t, "west", &options), "refusing to promote")
		if forks := options.Record.PendingForks; len(forks) != expectedCount {
			t.Errorf("the pending forks are %+v, expected %d", forks, expectedCount)
		}
	}
}

// The silent initiator may have entered its fork, which the other replicas of west would follow.
func TestHistoryThatResumesBesideAPendingPromotionRequiresARepetition(t *testing.T) {
	t.Parallel()
	f := newParentFixture(t, eastIndexes, []int{3})
	f.needsNoFork = true
	record := RecoveryRecord{PendingForks: []PendingFork{newWestFork(westHistoryID, 3)}}
	options := RecoveryOptions{ReplicaIndex: AnyReplica, Record: record}
	recovery, err := f.client.TrustDisk(t.Context(), options)
	require.NoError(t, err)
	f.mutex.Lock()
	f.getStatus = newRefilledFixture(t, eastIndexes).getStatus
	f.mutex.Unlock()
	if result, err := recovery.WaitUntilServing(t.Context()); err != nil || !result.RequiresRepetition {
		t.Fatalf("the result is %+v with the error %v, expected RequiresRepetition", result, err)
	}
	require.ErrorText(t, f.runRecovery(t, "", &options), "--abandon-inherited-log")
}

func TestKnownBugUnbegunForkStaysPendingAfterARestartOfItsInitiator(t *testing.T) {
	t.Parallel()
	var violation error
	if forks := repeatUnbegunPromotion(t, "west", 2); len(forks) > 0 {
		violation = fmt.Errorf("the record keeps the forks %+v, which have never begun", forks)
	}
	knownbug.ExpectFailure(t, violation)
}
