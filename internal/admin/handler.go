package admin

import (
	"time"

	"github.com/palomar-seats/packlog/internal/config"
)

const (
	statusPath          = "/v1/status"
	checkpointPath      = "/v1/checkpoint"
	transferPrimaryPath = "/v1/transfer-primary"
	trustDiskPath       = "/v1/trust-disk"

	// targetHeader names the cluster and node that the caller means to reach.
	targetHeader = "Packlog-Target"

	idleTimeout = 30 * time.Second
)

func formatTarget(clusterID config.ClusterID, id config.NodeID) string {
	return clusterID.String() + "/" + id.String()
}
