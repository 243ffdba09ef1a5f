package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// AnyReplica makes TrustDisk continue the only history of the running replicas.
const AnyReplica = -1

// TrustDisk makes a majority of the running replicas begin a history, with the latest log among those that have the
// history of options.ReplicaIndex. It begins none while a majority serves or can resume by itself, unless the operator
// gives up a fork that has replaced their history.
func (c *Client) TrustDisk(ctx context.Context, options RecoveryOptions) (*Recovery, error) {
	fencedIndexes := c.fencePendingForks(ctx, &options.Record)
	r := &Recovery{
		client: c, cluster: c.cluster, options: options, listedVoters: c.getListedVoters(),
		survey: c.surveyReplicas(ctx),
	}
	r.nodes = r.survey.ClusterStatus
	r.withdrawUnbegunForks(fencedIndexes)
	if err := r.selectHistoryToTrust(); err != nil {
		return nil, fmt.Errorf("refusing to trust a disk: %w", r.completeRefusal(ctx, err))
	}
	if r.survey.Primary != nil && !r.requiresFork {
		return r, nil
	}
	return r, r.forceQuorum(ctx)
}

func (r *Recovery) selectHistoryToTrust() error {
	primary := r.survey.getPrimaryStatus()
	switch {
	case primary == nil && r.survey.hasProgress():
		return errors.New("test writes succeed, so a majority serves; check the admin_address of the replicas that " +
			"do not answer")
	case primary == nil:
		if err := r.selectParent(); err != nil {
			return err
		}
	default:
		r.parentID = primary.HistoryID
	}
	switch evidence := r.describeAbsentFork(r.getParentStatus()); {
	case evidence != "":
		return cmp.Or(r.survey.unknownLogError, r.abandonAbsentFork(evidence))
	case primary == nil:
		return nil
	case primary.ForkOp == 0 && !r.options.Record.hasPendingSuccessor(r.parentID):
		return fmt.Errorf("%s is the primary of a majority, which verifies the other replicas without that risk",
			r.survey.Primary)
	// The replicas of a promotion may have lost it and been refilled, so they do not refute the cluster file.
	case r.DiffersFromListedVoters(primary) && !r.options.Record.isPending(r.parentID) &&
		r.survey.checkIsLatest(r.parentID) == nil:
		return cmp.Or(r.survey.unknownLogError, r.abandonAbsentFork(r.describeListedVoters(primary)))
	case r.options.Record.hasPendingSuccessor(r.parentID) && r.survey.checkIsLatest(r.parentID) == nil:
		return cmp.Or(r.survey.unknownLogError,
			r.abandonAbsentFork("an unfinished packlog recover may have begun a later history"))
	}
	if err := r.survey.checkIsLatest(r.parentID); err != nil {
		return err
	}
	return r.checkRepetition(primary)
}

// selectTrustedHistory returns the history of replicaIndex. If that is AnyReplica or empty, it returns the history
// that the replicas with data have or have been forked into.
func (s *ClusterStatus) selectTrustedHistory(replicaIndex int) (wire.HistoryID, error) {
	isNamed := func(report NodeReport) bool { return report.Node.Index == replicaIndex }
	if replicaIndex != AnyReplica && !slices.ContainsFunc(s.Replicas, isNamed) {
		return wire.HistoryID{}, fmt.Errorf("the index is %d, expected 0 to %d, without the removed replicas",
			replicaIndex, s.Replicas[len(s.Replicas)-1].Node.Index)
	}
	var ids, namedIDs []wire.HistoryID
	for _, report := range s.Replicas {
		switch {
		case report.Status == nil && isNamed(report):
			return wire.HistoryID{}, fmt.Errorf("%s: %s", report.Node, report.Error)
		case report.Status == nil:
		case report.Status.Replica.HeadOp == 0:
		case isNamed(report):
			namedIDs = append(namedIDs, report.Status.Replica.HistoryID)
		case !slices.Contains(ids, report.Status.Replica.HistoryID):
			ids = append(ids, report.Status.Replica.HistoryID)
		}
	}
	for _, report := range s.Replicas {
		if report.Status != nil && s.supersedesParentLogs(report.Status.Replica) {
			ids = slices.DeleteFunc(ids, func(id wire.HistoryID) bool {
				return id == report.Status.Replica.ParentHistoryID
			})
		}
	}
	switch {
	case len(namedIDs) > 0:
		return namedIDs[0], nil
	case len(ids) == 0:
		return wire.HistoryID{}, errors.New("the command reaches no replica with data; start the replicas whose " +
			"disks survived first")
	case len(ids) > 1:
		return wire.HistoryID{}, fmt.Errorf("the replicas have the histories %s; pass the --index of a replica with "+
			"the one to continue", ids)
	}
	return ids[0], nil
}

// supersedesParentLogs reports whether forked has a parent history, of which no running replica has a later log.
func (s *ClusterStatus) supersedesParentLogs(forked *replica.Status) bool {
	hasLaterLog := func(report NodeReport) bool {
		return report.Status != nil && report.Status.Replica.HistoryID == forked.ParentHistoryID &&
			getHead(forked).IsBefore(getHead(report.Status.Replica))
	}
	return !forked.ParentHistoryID.IsZero() && !slices.ContainsFunc(s.Replicas, hasLaterLog)
}

func getHead(status *replica.Status) wire.Position {
	return wire.Position{View: status.HeadView, Op: status.HeadOp}
}
