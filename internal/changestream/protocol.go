package changestream

import "github.com/palomar-seats/packlog/internal/wire"

// The endpoints of a replica's admin listener.
const (
	// StatusPath returns a Status as JSON, and makes the replica record changes.
	StatusPath = "/v1/changes/status"
	// StreamPath streams blocks without end. It answers 410 Gone if the start is
	// not retained, and 503 if the replica has no capacity for the stream.
	StreamPath = "/v1/changes"

	// FromParameter selects the start of a stream: an op, FromOldest or FromSnapshot.
	FromParameter = "from"
	// FromOldest starts at the oldest op that the replica can serve.
	FromOldest = "oldest"
	// FromSnapshot starts with a snapshot of the current state.
	FromSnapshot = "snapshot"
)

// Status is what a consumer needs to select a replica.
type Status struct {
	ClusterID wire.ClusterID `json:"cluster_id"`
	IsPrimary bool           `json:"is_primary"`
	// Op is the last op that the replica has begun to execute. It records all later ones.
	Op uint64 `json:"op"`
	// OldestOp is where FromOldest starts. It is later on a replica that has installed a checkpoint.
	OldestOp uint64 `json:"oldest_op"`
}
