package config

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// GetRegions returns the region of each replica.
func (c *Cluster) GetRegions() (regions wire.Regions) {
	for index, node := range c.IterateReplicas {
		regions[wire.GetSlot(index)] = node.Region
	}
	return regions
}

// FindRegionReplicas returns the indexes of the replicas in region.
func (c *Cluster) FindRegionReplicas(region string) []int {
	return slices.DeleteFunc(c.GetReplicaIndexes(), func(index int) bool { return c.Replicas[index].Region != region })
}

// IsInStandbyRegion reports whether the region of node has replicas, but no voter.
func (c *Cluster) IsInStandbyRegion(node Node) bool {
	indexes := c.FindRegionReplicas(node.Region)
	return len(indexes) > 0 &&
		!slices.ContainsFunc(indexes, func(index int) bool { return c.Replicas[index].GetRole() == RoleVoter })
}

func (c *Cluster) omitStandbyRegions(nodes []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), c.IsInStandbyRegion)
}
