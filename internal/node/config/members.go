package config

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// MemberRole is what the cluster file says of a replica. Only a bootstrap or a restore takes the voters from there.
type MemberRole string

// The roles. An empty one means RoleVoter.
const (
	RoleVoter   MemberRole = "voter"
	RoleLearner MemberRole = "learner"
	RoleRemoved MemberRole = "removed"
)

// GetRole returns the role of a replica.
func (n Node) GetRole() MemberRole { return cmp.Or(n.Role, RoleVoter) }

// GetInitialReplicaCount returns the number of replicas before the first change of the members.
func (c *Cluster) GetInitialReplicaCount() int { return cmp.Or(c.InitialReplicaCount, len(c.Replicas)) }

// IterateReplicas visits the index and the node of each replica that is not removed.
func (c *Cluster) IterateReplicas(yield func(int, Node) bool) {
	for index, node := range c.Replicas {
		if node.Role != RoleRemoved && !yield(index, node) {
			return
		}
	}
}

// GetReplicaIndexes returns the indexes of IterateReplicas.
func (c *Cluster) GetReplicaIndexes() (indexes []int) {
	for index := range c.IterateReplicas {
		indexes = append(indexes, index)
	}
	return indexes
}

// GetVoters returns the replicas with RoleVoter.
func (c *Cluster) GetVoters() (voters []Node) {
	for _, node := range c.Replicas {
		if node.GetRole() == RoleVoter {
			voters = append(voters, node)
		}
	}
	return voters
}

// GetMembership returns the members with which a history begins.
func (c *Cluster) GetMembership() wire.Membership {
	membership, _ := c.buildMembership() // Validate reports the error.
	return membership
}

func (c *Cluster) buildMembership() (membership wire.Membership, err error) {
	for index, node := range c.IterateReplicas {
		if err := membership.AddLearner(index); err != nil {
			return membership, err
		}
		if node.GetRole() == RoleVoter {
			membership.Voters |= 1 << wire.GetSlot(index)
		}
	}
	membership.NextID = uint16(len(c.Replicas))
	return membership, nil
}

func (c *Cluster) validateMembers() error {
	_, err := c.buildMembership()
	problems := []error{err, checkRange("the number of [[replicas]]", len(c.Replicas), 0, wire.MaxMemberID+1)}
	for index, node := range c.Replicas {
		switch role := node.GetRole(); {
		case role != RoleVoter && role != RoleLearner && role != RoleRemoved:
			problems = append(problems,
				fmt.Errorf("replicas[%d].role is %q, expected voter, learner or removed", index, role))
		case role != RoleVoter && c.InitialReplicaCount == 0:
			problems = append(problems, fmt.Errorf("replicas[%d].role is %s, so initial_replica_count must be the "+
				"number of replicas with which the cluster began", index, role))
		}
	}
	for index, node := range c.Gateways {
		if node.Role != "" {
			problems = append(problems, fmt.Errorf("gateways[%d] has a role, but only replicas have one", index))
		}
	}
	if count := c.InitialReplicaCount; count != 0 {
		problems = append(problems,
			checkRange("initial_replica_count", count, MinReplicaCount, min(len(c.Replicas), MaxReplicaCount)))
	}
	return errors.Join(problems...)
}
