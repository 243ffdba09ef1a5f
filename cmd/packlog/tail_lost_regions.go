package main

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// unseenRegion may have been promoted before the fork that has ended parentID. That fork has seen no log of most of its
// replicas, and they have shown none since.
type unseenRegion struct {
	name     string
	parentID wire.HistoryID
}

// findUnseenRegions takes the statuses by replica index, and one of the present history.
func findUnseenRegions(
	cluster *config.Cluster, statuses []changestream.Status, current *changestream.Status,
) (regions []unseenRegion) {
	for _, fork := range current.Forks {
		unseenCounts := map[string]int{}
		for _, index := range current.UnknownMembers[fork.ID] {
			if index >= len(cluster.Replicas) || hasLogFromBeforeFork(&statuses[index], fork.ID, current) {
				continue
			}
			name := cluster.Replicas[index].Region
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

// hasLogFromBeforeFork is false for a silent replica, and for a disk that was filled by a descendant of parentID.
func hasLogFromBeforeFork(status *changestream.Status, parentID wire.HistoryID, current *changestream.Status) bool {
	firstID := cmp.Or(status.FirstForkedID, status.GetHistoryID())
	isInLineage := firstID == current.GetHistoryID() ||
		slices.ContainsFunc(current.Forks, func(fork changestream.EarlierHistory) bool { return fork.ID == firstID })
	return !firstID.IsZero() && (!isInLineage || !firstID.IsSuccessorOf(parentID))
}
