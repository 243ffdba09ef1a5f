package gateway

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestGatewayFollowsEveryLaterForkAndNeverReturns(t *testing.T) {
	root := wire.NewBootstrapHistoryID(1<<20, wire.LatestRulesVersion)
	second := wire.NewForkHistoryID(3<<20, wire.NewForkHistoryID(2<<20, root, 0), 0)
	uplink := &Uplink{}
	checkPrimary := func(id wire.HistoryID) error {
		return uplink.checkHistory(0, wire.GatewayStatus{IsPrimary: true, HistoryID: id})
	}
	require.NoError(t, checkPrimary(root))
	fork, isFork := errors.AsType[*ForkError](checkPrimary(second))
	if !isFork {
		t.Fatalf("history %s causes no ForkError", second)
	}
	uplink = &Uplink{}
	uplink.options.ForkID = fork.ID
	for range 2 {
		require.ErrorIs(t, checkPrimary(root), ErrReplacedHistory, "")
		require.NoError(t, checkPrimary(second))
	}
}
