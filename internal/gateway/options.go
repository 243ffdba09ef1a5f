package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Authenticator checks client tokens. *credentials.Node implements it.
type Authenticator interface {
	Authenticate(token []byte) (credentials.Principal, error)
	// IsValid is called for every connection after GetGeneration has changed.
	IsValid(principal credentials.Principal) bool
	GetGeneration() uint64
}

// Options configures a Gateway. A zero size, count or duration selects the default in its comment, or else
// that of config.GatewayTuning.
type Options struct {
	ClusterID wire.ClusterID
	// Application is the name that each client and each replica must have.
	Application wire.ApplicationName
	Admission   packlog.Admission
	// GatewayID is drawn at random for each Uplink, so that pack IDs never repeat.
	GatewayID uint64
	// ForkID is the ID of the last ForkError of the process, or zero. The gateway refuses the histories before it.
	ForkID wire.HistoryID
	// LinkVersions defaults to those of the build.
	LinkVersions wire.LinkVersionRange
	// Authenticator, if nil, accepts every client as an administrator.
	Authenticator Authenticator
	// CheckRegistry, if not nil, fails while Authenticator may lack a revocation. The gateway then serves no client.
	CheckRegistry func() error
	// GetLineageRoots, if not nil, returns wire.ClientLineage.Roots. Any core calls it, so it must not block.
	GetLineageRoots func() [][4]byte
	// ReplacedClusterIDs decides wire.ClientLineage.IsSuccessor.
	ReplacedClusterIDs []wire.ClusterID
	// SessionIdleTimeout is the cluster's limit. Clients refresh their session four times within
	// it, and a connection that is silent for longer is closed. Zero disables both.
	SessionIdleTimeout time.Duration
	// IsNearLimit, if not nil, reports whether the connection limit that applies to link is nearly
	// reached. Standby connections are then refused and closed.
	IsNearLimit func(link ClientLink) bool
	// CountExcessConnections, if not nil, returns the number of TCP connections of all cores minus their limit.
	CountExcessConnections func() int
	// ReportSlowRequest, if not nil, is called by any core, at most once in 5 s.
	ReportSlowRequest func(SlowRequest)

	// MaxPackSize bounds the raw size of a pack. It must fit into a prepare.
	MaxPackSize int
	// MaxPackBatchCount, if positive, bounds the batches of a pack. Only the simulator and tests set it.
	MaxPackBatchCount int
	// PipelineDepth is the number of unanswered packs at which partly filled packs are held back.
	// Packs are spaced by the round-trip time divided by it.
	PipelineDepth int
	// MinPackInterval is the least spacing of partly filled packs while one is unanswered. It bounds
	// the message rate at the primary when round trips are short.
	MinPackInterval time.Duration
	// FillDelay, if positive, replaces self-clocked packing with a fixed timer. Only the simulator sets it, to build
	// large packs: it adds its whole value to the latency at low rates (journal/051-packing-policy.md).
	FillDelay time.Duration
	// DisableCompression sends raw packs. It saves about 30 ns per event on a CPU without AVX-512, and is
	// off because the log and the links then carry 2.5 times the bytes. Turn it on only for such a CPU
	// with bandwidth to spare (journal/031-pack-compression.md).
	DisableCompression bool

	// MaxQueueSize bounds the raw size of one core's requests that wait for their first
	// transmission. The submissions of each credential may add half as much again.
	MaxQueueSize int
	// MaxWindowSize caps the window that the primary advertises. Default 32 MiB.
	MaxWindowSize int
	// FairShareSize is the number of bytes that one client adds per turn. Default 16 KiB.
	FairShareSize int
	// MaxClientInFlightCount bounds the unanswered batches of a connection. The default, 128, leaves
	// room for one duplicate of each request of a full session window.
	MaxClientInFlightCount int
	// MaxInFlightWeight is the weight (work.go) of a connection's unanswered requests from which it is not
	// read. Default 9,000.
	MaxInFlightWeight int
	// MaxUnauthenticatedCount bounds the connections that have not sent a valid hello.
	MaxUnauthenticatedCount int

	// HelloTimeout bounds the time from accepting a connection to its valid hello.
	HelloTimeout time.Duration
	// StallTimeout bounds the time for which a client may leave a frame incomplete or its socket
	// full.
	StallTimeout time.Duration
	// ResendTimeout is the time after which the oldest unanswered pack and all later ones are sent
	// again to the same primary. It doubles up to eight times its value. Default 1 s.
	ResendTimeout time.Duration
	// ReplicaSilenceTimeout is the silence after which a primary counts as unreachable and a backup
	// gets no copies. Default 250 ms.
	ReplicaSilenceTimeout time.Duration
	// LinkTimeout is the silence, or the time in which no pack arrives, after which the link to a
	// replica is closed. Default 3 s.
	LinkTimeout time.Duration
	// MaintenanceInterval is the resolution of the replica timeouts. A client timeout is enforced
	// within half of the shorter of HelloTimeout and StallTimeout. Default 20 ms.
	MaintenanceInterval time.Duration
}

func setDefault[T int | time.Duration](name string, value *T, defaultValue, minValue T) error {
	*value = cmp.Or(*value, defaultValue)
	if *value < minValue {
		return fmt.Errorf("gateway option %s is %v, expected at least %v", name, *value, minValue)
	}
	return nil
}

func (o *Options) applyDefaults() error {
	o.LinkVersions = cmp.Or(o.LinkVersions, wire.GetSupportedLinkVersions())
	if o.Authenticator == nil {
		o.Authenticator = (*credentials.Node)(nil)
	}
	if o.CheckRegistry == nil {
		o.CheckRegistry = func() error { return nil }
	}
	tuning := config.NewDefaultGatewayTuning()
	return errors.Join(
		setDefault("MaxPackSize", &o.MaxPackSize, int(tuning.MaxPackBytes), minPackSize),
		setDefault("MaxPackBatchCount", &o.MaxPackBatchCount, multibatch.MaxPackSize, 1),
		setDefault("PipelineDepth", &o.PipelineDepth, tuning.PipelineDepth, 1),
		setDefault("MinPackInterval", &o.MinPackInterval, time.Duration(tuning.MinPackInterval), 1),
		setDefault("MaxQueueSize", &o.MaxQueueSize, int(tuning.MaxQueueBytes), o.MaxPackSize),
		setDefault("MaxWindowSize", &o.MaxWindowSize, 32<<20, 1),
		setDefault("FairShareSize", &o.FairShareSize, 16<<10, 1),
		setDefault("MaxClientInFlightCount", &o.MaxClientInFlightCount, 2*wire.ClientMaxInFlight, 1),
		setDefault("MaxInFlightWeight", &o.MaxInFlightWeight, packlog.MaxInFlightWeight, 1),
		setDefault("MaxUnauthenticatedCount", &o.MaxUnauthenticatedCount, tuning.MaxUnauthenticatedCount, 1),
		setDefault("HelloTimeout", &o.HelloTimeout, time.Duration(tuning.HelloTimeout), 1),
		setDefault("StallTimeout", &o.StallTimeout, time.Duration(tuning.StallTimeout), 1),
		setDefault("ResendTimeout", &o.ResendTimeout, time.Second, 1),
		setDefault("ReplicaSilenceTimeout", &o.ReplicaSilenceTimeout, 250*time.Millisecond, 1),
		setDefault("LinkTimeout", &o.LinkTimeout, 3*time.Second, 1),
		setDefault("MaintenanceInterval", &o.MaintenanceInterval, 20*time.Millisecond, 1),
	)
}
