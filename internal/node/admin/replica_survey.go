package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// replicaStartTimeout bounds the wait of a recovery for the replicas that load their data directories.
const replicaStartTimeout = 30 * time.Second

// replicaSurvey is the status on which a recovery decides.
type replicaSurvey struct {
	*ClusterStatus
	// unknownLogError names the replicas that run, but have not said where their logs end.
	unknownLogError error
}

// surveyReplicas waits for a view change, and then until a majority serves or each running replica has reported its
// log. A replica that fails during its start has not reported it.
func (c *Client) surveyReplicas(ctx context.Context) (survey replicaSurvey) {
	// A process that has just been started also opens its admin listener in this time.
	primaryCtx, cancel := context.WithTimeout(ctx, c.getViewChangeTimeout())
	defer cancel()
	_, _ = c.WaitForPrimary(primaryCtx) // The status has the result.
	hasRun := map[config.NodeID]bool{}
	for deadline := time.Now().Add(replicaStartTimeout); ; time.Sleep(pollInterval) {
		survey = replicaSurvey{ClusterStatus: c.GetClusterStatus(ctx)}
		isAccessDenied := false
		for _, report := range survey.Replicas {
			if report.Status != nil || report.isStarting || report.isRefusingCredential {
				hasRun[report.Node] = true
			}
			if reason := report.describeUnknownLog(); reason != "" && hasRun[report.Node] {
				survey.unknownLogError = errors.Join(survey.unknownLogError, fmt.Errorf("%s may have the latest log "+
					"(%s); repeat the command once it reports its status, or stop it to give up its log",
					report.Node, reason))
				isAccessDenied = isAccessDenied || report.isRefusingCredential
			}
		}
		if survey.unknownLogError == nil || survey.Primary != nil || isAccessDenied || ctx.Err() != nil ||
			time.Now().After(deadline) {
			return survey
		}
	}
}

// describeUnknownLog says why the report lacks the end of the replica's log, or returns "".
func (r NodeReport) describeUnknownLog() string {
	switch {
	case r.Status == nil:
		return r.Error
	case r.Status.Replica.MaxRulesVersion == 0 && r.Status.Replica.StorageError != "":
		return r.Status.Replica.WaitingReason + ": " + r.Status.Replica.StorageError
	}
	return ""
}

// iterateReplicaStatuses visits the replicas that have answered.
func (s *ClusterStatus) iterateReplicaStatuses(yield func(config.NodeID, *replica.Status) bool) {
	for _, report := range s.Replicas {
		if report.Status != nil && !yield(report.Node, report.Status.Replica) {
			return
		}
	}
}

// getPrimaryStatus returns that of Primary, or nil.
func (s *ClusterStatus) getPrimaryStatus() *replica.Status {
	for id, status := range s.iterateReplicaStatuses {
		if s.Primary != nil && id == *s.Primary {
			return status
		}
	}
	return nil
}

// checkIsLatest fails if a running replica has a history that replaces historyID.
func (s *ClusterStatus) checkIsLatest(historyID wire.HistoryID) error {
	for id, status := range s.iterateReplicaStatuses {
		if status.HistoryID != historyID && status.HistoryID.IsSuccessorOf(historyID) {
			return fmt.Errorf("%s has history %s, which replaces history %s; continue that one, or stop its replicas "+
				"to give it up", id, status.HistoryID, historyID)
		}
	}
	return nil
}

// listKnownHistories returns those that the nodes have or have had. It includes zeros.
func (s *ClusterStatus) listKnownHistories() (ids []wire.HistoryID) {
	for _, report := range slices.Concat(s.Replicas, s.Gateways) {
		if report.Status == nil {
			continue
		}
		ids = append(ids, report.Status.GatewayHistoryID)
		if status := report.Status.Replica; status != nil {
			ids = append(ids, status.HistoryID, status.LastHistoryID, status.SuccessorID)
		}
	}
	return ids
}

// describeAbsentReplicas has one line for each replica that has not answered.
func (s *ClusterStatus) describeAbsentReplicas() string {
	var text strings.Builder
	for _, report := range s.Replicas {
		if report.Status == nil {
			fmt.Fprintf(&text, "  %s: %s\n", report.Node, report.Error)
		}
	}
	return text.String()
}
