package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// PromoteRegion is TrustDisk for the replicas of region, which become the only voters.
func (c *Client) PromoteRegion(ctx context.Context, region string, replicaIndex int) (TrustResult, error) {
	voters := c.cluster.FindRegionReplicas(region)
	if err := wire.CheckVoterCount(len(voters)); err != nil {
		return TrustResult{}, fmt.Errorf("the cluster file has %d replicas in region %q, so %w",
			len(voters), region, err)
	}
	regional := c.restrictToRegion(region)
	if primaryIndex, err := regional.FindPrimary(ctx); err == nil { // The earlier region may serve too.
		status, err := c.GetStatus(ctx, config.NewReplicaID(primaryIndex))
		if err == nil && slices.Equal(status.Replica.Membership.Voters, voters) {
			return TrustResult{Primary: status.Replica}, nil
		}
	}
	statuses := make(chan *ClusterStatus, 1)
	go func() {
		statuses <- &ClusterStatus{Replicas: regional.fetchReports(ctx, regional.cluster.GetNodeIDs())}
	}()
	// Each call to a lost region may take its whole timeout, so this is the only step that calls one.
	primaryCtx, cancel := context.WithTimeout(ctx, c.getViewChangeTimeout())
	defer cancel()
	if primaryIndex, err := c.WaitForPrimary(primaryCtx); err == nil {
		return TrustResult{}, fmt.Errorf("refusing to promote the region: replica-%d is the primary of a majority; "+
			"'packlog member promote --demote' switches the regions without a loss", primaryIndex)
	}
	before := <-statuses
	if before.hasProgress() {
		return TrustResult{}, errors.New("refusing to promote the region: test writes succeed, so a majority serves")
	}
	parentID, err := before.selectTrustedHistory(replicaIndex)
	if err != nil {
		return TrustResult{}, fmt.Errorf("refusing to promote the region: %w", err)
	}
	return regional.beginFork(ctx, before, parentID, voters)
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
