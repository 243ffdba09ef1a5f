package changefeed

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestRecordedOpsBeforeAGapAreReported(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.CommitPrepares(30)
	for _, op := range []uint64{3, 4, 5, 20} {
		require.NoError(t, f.feed.files.writePage(page{firstOp: op, nextOp: op + 1, data: f.Expected[op-1]}))
	}
	for range 2 {
		ranges := catalog.MergeOpRanges(f.feed.findEarlierRanges(20))
		if !slices.Equal(ranges, []catalog.OpRange{{FirstOp: 3, LastOp: 5}, {FirstOp: 20, LastOp: 20}}) {
			t.Errorf("the ranges before op 20 are %v, expected ops 3 to 5", ranges)
		}
		f.OpenFeed() // The new feed has yet to index the first file.
	}
}
