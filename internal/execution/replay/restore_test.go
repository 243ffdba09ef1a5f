package replay_test

import (
	"reflect"
	"testing"

	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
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

func TestReplayRepeatsTheCatalogEditsOfARestore(t *testing.T) {
	for _, testCase := range []struct {
		rules                wire.RulesVersion
		acceptsGap           bool
		expectedHistoryCount int
	}{
		{wire.RulesVersion3, false, 0}, {wire.RulesVersion3, true, 1},
		{wire.RulesVersion4, false, 1}, {wire.RulesVersion4, true, 1},
	} {
		beginRestore := func() *replay.State {
			state, err := replay.NewState(eventlogapp.NewApplication(), replaytest.NewCluster(wire.ClusterID{1}).Limits)
			require.NoError(t, err)
			t.Cleanup(state.Close)
			header := wire.PrepareHeader{Op: 1, Timestamp: 1, RulesVersion: testCase.rules}
			require.NoError(t, state.Apply(wire.NewPrepare(header, nil)))
			state.ApplyRestore(wire.HistoryID{1})
			return state
		}
		restored, replayed := beginRestore(), beginRestore()
		require.NoError(t, restored.RecordRestore(testCase.acceptsGap))
		require.NoError(t, replayed.Apply(wire.NewPrepare(replay.NewRestoreHeader(restored.Head, false), nil)))
		expected := restored.Executor.GetSystemState()
		if len(expected.Catalog.Histories) != testCase.expectedHistoryCount ||
			len(expected.Catalog.Gaps) > 0 != testCase.acceptsGap {
			t.Errorf("%+v gives the catalog %+v", testCase, expected.Catalog)
		}
		if actual := replayed.Executor.GetSystemState(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%+v replays to %+v, expected %+v", testCase, actual, expected)
		}
	}
}

// Version 0.5 has restored an application with KeepsDataInLog like one without it.
func TestReplayKeepsTheEarlierOpsOnlyIfTheRestoreHasKeptThem(t *testing.T) {
	beginRestore := func(keepsDataInLog bool) *replay.State {
		application := replaytest.NewReplica(t, 1, storage.Options{}).Source.Application
		application.KeepsDataInLog = keepsDataInLog
		state, err := replay.NewState(application, replaytest.NewCluster(wire.ClusterID{1}).Limits)
		require.NoError(t, err)
		t.Cleanup(state.Close)
		header := wire.PrepareHeader{Op: 1, Timestamp: 1, RulesVersion: wire.RulesVersion4}
		require.NoError(t, state.Apply(wire.NewPrepare(header, nil)))
		state.ApplyRestore(wire.HistoryID{1})
		return state
	}
	for _, keepsEarlierOps := range []bool{false, true} {
		for _, acceptsGap := range []bool{false, true} {
			restored, replayed := beginRestore(keepsEarlierOps), beginRestore(true)
			require.NoError(t, restored.RecordRestore(acceptsGap))
			require.NoError(t, replayed.Apply(wire.NewPrepare(replay.NewRestoreHeader(restored.Head, false), nil)))
			expected, actual := restored.Executor.GetSystemState(), replayed.Executor.GetSystemState()
			if !reflect.DeepEqual(actual, expected) || actual.Catalog.GetFirstOp() == 1 != keepsEarlierOps {
				t.Errorf("keepsEarlierOps=%t and acceptsGap=%t replay to %+v, expected %+v", keepsEarlierOps,
					acceptsGap, actual, expected)
			}
		}
	}
}
