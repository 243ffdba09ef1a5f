package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// PromoteRegion is TrustDisk for the replicas of region, which become the only voters. If they are the voters already,
// it begins a history all the same, unless theirs is known to be the latest: they may have missed the promotion of
// another region, whose replicas would replace their history on their return.
func (c *Client) PromoteRegion(ctx context.Context, region string, options RecoveryOptions) (*Recovery, error) {
	voters := c.cluster.FindRegionReplicas(region)
	if err := wire.CheckVoterCount(len(voters)); err != nil {
		return nil, fmt.Errorf("the cluster file has %d replicas in region %q, so %w", len(voters), region, err)
	}
	fencedIndexes := c.fencePendingForks(ctx, &options.Record)
	r := &Recovery{
		client: c.restrictToRegion(region), options: options, promotedIDs: voters, listedVoters: c.getListedVoters(),
		survey: c.surveyReplicas(ctx), cluster: c.cluster,
	}
	r.nodes = &ClusterStatus{Replicas: slices.DeleteFunc(slices.Clone(r.survey.Replicas), func(report NodeReport) bool {
		return !slices.Contains(voters, report.Node.Index)
	})}
	if members := r.omitUnaddedReplicas(voters); wire.CheckVoterCount(len(members)) == nil {
		r.promotedIDs = members
	}
	r.withdrawUnbegunForks(fencedIndexes)
	isComplete, err := r.selectHistoryToPromote()
	if err != nil {
		return nil, fmt.Errorf("refusing to promote the region: %w", r.completeRefusal(ctx, err))
	} else if isComplete {
		return r, nil
	}
	return r, r.forceQuorum(ctx)
}

// omitUnaddedReplicas returns indexes without those of whose addition no running replica of the region knows.
func (r *Recovery) omitUnaddedReplicas(indexes []int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
		for _, status := range r.nodes.iterateReplicaStatuses {
			if GetMemberRole(&status.Membership, index) != "" {
				return false
			}
		}
		return true
	})
}

// selectHistoryToPromote sets parentID and requiresFork.
func (r *Recovery) selectHistoryToPromote() (isComplete bool, _ error) {
	primary := r.survey.getPrimaryStatus()
	if primary != nil && slices.Equal(primary.Membership.Voters, r.promotedIDs) {
		r.parentID, r.requiresFork = primary.HistoryID, !r.isKnownToBeLatest(primary)
		err := r.survey.checkIsLatest(r.parentID)
		if err == nil && !r.requiresFork {
			err = r.checkRepetition(primary)
		}
		if err != nil || !r.requiresFork {
			return true, err
		}
		return false, cmp.Or(r.survey.unknownLogError, r.checkAbsentForkOfRegion())
	}
	err := r.selectParent()
	if primary != nil && (r.parentID == primary.HistoryID || !r.parentID.IsSuccessorOf(primary.HistoryID)) {
		if r.options.Record.hasPendingSuccessor(primary.HistoryID) {
			return false, fmt.Errorf("%s is the primary of a majority, but an unfinished packlog recover may have "+
				"begun a later history; 'packlog recover --trust-disk --abandon-inherited-log' keeps the serving one",
				r.survey.Primary)
		}
		return false, fmt.Errorf("%s is the primary of a majority; 'packlog member promote --demote' switches the "+
			"regions without a loss", r.survey.Primary)
	} else if err != nil {
		return false, err
	}
	if err := r.checkAbsentForkOfRegion(); err != nil {
		return false, err
	}
	for _, status := range r.nodes.iterateReplicaStatuses {
		if status.HistoryID == r.parentID && slices.Equal(status.Membership.Voters, r.promotedIDs) {
			r.requiresFork = r.requiresFork || !r.isKnownToBeLatest(status)
			return false, nil
		}
	}
	if r.nodes.hasProgress() {
		return false, errors.New("test writes succeed, so a majority serves")
	}
	return false, nil
}

// checkAbsentForkOfRegion fails if the promotion may give up an absent history of the region itself. The operator has
// given up those of the other regions by naming this one.
func (r *Recovery) checkAbsentForkOfRegion() error {
	parent := r.getParentStatus()
	evidence := r.describeAbsentFork(parent)
	isListedPromotion := slices.Equal(r.listedVoters, r.promotedIDs) && r.DiffersFromListedVoters(parent)
	// A running replica is no proof against that promotion, since it may have been replaced and refilled afterwards.
	if evidence == "" && isListedPromotion && r.countUnknownLogs(r.promotedIDs, r.parentID) > 0 {
		evidence = r.describeListedVoters(parent)
	}
	if evidence != "" && (isListedPromotion || r.mayHaveServedSuccessor(r.promotedIDs, r.parentID)) {
		return r.abandonAbsentFork(evidence)
	}
	return nil
}

// isKnownToBeLatest takes the status of a history whose voters are promotedIDs. That is the latest if nothing shows a
// successor, and it is the result of the last recovery in the record or every replica has it. The replicas refute no
// evidence of a successor, because they may have lost that one and been refilled.
func (r *Recovery) isKnownToBeLatest(status *replica.Status) bool {
	if r.DiffersFromListedVoters(status) || r.describeAbsentFork(status) != "" ||
		r.options.Record.hasPendingSuccessor(status.HistoryID) || r.survey.checkIsLatest(status.HistoryID) != nil {
		return false
	}
	hasOtherHistory := func(report NodeReport) bool {
		return report.Status == nil || report.Status.Replica.HistoryID != status.HistoryID
	}
	record := r.options.Record
	isRecorded := record.HistoryID == status.HistoryID || record.isPending(status.HistoryID)
	return status.MayHaveLostRequests && isRecorded || !slices.ContainsFunc(r.survey.Replicas, hasOtherHistory)
}

// WaitForPromotedMembership returns the members of the promoted history once a majority of the region has synced it.
// No earlier history can resume in the region then.
func (r *Recovery) WaitForPromotedMembership(ctx context.Context) (membership replica.MembershipStatus, err error) {
	err = RetryUntilSuccess(ctx, func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := r.client.requestStatuses(ctx, r.promotedIDs)
		enteredCount := 0
		for range r.promotedIDs {
			if status := <-answers; status != nil && r.isRequestedHistory(status.Replica) {
				membership = status.Replica.Membership
				if enteredCount++; enteredCount > len(r.promotedIDs)/2 {
					r.recordEnteredHistory(status.Replica.HistoryID)
					return nil
				}
			}
		}
		return fmt.Errorf("%d of the %d replicas of the region have entered the history", enteredCount,
			len(r.promotedIDs))
	})
	return membership, err
}

// recordEnteredHistory lets later recoveries know id, since that history may serve although this process never sees it.
func (r *Recovery) recordEnteredHistory(id wire.HistoryID) {
	if id != r.parentID {
		r.options.Record.HistoryID = id
		r.saveRecord()
	}
}

// getListedVoters returns the indexes of the voters in the cluster file.
func (c *Client) getListedVoters() []int {
	return slices.DeleteFunc(c.GetReplicaIndexes(), func(index int) bool {
		return c.cluster.Replicas[index].GetRole() != config.RoleVoter
	})
}

// restrictToRegion returns a client that calls only the replicas of region.
func (c *Client) restrictToRegion(region string) *Client {
	restricted, cluster := *c, *c.cluster
	restricted.cluster, cluster.Replicas, cluster.Gateways = &cluster, slices.Clone(cluster.Replicas), nil
	for index := range cluster.Replicas {
		if node := &cluster.Replicas[index]; node.Region != region {
			node.Role = config.RoleRemoved
		}
	}
	return &restricted
}
