package replay_test

import (
	"testing"

	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestReplayContinuesAfterTheRestoreOfEitherRelease(t *testing.T) {
	for _, recordsLineage := range []bool{true, false} {
		state, err := replay.NewState(eventlogapp.NewApplication(), replaytest.NewCluster(wire.ClusterID{1}).Limits)
		require.NoError(t, err)
		t.Cleanup(state.Close)
		head := wire.NewPrepare(wire.PrepareHeader{Op: 1, Timestamp: 1, RulesVersion: wire.RulesVersion2}, nil)
		require.NoError(t, state.Apply(head))
		state.ApplyRestore(wire.HistoryID{1})

		next := replay.NewRestoreHeader(replay.NewRestoreHeader(head.PrepareHeader, recordsLineage), false)
		foreign := next
		foreign.Parent[0] ^= 1
		require.ErrorText(t, state.Apply(wire.NewPrepare(foreign, nil)), "does not follow")
		require.NoError(t, state.Apply(wire.NewPrepare(next, nil)))
	}
}
