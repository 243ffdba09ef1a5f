package main

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

var (
	lostRootID    = wire.HistoryID{1}
	lostSiblingID = wire.NewForkHistoryID(1<<16, lostRootID, 0)
	lostCurrentID = wire.NewForkHistoryID(2<<16, lostSiblingID, 0)
)

// newFollowerStatus is that of a replica which has brought log, unless it is zero, into the fork of lostRootID.
func newFollowerStatus(log wire.VoterLog) changestream.Status {
	status := changestream.Status{HistoryID: &lostCurrentID, Forks: []changestream.EarlierHistory{{ID: lostRootID}}}
	if log.VoterCount > 0 {
		status.VoterLogs = map[wire.HistoryID]wire.VoterLog{lostRootID: log}
	}
	return status
}

// checkLostList takes the statuses of regions of 3 replicas.
func checkLostList(t *testing.T, options surveyOptions, statuses ...changestream.Status) error {
	cluster := &config.Cluster{}
	for index := range statuses {
		cluster.Replicas = append(cluster.Replicas, config.Node{Region: []string{"east", "west"}[index/3]})
	}
	survey, err := surveyHistories(cluster, statuses, options)
	require.NoError(t, err)
	return survey.checkIsComplete()
}

func TestLostListCountsOnlyCurrentUndamagedLogsOfTheLastEpoch(t *testing.T) {
	current := newFollowerStatus(wire.VoterLog{Epoch: 2, VoterCount: 3, IsCurrent: true})
	rebooted := newFollowerStatus(wire.VoterLog{Epoch: 2, VoterCount: 3})
	demoted := newFollowerStatus(wire.VoterLog{Epoch: 1, VoterCount: 3, IsCurrent: true})
	damaged := changestream.Status{HistoryID: &lostRootID, IsRecovering: true, Epoch: 2, VoterCount: 3}
	withFlag := surveyOptions{excludesOldDisks: true}
	require.NoError(t, checkLostList(t, surveyOptions{}, current, current))
	require.NoError(t, checkLostList(t, withFlag, current, rebooted))
	require.ErrorText(t, checkLostList(t, surveyOptions{}, current, rebooted), "too few voters")
	require.ErrorText(t, checkLostList(t, withFlag, current, demoted), "too few voters")
	require.ErrorText(t, checkLostList(t, withFlag, current, damaged), "too few voters")
}

func TestLostListFailsWithoutTheReplicasOfAReplacedPromotion(t *testing.T) {
	east := newFollowerStatus(wire.VoterLog{VoterCount: 3, IsCurrent: true})
	refilled := newFollowerStatus(wire.VoterLog{})
	var silent changestream.Status
	require.ErrorText(t, checkLostList(t, surveyOptions{}, east, east, east, refilled, silent, silent), "do not answer")
	options := surveyOptions{abandonedIDs: []wire.HistoryID{lostSiblingID}}
	require.ErrorText(t, checkLostList(t, options, east, east, east, refilled, refilled, refilled),
		lostSiblingID.String())
}

// West has served lostSiblingID, has lost its disks, and was refilled. The command has no record.
func TestLostListFailsForAPromotionThatOnlyTheForkHasRecorded(t *testing.T) {
	east := newFollowerStatus(wire.VoterLog{VoterCount: 3, IsCurrent: true})
	refilled := newFollowerStatus(wire.VoterLog{})
	east.AbandonedIDs = []wire.HistoryID{lostSiblingID}
	require.ErrorText(t, checkLostList(t, surveyOptions{}, east, east, east, refilled, refilled, refilled),
		lostSiblingID.String())
}

// Nothing has recorded the promotion of west, which was silent at the fork.
func TestLostListFailsUnlessASilentRegionReturnsWithItsLogs(t *testing.T) {
	east := newFollowerStatus(wire.VoterLog{VoterCount: 3, IsCurrent: true})
	east.UnknownMembers = map[wire.HistoryID][]int{lostRootID: {3, 4, 5}}
	refilled, follower := newFollowerStatus(wire.VoterLog{}), newFollowerStatus(wire.VoterLog{})
	follower.FirstForkedID = lostRootID
	require.ErrorText(t, checkLostList(t, surveyOptions{}, east, east, east, refilled, refilled, follower),
		`region "west"`)
	require.NoError(t, checkLostList(t, surveyOptions{}, east, east, east, refilled, follower, follower))
}

// West has served lostSiblingID and has lost its disks. East, which has not heard of that, has refilled them before its
// own fork. Neither command has the record.
func TestLostListFailsIfMostOfARegionMayHaveLostEarlierDisks(t *testing.T) {
	east := newFollowerStatus(wire.VoterLog{VoterCount: 3, IsCurrent: true})
	east.UnknownMembers = map[wire.HistoryID][]int{lostRootID: {5}}
	kept, empty := newFollowerStatus(wire.VoterLog{}), newFollowerStatus(wire.VoterLog{})
	kept.FirstForkedID = lostRootID
	refilled, refilledAgain := kept, empty
	refilled.RefilledID, refilledAgain.RefilledID = lostRootID, lostCurrentID
	require.NoError(t, checkLostList(t, surveyOptions{}, east, east, east, refilled, kept, kept))
	for _, west := range [][]changestream.Status{
		{refilled, refilled, refilled}, {refilled, refilledAgain, kept}, {refilled, {}, kept}, {refilled, kept, empty},
	} {
		statuses := append([]changestream.Status{east, east, east}, west...)
		require.ErrorText(t, checkLostList(t, surveyOptions{}, statuses...), `region "west"`)
		require.NoError(t, checkLostList(t, surveyOptions{excludesUnrecordedPromotions: true}, statuses...))
	}
}

func TestLostListFailsForTheRemovedReplicasOfOneOfSeveralRegions(t *testing.T) {
	east := newFollowerStatus(wire.VoterLog{VoterCount: 3, IsCurrent: true})
	checkRemovedRegion := func(name string) error {
		voter, removed := config.Node{Region: "east"}, config.Node{Region: name, Role: config.RoleRemoved}
		cluster := &config.Cluster{Replicas: []config.Node{voter, voter, voter, removed, removed}}
		survey, err := surveyHistories(cluster, []changestream.Status{east, east, east, {}, {}}, surveyOptions{})
		require.NoError(t, err)
		return survey.checkIsComplete()
	}
	require.ErrorText(t, checkRemovedRegion("west"), `region "west"`)
	require.NoError(t, checkRemovedRegion("east"))
}

// West was promoted, and has forced a quorum after the loss of two disks. East was promoted later.
func TestLostListFailsWithoutTheParentOfAReplacedSibling(t *testing.T) {
	east := newFollowerStatus(wire.VoterLog{VoterCount: 3, IsCurrent: true})
	secondID := wire.NewForkHistoryID(3<<16, lostSiblingID, 0)
	currentID := wire.NewForkHistoryID(4<<16, secondID, 0)
	east.HistoryID = &currentID
	west := changestream.Status{
		HistoryID: &secondID, IsRecovering: true, VoterCount: 3,
		Forks:     []changestream.EarlierHistory{{ID: lostSiblingID}, {ID: lostRootID}},
		VoterLogs: map[wire.HistoryID]wire.VoterLog{secondID: {VoterCount: 3, IsCurrent: true}},
	}
	require.ErrorText(t, checkLostList(t, surveyOptions{}, east, east, east, west, west, west), lostSiblingID.String())
}

// The comparison would otherwise take the inherited changes for lost ones.
func TestLostListWaitsUntilTheForkHasExecutedItsInheritedLog(t *testing.T) {
	status := newFollowerStatus(wire.VoterLog{})
	status.Op, status.InheritedOp = 5, 9
	survey, err := surveyHistories(&config.Cluster{Replicas: make([]config.Node, 1)}, []changestream.Status{status},
		surveyOptions{})
	require.NoError(t, err)
	if op := survey.current.selectChanges(logclient.SubscribeConfig{}, logclient.Offset{Op: 1}).MinEndOp; op != 9 {
		t.Fatalf("the changes of the fork are read up to op %d, expected 9", op)
	}
}
