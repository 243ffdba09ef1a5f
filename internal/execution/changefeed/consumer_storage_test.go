package changefeed

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestOffsetOfAShortLivedConsumerSurvivesACrash(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.CommitPrepares(10)
	for _, nextOp := range []uint64{1, 11} {
		require.NoError(t, f.feed.ReportConsumer("", "billing", nextOp))
		f.feed.Maintain()
	}
	if records := loadConsumerTable(&f.feed.options).list(); records[0].NextOp != 11 {
		t.Fatalf("the stored next op is %d, expected 11", records[0].NextOp)
	}
}
