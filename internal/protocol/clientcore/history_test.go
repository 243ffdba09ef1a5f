package clientcore

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func (h *harness) connectToHistory(id wire.HistoryID) {
	for h.session.candidate == nil {
		h.runNextTimer()
	}
	h.session.candidate.OnConnected(h.now)
	h.receive(append(wire.AppendClientHistory(nil, id), newWelcome()...))
}

func TestSessionEndsWithItsHistoryAndTheGroupNeverReturns(t *testing.T) {
	root := wire.NewBootstrapHistoryID(1<<20, wire.LatestRulesVersion)
	first, sibling := wire.NewForkHistoryID(2<<20, root, 0), wire.NewForkHistoryID(3<<20, root, 0)
	var reported []wire.HistoryID
	h := newHarness(t, Config{ObserveHistoryChange: func(previous, current wire.HistoryID) {
		reported = append(reported, previous, current)
	}}, 1)
	h.connectToHistory(first)
	h.submit(1, 0)
	h.session.ResetConnection(h.now)
	h.connectToHistory(root)
	require.ErrorIs(t, h.reason, ErrOtherHistory, root.String())

	h.connectToHistory(sibling)
	require.ErrorIs(t, h.reason, ErrHistoryChanged, "")
	if len(h.completions) != 1 || h.completions[0].Outcome != OutcomeUnknown {
		t.Fatalf("the completions are %+v, expected one with an unknown outcome", h.completions)
	}
	h.session = h.session.group.NewSession(h, [16]byte{2}, 0)
	h.session.Start(h.now)
	h.connectToHistory(first)
	require.ErrorIs(t, h.reason, ErrOtherHistory, first.String())
	h.connectToHistory(sibling)
	if expected := []wire.HistoryID{first, sibling}; h.reason != nil || !slices.Equal(reported, expected) {
		t.Fatalf("the reason is %v after the changes %s, expected nil after %s", h.reason, reported, expected)
	}
}

func TestForkFromBeforeARestoreDoesNotReplaceTheRestoredHistory(t *testing.T) {
	restored := wire.NewBootstrapHistoryID(1<<20, wire.LatestRulesVersion)
	fork := wire.NewForkHistoryID(3<<20, wire.NewBootstrapHistoryID(2<<20, wire.LatestRulesVersion), 0)
	h := newHarness(t, Config{}, 1)
	h.connectToHistory(restored)
	h.session.ResetConnection(h.now)
	h.connectToHistory(fork)
	h.session = h.session.group.NewSession(h, [16]byte{2}, 0)
	h.session.Start(h.now)
	h.connectToHistory(restored)
	if id := h.session.group.GetHistoryID(); id != restored {
		t.Fatalf("the group has history %s after %v, expected %s", id, h.reason, restored)
	}
}
