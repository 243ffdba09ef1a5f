// Package admin implements both ends of the admin listener that every node
// runs: status, metrics, health checks, the status page and operator calls.
package admin

import (
	"cmp"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// NodeStatus is the answer of one node to GET /v1/status.
type NodeStatus struct {
	Node        config.NodeID  `json:"node"`
	ClusterID   wire.ClusterID `json:"cluster_id"`
	Application string         `json:"application"`
	Version     string         `json:"version"`
	StartTime   time.Time      `json:"start_time"`
	// UptimeSeconds is the time at which the counters were read.
	UptimeSeconds float64 `json:"uptime_seconds"`
	// Release is read through GetRelease.
	Release      string                `json:"release,omitempty"`
	LinkVersions wire.LinkVersionRange `json:"link_versions"`
	// CertificateExpiry is zero without TLS.
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	// Registry is the version of the registry that the node enforces, or nil without TLS.
	Registry *credentials.RegistryVersion `json:"registry,omitempty"`
	// RegistryError says why a standalone gateway serves no client.
	RegistryError string `json:"registry_error,omitempty"`
	// AdminSilenceSeconds is for how long a standalone gateway has reached a primary, but no replica's admin address.
	AdminSilenceSeconds float64 `json:"admin_silence_seconds,omitempty"`
	// ReloadError is the current failure to load the cluster file or the credentials again.
	ReloadError string `json:"reload_error,omitempty"`
	// Divergence names the ops and the arrays in which this replica's state has come to differ from a peer's.
	Divergence string `json:"divergence,omitempty"`
	// PendingChanges has the changed keys of the cluster file that need a restart of this node.
	PendingChanges []string `json:"pending_changes,omitempty"`
	// RegisteredGateways are those in the GatewayDirectory of a replica.
	RegisteredGateways []config.Node `json:"registered_gateways,omitempty"`
	// ListedReplicaCount is the number of [[replicas]] in the cluster file of the node. Version 0.4 reports 0.
	ListedReplicaCount int `json:"listed_replica_count,omitzero"`
	// IsStopping is true during a graceful shutdown.
	IsStopping bool `json:"is_stopping"`
	// Gateway describes the standalone or embedded gateway.
	Gateway         gateway.Statistics     `json:"gateway"`
	ConnectionPools []ConnectionPool       `json:"connection_pools"`
	HTTP            metrics.HTTPStatistics `json:"http,omitzero"`
	// GatewayHistoryID is the latest history that this gateway has served, or zero.
	GatewayHistoryID wire.HistoryID `json:"gateway_history_id,omitzero"`
	// Probe is nil if the caller asked for none, or if the node is not ready for another reason.
	Probe *ProbeResult `json:"probe,omitempty"`
	// DroppedLogLineCount counts the lines that a closed or blocked standard error did not take.
	DroppedLogLineCount uint64 `json:"dropped_log_line_count"`
	// Replica and Disk are nil on a standalone gateway.
	Replica *replica.Status `json:"replica,omitempty"`
	Disk    *DiskUsage      `json:"disk,omitempty"`
}

// ConnectionPool is one kind of connection, of which a node refuses those beyond Limit.
type ConnectionPool struct {
	// Name is "client", "http" or "datagram".
	Name  string `json:"name"`
	Used  int    `json:"used"`
	Limit int    `json:"limit"`
}

// DiskUsage describes a replica's data directory and its file system.
type DiskUsage struct {
	UsedBytes      int64 `json:"used_bytes"`
	AvailableBytes int64 `json:"available_bytes"`
}

// GetUnreadyReason says why the node should get no traffic, or returns "".
func (s *NodeStatus) GetUnreadyReason() string {
	switch {
	case s.IsStopping:
		return "it is stopping"
	case s.Replica != nil && !isFollowing(s.Replica):
		return cmp.Or(s.Replica.StorageError, s.Replica.WaitingReason, "its state is "+s.Replica.State)
	case s.Replica != nil && s.Replica.IsCatchingUp:
		return fmt.Sprintf("it is catching up, %d MiB of log behind", s.Replica.LagBytes>>20)
	case !s.Gateway.HasPrimary:
		return "it reaches no primary"
	case s.RegistryError != "":
		return s.RegistryError
	case s.Probe != nil && !s.Probe.HasProgress:
		return "a test write through its gateway failed: " + s.Probe.Error
	default:
		return ""
	}
}
