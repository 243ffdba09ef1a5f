package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

var recoveryHistoryID = wire.NewBootstrapHistoryID(1<<20, wire.RulesVersion5)

// recoveryFixture has the admin listeners of three replicas in the region east and three in west.
type recoveryFixture struct {
	client *Client
	mutex  sync.Mutex
	// getStatus returns nil for a replica that is starting. probeCount counts its earlier statuses with a probe.
	getStatus     func(index, probeCount int) *replica.Status
	probeCounts   [6]int
	forcedIndexes []int
	// pausesSales is the parameter of the last forced quorum. refusesFork makes each one fail.
	pausesSales, refusesFork bool
	beforeRefusal            func()
	// westDelay precedes each response of west.
	westDelay time.Duration
	// needsNoFork makes each one return vsr.ErrQuorumNotNeeded.
	needsNoFork bool
	// forkID is that parameter of the last forced quorum.
	forkID wire.HistoryID
	// refusesFence makes each call of fenceForksPath fail.
	refusesFence bool
}

func newRecoveryFixture(t *testing.T, listedVoters, stoppedIndexes []int) *recoveryFixture {
	f, cluster := &recoveryFixture{}, &config.Cluster{}
	for index := range f.probeCounts {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			f.serveRequest(index, writer, request)
		}))
		t.Cleanup(server.Close)
		node := config.Node{AdminAddress: server.Listener.Addr().String(), Region: []string{"east", "west"}[index/3]}
		if !slices.Contains(listedVoters, index) {
			node.Role = config.RoleLearner
		}
		if slices.Contains(stoppedIndexes, index) {
			server.Config.Handler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				panic(http.ErrAbortHandler)
			})
		}
		cluster.Replicas = append(cluster.Replicas, node)
	}
	f.client = NewClient(cluster, nil)
	t.Cleanup(f.client.Close)
	return f
}

func (f *recoveryFixture) serveRequest(index int, writer http.ResponseWriter, request *http.Request) {
	if index >= 3 {
		time.Sleep(f.westDelay)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	status := f.getStatus(index, f.probeCounts[index])
	if request.URL.Query().Has(probeParameter) {
		f.probeCounts[index]++
	}
	switch {
	case status == nil:
		new(StartupHandler).ServeHTTP(writer, request)
	case request.URL.Path == fenceForksPath && f.refusesFence:
		http.Error(writer, "the replica is stopped", http.StatusConflict)
	case request.URL.Path == forceQuorumPath && f.refusesFork:
		if f.beforeRefusal != nil {
			f.beforeRefusal()
		}
		http.Error(writer, "no majority", http.StatusConflict)
	case request.URL.Path == forceQuorumPath && f.needsNoFork:
		writeJSON(writer, forceQuorumResponse{})
	case request.URL.Path == forceQuorumPath:
		f.pausesSales = !isTrue(request.URL.Query(), noOldDiskParameter)
		_ = f.forkID.UnmarshalText([]byte(request.URL.Query().Get(forkIDParameter)))
		f.forcedIndexes = append(f.forcedIndexes, index)
		writeJSON(writer, forceQuorumResponse{IsForced: true})
	case request.URL.Path == statusPath:
		writeJSON(writer, NodeStatus{Node: config.NewReplicaID(index), Replica: status})
	}
}

func (f *recoveryFixture) requireForcedIndexes(t *testing.T, expected ...int) {
	t.Helper()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.Equal(f.forcedIndexes, expected) {
		t.Fatalf("the replicas %v were told to force a quorum, expected %v", f.forcedIndexes, expected)
	}
}

func newRecoveringStatus(headOp uint64) *replica.Status {
	return &replica.Status{
		State: "recovering", HistoryID: recoveryHistoryID, HeadView: 1, HeadOp: headOp,
		MaxRulesVersion: wire.RulesVersion5,
		Membership:      replica.MembershipStatus{Voters: []int{0, 1, 2}, Learners: []int{3, 4, 5}},
	}
}

func TestRecoveryWaitsForTheLogOfEachRunningReplica(t *testing.T) {
	t.Parallel()
	closed := &replica.Status{State: "recovering", WaitingReason: "the data directory is closed", StorageError: "full"}
	for name, unavailable := range map[string]*replica.Status{"starting": nil, "closed": closed} {
		for _, latestIndex := range []int{0, 3} {
			t.Run(name+"/"+config.NewReplicaID(latestIndex).String(), func(t *testing.T) {
				t.Parallel()
				f := newRecoveryFixture(t, []int{0, 1, 2}, [][]int{{3, 4, 5}, {0, 1, 2}}[latestIndex/3])
				f.getStatus = func(index, probeCount int) *replica.Status {
					if index != latestIndex {
						return newRecoveringStatus(10)
					} else if probeCount < 3 {
						return unavailable
					}
					return newRecoveringStatus(20)
				}
				var recovery *Recovery
				var err error
				if options := (RecoveryOptions{ReplicaIndex: AnyReplica}); latestIndex == 0 {
					recovery, err = f.client.TrustDisk(t.Context(), options)
				} else {
					recovery, err = f.client.PromoteRegion(t.Context(), "west", options)
				}
				require.NoError(t, err)
				f.requireForcedIndexes(t, latestIndex)
				if absent := recovery.DescribeAbsentReplicas(); strings.Count(absent, "\n") != 3 {
					t.Fatalf("the absent replicas are %q, expected the 3 of the other region", absent)
				}
			})
		}
	}
}

func TestRecoveryIsRefusedIfAReplicaDoesNotFinishItsStart(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f := newRecoveryFixture(t, []int{0, 1, 2}, nil)
	f.getStatus = func(index, probeCount int) *replica.Status {
		if index != 0 {
			return newRecoveringStatus(10)
		} else if probeCount == 2 {
			cancel()
		}
		return nil
	}
	_, err := f.client.PromoteRegion(ctx, "west", RecoveryOptions{ReplicaIndex: AnyReplica})
	require.ErrorText(t, err, "replica-0 may have the latest log")
	f.requireForcedIndexes(t)
}

func TestPromotionIsRefusedWhileAnotherRegionHasALaterLog(t *testing.T) {
	t.Parallel()
	f := newRecoveryFixture(t, []int{0, 1, 2}, []int{1, 2})
	f.getStatus = func(index, _ int) *replica.Status { return newRecoveringStatus(uint64(20 - index)) }
	_, err := f.client.PromoteRegion(t.Context(), "west", RecoveryOptions{ReplicaIndex: AnyReplica})
	require.ErrorText(t, err, "replica-0 has a later log than the region")
	f.requireForcedIndexes(t)
}

// The promoted replicas have elected a primary only after the first status calls of the command.
func TestPromotionCanBeRepeatedDuringItsElection(t *testing.T) {
	t.Parallel()
	f := newRecoveryFixture(t, []int{3, 4, 5}, []int{0})
	// The election lasts a number of calls, which must fit in the time of a view change on a busy machine too.
	f.client.cluster.Replica.FailureTimeout = config.Duration(time.Minute)
	forkID := wire.NewForkHistoryID(2<<20, recoveryHistoryID, 0)
	callCount := 0
	f.getStatus = func(index, _ int) *replica.Status {
		status := newRecoveringStatus(10)
		if index < 3 {
			return status
		}
		status.HistoryID, status.ParentHistoryID, status.MayHaveLostRequests = forkID, recoveryHistoryID, true
		status.Membership = replica.MembershipStatus{Voters: []int{3, 4, 5}, Learners: []int{0, 1, 2}}
		if callCount++; callCount > 9 {
			status.State, status.IsVerified = stateNormal, true
			status.IsPrimary, status.ConnectedPeerCount = index == 3, 2
		}
		return status
	}
	options := RecoveryOptions{ReplicaIndex: AnyReplica}
	options.Record.PendingForks = []PendingFork{newWestFork(forkID, 3)}
	recovery, err := f.client.PromoteRegion(t.Context(), "west", options)
	require.NoError(t, err)
	if result, err := recovery.WaitUntilServing(t.Context()); err != nil || result.IsNew || result.RequiresRepetition {
		t.Fatalf("the result is %+v with the error %v, expected the serving history", result, err)
	}
	f.requireForcedIndexes(t)
}
