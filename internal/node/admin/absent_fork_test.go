package admin

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

var (
	eastIndexes, westIndexes = []int{0, 1, 2}, []int{3, 4, 5}
	westHistoryID            = wire.NewForkHistoryID(2<<20, recoveryHistoryID, 0)
)

func newWestFork(id wire.HistoryID, initiatorIndex int) PendingFork {
	return PendingFork{ID: id, LatestID: recoveryHistoryID, InitiatorIndex: initiatorIndex, Voters: westIndexes}
}

// runRecovery promotes region, or trusts the disks if that is "". It keeps the record in options.
func (f *recoveryFixture) runRecovery(t *testing.T, region string, options *RecoveryOptions) (err error) {
	options.ReplicaIndex, options.SaveRecord = AnyReplica, func(record RecoveryRecord) { options.Record = record }
	if region == "" {
		_, err = f.client.TrustDisk(t.Context(), *options)
	} else {
		_, err = f.client.PromoteRegion(t.Context(), region, *options)
	}
	return err
}

// newParentFixture has running replicas of the first history, whose voters are in east.
func newParentFixture(t *testing.T, listedVoters, stoppedIndexes []int, emptyIndexes ...int) *recoveryFixture {
	f := newRecoveryFixture(t, listedVoters, stoppedIndexes)
	f.getStatus = func(index, _ int) *replica.Status {
		if slices.Contains(emptyIndexes, index) {
			return &replica.Status{State: "recovering", HasLostLog: true, MaxRulesVersion: wire.RulesVersion5}
		}
		return newRecoveringStatus(10)
	}
	return f
}

// newPromotedFixture has a serving promotion of west, which the cluster file lists. East is stopped.
func newPromotedFixture(t *testing.T) *recoveryFixture {
	f := newRecoveryFixture(t, westIndexes, eastIndexes)
	f.getStatus = func(index, _ int) *replica.Status {
		status := newRecoveringStatus(10)
		status.HistoryID, status.ParentHistoryID, status.MayHaveLostRequests = westHistoryID, recoveryHistoryID, true
		status.Membership, status.ForkOp = replica.MembershipStatus{Voters: westIndexes, Learners: eastIndexes}, 5
		status.State, status.IsVerified, status.IsPrimary, status.ConnectedPeerCount = stateNormal, true, index == 3, 2
		return status
	}
	return f
}

// West was promoted, and no replica with that history runs. Each case has one kind of evidence for it.
func TestRecoveryGivesUpAnAbsentForkOnlyWithTheFlag(t *testing.T) {
	t.Parallel()
	forks := []PendingFork{newWestFork(westHistoryID, 3)}
	for name, evidence := range map[string]struct {
		listedVoters []int
		record       RecoveryRecord
		successorID  wire.HistoryID
	}{
		"cluster file":     {listedVoters: westIndexes},
		"finished run":     {listedVoters: eastIndexes, record: RecoveryRecord{HistoryID: westHistoryID}},
		"unfinished run":   {listedVoters: eastIndexes, record: RecoveryRecord{PendingForks: forks}},
		"notified replica": {listedVoters: eastIndexes, successorID: westHistoryID},
	} {
		for _, region := range []string{"", "west"} {
			t.Run(name+"/"+region, func(t *testing.T) {
				t.Parallel()
				stoppedIndexes, initiatorIndex := []int{2, 3, 4, 5}, 0
				if region != "" {
					stoppedIndexes, initiatorIndex = []int{0, 1, 2, 3}, 5
				}
				f := newParentFixture(t, evidence.listedVoters, stoppedIndexes, 4)
				getStatus := f.getStatus
				f.getStatus = func(index, probeCount int) *replica.Status {
					status := getStatus(index, probeCount)
					status.SuccessorID = evidence.successorID
					return status
				}
				options := RecoveryOptions{Record: evidence.record, ExcludesOldDisks: true}
				require.ErrorText(t, f.runRecovery(t, region, &options), "--abandon-inherited-log")
				f.requireForcedIndexes(t)
				options.AbandonsInheritedLog = true
				require.NoError(t, f.runRecovery(t, region, &options))
				if f.requireForcedIndexes(t, initiatorIndex); !f.pausesSales {
					t.Fatal("the fork does not pause the sales")
				}
			})
		}
	}
}

// The promotion of east ends before it sees its fork, and so changes no role in the cluster file.
func TestPromotionReplacesTheForkOfAnUnfinishedPromotion(t *testing.T) {
	t.Parallel()
	options := RecoveryOptions{Record: RecoveryRecord{HistoryID: westHistoryID}}
	require.NoError(t, newParentFixture(t, westIndexes, westIndexes).runRecovery(t, "east", &options))
	f := newPromotedFixture(t)
	require.NoError(t, f.runRecovery(t, "west", &options))
	f.requireForcedIndexes(t, 3)
}

func TestRefusedForkIsNoEvidenceOfASuccessor(t *testing.T) {
	t.Parallel()
	var options RecoveryOptions
	f := newParentFixture(t, eastIndexes, eastIndexes)
	f.refusesFork = true
	require.ErrorText(t, f.runRecovery(t, "west", &options), "no majority")
	if forks := options.Record.PendingForks; len(forks) > 0 {
		t.Fatalf("the record has the pending forks %v, expected none", forks)
	}
}

func TestForkThatIsRefusedAfterTheLastRetryIsWithdrawn(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var record RecoveryRecord
	f := newParentFixture(t, eastIndexes, eastIndexes)
	f.refusesFork, f.beforeRefusal = true, cancel
	_, err := f.client.PromoteRegion(ctx, "west", RecoveryOptions{
		ReplicaIndex: AnyReplica, SaveRecord: func(saved RecoveryRecord) { record = saved },
	})
	if err == nil || len(record.PendingForks) > 0 {
		t.Fatalf("the error is %v and the record %+v, expected a refusal without a pending fork", err, record)
	}
}

// The initiator has restarted before it synced the fork.
func TestForkThatItsInitiatorLacksIsRepeatedWithoutTheFlag(t *testing.T) {
	t.Parallel()
	var options RecoveryOptions
	f := newParentFixture(t, eastIndexes, []int{2, 3, 4, 5}, 1)
	require.NoError(t, f.runRecovery(t, "", &options))
	require.NoError(t, f.runRecovery(t, "", &options))
	f.requireForcedIndexes(t, 0, 0)
}

// The cluster file may be from before a later promotion of east.
func TestPromotionWithoutARecordIsNoRepetition(t *testing.T) {
	t.Parallel()
	f := newPromotedFixture(t)
	require.NoError(t, f.runRecovery(t, "west", &RecoveryOptions{}))
	f.requireForcedIndexes(t, 3)
}

// interruptPromotion promotes west after a fork with a later wall clock. The first enteredCount replicas enter it.
func interruptPromotion(t *testing.T, enteredCount int) (record RecoveryRecord, enteredID wire.HistoryID) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f := newParentFixture(t, eastIndexes, eastIndexes)
	recovery, err := f.client.PromoteRegion(ctx, "west", RecoveryOptions{
		ReplicaIndex: AnyReplica, SaveRecord: func(saved RecoveryRecord) { record = saved },
		Record: RecoveryRecord{PendingForks: []PendingFork{
			newWestFork(wire.NewForkHistoryID(2<<20, recoveryHistoryID, 4e18), 4),
		}},
	})
	require.NoError(t, err)
	f.mutex.Lock()
	enteredID = f.forkID
	callCount := 0
	f.getStatus = func(index, _ int) *replica.Status {
		status := newRecoveringStatus(10)
		if index < westIndexes[0]+enteredCount {
			status.HistoryID, status.Membership.Voters = enteredID, westIndexes
		}
		if callCount++; callCount > len(westIndexes) { // The first answer of each replica has not ended the wait.
			cancel()
		}
		return status
	}
	f.mutex.Unlock()
	if _, err = recovery.WaitForPromotedMembership(ctx); (err == nil) != (enteredCount > 1) {
		t.Fatalf("the wait for %d entered replicas returns %v", enteredCount, err)
	}
	return record, enteredID
}

func TestPromotionOutranksAnInterruptedOneWithALaterWallClock(t *testing.T) {
	t.Parallel()
	for _, enteredCount := range []int{1, 2} {
		record, enteredID := interruptPromotion(t, enteredCount)
		options := RecoveryOptions{Record: record}
		if (options.Record.HistoryID == enteredID) != (enteredCount == 2) {
			t.Errorf("the record is %+v after %d replicas have entered %s", options.Record, enteredCount, enteredID)
		}
		f := newParentFixture(t, westIndexes, westIndexes)
		require.NoError(t, f.runRecovery(t, "east", &options))
		if !f.forkID.IsSuccessorOf(enteredID) {
			t.Errorf("the fork has the ID %s, expected a successor of %s", f.forkID, enteredID)
		}
	}
}

// No command sees a replica in its fork. The record has a fork of a wall clock that is decades ahead.
func TestForkOutranksEveryRequestedFork(t *testing.T) {
	t.Parallel()
	previousID := wire.NewForkHistoryID(2<<20, recoveryHistoryID, 4e18)
	options := RecoveryOptions{
		Record: RecoveryRecord{PendingForks: []PendingFork{newWestFork(previousID, 3)}}, AbandonsInheritedLog: true,
	}
	for range 2 {
		f := newParentFixture(t, eastIndexes, []int{2, 3, 4, 5}, 1)
		require.NoError(t, f.runRecovery(t, "", &options))
		if !f.forkID.IsSuccessorOf(previousID) || !options.Record.isPending(f.forkID) {
			t.Fatalf("the fork has the ID %s, expected a successor of %s in the record %+v", f.forkID, previousID,
				options.Record)
		}
		previousID = f.forkID
	}
}

// The fork has served, although its command has never seen that. Its voters have been replaced since.
func TestPendingForkIsRecognizedAfterAChangeOfTheMembers(t *testing.T) {
	t.Parallel()
	f := newRecoveryFixture(t, eastIndexes, []int{2, 3, 4, 5})
	f.getStatus = func(int, int) *replica.Status {
		status := newRecoveringStatus(10)
		status.HistoryID, status.ParentHistoryID = westHistoryID, recoveryHistoryID
		return status
	}
	record := RecoveryRecord{PendingForks: []PendingFork{newWestFork(westHistoryID, 3)}}
	require.NoError(t, f.runRecovery(t, "", &RecoveryOptions{Record: record}))
	f.requireForcedIndexes(t, 0)
}

// Replicas 3 and 4 were promoted. Replica 4 has a new machine, which has copied the replaced history.
func TestRefilledStandbyDisprovesNoListedPromotion(t *testing.T) {
	t.Parallel()
	f := newParentFixture(t, westIndexes, []int{0, 1, 2, 3})
	require.ErrorText(t, f.runRecovery(t, "west", &RecoveryOptions{}), "--abandon-inherited-log")
}

// Only replica 3 has one fork. The other has served on its peers, and no command has seen that.
func TestUnservedForkDoesNotHideAForkThatNoCommandHasSeen(t *testing.T) {
	t.Parallel()
	f := newParentFixture(t, westIndexes, []int{0, 1, 2, 5}, 4)
	getStatus := f.getStatus
	f.getStatus = func(index, probeCount int) *replica.Status {
		status := getStatus(index, probeCount)
		if index == 3 {
			status.HistoryID, status.Membership.Voters, status.MayHaveLostRequests = westHistoryID, westIndexes, true
		}
		return status
	}
	for _, wallNanoseconds := range []int64{0, 4e18} {
		servedID := wire.NewForkHistoryID(3<<20, recoveryHistoryID, wallNanoseconds)
		record := RecoveryRecord{PendingForks: []PendingFork{newWestFork(westHistoryID, 3), newWestFork(servedID, 5)}}
		require.ErrorText(t, f.runRecovery(t, "west", &RecoveryOptions{Record: record}), "--abandon-inherited-log")
	}
	f.requireForcedIndexes(t)
}

// One machine has promoted west, and another one may have promoted east since. The first then runs a command again.
func TestRepetitionSucceedsOnlyWithAForkWhileAnotherRegionIsSilent(t *testing.T) {
	t.Parallel()
	finished := RecoveryRecord{HistoryID: westHistoryID}
	unfinished := RecoveryRecord{PendingForks: []PendingFork{newWestFork(westHistoryID, 3)}}
	for _, region := range []string{"", "west"} {
		f := newPromotedFixture(t)
		require.ErrorText(t, f.runRecovery(t, region, &RecoveryOptions{Record: finished}), "replicas [0 1 2] give no")
		f.requireForcedIndexes(t)
		require.NoError(t, f.runRecovery(t, region, &RecoveryOptions{Record: finished, AbandonsInheritedLog: true}))
		require.NoError(t, f.runRecovery(t, region, &RecoveryOptions{Record: unfinished}))
		f.requireForcedIndexes(t, 3, 3)
	}
}

func TestHistoryThatResumesWhileAnotherRegionIsSilentRequiresARepetition(t *testing.T) {
	t.Parallel()
	f := newPromotedFixture(t)
	getServingStatus := f.getStatus
	f.needsNoFork, f.getStatus = true, func(index, probeCount int) *replica.Status {
		status := getServingStatus(index, probeCount)
		status.State, status.IsPrimary = "view_change", false
		return status
	}
	record := RecoveryRecord{PendingForks: []PendingFork{newWestFork(westHistoryID, 3)}}
	options := RecoveryOptions{ReplicaIndex: AnyReplica, Record: record}
	recovery, err := f.client.PromoteRegion(t.Context(), "west", options)
	require.NoError(t, err)
	f.mutex.Lock()
	f.getStatus = getServingStatus
	f.mutex.Unlock()
	if result, err := recovery.WaitUntilServing(t.Context()); err != nil || !result.RequiresRepetition {
		t.Fatalf("the result is %+v with the error %v, expected RequiresRepetition", result, err)
	}
}

// The replaced region answers first, and has a majority of its own.
func TestPrimaryOfAReplacedRegionIsNotFound(t *testing.T) {
	t.Parallel()
	f := newRecoveryFixture(t, westIndexes, nil)
	f.westDelay, f.getStatus = 200*time.Millisecond, func(index, _ int) *replica.Status {
		status := newRecoveringStatus(10)
		status.State, status.IsVerified, status.IsPrimary = stateNormal, true, index%3 == 0
		if status.ConnectedPeerCount = 2; index >= 3 {
			status.HistoryID, status.Membership.Voters = westHistoryID, westIndexes
		}
		return status
	}
	if index, err := f.client.FindPrimary(t.Context()); index != 3 || err != nil {
		t.Fatalf("the primary is replica %d with the error %v, expected replica 3", index, err)
	}
}
