package changefeed

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestConsumerLimitsOfCredentialsSurviveARestart(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	for credentialIndex := range changestream.MaxTotalConsumerCount / changestream.MaxConsumerCount {
		credentialName := fmt.Sprint("credential", credentialIndex)
		for index := range changestream.MaxConsumerCount {
			require.NoError(t, f.feed.ReportConsumer(credentialName, fmt.Sprint(credentialName, "-", index), 1))
		}
		require.NoError(t, f.feed.consumers.store())
		f.restartAfterPowerLoss()
		require.ErrorIs(t, f.feed.ReportConsumer(credentialName, "extra", 1), ErrBusy, "per credential")
	}
	require.ErrorIs(t, f.feed.ReportConsumer("another", "extra", 1), ErrBusy, "in total")
}
