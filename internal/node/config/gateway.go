package config

import (
	"errors"
	"time"
)

// GatewayTuning is the [gateway] table. It applies to standalone and embedded
// gateways, and its values may differ between nodes and between restarts.
// docs/reference/configuration.md explains them.
type GatewayTuning struct {
	LoopCount int `toml:"loop_count" comment:"Event loops (threads) per gateway. 0 selects a count from the number of cores."`
	// BusyPoll saves a lone request the wake-ups of the loops. It is off because each loop then occupies a CPU. Turn
	// it on for a light load on CPUs that nothing else uses (journal/314-lone-request.md).
	BusyPoll bool `toml:"busy_poll" comment:"Let the loops of a standalone gateway poll instead of sleep."`
	// PinLoops lowers p99 by a third at peak load on CPUs that nothing else uses; turn it on only there. It is off
	// because a loop cannot leave a CPU that another thread occupies (journal/300-one-uplink.md).
	PinLoops                bool     `toml:"pin_loops" comment:"Bind each loop of a standalone gateway to one CPU. Only for a process that has its CPUs to itself."`
	MaxConnectionCount      int      `toml:"max_connection_count" comment:"0 selects the descriptor limit minus a reserve for peers and files."`
	MaxHTTPConnectionCount  int      `toml:"max_http_connection_count" comment:"Connections of the HTTP API. Beyond 512 they share descriptors with client connections."`
	MaxUnauthenticatedCount int      `toml:"max_unauthenticated_count"`
	AcceptDatagrams         bool     `toml:"accept_datagrams" comment:"Also serve clients over UDP, on the port number of client_address."`
	HelloTimeout            Duration `toml:"hello_timeout"`
	StallTimeout            Duration `toml:"stall_timeout"`
	CoalescingInterval      Duration `toml:"coalescing_interval"`

	MaxQueueBytes   ByteSize `toml:"max_queue_bytes" comment:"Per loop."`
	MaxPackBytes    ByteSize `toml:"max_pack_bytes"`
	PipelineDepth   int      `toml:"pipeline_depth"`
	MinPackInterval Duration `toml:"min_pack_interval"`
	CompressPacks   bool     `toml:"compress_packs"`

	// Cluster files of earlier releases may have these keys, which have no effect.
	IgnoredFillDelay         Duration `toml:"fill_delay,omitempty"`
	IgnoredMaxPackBatchCount int      `toml:"max_pack_batch_count,omitempty"`
}

// NewDefaultGatewayTuning returns the default [gateway] table.
func NewDefaultGatewayTuning() GatewayTuning {
	return GatewayTuning{
		MaxHTTPConnectionCount:  10_000,
		MaxUnauthenticatedCount: 4096,
		AcceptDatagrams:         true,
		HelloTimeout:            Duration(10 * time.Second),
		StallTimeout:            Duration(30 * time.Second),
		CoalescingInterval:      Duration(200 * time.Microsecond),
		MaxQueueBytes:           4 << 20,
		MaxPackBytes:            256 << 10,
		PipelineDepth:           8,
		MinPackInterval:         Duration(250 * time.Microsecond),
		CompressPacks:           true,
	}
}

func (t GatewayTuning) validate() error {
	const second, hour = Duration(time.Second), Duration(time.Hour)
	return errors.Join(
		checkRange("gateway.loop_count", t.LoopCount, 0, 256),
		checkRange("gateway.max_connection_count", t.MaxConnectionCount, 0, 1<<24),
		checkRange("gateway.max_http_connection_count", t.MaxHTTPConnectionCount, 1, 1<<20),
		checkRange("gateway.max_unauthenticated_count", t.MaxUnauthenticatedCount, 1, 1<<20),
		checkRange("gateway.hello_timeout", t.HelloTimeout, second/100, hour),
		checkRange("gateway.stall_timeout", t.StallTimeout, second/100, hour),
		checkRange("gateway.coalescing_interval", t.CoalescingInterval, 0, second/500),
		checkRange("gateway.max_pack_bytes", t.MaxPackBytes, 16<<10, 512<<10),
		checkRange("gateway.max_queue_bytes", t.MaxQueueBytes, t.MaxPackBytes, 1<<30),
		checkRange("gateway.pipeline_depth", t.PipelineDepth, 1, 1<<16),
		checkRange("gateway.min_pack_interval", t.MinPackInterval, 1, second),
	)
}
