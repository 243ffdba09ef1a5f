package changefeed

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestConsumerLimitsOfCredentialsSurviveARestart(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	for credentialIndex := range changestream.SharedConsumerCount / changestream.MaxConsumerCount {
		credentialName := fmt.Sprint("credential", credentialIndex)
		for index := range changestream.MaxConsumerCount {
			require.NoError(t, f.feed.ReportConsumer(credentialName, fmt.Sprint(credentialName, "-", index), 1))
		}
		require.NoError(t, f.feed.consumers.store())
		f.restartAfterPowerLoss()
		require.ErrorIs(t, f.feed.ReportConsumer(credentialName, "extra", 1), ErrBusy, "per credential")
	}
	const reserveCount = changestream.MaxTotalConsumerCount - changestream.SharedConsumerCount
	for credentialIndex := range reserveCount / changestream.ReservedConsumerCount {
		credentialName := fmt.Sprint("later", credentialIndex)
		for index := range changestream.ReservedConsumerCount {
			require.NoError(t, f.feed.ReportConsumer(credentialName, fmt.Sprint(credentialName, "-", index), 1))
		}
		require.ErrorIs(t, f.feed.ReportConsumer(credentialName, "extra", 1), ErrBusy, "of 4 named consumers")
	}
	require.ErrorIs(t, f.feed.ReportConsumer("another", "extra", 1), ErrBusy, "in total")
}

func TestTwoCredentialsLeaveAStreamForEachOfManyOthers(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.commitPrepares(5)
	openCursor := func(credentialName string) error {
		cursor, err := f.feed.OpenCursor("1", credentialName)
		if err == nil {
			t.Cleanup(cursor.Close)
		}
		return err
	}
	for range maxStreamCount {
		require.NoError(t, openCursor("first"))
		require.NoError(t, openCursor("second"))
	}
	for index := range maxTotalStreamCount {
		require.NoError(t, openCursor(fmt.Sprint("later", index)))
		require.ErrorIs(t, openCursor(fmt.Sprint("later", index)), ErrBusy, "has 1 of")
	}
	require.ErrorIs(t, openCursor("last"), ErrBusy, "128 of 128")
}

func TestNamedOffsetTakesNoReportOfAnotherCredential(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	require.NoError(t, f.feed.ReportConsumer("billing", "postgres", 17))
	require.ErrorText(t, f.feed.ReportConsumer("analytics", "postgres", 41), "another credential")
	if nextOp := f.feed.consumers.list()[0].NextOp; nextOp != 17 {
		t.Fatalf("the consumer is at op %d, expected 17", nextOp)
	}
	_, err := f.feed.ForgetConsumer("postgres")
	require.NoError(t, err)
	require.NoError(t, f.feed.ReportConsumer("analytics", "postgres", 41))
}
