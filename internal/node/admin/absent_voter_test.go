package admin

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The initiator may take the delayed message of a dead process for an intact founder.
func TestSalesStayOpenOnlyIfTheAnsweringDisksIntersectEveryMajority(t *testing.T) {
	t.Parallel()
	for name, emptyIndexes := range map[string][]int{"intact": nil, "empty": {1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newParentFixture(t, eastIndexes, []int{2}, emptyIndexes...)
			require.NoError(t, f.runRecovery(t, "", &RecoveryOptions{ExcludesOldDisks: true}))
			if f.requireForcedIndexes(t, 0); f.pausesSales != (emptyIndexes != nil) {
				t.Fatalf("pausesSales is %t with the empty replicas %v", f.pausesSales, emptyIndexes)
			}
		})
	}
}

// West may have been promoted from another machine, and may have sold seats.
func TestSalesArePausedIfAnotherRegionIsSilent(t *testing.T) {
	t.Parallel()
	f := newParentFixture(t, eastIndexes, []int{2, 3, 4, 5})
	require.NoError(t, f.runRecovery(t, "", &RecoveryOptions{ExcludesOldDisks: true}))
	if f.requireForcedIndexes(t, 0); !f.pausesSales {
		t.Fatal("the fork keeps the sales open")
	}
}
