package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

// newChangeSource returns one op for each of timestamps.
func newChangeSource(history byte, timestamps ...int64) func(context.Context) (logclient.Change, error) {
	offset := logclient.Offset{Cluster: [4]byte{history}}
	return func(context.Context) (logclient.Change, error) {
		if offset.Op++; offset.Op > uint64(len(timestamps)) {
			return logclient.Change{}, io.EOF
		}
		return logclient.Change{Offset: offset, Timestamp: timestamps[offset.Op-1]}, nil
	}
}

func newVoterLogs(id wire.HistoryID, voterCount uint8) map[wire.HistoryID]wire.VoterLog {
	return map[wire.HistoryID]wire.VoterLog{id: {VoterCount: voterCount, IsCurrent: true}}
}

func TestInheritedChangesAreNotLost(t *testing.T) {
	for expectedOp, current := range [][]int64{0: {10, 20, 30, 40}, 1: {15, 20}, 2: {10, 25, 30}, 3: {10, 20}} {
		offset, err := findFirstDifference(t.Context(), newChangeSource(1, 10, 20, 30), newChangeSource(2, current...))
		if offset.Op != uint64(expectedOp) || errors.Is(err, io.EOF) != (expectedOp == 0) {
			t.Errorf("the first change that %v lacks is %s with error %v, expected op %d", current, offset, err,
				expectedOp)
		}
	}
}

func TestOnlyAForkWithoutAPrimaryIsAwaited(t *testing.T) {
	cluster := &config.Cluster{Replicas: make([]config.Node, 2)}
	unforked := changestream.Status{HistoryID: &wire.HistoryID{1}}
	electing := changestream.Status{HistoryID: &wire.HistoryID{2}, IsIsolated: true,
		Forks: []changestream.EarlierHistory{{ID: wire.HistoryID{1}}}}
	for index, other := range []changestream.Status{unforked, electing, {}} {
		_, err := surveyHistories(cluster, []changestream.Status{unforked, other}, surveyOptions{})
		if expected := index > 0; err == nil || errors.Is(err, errForkUnavailable) != expected {
			t.Errorf("the error with status %+v is %v, expected errForkUnavailable: %t", other, err, expected)
		}
	}
}

func TestSurveyHasEachHistoryThatAReplicaHas(t *testing.T) {
	rootID := wire.HistoryID{1}
	middleID := wire.NewForkHistoryID(1<<16, rootID, 0)
	currentID := wire.NewForkHistoryID(2<<16, middleID, 0)
	newStatus := func(id wire.HistoryID, forks ...changestream.EarlierHistory) changestream.Status {
		return changestream.Status{
			HistoryID: &id, Forks: forks, IsIsolated: id != currentID, VoterCount: 1, Op: 50, HeadOp: 50,
			VoterLogs: newVoterLogs(id, 1),
		}
	}
	newFork := func(id wire.HistoryID, lastOp uint64) changestream.EarlierHistory {
		return changestream.EarlierHistory{ID: id, LastOp: lastOp}
	}
	root, middle := newStatus(rootID), newStatus(middleID, newFork(rootID, 10))
	successor := newStatus(currentID, newFork(middleID, 20), newFork(rootID, 10))
	sibling := newStatus(currentID, newFork(rootID, 5))
	sibling.VoterLogs = newVoterLogs(rootID, 1)
	for name, test := range map[string]struct {
		statuses         []changestream.Status
		expectedStartOps string
		expectedError    string
	}{
		"two ancestors":    {[]changestream.Status{root, middle, successor}, "[11 21]", ""},
		"a sibling":        {[]changestream.Status{middle, sibling}, "[6 6]", ""},
		"a silent replica": {[]changestream.Status{{}, middle, successor}, "[21]", "replicas [0] do not answer"},
		"no relation": {
			[]changestream.Status{root, newStatus(wire.HistoryID{9}), sibling}, "[6]", "replicas [1] have history 09",
		},
	} {
		cluster := &config.Cluster{Replicas: make([]config.Node, len(test.statuses))}
		survey, err := surveyHistories(cluster, test.statuses, surveyOptions{})
		require.NoError(t, err)
		var startOps []uint64
		for _, history := range survey.replaced {
			startOps = append(startOps, history.startOp)
		}
		if fmt.Sprint(startOps) != test.expectedStartOps {
			t.Errorf("%s: the lists start at the ops %v, expected %s", name, startOps, test.expectedStartOps)
		}
		if test.expectedError == "" {
			require.NoError(t, survey.checkIsComplete())
		} else {
			require.ErrorText(t, survey.checkIsComplete(), test.expectedError)
		}
	}
}

func TestListIsIncompleteIfOnlyRemovedReplicasMayHaveTheReplacedHistory(t *testing.T) {
	rootID := wire.HistoryID{1}
	currentID := wire.NewForkHistoryID(1<<16, rootID, 0)
	current := changestream.Status{HistoryID: &currentID, Forks: []changestream.EarlierHistory{{ID: rootID}}}
	replaced := changestream.Status{
		HistoryID: &rootID, IsIsolated: true, VoterCount: 1, VoterLogs: newVoterLogs(rootID, 1),
	}
	cluster := &config.Cluster{Replicas: []config.Node{{Role: config.RoleRemoved}, {}, {}}}
	survey, err := surveyHistories(cluster, []changestream.Status{{}, current, current}, surveyOptions{})
	require.NoError(t, err)
	require.ErrorText(t, survey.checkIsComplete(), "the removed replicas [0]")
	survey, err = surveyHistories(cluster, []changestream.Status{{}, replaced, current}, surveyOptions{})
	require.NoError(t, err)
	require.NoError(t, survey.checkIsComplete())
}

// Replica 0 was removed before the fork, which every other replica has followed.
func TestEarlierRemovalLeavesTheListOfLostChangesComplete(t *testing.T) {
	rootID := wire.HistoryID{1}
	currentID := wire.NewForkHistoryID(1<<16, rootID, 0)
	emptied := changestream.Status{HistoryID: &currentID, Forks: []changestream.EarlierHistory{{ID: rootID}}}
	follower := emptied
	follower.VoterLogs = newVoterLogs(rootID, 3)
	cluster := &config.Cluster{Replicas: []config.Node{{Role: config.RoleRemoved}, {}, {}, {}}}
	survey, err := surveyHistories(cluster, []changestream.Status{{}, follower, follower, emptied}, surveyOptions{})
	require.NoError(t, err)
	require.NoError(t, survey.checkIsComplete())
	survey, err = surveyHistories(cluster, []changestream.Status{{}, follower, emptied, emptied}, surveyOptions{})
	require.NoError(t, err)
	require.ErrorText(t, survey.checkIsComplete(), "too few voters")
}

func TestLosslessForkDoesNotHideTheLossOfAnEarlierOne(t *testing.T) {
	rootID := wire.HistoryID{1}
	middleID := wire.NewForkHistoryID(1<<16, rootID, 0)
	status := changestream.Status{
		HistoryID: new(wire.NewForkHistoryID(2<<16, middleID, 0)), VoterLogs: newVoterLogs(middleID, 3),
		Forks: []changestream.EarlierHistory{{ID: middleID}, {ID: rootID}},
	}
	survey, err := surveyHistories(&config.Cluster{Replicas: make([]config.Node, 2)},
		[]changestream.Status{status, status}, surveyOptions{})
	require.NoError(t, err)
	require.ErrorText(t, survey.checkIsComplete(), rootID.String())
	require.ErrorText(t, survey.omitHistoriesBefore("ff"), "--since-history")
	require.NoError(t, survey.omitHistoriesBefore(middleID.String()[:8]))
	require.NoError(t, survey.checkIsComplete())
}
