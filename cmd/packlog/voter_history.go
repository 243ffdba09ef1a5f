package main

import (
	"context"
	"net/http"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// findMinHistoryID returns the earliest history that a new consumer may read. The learners of the cluster file may be a
// replaced region, which answers sooner than the voters. So it waits up to timeout for a voter that serves.
func findMinHistoryID(
	ctx context.Context, cluster *config.Cluster, credential *credentials.Client, timeout time.Duration,
) wire.HistoryID {
	client, minID := admin.NewClient(cluster, credential), cluster.GetRecoveredHistoryID()
	defer client.Close()
	voterCount := len(cluster.GetVoters())
	if learnerCount := len(client.GetReplicaIndexes()) - voterCount; learnerCount <= wire.MinReplicaCount/2 {
		return minID
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	statuses := make(chan changestream.Status, voterCount)
	for index, node := range cluster.IterateReplicas {
		if node.GetRole() == config.RoleVoter {
			go func() { statuses <- waitForFeedStatus(ctx, client, config.NewReplicaID(index)) }()
		}
	}
	for range voterCount {
		if status := <-statuses; !status.GetHistoryID().IsZero() && !status.IsRecovering && !status.IsIsolated {
			if id := status.GetHistoryID(); !minID.IsSuccessorOf(id) {
				return id
			}
		}
	}
	return minID
}

// waitForFeedStatus repeats each call that has timed out, or has found a fork that does not serve yet, as just after
// a pause. Its result names no history after a failure.
func waitForFeedStatus(ctx context.Context, client *admin.Client, id config.NodeID) (status changestream.Status) {
	const idleForkPollInterval = 100 * time.Millisecond
	for {
		startTime := time.Now()
		status = changestream.Status{}
		err := client.Call(ctx, id, http.MethodGet, changestream.StatusPath, &status)
		isIdleFork := status.GetHistoryID().GetForkNumber() > 0 && (status.IsRecovering || status.IsIsolated)
		if ctx.Err() != nil || !isIdleFork && (err == nil || time.Since(startTime) < feedStatusTimeout) {
			return status
		}
		select {
		case <-ctx.Done():
		case <-time.After(idleForkPollInterval):
		}
	}
}
