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
		f.RestartAfterPowerLoss()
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
	f.CommitPrepares(5)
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

func TestNameOfAConsumerPassesOnlyFromAnInvalidCredential(t *testing.T) {
	f, isRevoked := newFixture(t, 1, 1<<30), false
	f.feed.options.HasCredential = func(string) bool { return !isRevoked }
	f.feed.consumers.records = []consumerRecord{{Name: "postgres", CredentialName: "stored by version 0.5"}}
	requireOffsets := func(credentialName string, nextOp uint64, expected string) {
		t.Helper()
		require.NoError(t, f.feed.ReportConsumer(credentialName, "postgres", nextOp))
		actual := ""
		for _, record := range f.feed.consumers.list() {
			actual += fmt.Sprintf("%s=%d ", record.Name, record.NextOp)
		}
		if actual != expected {
			t.Fatalf("the offsets are %q, expected %q", actual, expected)
		}
	}
	requireOffsets("billing", 17, "postgres=17 ")
	requireOffsets("analytics", 41, "postgres=17 postgres@analytics=41 ")
	isRevoked = true
	requireOffsets("analytics", 42, "postgres=42 ")
	isRevoked = false
	requireOffsets("billing", 18, "postgres=42 postgres@billing=18 ")
	_, err := f.feed.ForgetConsumer("postgres")
	require.NoError(t, err)
	requireOffsets("billing", 19, "postgres=19 ")
}
