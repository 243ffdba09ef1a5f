// Package defaults has the default values that the cluster file shares with packages vsr, replica and session. It is
// separate from those, because clients import package config and must not link a replica.
package defaults

import "time"

// The defaults of the fields of config.ReplicaTuning with the same names.
const (
	FailureTimeout          = 280 * time.Millisecond
	MinFailureTimeout       = 50 * time.Millisecond
	CheckpointIntervalBytes = 1536 << 20
	PipelineDepth           = 4
	SpeculativeExecution    = true
)

// The defaults of the fields of config.Limits with the same names.
const (
	MaxSessionCount      = 1_000_000
	SessionIdleTimeout   = time.Hour
	ReplyCacheBytes      = 256 << 20
	IdempotencyKeyWindow = 10 * time.Minute
	IdempotencyKeyBytes  = 256 << 20
)
