package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// ErrEarlierHistory means that the replicas are empty, but their cluster ID has been in use.
var ErrEarlierHistory = errors.New("every data directory is empty, but this cluster has had a history")

// checkHistoryTraces returns an ErrEarlierHistory that lists traces, or nil without traces.
func checkHistoryTraces(traces []string) error {
	if len(traces) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s. Mount its volumes or restore a backup. To start without its data, create a new "+
		"cluster in another directory, with another archive", ErrEarlierHistory, strings.Join(traces, "; "))
}

// getBootstrapRecordPath returns the path of a file beside the cluster file, or "" without a cluster file.
func getBootstrapRecordPath(cluster *config.Cluster) string {
	if cluster.GetPath() == "" {
		return ""
	}
	return filepath.Join(filepath.Dir(cluster.GetPath()), "bootstrapped-"+cluster.ClusterID.String())
}

func hasBootstrapRecord(cluster *config.Cluster) bool {
	_, err := os.Stat(getBootstrapRecordPath(cluster))
	return err == nil
}

// WriteBootstrapRecord leaves a trace of the history beside the cluster file, which outlasts the replicas' volumes.
func (c *Client) WriteBootstrapRecord(historyID wire.HistoryID) error {
	return writeBootstrapRecord(c.cluster, "began history "+historyID.String())
}

// WriteRestoreRecord is Client.WriteBootstrapRecord for a restored cluster, which has no history ID yet.
func WriteRestoreRecord(cluster *config.Cluster) error {
	return writeBootstrapRecord(cluster, "was restored from a backup")
}

func writeBootstrapRecord(cluster *config.Cluster, event string) error {
	path := getBootstrapRecordPath(cluster)
	if path == "" || hasBootstrapRecord(cluster) {
		return nil
	}
	content := fmt.Appendf(nil, "The cluster %s. This file prevents a second bootstrap.\n", event)
	return config.WriteFileAtomically(path, content, 0o644)
}

// findHistoryTraces describes what remains of a history outside the data directories.
func (c *Client) findHistoryTraces(ctx context.Context) (traces []string, err error) {
	if hasBootstrapRecord(c.cluster) {
		traces = append(traces, getBootstrapRecordPath(c.cluster)+" exists")
	}
	for index := range c.cluster.IterateReplicas {
		var replicaTraces []string
		err := c.Call(ctx, config.NewReplicaID(index), http.MethodGet, bootstrapPath, &replicaTraces)
		if err != nil {
			return nil, err
		}
		traces = append(traces, replicaTraces...)
	}
	return append(traces, c.findGatewayTraces(ctx)...), nil
}

// findGatewayTraces names the first running standalone or registered gateway that has known a primary.
func (c *Client) findGatewayTraces(ctx context.Context) []string {
	hasServed := make([]bool, len(c.cluster.Gateways))
	var calls sync.WaitGroup
	for index := range hasServed {
		calls.Go(func() {
			status, err := c.GetStatus(ctx, c.cluster.GetGatewayID(index))
			hasServed[index] = err == nil && status.Gateway.PrimaryChangeCount > 0
		})
	}
	calls.Wait()
	if index := slices.Index(hasServed, true); index >= 0 {
		return []string{fmt.Sprintf("%s has served it", c.cluster.GetGatewayID(index))}
	}
	var replicaIDs []config.NodeID
	for index := range c.cluster.IterateReplicas {
		replicaIDs = append(replicaIDs, config.NewReplicaID(index))
	}
	for _, report := range c.fetchRegisteredReports(ctx, c.fetchReports(ctx, replicaIDs)) {
		if report.Status != nil && report.Status.Gateway.PrimaryChangeCount > 0 {
			return []string{fmt.Sprintf("the registered gateway at %s has served it", report.AdminAddress)}
		}
	}
	return nil
}
