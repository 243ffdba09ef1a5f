package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const membersPath = "/v1/members"

func (h *Handler) serveMembershipChange(writer http.ResponseWriter, request *http.Request) {
	var change wire.MembershipChange
	decoder := json.NewDecoder(io.LimitReader(request.Body, system.MaxOpSize))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&change); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	} else if err := h.options.Replica.ChangeMembership(change); err != nil {
		writeSystemOpError(writer, err)
	}
}

// WaitForMembership returns the primary and its membership, once no change is under way.
func (c *Client) WaitForMembership(ctx context.Context) (primary config.NodeID, _ replica.MembershipStatus, err error) {
	var status *NodeStatus
	err = RetryUntilSuccess(ctx, func() error {
		index, err := c.FindPrimary(ctx)
		if err != nil {
			return err
		}
		status, err = c.GetStatus(ctx, config.NewReplicaID(index))
		if err == nil && status.Replica.Membership.IsChanging {
			return errors.New("a change of the members is under way")
		}
		return err
	})
	if err != nil {
		return primary, replica.MembershipStatus{}, err
	}
	return status.Node, status.Replica.Membership, nil
}

// ChangeMembership repeats change while the cluster is not ready for it or a view change discards it, and returns the
// membership once the next epoch has committed an op. After an error that wraps system.ErrRejected nothing has changed.
func (c *Client) ChangeMembership(
	ctx context.Context, change wire.MembershipChange,
) (membership replica.MembershipStatus, _ error) {
	body, err := json.Marshal(change)
	if err != nil {
		return membership, err
	}
	var rejection error
	mayBeLogged := false
	err = RetryUntilSuccess(ctx, func() (err error) {
		var primary config.NodeID
		if primary, membership, err = c.WaitForMembership(ctx); err != nil || membership.Epoch != change.Epoch {
			return err
		}
		callCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusTimeout)
		defer cancel()
		err = c.CallWithBody(callCtx, primary, http.MethodPost, membersPath, body, nil)
		if _, isRefusal := errors.AsType[*RefusalError](err); !isRefusal {
			mayBeLogged = true
			return cmp.Or(err, errors.New("the change is not committed yet"))
		}
		if err = parseSystemOpError(err); errors.Is(err, system.ErrRejected) && !mayBeLogged {
			rejection, err = err, nil
		}
		return err
	})
	switch {
	case err != nil && mayBeLogged:
		return membership, fmt.Errorf("%w; the change may yet take effect, so repeat the command", err)
	case err != nil:
		return membership, fmt.Errorf("%w: %w", system.ErrRejected, err)
	case rejection == nil && (!mayBeLogged || !hasTakenEffect(change, &membership)):
		return membership, fmt.Errorf("%w: another change has begun epoch %d", system.ErrRejected, membership.Epoch)
	}
	return membership, rejection
}

func hasTakenEffect(change wire.MembershipChange, membership *replica.MembershipStatus) bool {
	haveRole := func(indexes []int, role config.MemberRole) bool {
		return !slices.ContainsFunc(indexes, func(index int) bool { return GetMemberRole(membership, index) != role })
	}
	return haveRole(slices.Concat(change.Add, change.Demote), config.RoleLearner) &&
		haveRole(change.Promote, config.RoleVoter) && haveRole(change.Remove, config.RoleRemoved)
}

// GetMemberRole returns "" if the replica at index has yet to be added.
func GetMemberRole(membership *replica.MembershipStatus, index int) config.MemberRole {
	switch {
	case slices.Contains(membership.Voters, index):
		return config.RoleVoter
	case slices.Contains(membership.Learners, index):
		return config.RoleLearner
	case index < membership.NextIndex:
		return config.RoleRemoved
	default:
		return ""
	}
}

// getVoterCount returns the number of voters that status knows, or else listedCount.
func getVoterCount(status *replica.Status, listedCount int) int {
	return cmp.Or(len(status.Membership.Voters), listedCount)
}

// evaluateMembership takes that of the primary, or else the latest one. Without any, the cluster file decides.
func (s *ClusterStatus) evaluateMembership(statuses []*replica.Status, primaryIndex int) {
	for _, status := range statuses {
		if status != nil && len(status.Membership.Voters) > 0 && status.Membership.Epoch >= s.Membership.Epoch &&
			(primaryIndex < 0 || status.HistoryID == statuses[primaryIndex].HistoryID) {
			s.Membership = status.Membership
		}
	}
	if len(s.Membership.Voters) > 0 {
		return
	}
	for _, report := range s.Replicas {
		if report.listedRole == config.RoleLearner {
			s.Membership.Learners = append(s.Membership.Learners, report.Node.Index)
		} else {
			s.Membership.Voters = append(s.Membership.Voters, report.Node.Index)
		}
	}
}

// checkListedMembers compares the cluster files with Membership.
func (s *ClusterStatus) checkListedMembers() {
	members := slices.Concat(s.Membership.Voters, s.Membership.Learners)
	for _, index := range members {
		if !slices.ContainsFunc(s.Replicas, func(report NodeReport) bool { return report.Node.Index == index }) {
			s.addProblem("This cluster file lacks replica-%d. Use the file that 'packlog member' has changed.", index)
		}
	}
	for _, report := range s.Replicas {
		switch role := GetMemberRole(&s.Membership, report.Node.Index); role {
		case cmp.Or(report.listedRole, config.RoleVoter):
		case "":
			s.addProblem("%s is no member yet. Run 'packlog member add'.", report.Node)
		default:
			s.addProblem("%s has the role %s. Use the cluster file that 'packlog member' has changed.",
				report.Node, role)
		}
	}
	for _, report := range slices.Concat(s.Replicas, s.Gateways) {
		if status := report.Status; status != nil && status.ListedReplicaCount != 0 &&
			status.ListedReplicaCount <= slices.Max(members) {
			s.addProblem("The cluster file of %s lacks replica-%d. Copy the current one to it.", report.Node,
				slices.Max(members))
		}
	}
}
