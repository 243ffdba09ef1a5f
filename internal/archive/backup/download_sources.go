package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// downloadPlan says what a backup must hold, and which replicas may serve it.
type downloadPlan struct {
	historyID wire.HistoryID
	minOp     uint64
	sources   []*admin.NodeStatus
}

// getHistoryID returns the Header.HistoryID of a replica's backups.
func getHistoryID(status *admin.NodeStatus) wire.HistoryID {
	return cmp.Or(status.Replica.HistoryID, wire.HistoryID(status.ClusterID))
}

// fetchStatuses returns the statuses of the replicas that answer, and the errors of the others.
func (o *DownloadOptions) fetchStatuses(ctx context.Context) ([]*admin.NodeStatus, error) {
	statuses, failures := make([]*admin.NodeStatus, o.ReplicaCount), make([]error, o.ReplicaCount)
	var group sync.WaitGroup
	for _, index := range o.Admin.GetReplicaIndexes() {
		group.Go(func() { statuses[index], failures[index] = o.Admin.GetStatus(ctx, config.NewReplicaID(index)) })
	}
	group.Wait()
	return slices.DeleteFunc(statuses, func(s *admin.NodeStatus) bool { return s == nil }), errors.Join(failures...)
}

// planCurrentBackup waits until a replica has committed every op that was acknowledged before the call. A commit op
// alone does not show that, because a new primary serves before it has committed the ops of its predecessor. But the
// logs of every majority include those ops.
func (o *DownloadOptions) planCurrentBackup(ctx context.Context) (*downloadPlan, error) {
	primaryIndex, err := o.Admin.FindPrimaryAfterViewChange(ctx)
	if err != nil {
		_, statusErr := o.fetchStatuses(ctx)
		return nil, cmp.Or(statusErr, err)
	}
	primary, err := o.Admin.GetStatus(ctx, config.NewReplicaID(primaryIndex))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	plan := &downloadPlan{historyID: getHistoryID(primary), minOp: math.MaxUint64}
	return plan, admin.RetryUntilSuccess(ctx, func() error {
		statuses, statusErr := o.fetchStatuses(ctx)
		if err := plan.confirmMinOp(statuses, o.ReplicaCount); err != nil {
			return errors.Join(err, statusErr)
		}
		return nil
	})
}

// confirmMinOp lowers minOp to the head of a majority, since a view change can discard the end of a log. It fails
// unless that op is committed.
func (p *downloadPlan) confirmMinOp(statuses []*admin.NodeStatus, voterCount int) error {
	p.sources = slices.DeleteFunc(statuses, func(status *admin.NodeStatus) bool {
		return !status.Replica.IsVerified || getHistoryID(status) != p.historyID
	})
	var epoch, commitOp uint64
	for _, status := range p.sources {
		if membership := &status.Replica.Membership; membership.Epoch >= epoch {
			epoch, voterCount = membership.Epoch, cmp.Or(len(membership.Voters), voterCount)
		}
		commitOp = max(commitOp, status.Replica.CommitOp)
	}
	var headOps []uint64
	for _, source := range p.sources {
		status := source.Replica
		if !status.IsLearner && status.Membership.Epoch == epoch && !status.Membership.IsChanging {
			headOps = append(headOps, status.HeadOp)
		}
	}
	majority := voterCount/2 + 1
	if len(headOps) < majority {
		return fmt.Errorf("%d verified replicas of history %s answer, expected %d", len(headOps), p.historyID, majority)
	}
	slices.Sort(headOps)
	if p.minOp = min(p.minOp, headOps[majority-1]); commitOp < p.minOp {
		return fmt.Errorf("the replicas have committed op %d, expected op %d", commitOp, p.minOp)
	}
	return nil
}

// planStaleBackup admits unverified replicas. It does not choose between histories.
func (o *DownloadOptions) planStaleBackup(ctx context.Context) (*downloadPlan, error) {
	statuses, statusErr := o.fetchStatuses(ctx)
	statuses = slices.DeleteFunc(o.rankSources(statuses), func(status *admin.NodeStatus) bool {
		return status.Replica.HistoryID.IsZero() && status.Replica.HeadOp == 0
	})
	if len(statuses) == 0 {
		return nil, errors.Join(errors.New("no replica with data answers"), statusErr)
	}
	first := statuses[0]
	for _, other := range statuses {
		if getHistoryID(other) != getHistoryID(first) {
			return nil, fmt.Errorf("%s has history %s and %s has history %s; select a replica with --index",
				first.Node, getHistoryID(first), other.Node, getHistoryID(other))
		}
	}
	return &downloadPlan{historyID: getHistoryID(first), sources: statuses}, nil
}

// rankSources returns the replicas of ReplicaIndexes, by descending commit op, with the current learners first, and the
// primary and the standbys last.
func (o *DownloadOptions) rankSources(statuses []*admin.NodeStatus) []*admin.NodeStatus {
	statuses = slices.DeleteFunc(slices.Clone(statuses), func(status *admin.NodeStatus) bool {
		return len(o.ReplicaIndexes) > 0 && !slices.Contains(o.ReplicaIndexes, status.Node.Index)
	})
	getRank := func(status *admin.NodeStatus) uint64 {
		if status.Replica.IsStandby {
			return 0
		}
		if status.Replica.IsPrimary {
			return 1
		}
		if status.Replica.IsLearner && status.GetUnreadyReason() == "" {
			return math.MaxUint64
		}
		return status.Replica.CommitOp + 2
	}
	slices.SortStableFunc(statuses, func(a, b *admin.NodeStatus) int { return cmp.Compare(getRank(b), getRank(a)) })
	return statuses
}

// checkHeader refuses the backup of a replica that has changed its directory since its status.
func (p *downloadPlan) checkHeader(header Header) error {
	if header.HistoryID != p.historyID || header.LastOp < p.minOp {
		return fmt.Errorf("its backup has history %s up to op %d, expected history %s up to at least op %d",
			header.HistoryID, header.LastOp, p.historyID, p.minOp)
	}
	return nil
}
