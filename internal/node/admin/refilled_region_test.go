package admin

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// newRefilledFixture has the serving first history on every replica. West has lost its promotion and was refilled.
func newRefilledFixture(t *testing.T, listedVoters []int) *recoveryFixture {
	f := newRecoveryFixture(t, listedVoters, nil)
	f.getStatus = func(index, _ int) *replica.Status {
		status := newRecoveringStatus(10)
		status.State, status.IsVerified, status.IsPrimary, status.ConnectedPeerCount = stateNormal, true, index == 0, 5
		status.IsLearner, status.ForkOp = slices.Contains(westIndexes, index), 5
		return status
	}
	return f
}

func TestRefilledRegionRefutesNoEvidenceOfItsPromotion(t *testing.T) {
	t.Parallel()
	for name, evidence := range map[string]struct {
		listedVoters []int
		record       RecoveryRecord
	}{
		"cluster file":   {listedVoters: westIndexes},
		"finished run":   {eastIndexes, RecoveryRecord{HistoryID: westHistoryID}},
		"unfinished run": {eastIndexes, RecoveryRecord{PendingForks: []PendingFork{newWestFork(westHistoryID, 3)}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, options := newRefilledFixture(t, evidence.listedVoters), RecoveryOptions{Record: evidence.record}
			require.ErrorText(t, f.runRecovery(t, "", &options), "--abandon-inherited-log")
			require.NoError(t, f.runRecovery(t, "east", &options))
			f.requireForcedIndexes(t, 0)
			expectedIDs := []wire.HistoryID{westHistoryID}
			if ids := options.Record.AbandonedIDs; name != "cluster file" && !slices.Equal(ids, expectedIDs) {
				t.Fatalf("AbandonedIDs is %v, expected %v", ids, expectedIDs)
			}
		})
	}
}
