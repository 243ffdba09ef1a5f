package vsr

import (
	"maps"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The new voters hear of their epoch, but get none of the last prepares of the previous one.
func TestVoterLogBeforeTheStartOfItsEpochProvesNothing(t *testing.T) {
	c := newClusterWithStandbys(t)
	c.advance(2)
	c.shouldHold = func(m envelope) bool { return m.to >= 3 && len(m.Prepares) > 0 }
	require.NoError(t, c.nodes[1].prepareChange(change{Promote: []int{3, 4, 5}, Demote: []int{0, 1, 2}}))
	voter := c.nodes[3]
	c.waitUntil("the next epoch", func() bool { return voter.isVoter(voter.Index) })
	if logs := maps.Collect(voter.IterateVoterLogs); len(logs) > 0 {
		t.Fatalf("a log that ends before its epoch counts as %+v", logs)
	}
	c.shouldHold = nil
	c.waitForEpoch(2)
	c.expectConvergence()
	if logs := maps.Collect(voter.IterateVoterLogs); len(logs) != 1 {
		t.Fatalf("the complete log counts as %+v, expected one entry", logs)
	}
}
