package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/node/defaults"
)

// Replication says how packs reach the backups.
type Replication string

const (
	// ReplicationStar sends every pack through the primary.
	ReplicationStar Replication = "star"
	// ReplicationFanOut has the gateways send each pack to every replica.
	ReplicationFanOut Replication = "fan_out"
	// ReplicationAuto is ReplicationStar if all replicas are on loopback addresses, where bandwidth
	// is free, and ReplicationFanOut otherwise. See journal/006-pack-fan-out.md.
	ReplicationAuto Replication = "auto"
)

// GetReplication returns ReplicationStar or ReplicationFanOut.
func (c *Cluster) GetReplication() Replication {
	switch {
	case c.Replica.Replication != ReplicationAuto:
		return c.Replica.Replication
	case slices.ContainsFunc(c.GetPeerAddresses(), isRemoteAddress):
		return ReplicationFanOut
	default:
		return ReplicationStar
	}
}

func isRemoteAddress(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err != nil || !parsed.Addr().IsLoopback()
}

// ReplicaTuning is the [replica] table. Its values may differ between replicas
// and between restarts.
type ReplicaTuning struct {
	FailureTimeout          Duration `toml:"failure_timeout" comment:"Longest silence after which a replica counts as failed."`
	MinFailureTimeout       Duration `toml:"min_failure_timeout" comment:"Shortest silence after which a primary is replaced. 0 is failure_timeout less 230 ms, and at least 50 ms."`
	CheckpointIntervalBytes ByteSize `toml:"checkpoint_interval_bytes" comment:"Decoded log bytes between checkpoints; at most half of retention_bytes is used."`
	PipelineDepth           int      `toml:"pipeline_depth" comment:"Uncommitted prepares from which the primary accumulates packs."`
	// BusyPoll saves a lone request the wake-ups of the replica's loop. It is off because that loop then occupies a
	// CPU. Turn it on if nothing else uses the CPUs. It saves an on-sale 0.2 ms too (journal/314-lone-request.md,
	// journal/checks/5160-on-sale-against-the-earlier-release.md).
	BusyPoll bool `toml:"busy_poll" comment:"Let the replica's event loop poll instead of sleep."`
	// PinExecution cuts the executions above 2 ms to a third. It is off because the thread cannot leave a CPU
	// that something else occupies. Turn it on if the process has CPUs of its own (journal/004-thread-placement.md).
	PinExecution         bool        `toml:"pin_execution" comment:"Reserve the first CPU of the process for execution. Only if no other process uses that CPU."`
	SpeculativeExecution bool        `toml:"speculative_execution" comment:"A replica executes a prepare while it syncs it. After a view change, a minority may then have to replay its log."`
	Replication          Replication `toml:"replication" comment:"auto, star or fan_out."`
	// KeepWatermarkAtStop lets a replica that stops in a bare majority restart with any other replica. It is off
	// because a reboot or a new container then needs all peers. Turn it on if replicas are stopped far more often
	// than their machines (journal/bugs/273-divergence-and-seals.md).
	KeepWatermarkAtStop bool `toml:"keep_watermark_at_stop,omitempty" comment:"Write no seal at a stop."`
}

// NewDefaultReplicaTuning returns the default [replica] table.
func NewDefaultReplicaTuning() ReplicaTuning {
	return ReplicaTuning{
		FailureTimeout:          Duration(defaults.FailureTimeout),
		CheckpointIntervalBytes: defaults.CheckpointIntervalBytes,
		PipelineDepth:           defaults.PipelineDepth,
		SpeculativeExecution:    defaults.SpeculativeExecution,
		Replication:             ReplicationAuto,
	}
}

// GetMinFailureTimeout resolves the default of MinFailureTimeout. It follows FailureTimeout, because an operator
// who has raised that expects shorter pauses to cause no view change.
func (t ReplicaTuning) GetMinFailureTimeout() Duration {
	const defaultRange = Duration(defaults.FailureTimeout - defaults.MinFailureTimeout)
	return cmp.Or(t.MinFailureTimeout, max(t.FailureTimeout-defaultRange, Duration(defaults.MinFailureTimeout)))
}

func (t ReplicaTuning) validate() error {
	var replicationErr error
	if t.Replication != ReplicationAuto && t.Replication != ReplicationStar && t.Replication != ReplicationFanOut {
		replicationErr = fmt.Errorf("replica.replication is %q, expected auto, star or fan_out", t.Replication)
	}
	return errors.Join(
		checkRange("replica.failure_timeout", t.FailureTimeout, Duration(100*time.Millisecond), Duration(time.Minute)),
		checkRange("replica.min_failure_timeout", t.GetMinFailureTimeout(), Duration(30*time.Millisecond),
			t.FailureTimeout),
		checkRange("replica.checkpoint_interval_bytes", t.CheckpointIntervalBytes, 64<<10, 1<<40),
		checkRange("replica.pipeline_depth", t.PipelineDepth, 1, 1024),
		replicationErr,
	)
}
