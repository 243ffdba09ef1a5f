package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/statestore"
)

func newHealthyNodeStatus(index int) *NodeStatus {
	return &NodeStatus{
		Node:    config.NewReplicaID(index),
		Release: Release,
		Gateway: gateway.Statistics{HasPrimary: true},
		Probe:   &ProbeResult{HasProgress: true},
		Disk:    &DiskUsage{AvailableBytes: 1 << 40},
		Replica: &replica.Status{
			State: stateNormal, View: 4, IsPrimary: index == 0, IsVerified: true, ConnectedPeerCount: 3,
			CommitOp: 50_000, AppliedOp: 50_000, CheckpointOp: 40_000, StateHash: "aa",
		},
	}
}

func TestEvaluationOfFourReplicas(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, testCase := range map[string]struct {
		change          func(nodes []*NodeStatus)
		expectedHealth  Health
		expectedProblem string
	}{
		"no fault": {func([]*NodeStatus) {}, HealthOK, ""},
		"backup unreachable": {func(nodes []*NodeStatus) { nodes[3] = nil }, HealthDegraded,
			"replica-3 gives no status"},
		"half unreachable": {func(nodes []*NodeStatus) {
			nodes[2], nodes[3] = nil, nil
		}, HealthUnavailable, "Start replica-2, replica-3"},
		"no primary": {func(nodes []*NodeStatus) { nodes[0] = nil }, HealthUnavailable, "view change"},
		"replaced primary": {func(nodes []*NodeStatus) { nodes[3].Replica.View, nodes[3].Replica.IsPrimary = 3, true },
			HealthDegraded, "replica-3 is in view 3, not 4"},
		"blocked recovery": {func(nodes []*NodeStatus) { nodes[3], nodes[2].Replica.IsVerified = nil, false },
			HealthUnavailable, "replica-2 cannot be verified without replica-3"},
		"blocked recovery with a log": {func(nodes []*NodeStatus) {
			nodes[3], nodes[2].Replica.IsVerified, nodes[1].Replica.HeadOp = nil, false, 1
		}, HealthUnavailable, "see 'packlog recover --help'"},
		"blocked recovery without a log": {func(nodes []*NodeStatus) {
			nodes[3], nodes[2].Replica.IsVerified = nil, false
			for _, node := range nodes[:3] {
				node.Replica.HeadOp = 0
			}
		}, HealthUnavailable, "start it. No running replica has a log"},
		"full disks": {func(nodes []*NodeStatus) {
			nodes[1].Replica.StorageError, nodes[2].Replica.StorageError = "full", "full"
		},
			HealthUnavailable, "free the disk of replica-1, replica-2"},
		"backup cut off": {func(nodes []*NodeStatus) {
			nodes[2].Replica.WaitingReason = "no working primary"
		}, HealthDegraded, "replica-2 is not ready"},
		"backup not heard": {func(nodes []*NodeStatus) {
			nodes[0].Replica.ConnectedPeerCount = 2
		}, HealthDegraded, "hears only 2 of its 3 peers"},
		"lag": {func(nodes []*NodeStatus) {
			nodes[1].Replica.IsCatchingUp = true
		}, HealthDegraded, "replica-1 is not ready: it is catching up"},
		"no execution": {func(nodes []*NodeStatus) {
			for _, node := range nodes {
				node.Probe = &ProbeResult{Error: "no result"}
			}
		}, HealthUnavailable, "no gateway receives results"},
		"one gateway hangs": {func(nodes []*NodeStatus) { nodes[2].Probe = &ProbeResult{Error: "no result"} },
			HealthDegraded, "replica-2 is not ready: a test write"},
		"overload": {func(nodes []*NodeStatus) { nodes[2].Probe.Error = "its queue is full" },
			HealthDegraded, "replica-2 is overloaded"},
		"flood": {func(nodes []*NodeStatus) {
			nodes[2].Gateway.IsOverloaded = true
			nodes[2].Gateway.HeaviestCredentials = []gateway.CredentialLoad{{Name: "agency", CostFraction: 0.9}}
		}, HealthDegraded, "replica-2 is overloaded, so requests wait. Its heaviest credentials: agency 90%."},
		"connection limit": {func(nodes []*NodeStatus) {
			nodes[2].ConnectionPools = []ConnectionPool{{Name: "client", Used: 9, Limit: 9}}
		}, HealthDegraded, "replica-2 refuses new clients"},
		"table almost full": {func(nodes []*NodeStatus) {
			nodes[3].Replica.Tables = []statestore.TableUsage{{Name: "off"}, {Name: "tickets", Used: 90, Limit: 100}}
		}, HealthDegraded, "The table tickets is 90% full"},
		"table freed since the op of one replica": {func(nodes []*NodeStatus) {
			nodes[0].Replica.Tables = []statestore.TableUsage{{Name: "tickets", Used: 89, Limit: 100}}
			nodes[3].Replica.Tables = []statestore.TableUsage{{Name: "tickets", Used: 100, Limit: 100}}
			nodes[3].Replica.AppliedOp--
		}, HealthOK, ""},
		"archive fails": {func(nodes []*NodeStatus) { nodes[1].Replica.ArchiveError = "read-only" },
			HealthDegraded, "replica-1 cannot archive its log"},
		"archive hangs": {func(nodes []*NodeStatus) { nodes[1].Replica.ArchiveLagSeconds = 61 },
			HealthDegraded, "The archive of replica-1 is 61 s behind"},
		"wrong cluster time": {func(nodes []*NodeStatus) {
			for _, node := range nodes {
				node.Replica.ClockSkewSeconds, node.Replica.WallClockErrorSeconds = -60, -60
			}
		}, HealthDegraded, "by -60 s. If the clocks are right"},
		"one wrong clock": {func(nodes []*NodeStatus) { nodes[2].Replica.WallClockErrorSeconds = 6 },
			HealthDegraded, "The clock of replica-2 differs"},
		"consumer lags": {func(nodes []*NodeStatus) {
			nodes[1].Replica.Feed.Consumers = []changestream.ConsumerStatus{{Name: "billing", RetentionUsedPercent: 50}}
		}, HealthDegraded, "The consumer billing is 0 s behind, which is 50%"},
		"one replica retains the offset": {func(nodes []*NodeStatus) {
			nodes[1].Replica.Feed.Consumers = []changestream.ConsumerStatus{{Name: "a", RetentionUsedPercent: 100,
				IsLost: true}}
			nodes[2].Replica.Feed.Consumers = []changestream.ConsumerStatus{{Name: "a", RetentionUsedPercent: 49}}
		}, HealthOK, ""},
		"feed fails": {func(nodes []*NodeStatus) { nodes[1].Replica.Feed.Error = "no space" },
			HealthDegraded, "replica-1 cannot store its change feed"},
		"forwarding": {func(nodes []*NodeStatus) { nodes[1].Gateway.IsForwarding = true },
			HealthDegraded, "replica-1 reaches the primary only through a backup"},
		"diverged state": {func(nodes []*NodeStatus) {
			nodes[1].Replica.StateHash = "bb"
		}, HealthDegraded, "differs from a peer's"},
		"older checkpoint": {func(nodes []*NodeStatus) {
			nodes[1].Replica.CheckpointOp, nodes[1].Replica.StateHash = 5, "bb"
		}, HealthOK, ""},
		"little disk space": {func(nodes []*NodeStatus) {
			nodes[1].Disk.AvailableBytes = 5 << 20
		}, HealthDegraded, "only 5 MiB"},
		"expiring certificate": {func(nodes []*NodeStatus) {
			nodes[1].CertificateExpiry = now.Add(time.Hour)
		}, HealthDegraded, "credentials renew replica-1"},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := []*NodeStatus{newHealthyNodeStatus(0), newHealthyNodeStatus(1), newHealthyNodeStatus(2),
				newHealthyNodeStatus(3)}
			testCase.change(nodes)
			status := &ClusterStatus{Time: now}
			for index, node := range nodes {
				status.Replicas = append(status.Replicas, NodeReport{Node: config.NewReplicaID(index), Status: node})
			}
			status.evaluate()
			if status.Health != testCase.expectedHealth ||
				(len(status.Problems) > 0 && !strings.Contains(status.Problems[0], testCase.expectedProblem)) {
				t.Errorf("health is %s with problems %q, expected %s with %q first", status.Health, status.Problems,
					testCase.expectedHealth, testCase.expectedProblem)
			}
			if status.Health != HealthUnavailable && status.Primary.Index != 0 {
				t.Errorf("the primary is %s, expected replica-0", status.Primary)
			}
		})
	}
}
