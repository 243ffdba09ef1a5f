package main

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// unseenRegion may have been promoted before the fork that has ended parentID. Most of its replicas have shown no log
// from before that fork, or may have lost an earlier disk.
type unseenRegion struct {
	name     string
	parentID wire.HistoryID
}

// findUnseenRegions takes the statuses by replica index, and one of the present history.
func findUnseenRegions(
	cluster *config.Cluster, statuses []changestream.Status, current *changestream.Status,
) (regions []unseenRegion) {
	hasSeveralRegions := slices.ContainsFunc(cluster.Replicas, func(node config.Node) bool {
		return node.Region != cluster.Replicas[0].Region
	})
	for _, fork := range current.Forks {
		unseenCounts := map[string]int{}
		for index, node := range cluster.Replicas {
			isUnseen := slices.Contains(current.UnknownMembers[fork.ID], index) &&
				!hasLogFromBeforeFork(&statuses[index], fork.ID, current) ||
				hasSeveralRegions && mayHaveLostEarlierDisk(&statuses[index], fork.ID)
			if !isUnseen {
				continue
			}
			name := node.Region
			unseenCounts[name]++
			// The majority of a promotion has at least 2 replicas, which may have been removed since.
			majority := max(len(cluster.FindRegionReplicas(name))/2+1, 2)
			if name != "" && unseenCounts[name] == majority {
				regions = append(regions, unseenRegion{name, fork.ID})
			}
		}
	}
	return regions
}

// mayHaveLostEarlierDisk is true for a silent or removed replica, and for a standby that was refilled in parentID. A
// later refill counts too, since it has erased that fact.
func mayHaveLostEarlierDisk(status *changestream.Status, parentID wire.HistoryID) bool {
	return status.GetHistoryID().IsZero() || !status.RefilledID.IsZero() && !parentID.IsSuccessorOf(status.RefilledID)
}

// hasLogFromBeforeFork is false for a silent replica, and for a disk that was filled by a descendant of parentID.
func hasLogFromBeforeFork(status *changestream.Status, parentID wire.HistoryID, current *changestream.Status) bool {
	firstID := cmp.Or(status.FirstForkedID, status.GetHistoryID())
	isInLineage := firstID == current.GetHistoryID() ||
		slices.ContainsFunc(current.Forks, func(fork changestream.EarlierHistory) bool { return fork.ID == firstID })
	return !firstID.IsZero() && (!isInLineage || !firstID.IsSuccessorOf(parentID))
}
