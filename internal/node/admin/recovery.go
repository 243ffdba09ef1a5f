package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// forceQuorumTimeout bounds the wait for the replicas to connect and to sync.
	forceQuorumTimeout = 5 * time.Second
	// gatewayRestartTimeout bounds the wait for the gateways of a new history.
	gatewayRestartTimeout = 5 * time.Second
)

// RecoveryOptions configures TrustDisk and PromoteRegion.
type RecoveryOptions struct {
	// ReplicaIndex selects the history to continue, or is AnyReplica.
	ReplicaIndex int
	// Record is that of the operator's earlier recoveries. SaveRecord, if set, stores a new one before a fork.
	Record     RecoveryRecord
	SaveRecord func(RecoveryRecord)
	// ReportWithdrawal, if set, follows the removal of a pending fork that has never begun.
	ReportWithdrawal func()
	// AbandonsInheritedLog and ExcludesOldDisks are those of vsr.ForkOptions.
	AbandonsInheritedLog, ExcludesOldDisks bool
}

// RecoveryRecord is what a recovery leaves for later ones, in case no replica that runs then has kept it.
type RecoveryRecord struct {
	// HistoryID is the last history that a majority has entered after a recovery, or zero.
	HistoryID wire.HistoryID `json:"history_id,omitzero"`
	// A recovery that has not ended yet has selected the log of ParentID up to SelectedOp of SelectedView.
	ParentID     wire.HistoryID `json:"parent_history_id,omitzero"`
	SelectedView uint64         `json:"selected_view,omitzero"`
	SelectedOp   uint64         `json:"selected_op,omitzero"`
	// PendingForks were requested after HistoryID had served.
	PendingForks []PendingFork `json:"pending_forks,omitempty"`
	// AbandonedIDs may have served, and a requested fork replaces them without continuing them.
	AbandonedIDs []wire.HistoryID `json:"abandoned_history_ids,omitempty"`
	// KnownIDs are the forks that the record or a node had at a request. No later fork conflicts with them.
	KnownIDs []wire.HistoryID `json:"known_history_ids,omitempty"`
}

// Recovery is one run of TrustDisk or PromoteRegion.
type Recovery struct {
	// IsForced says that a replica has begun a history. Otherwise a majority serves or resumes by itself.
	IsForced bool
	// RepeatsFork says that it replaces the serving history of an unfinished run (checkRepetition).
	RepeatsFork bool

	// client and nodes are restricted to the region of a promotion. cluster and survey are not.
	client  *Client
	cluster *config.Cluster
	nodes   *ClusterStatus
	survey  replicaSurvey
	options RecoveryOptions
	// parentID is the history to continue.
	parentID    wire.HistoryID
	promotedIDs []int
	// listedVoters are those of the cluster file.
	listedVoters []int
	// requiresFork says that parentID must not resume, because an unknown history may have replaced it.
	requiresFork bool
	// isRepetitionRefused says that checkRepetition has failed for the primary of survey.
	isRepetitionRefused bool
}

// TrustResult describes the history that serves after a Recovery.
type TrustResult struct {
	// Primary is the status of its primary.
	Primary *replica.Status
	// IsNew says that the Recovery has begun it.
	IsNew bool
	// RequiresRepetition says that it has resumed by itself, and that a promotion may have replaced it. Another
	// Recovery, which finds it serving, decides that (checkRepetition).
	RequiresRepetition bool
}

// DescribeAbsentReplicas has one line for each replica whose log the recovery has not seen.
func (r *Recovery) DescribeAbsentReplicas() string { return r.survey.describeAbsentReplicas() }

// GetRecord returns the record with the forks that the recovery has requested.
func (r *Recovery) GetRecord() *RecoveryRecord { return &r.options.Record }

// selectParent sets parentID, if the history and the log of every running replica are known.
func (r *Recovery) selectParent() (err error) {
	if r.survey.unknownLogError != nil {
		return r.survey.unknownLogError
	}
	if r.parentID, err = r.nodes.selectTrustedHistory(r.options.ReplicaIndex); err != nil {
		return err
	}
	if r.options.ReplicaIndex != AnyReplica {
		return nil
	}
	return r.survey.checkIsLatest(r.parentID)
}

// forceQuorum calls the replica with the latest log of parentID, until any replica has left that history.
func (r *Recovery) forceQuorum(ctx context.Context) error {
	for id, status := range r.nodes.iterateReplicaStatuses {
		if status.MaxRulesVersion.GetLogPart() < wire.RulesVersion5 {
			return fmt.Errorf("%s runs version 0.5 or earlier; upgrade it first", id)
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, forceQuorumTimeout, errors.New("no quorum was forced"))
	defer cancel()
	err := RetryUntilSuccess(ctx, func() error {
		err := r.tryForceQuorum(ctx)
		if errors.Is(err, vsr.ErrQuorumNotNeeded) && !r.requiresFork {
			return nil
		}
		r.IsForced = err == nil
		return err
	})
	if absent := r.DescribeAbsentReplicas(); err != nil && absent != "" {
		return fmt.Errorf("%w\nThese replicas give no status:\n%s", err, absent[:len(absent)-1])
	}
	return err
}

func (r *Recovery) tryForceQuorum(ctx context.Context) error {
	var latest *NodeStatus
	var preparedIDs []config.NodeID
	statuses := map[int]*replica.Status{}
	for id, earlier := range r.nodes.iterateReplicaStatuses {
		if earlier.HistoryID != r.parentID && !earlier.HistoryID.IsZero() {
			continue
		}
		status, err := r.client.GetStatus(ctx, id)
		if err != nil {
			return err
		} else if reason := (NodeReport{Status: status}).describeUnknownLog(); reason != "" {
			return fmt.Errorf("%s: %s", id, reason)
		}
		switch historyID := status.Replica.HistoryID; {
		case historyID != r.parentID && historyID.IsSuccessorOf(r.parentID):
			return nil // An earlier call has been accepted.
		case historyID != r.parentID && earlier.HistoryID == r.parentID:
			return r.checkForkWithoutParent(id, historyID)
		case historyID != r.parentID:
		case latest == nil || getHead(latest.Replica).IsBefore(getHead(status.Replica)) ||
			latest.Replica.IsLearner && getHead(latest.Replica) == getHead(status.Replica):
			latest = status
		}
		preparedIDs, statuses[id.Index] = append(preparedIDs, id), status.Replica
	}
	head := getHead(latest.Replica)
	for id, status := range r.survey.iterateReplicaStatuses {
		if status.HistoryID == r.parentID && !slices.Contains(preparedIDs, id) && head.IsBefore(getHead(status)) {
			return fmt.Errorf("%s has a later log than the region, up to op %d instead of op %d; let the region "+
				"reach it, or stop it to give up that log", id, status.HeadOp, head.Op)
		}
	}
	selectedHead := r.recordSelectedHead(head)
	for _, id := range preparedIDs {
		if err := r.client.callPrepareFork(ctx, id, r.parentID, selectedHead, r.requiresFork); err != nil {
			return err
		}
	}
	return r.requestFork(ctx, latest, replica.IntersectsEveryMajority(statuses, latest.Replica))
}

// requestFork records the fork before the call, because it may serve although this process never sees that. Each call
// has its own ID, so no two logs begin one history.
func (r *Recovery) requestFork(ctx context.Context, initiator *NodeStatus, hasSeenEveryOp bool) error {
	parent, earlierForks := r.getParentStatus(), r.options.Record.PendingForks
	options := vsr.ForkOptions{
		PromotedIDs: r.promotedIDs, LatestID: r.findLatestKnownHistory(r.parentID),
		AbandonsInheritedLog: r.options.AbandonsInheritedLog, Token: initiator.Replica.ForkToken,
		ExcludesOldDisks: r.options.ExcludesOldDisks && hasSeenEveryOp && !r.requiresFork &&
			!r.DiffersFromListedVoters(parent) && r.findSilentRegion(parent) == nil,
	}
	if r.parentID.IsZero() {
		return r.client.callForceQuorum(ctx, initiator.Node, r.parentID, options)
	}
	latestID := selectLatestFork(options.LatestID, initiator.Replica.LatestHistoryID)
	for _, fork := range earlierForks {
		latestID = selectLatestFork(latestID, fork.ID)
	}
	options.ID = wire.NewForkHistoryID(rand.Uint64(), latestID, time.Now().UnixNano())
	fork := PendingFork{
		ID: options.ID, LatestID: options.LatestID, InitiatorIndex: initiator.Node.Index, Voters: r.promotedIDs,
		EarlierPauseOp: r.options.Record.findEarlierPauseOp(parent),
	}
	fork.InitiatorIncarnation = initiator.Replica.Incarnation
	if fork.Voters == nil {
		fork.Voters = parent.Membership.Voters
	}
	r.options.Record.addAbandonedIDs(parent, options.LatestID)
	r.options.Record.addKnownIDs(r.survey.listKnownHistories())
	options.KnownIDs = r.options.Record.KnownIDs
	r.options.Record.PendingForks = append(slices.Clone(earlierForks), fork)
	r.saveRecord()
	// The end of the retries must not cancel the call, whose refusal withdraws the fork.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forceQuorumTimeout)
	defer cancel()
	err := r.client.callForceQuorum(ctx, initiator.Node, r.parentID, options)
	if refusal, isRefusal := errors.AsType[*RefusalError](err); errors.Is(err, vsr.ErrQuorumNotNeeded) ||
		isRefusal && refusal.StatusCode == http.StatusConflict {
		r.options.Record.PendingForks = earlierForks
		r.saveRecord()
	}
	return err
}

func (r *Recovery) saveRecord() {
	if r.options.SaveRecord != nil {
		r.options.SaveRecord(r.options.Record)
	}
}

// recordSelectedHead returns head, or the later one that an earlier run has selected.
func (r *Recovery) recordSelectedHead(head wire.Position) wire.Position {
	record := &r.options.Record
	recorded := wire.Position{View: record.SelectedView, Op: record.SelectedOp}
	if r.parentID.IsZero() { // Each restore has that parent.
		return head
	} else if record.ParentID == r.parentID && !recorded.IsBefore(head) {
		return recorded
	}
	record.ParentID, record.SelectedView, record.SelectedOp = r.parentID, head.View, head.Op
	r.saveRecord()
	return head
}

// checkForkWithoutParent handles a replica that has left parentID for historyID, which is no successor of it. Only the
// fork of disks without a history does that.
func (r *Recovery) checkForkWithoutParent(id config.NodeID, historyID wire.HistoryID) error {
	if r.parentID.IsZero() {
		return nil
	}
	return fmt.Errorf("%s now has history %s, expected %s", id, historyID, r.parentID)
}

// isRequestedHistory reports whether the recovery is complete once status belongs to a primary with a majority.
func (r *Recovery) isRequestedHistory(status *replica.Status) bool {
	if r.promotedIDs != nil && !slices.Equal(status.Membership.Voters, r.promotedIDs) {
		return false
	}
	if status.HistoryID == r.parentID {
		return !r.requiresFork
	}
	return r.parentID.IsZero() || status.HistoryID.IsSuccessorOf(r.parentID)
}

// WaitUntilServing returns once the requested history has a primary, and the gateways have restarted.
func (r *Recovery) WaitUntilServing(ctx context.Context) (result TrustResult, err error) {
	c := r.client
	err = RetryUntilSuccess(ctx, func() error {
		primaryIndex, err := c.FindPrimary(ctx)
		if err != nil {
			return err
		}
		status, err := c.GetStatus(ctx, config.NewReplicaID(primaryIndex))
		if err != nil || !status.Replica.IsPrimary { // Each node restarts once the fork serves.
			return cmp.Or(err, fmt.Errorf("replica-%d is no longer the primary", primaryIndex))
		}
		if !r.isRequestedHistory(status.Replica) {
			return fmt.Errorf("replica-%d serves history %s instead", primaryIndex, status.Replica.HistoryID)
		}
		result = TrustResult{Primary: status.Replica, IsNew: status.Replica.HistoryID != r.parentID}
		result.RequiresRepetition = !result.IsNew && r.survey.Primary == nil &&
			(r.findSilentRegion(status.Replica) != nil || r.options.Record.hasPendingPromotion(status.Replica))
		return nil
	})
	if err != nil || !result.IsNew && r.survey.Primary != nil {
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, gatewayRestartTimeout)
	defer cancel()
	for _, report := range slices.Concat(r.nodes.Replicas, r.nodes.Gateways) {
		if report.Status == nil {
			continue
		}
		_ = RetryUntilSuccess(ctx, func() error { // The status reports a gateway that does not serve.
			if report.Status, _ = c.GetProbedStatus(ctx, report.Node); !report.hasProgress() {
				return errors.New("the test write has failed")
			}
			return nil
		})
	}
	return result, nil
}
