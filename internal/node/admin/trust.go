package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	forceQuorumPath = "/v1/force-quorum"
	// parentParameter names the history that a call of forceQuorumPath ends.
	parentParameter = "parent"
	// promotedParameter names one voter of a promoted region.
	promotedParameter = "promoted"
	// forceQuorumTimeout bounds the wait for the replicas to connect and to sync.
	forceQuorumTimeout = 5 * time.Second
	// gatewayRestartTimeout bounds the wait for the gateways of a new history.
	gatewayRestartTimeout = 5 * time.Second
)

// AnyReplica makes TrustDisk continue the only history of the running replicas.
const AnyReplica = -1

// ErrForkNotServing means that TrustDisk has forced a quorum, which has no primary yet.
var ErrForkNotServing = errors.New("the replicas do not serve yet")

// TrustResult describes the history that serves after Client.TrustDisk.
type TrustResult struct {
	// Primary is the status of its primary.
	Primary *replica.Status
	// IsNew says that the call has begun it.
	IsNew bool
}

func (h *Handler) serveForceQuorum(writer http.ResponseWriter, request *http.Request) {
	var parentID wire.HistoryID
	var promotedIDs []int
	err := parentID.UnmarshalText([]byte(request.URL.Query().Get(parentParameter)))
	for _, text := range request.URL.Query()[promotedParameter] {
		id, parseErr := strconv.Atoi(text)
		promotedIDs, err = append(promotedIDs, id), cmp.Or(err, parseErr)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	} else if err := h.options.Replica.ForceQuorum(parentID, promotedIDs...); err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}

// TrustDisk makes a majority of the running replicas begin a history, with the latest log among those that have the
// history of replicaIndex. It begins none while a majority serves, or can resume by itself.
func (c *Client) TrustDisk(ctx context.Context, replicaIndex int) (TrustResult, error) {
	if primaryIndex, err := c.FindPrimaryAfterViewChange(ctx); err == nil {
		status, err := c.GetStatus(ctx, config.NewReplicaID(primaryIndex))
		if err == nil && status.Replica.ForkOp > 0 {
			return TrustResult{Primary: status.Replica}, nil
		}
		return TrustResult{}, fmt.Errorf("refusing to trust a disk: replica-%d is the primary of a majority, which "+
			"verifies the other replicas without that risk", primaryIndex)
	}
	before := c.fetchClusterStatus(ctx)
	if before.hasProgress() {
		return TrustResult{}, errors.New("refusing to trust a disk: test writes succeed, so a majority serves; " +
			"check the admin_address of the replicas that do not answer")
	}
	parentID, err := before.selectTrustedHistory(replicaIndex)
	if err != nil {
		return TrustResult{}, fmt.Errorf("refusing to trust a disk: %w", err)
	}
	return c.beginFork(ctx, before, parentID, nil)
}

// beginFork forces a quorum among the replicas of before, and waits until it serves.
func (c *Client) beginFork(
	ctx context.Context, before *ClusterStatus, parentID wire.HistoryID, promotedIDs []int,
) (TrustResult, error) {
	if err := c.forceQuorum(ctx, before, parentID, promotedIDs); err != nil {
		return TrustResult{}, err
	}
	primary, err := c.waitForForcedQuorum(ctx, before)
	if err != nil {
		return TrustResult{}, fmt.Errorf("%w: %w", ErrForkNotServing, err)
	}
	return TrustResult{Primary: primary, IsNew: primary.HistoryID != parentID}, nil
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
		case report.Status.Replica.MaxRulesVersion.GetLogPart() < wire.RulesVersion4:
			return wire.HistoryID{}, fmt.Errorf("%s runs version 0.4 or earlier; upgrade it first", report.Node)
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

// forceQuorum calls the replica with the latest log of parentID, until any replica has left that history.
func (c *Client) forceQuorum(
	ctx context.Context, before *ClusterStatus, parentID wire.HistoryID, promotedIDs []int,
) error {
	query := url.Values{parentParameter: {parentID.String()}}
	for _, id := range promotedIDs {
		query.Add(promotedParameter, strconv.Itoa(id))
	}
	ctx, cancel := context.WithTimeoutCause(ctx, forceQuorumTimeout, errors.New("no quorum was forced"))
	defer cancel()
	return RetryUntilSuccess(ctx, func() error {
		var latest *NodeStatus
		for _, report := range before.Replicas {
			if report.Status == nil || report.Status.Replica.HistoryID != parentID {
				continue
			}
			status, err := c.GetStatus(ctx, report.Node)
			if err != nil || status.Replica.HistoryID != parentID {
				return err
			}
			if latest == nil || getHead(latest.Replica).IsBefore(getHead(status.Replica)) ||
				latest.Replica.IsLearner && getHead(latest.Replica) == getHead(status.Replica) {
				latest = status
			}
		}
		return c.Call(ctx, latest.Node, http.MethodPost, forceQuorumPath+"?"+query.Encode(), nil)
	})
}

func getHead(status *replica.Status) wire.Position {
	return wire.Position{View: status.HeadView, Op: status.HeadOp}
}

// waitForForcedQuorum returns the status of the primary, once the gateways of the nodes in before have restarted.
func (c *Client) waitForForcedQuorum(ctx context.Context, before *ClusterStatus) (primary *replica.Status, err error) {
	err = RetryUntilSuccess(ctx, func() error {
		primaryIndex, err := c.FindPrimary(ctx)
		if err != nil {
			return err
		}
		status, err := c.GetStatus(ctx, config.NewReplicaID(primaryIndex))
		if err != nil || !status.Replica.IsPrimary { // Each node restarts once the fork serves.
			return cmp.Or(err, fmt.Errorf("replica-%d is no longer the primary", primaryIndex))
		}
		primary = status.Replica
		return nil
	})
	ctx, cancel := context.WithTimeout(ctx, gatewayRestartTimeout)
	defer cancel()
	for _, report := range slices.Concat(before.Replicas, before.Gateways) {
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
	return primary, err
}
