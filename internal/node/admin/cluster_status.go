package admin

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/statestore"
)

// Health summarizes a cluster.
type Health string

// The health values.
const (
	// HealthOK means that the cluster commits and has no problem.
	HealthOK Health = "healthy"
	// HealthDegraded means that the cluster commits but has a problem.
	HealthDegraded Health = "degraded"
	// HealthUnavailable means that no primary with a majority was found, or that no gateway receives results.
	HealthUnavailable Health = "unavailable"
	// HealthUnknown means that no primary was found, but a replica that refuses
	// the credential or has another certificate authority may know one. It is
	// also the health of a release that has no test writes.
	HealthUnknown Health = "unknown"
)

// ClusterStatus combines the answers of all nodes.
type ClusterStatus struct {
	ClusterID   wire.ClusterID `json:"cluster_id"`
	Application string         `json:"application"`
	Time        time.Time      `json:"time"`
	Health      Health         `json:"health"`
	// Primary is nil if no primary has a majority. View, CommitOp and
	// SessionCount then come from the replica with the highest commit op.
	Primary      *config.NodeID `json:"primary"`
	View         uint64         `json:"view"`
	CommitOp     uint64         `json:"commit_op"`
	SessionCount uint64         `json:"session_count"`
	// VoterCount is the number of replicas that acknowledge the primary's
	// prepares, including the primary. QuorumSize of them are needed.
	VoterCount int                           `json:"voter_count"`
	QuorumSize int                           `json:"quorum_size"`
	Replicas   []NodeReport                  `json:"replicas"`
	Gateways   []NodeReport                  `json:"gateways"`
	Tables     []statestore.TableUsage       `json:"tables"`
	Consumers  []changestream.ConsumerStatus `json:"consumers"`
	// Membership lists the voters and the learners.
	Membership replica.MembershipStatus `json:"membership"`
	// Problems says what is wrong and what to do, most urgent first.
	Problems []string `json:"problems"`
	// Notices do not affect Health, so they do not block a rolling restart.
	Notices []string `json:"notices,omitempty"`

	// localRegistry is nil unless the caller's machine has a registry.
	localRegistry *credentials.RegistryVersion
	// recoveredID is config.Cluster.GetRecoveredHistoryID.
	recoveredID wire.HistoryID
}

// NodeReport is the status of one node, or the reason why there is none.
type NodeReport struct {
	Node         config.NodeID `json:"node"`
	AdminAddress string        `json:"admin_address"`
	// Role is "primary", "backup", "learner", "standby", "gateway", "unreachable", "starting", "unknown" after a
	// credential error, "replaced" in a history before a fork, or the state of a replica that is not in normal status.
	Role string `json:"role"`
	// DiskState is "verified", "unverified" or "error" for a replica that answers.
	DiskState string `json:"disk_state,omitempty"`
	// Lag is the number of committed ops that a replica has not applied.
	Lag    uint64      `json:"lag"`
	Error  string      `json:"error,omitempty"`
	Status *NodeStatus `json:"status,omitempty"`

	isAccessDenied, isStarting bool
	// isRefusingCredential says that the node has answered, and so runs, although isAccessDenied is set.
	isRefusingCredential bool
	// isReplaced says that the replica still works in a history that the primary's replaces.
	isReplaced bool
	// listedRole is that of the cluster file.
	listedRole config.MemberRole
}

func (r NodeReport) hasProgress() bool {
	return r.Status != nil && r.Status.Probe != nil && r.Status.Probe.HasProgress
}

// GetClusterStatus returns the health of the cluster. A view change only delays writes, so it waits for one
// before it reports HealthUnavailable.
func (c *Client) GetClusterStatus(ctx context.Context) *ClusterStatus {
	status := c.fetchClusterStatus(ctx)
	deadline := time.Now().Add(c.getViewChangeTimeout())
	for status.mayBeChangingView() && time.Now().Before(deadline) && ctx.Err() == nil {
		time.Sleep(pollInterval)
		status = c.fetchClusterStatus(ctx)
	}
	if status.Health == HealthUnavailable && status.hasProgress() {
		status.Health = HealthDegraded
		status.Problems[0] = "Test writes succeed, but too few replicas report a primary. Check their admin_address."
	}
	return status
}

func (s *ClusterStatus) hasProgress() bool {
	return slices.ContainsFunc(slices.Concat(s.Replicas, s.Gateways), NodeReport.hasProgress)
}

func (s *ClusterStatus) mayBeChangingView() bool {
	verifiedCount := 0
	for _, report := range s.Replicas {
		if report.DiskState == diskStateVerified && !report.Status.Replica.IsLearner {
			verifiedCount++
		}
	}
	return s.Health == HealthUnavailable && (verifiedCount >= s.QuorumSize || s.hasProgress())
}

// fetchReports asks the nodes concurrently, each of which probes its gateway.
func (c *Client) fetchReports(ctx context.Context, ids []config.NodeID) []NodeReport {
	reports := make([]NodeReport, len(ids))
	var group sync.WaitGroup
	for position, id := range ids {
		group.Go(func() {
			node, _ := c.cluster.GetNode(id)
			status, err := c.GetProbedStatus(ctx, id)
			reports[position] = NodeReport{
				Node: id, AdminAddress: node.AdminAddress, Status: status, listedRole: node.Role,
			}
			if err != nil {
				reports[position].Error = strings.TrimPrefix(err.Error(), id.String()+": ")
			}
			reports[position].isAccessDenied, reports[position].isStarting = isCredentialError(err), isStartupError(err)
			_, hasAnswered := errors.AsType[*RefusalError](err)
			reports[position].isRefusingCredential = hasAnswered && isCredentialError(err)
		})
	}
	group.Wait()
	return reports
}

func (c *Client) fetchClusterStatus(ctx context.Context) *ClusterStatus {
	reports := c.fetchReports(ctx, c.cluster.GetNodeIDs())
	replicaCount := len(c.GetReplicaIndexes())
	status := &ClusterStatus{ClusterID: c.cluster.ClusterID, Time: time.Now(), Replicas: reports[:replicaCount],
		Application: c.cluster.Application.String(),
		Gateways:    reports[replicaCount:]}
	for _, report := range c.fetchRegisteredReports(ctx, status.Replicas) {
		// A registered gateway may leave at any time.
		if report.Status == nil {
			status.Notices = append(status.Notices, fmt.Sprintf("The registered gateway at %s gives no status: %s",
				report.AdminAddress, report.Error))
		} else if !report.Status.IsStopping {
			status.Gateways = append(status.Gateways, report)
		}
	}
	status.localRegistry, status.recoveredID = c.credential.GetRegistryVersion(), c.cluster.GetRecoveredHistoryID()
	status.evaluate()
	return status
}

// isCredentialError reports whether err means that the node runs, but the
// caller's credential is revoked, has the wrong role or is another cluster's.
func isCredentialError(err error) bool {
	if refusal, isRefusal := errors.AsType[*RefusalError](err); isRefusal {
		return refusal.StatusCode == http.StatusUnauthorized || refusal.StatusCode == http.StatusForbidden
	}
	_, hasOtherAuthority := errors.AsType[x509.UnknownAuthorityError](err)
	return hasOtherAuthority
}

// WaitUntilHealthy repeats GetClusterStatus until the cluster is healthy or
// timeout has passed, and returns the last status.
func (c *Client) WaitUntilHealthy(ctx context.Context, timeout time.Duration) *ClusterStatus {
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var status *ClusterStatus
	// status.Problems describes a failure.
	_ = RetryUntilSuccess(waitCtx, func() error {
		status = c.GetClusterStatus(ctx)
		if status.Health != HealthOK {
			return errors.New(string(status.Health))
		}
		return nil
	})
	return status
}

// evaluate derives all other fields from Time and the nodes' answers.
func (s *ClusterStatus) evaluate() {
	statuses := make([]*replica.Status, len(s.Replicas))
	for index, report := range s.Replicas {
		if report.Status != nil {
			statuses[index] = report.Status.Replica
		}
	}
	s.Problems = []string{}
	primaryIndex, voterCount := findPrimary(statuses)
	allStatuses, statuses := statuses, omitReplacedHistories(statuses, primaryIndex)
	for index, status := range statuses {
		s.Replicas[index].isReplaced = status == nil && isFollowing(allStatuses[index])
		if status != nil && status.CommitOp >= s.CommitOp {
			s.View, s.CommitOp, s.SessionCount = status.View, status.CommitOp, status.SessionCount
		}
	}
	s.evaluateMembership(statuses, primaryIndex)
	s.VoterCount, s.QuorumSize = voterCount, len(s.Membership.Voters)/2+1
	isAccessDenied := slices.ContainsFunc(s.Replicas, func(report NodeReport) bool { return report.isAccessDenied })
	switch {
	case voterCount >= s.QuorumSize:
		s.Primary = &s.Replicas[primaryIndex].Node
		s.View, s.SessionCount = statuses[primaryIndex].View, statuses[primaryIndex].SessionCount
	case isAccessDenied:
		s.addProblem("A replica refuses this credential, or belongs to another cluster. Check --config, " +
			"and pass a monitor or admin credential with --credential.")
	default:
		s.addProblem("%s", s.explainUnavailability())
	}
	s.checkReplacedHistories(allStatuses)
	s.checkReleases()
	hasProgress, disagreementOp := s.hasProgress(), findDisagreementOp(statuses)
	if disagreementOp != 0 {
		s.addProblem("No majority of the replicas agrees on the state at op %d, so they answer no request. The log is "+
			"intact: keep every data directory, start each stopped replica, and follow the runbook "+
			"'No agreeing majority'.", disagreementOp)
	} else if s.Primary != nil && !hasProgress {
		s.addProblem("%s has a majority, but no gateway receives results. It has applied op %d of %d. After a "+
			"restart, wait for the replay; otherwise check its disk and its log.",
			s.Primary, statuses[primaryIndex].AppliedOp, statuses[primaryIndex].HeadOp)
	}
	s.compareStateHashes(statuses)
	s.evaluateTables(statuses)
	s.evaluateConsumers(statuses)
	s.checkMissingRanges(statuses)
	s.compareRegistries()
	if !s.checkRecordedHistory() {
		s.checkListedMembers()
	}
	for _, reports := range [][]NodeReport{s.Replicas, s.Gateways} {
		for index := range reports {
			s.evaluateNode(&reports[index])
		}
	}
	if len(s.Problems) == 0 && voterCount < len(s.Membership.Voters) {
		s.addProblem("The primary hears only %d of its %d peers: check the network paths to its peer_address.",
			voterCount-1, len(s.Membership.Voters)-1)
	}
	switch {
	case s.Primary == nil && isAccessDenied:
		s.Health = HealthUnknown
	case s.Primary == nil || !hasProgress:
		s.Health = HealthUnavailable
	case len(s.Problems) > 0:
		s.Health = HealthDegraded
	default:
		s.Health = HealthOK
	}
}

func (s *ClusterStatus) addProblem(format string, arguments ...any) {
	s.Problems = append(s.Problems, fmt.Sprintf(format, arguments...))
}

func (s *ClusterStatus) explainUnavailability() string {
	if problem := s.explainHistoryProblem(); problem != "" {
		return problem
	}
	var starting, unreachable, unverified, failed []string
	for _, report := range s.Replicas {
		switch {
		case !slices.Contains(s.Membership.Voters, report.Node.Index):
		case report.isStarting:
			starting = append(starting, report.Node.String())
		case report.Status == nil:
			unreachable = append(unreachable, report.Node.String())
		case report.Status.Replica.StorageError != "":
			failed = append(failed, report.Node.String())
		case !report.Status.Replica.IsVerified && !report.Status.Replica.IsUnconfirmed:
			unverified = append(unverified, report.Node.String())
		}
	}
	summary := fmt.Sprintf("No majority: %d of %d replicas must vote, so no request is acknowledged.", s.QuorumSize,
		len(s.Membership.Voters))
	switch answerCount := len(s.Membership.Voters) - len(unreachable); {
	case answerCount < s.QuorumSize:
		return fmt.Sprintf("%s Start %s, or restore the network path. If the disks of a majority are lost, see "+
			"'packlog restore --help'.", summary, strings.Join(unreachable, ", "))
	case len(starting) > 0:
		return fmt.Sprintf("%s Wait for the start of %s.", summary, strings.Join(starting, ", "))
	case len(failed) > 0:
		return fmt.Sprintf("%s Repair or free the disk of %s.", summary, strings.Join(failed, ", "))
	case len(unverified) > 0 && len(unreachable) > 0:
		advice := "If that is impossible, see 'packlog recover --help'."
		hasLog := func(report NodeReport) bool { return report.Status != nil && report.Status.Replica.HeadOp > 0 }
		if !slices.ContainsFunc(s.Replicas, hasLog) {
			advice = "No running replica has a log to continue without it."
		}
		return fmt.Sprintf("%s %s cannot be verified without %s: start it. %s", summary,
			strings.Join(unverified, ", "), strings.Join(unreachable, ", "), advice)
	case len(unverified) > 0:
		return fmt.Sprintf("%s Unverified: %s. The reasons follow. If replies are missing, check that the replicas "+
			"reach each other's peer_address.", summary, strings.Join(unverified, ", "))
	default:
		return summary + " If a view change does not end within seconds, check that the replicas reach each other's " +
			"peer_address."
	}
}

// findDisagreementOp returns the highest replica.Status.DisagreementOp.
func findDisagreementOp(statuses []*replica.Status) (op uint64) {
	for _, status := range statuses {
		if status != nil {
			op = max(op, status.DisagreementOp)
		}
	}
	return op
}

func (s *ClusterStatus) compareStateHashes(statuses []*replica.Status) {
	for _, report := range s.Replicas {
		if report.Status != nil && report.Status.Divergence != "" {
			s.addProblem("%s", report.Status.Divergence)
			break
		}
	}
	if findDisagreementOp(statuses) != 0 {
		return // There is no minority.
	}
	for index, status := range statuses {
		if status == nil || status.StateHash == "" { // A closed data directory has no hash.
			continue
		}
		hasMismatch := status.HasStateHashMismatch
		for _, other := range statuses {
			hasMismatch = hasMismatch || (other != nil && other.StateHash != "" &&
				other.CheckpointOp == status.CheckpointOp && other.StateHash != status.StateHash)
		}
		if hasMismatch {
			s.addProblem("replica-%d has a state hash that differs from a peer's. Follow the runbook "+
				"'State hash mismatch'.", s.Replicas[index].Node.Index)
		}
	}
}
