package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// memberEditor changes the members of a cluster, and makes its file and its certificates follow.
type memberEditor struct {
	cluster *config.Cluster
	client  *admin.Client
	output  io.Writer
	primary config.NodeID
	// membership is the latest that the primary has reported.
	membership replica.MembershipStatus
	commandTimeout
}

func (e *memberEditor) getRole(index int) config.MemberRole {
	return admin.GetMemberRole(&e.membership, index)
}

// omitRole lets a repeated command skip the replicas that have role already.
func (e *memberEditor) omitRole(indexes []int, role config.MemberRole) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return e.getRole(index) == role })
}

func (e *memberEditor) checkFileListsMembers() error {
	return checkClusterHasMembers(e.cluster, slices.Concat(e.membership.Voters, e.membership.Learners))
}

func checkClusterHasMembers(cluster *config.Cluster, replicaIndexes []int) error {
	for _, index := range replicaIndexes {
		if _, err := cluster.GetNode(config.NewReplicaID(index)); err != nil {
			return fmt.Errorf("%s lacks the member replica-%d; use the latest cluster file", cluster.GetPath(), index)
		}
	}
	return nil
}

func (e *memberEditor) applyChange(ctx context.Context, change wire.MembershipChange) error {
	if err := e.checkFileListsMembers(); err != nil {
		return err
	}
	change.Epoch = e.membership.Epoch
	membership, err := e.client.ChangeMembership(ctx, change)
	if err == nil {
		e.membership = membership
	}
	return err
}

// changeVoters takes several steps if the number of voters grows by more than one.
func (e *memberEditor) changeVoters(ctx context.Context, promoted, demoted []int) error {
	for _, index := range slices.Concat(promoted, demoted) {
		if role := e.getRole(index); role != config.RoleVoter && role != config.RoleLearner {
			return fmt.Errorf("replica-%d is no member", index)
		}
	}
	promoted, demoted = e.omitRole(promoted, config.RoleVoter), e.omitRole(demoted, config.RoleLearner)
	if err := wire.CheckVoterCount(len(e.membership.Voters) + len(promoted) - len(demoted)); err != nil {
		return err
	}
	for len(promoted)+len(demoted) > 0 {
		count := min(len(promoted), len(demoted)+1)
		if err := e.applyChange(ctx, wire.MembershipChange{Promote: promoted[:count], Demote: demoted}); err != nil {
			return err
		}
		promoted, demoted = promoted[count:], nil
	}
	return nil
}

// finishEdit writes the roles to the cluster file, also after changeErr, which may follow a successful step.
func (e *memberEditor) finishEdit(changeErr error) error {
	replicas := e.cluster.Replicas
	for index := range replicas {
		if role := e.getRole(index); role != "" && role != replicas[index].GetRole() {
			replicas[index].Role = role
		}
	}
	summary := fmt.Sprintf("the voters %v and the learners %v", e.membership.Voters, e.membership.Learners)
	if err := config.SaveReplicas(e.cluster.GetPath(), replicas); err != nil {
		return errors.Join(changeErr,
			fmt.Errorf("the cluster has %s, but its file lacks those roles: %w", summary, err))
	}
	if changeErr == nil {
		fmt.Fprintf(e.output, "Epoch %d has %s.\nCopy %s to every node.\n", e.membership.Epoch, summary,
			e.cluster.GetPath())
	}
	return changeErr
}

// addLearners records a new host in the cluster file first, so that no member is without an address.
func (e *memberEditor) addLearners(ctx context.Context, hosts []string, basePort int, zone, region string) error {
	if err := e.checkFileListsMembers(); err != nil {
		return err
	}
	indexes := slices.DeleteFunc(e.cluster.GetReplicaIndexes(), func(index int) bool { return e.getRole(index) != "" })
	hasHost := func(index int) bool {
		host, _, _ := net.SplitHostPort(e.cluster.Replicas[index].PeerAddress)
		return host == hosts[0]
	}
	switch {
	case len(hosts)+len(indexes) == 0:
		return fmt.Errorf("%s has no new replica; pass a HOST", e.cluster.GetPath())
	case len(indexes) == 0 && e.isLastLearnerAt(hosts[0], basePort):
		return e.finishAddition([]int{len(e.cluster.Replicas) - 1}, nil)
	case len(indexes) == 0:
		index, err := e.appendLearner(hosts[0], basePort, zone, region)
		if err != nil {
			return err
		}
		indexes = []int{index}
	case len(hosts) > 0 && !slices.ContainsFunc(indexes, hasHost):
		return fmt.Errorf("replica-%d of %s is no member yet; add it by omitting HOST, or delete its entry", indexes[0],
			e.cluster.GetPath())
	}
	if err := e.issueCertificates(ctx, indexes); err != nil {
		return err
	}
	if err := config.SaveReplicas(e.cluster.GetPath(), e.cluster.Replicas); err != nil {
		return err
	}
	err := e.applyChange(ctx, wire.MembershipChange{Add: indexes})
	if errors.Is(err, system.ErrRejected) {
		return fmt.Errorf("%w; delete the entry of replica-%d from %s if another operator has added that index", err,
			indexes[0], e.cluster.GetPath())
	}
	return e.finishAddition(indexes, err)
}

// isLastLearnerAt recognizes a repeated addition. The replicas of a trial cluster all have config.LoopbackHost.
func (e *memberEditor) isLastLearnerAt(host string, basePort int) bool {
	index := len(e.cluster.Replicas) - 1
	earlier := config.Cluster{Replicas: e.cluster.Replicas[:index], Gateways: e.cluster.Gateways}
	return host != config.LoopbackHost && e.getRole(index) == config.RoleLearner &&
		e.cluster.Replicas[index].PeerAddress == earlier.NewNode(host, basePort).PeerAddress
}

func (e *memberEditor) finishAddition(indexes []int, changeErr error) error {
	if err := e.finishEdit(changeErr); err != nil {
		return err
	}
	for _, index := range indexes {
		fmt.Fprintf(e.output, "Then start replica-%d with --index %[1]d and an empty data directory.\n", index)
		if directory := e.cluster.CredentialsDirectory; directory != "" {
			fmt.Fprintf(e.output, "  It also needs %s, %s and %s.\n",
				credentials.GetNodePath(directory, config.NewReplicaID(index)),
				credentials.GetAuthorityCertificatePath(directory), credentials.GetRegistryPath(directory))
		}
	}
	return nil
}

// appendLearner skips the indexes whose slots are in use.
func (e *memberEditor) appendLearner(host string, basePort int, zone, region string) (index int, _ error) {
	if _, err := netip.ParseAddr(host); err != nil && strings.ContainsAny(host, " ,/:") {
		return 0, fmt.Errorf("HOST is %q, expected one name or IP address; --base-port sets the ports", host)
	}
	members := slices.Concat(e.membership.Voters, e.membership.Learners)
	if len(members) == wire.MaxMemberCount {
		return 0, fmt.Errorf("the cluster has its limit of %d members", wire.MaxMemberCount)
	}
	isSlotUsed := func(member int) bool { return wire.GetSlot(member) == wire.GetSlot(index) }
	for index = len(e.cluster.Replicas); index < e.membership.NextIndex || slices.ContainsFunc(members, isSlotUsed); {
		e.cluster.Replicas, index = append(e.cluster.Replicas, config.Node{Role: config.RoleRemoved}), index+1
	}
	node := e.cluster.NewNode(host, basePort)
	node.Role, node.Zone, node.Region = config.RoleLearner, zone, region
	e.cluster.InitialReplicaCount = cmp.Or(e.cluster.InitialReplicaCount, len(members))
	e.cluster.Replicas = append(e.cluster.Replicas, node)
	return index, e.cluster.Validate()
}

// issueCertificates keeps those of an earlier attempt, which may have been distributed.
func (e *memberEditor) issueCertificates(ctx context.Context, indexes []int) error {
	for _, index := range indexes {
		id, directory := config.NewReplicaID(index), e.cluster.CredentialsDirectory
		_, err := os.Stat(credentials.GetNodePath(directory, id))
		if directory == "" || !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := fetchRevocations(ctx, e.output, e.cluster); err != nil {
			return err
		}
		err = credentials.RenewNodeCertificate(e.cluster, id, credentials.DefaultCertificateValidity, false)
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *memberEditor) removeMembers(ctx context.Context, indexes []int, allowedOps catalog.OpRange) error {
	members := e.omitRole(indexes, config.RoleRemoved)
	checkCopies := func() error { return nil }
	if len(members) > 0 {
		state, err := e.client.ProposeSystemOp(ctx, system.Op{Barrier: &system.Barrier{}})
		removal := admin.Removal{ReplicaIndexes: members, AllowedOps: allowedOps}
		if err == nil {
			_, err = e.client.CheckRemoval(ctx, &state.Catalog, removal)
		}
		if err != nil {
			return err
		}
		var cancel context.CancelFunc
		ctx, cancel, err = e.verifyCopies(e.client, &state.Catalog, removal)
		defer cancel()
		if err != nil {
			return err
		}
		// The epoch of each change excludes another removal of members.
		checkCopies = func() error { return e.client.CheckCountedStores(ctx, &state.Catalog, removal) }
	}
	err := commitRemoval(func() error {
		if err := e.changeVoters(ctx, nil, members); err != nil || len(members) == 0 {
			return err
		}
		return e.applyChange(ctx, wire.MembershipChange{Remove: members})
	}, checkCopies)
	return errors.Join(e.finishEdit(err), e.revokeRemovedReplicas(indexes))
}

// revokeRemovedReplicas depends only on the members, since an error or the timeout may follow the commit of a removal.
func (e *memberEditor) revokeRemovedReplicas(indexes []int) error {
	if e.cluster.CredentialsDirectory == "" || len(e.omitRole(indexes, config.RoleRemoved)) > 0 {
		return nil
	}
	ctx, cancel := e.startTimeout()
	defer cancel()
	err := editRegistry(ctx, e.output, e.cluster, func(editor *credentials.Editor) error {
		return editor.RevokeReplicas(indexes)
	})
	if err != nil {
		return fmt.Errorf("the replicas are removed, but their certificates are not revoked yet; repeat the "+
			"command: %w", err)
	}
	return nil
}
