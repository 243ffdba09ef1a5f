package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// defaultDatagramConnectionLimit bounds the clients that use UDP and so hold no descriptor.
	defaultDatagramConnectionLimit = 1 << 17
	// clientSendBufferSize bounds the kernel memory of a client that does not read.
	clientSendBufferSize = 128 << 10

	// uplinkCostDivisor is the reciprocal of the uplink's share of the CPU time of a request
	// (journal/410-background-writes.md).
	uplinkCostDivisor    = 10
	coresPerEmbeddedLoop = 16
	// MaxDefaultGatewayLoopCount bounds the loops that a gateway.loop_count of 0 selects.
	MaxDefaultGatewayLoopCount = 8
)

// GatewayNodeOptions configures StartGatewayNode.
type GatewayNodeOptions struct {
	Admission packlog.Admission
	Cluster   *config.Cluster
	// ListenAddress is the "host:port" for clients. Port 0 selects a free port.
	ListenAddress string
	// ClientAddress is the node's client_address in the cluster file. It defaults to the listener's address.
	ClientAddress string
	// Credentials, if nil, disables TLS and authentication.
	Credentials *credentials.Node
	// CheckRegistry is that of gateway.Options.
	CheckRegistry func() error
	// GetLineageRoots is that of gateway.Options.
	GetLineageRoots func() [][4]byte
	// IsEmbedded says that a replica shares the process, and so its descriptors.
	IsEmbedded bool
	// ForkID is that of gateway.Options.
	ForkID wire.HistoryID
	// NullServer answers every request at once with successful results and contacts no replica. It
	// measures the ceiling of the load generator and the sockets, and is off because it stores
	// nothing. Only the benchmark turns it on (journal/052-gateway-cpu.md).
	NullServer bool
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// GatewayNode is a running gateway: one listener, one uplink and several event loops, each with its own
// gateway core and clients. Its methods are safe for concurrent use.
type GatewayNode struct {
	options         GatewayNodeOptions
	loops           []*gatewayLoop
	uplink          *gateway.Uplink // belongs to loops[0]
	submissions     submissionRouter
	listener        *eventloop.Listener
	descriptors     descriptorBudget
	connectionLimit int
	// spareDescriptorCount is what gateway.max_connection_count leaves of the clients' descriptors.
	spareDescriptorCount int
	group                errgroup.Group
}

// StartGatewayNode listens for clients, starts to connect to the replicas, and returns.
func StartGatewayNode(options GatewayNodeOptions) (*GatewayNode, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if tuning := options.Cluster.Gateway; tuning.IgnoredFillDelay != 0 || tuning.IgnoredMaxPackBatchCount != 0 {
		options.Logger.Warn("gateway.fill_delay and gateway.max_pack_batch_count have no effect; remove them")
	}
	node := &GatewayNode{options: options}
	if err := node.createLoops(); err != nil {
		for _, loop := range node.loops {
			loop.loop.Close()
		}
		return nil, fmt.Errorf("start the gateway: %w", err)
	}
	node.loops[0].connectUplink()
	for _, loop := range node.loops {
		node.group.Go(func() error {
			defer node.stopLoops()
			return loop.run()
		})
	}
	return node, nil
}

func (n *GatewayNode) createLoops() (err error) {
	tuning := n.options.Cluster.Gateway
	loopCount := cmp.Or(tuning.LoopCount, getDefaultGatewayLoopCount(n.options.IsEmbedded))
	if n.descriptors, err = readDescriptorBudget(n.options.IsEmbedded); err != nil {
		return err
	}
	descriptorCount := n.descriptors.clientCount
	n.connectionLimit = min(descriptorCount, cmp.Or(tuning.MaxConnectionCount, descriptorCount))
	n.spareDescriptorCount = descriptorCount - n.connectionLimit
	n.submissions = newSubmissionRouter(loopCount, int(tuning.MaxQueueBytes))
	n.submissions.isLoopBusy = func(index int) bool { return n.loops[index].loop.IsCoalescing() }
	loopsByTransport := make(map[*eventloop.Loop]*gatewayLoop)
	listenOptions := eventloop.ListenOptions{
		SocketOptions:      eventloop.SocketOptions{SendBufferSize: clientSendBufferSize, DetectsDeadPeer: true},
		TLS:                n.options.Credentials.NewClientListenerTLSConfig(),
		HandshakeTimeout:   time.Duration(tuning.HelloTimeout),
		IsPermitted:        newOwnerFilter(n.options.Cluster, n.options.Logger),
		MaxConnectionCount: n.connectionLimit + n.descriptors.refusedClientCount,
	}
	n.uplink, err = gateway.NewUplink(n.getCoreOptions(loopCount), eventloop.ReadClock(),
		func() { n.loops[0].wakeLoop() })
	if err != nil {
		return err
	}
	var transportLoops []*eventloop.Loop
	for range loopCount {
		loop, err := newGatewayLoop(n, tuning.PinLoops && !n.options.IsEmbedded)
		if err != nil {
			return err
		}
		n.loops = append(n.loops, loop)
		transportLoops = append(transportLoops, loop.loop)
		loopsByTransport[loop.loop] = loop
	}
	listenOptions.Loops = buildAcceptOrder(transportLoops)
	n.listener, err = n.loops[0].loop.Listen(n.options.ListenAddress, listenOptions,
		func(conn *eventloop.Conn) eventloop.Handler {
			return loopsByTransport[conn.GetLoop()].acceptClient(conn)
		})
	if err != nil || !n.acceptsDatagrams() {
		return err
	}
	endpoints, err := eventloop.ListenDatagrams(n.listener.GetAddress(), transportLoops, n.getDatagramLimit())
	for index, endpoint := range endpoints {
		n.loops[index].endpoint = endpoint
	}
	return err
}

// acceptsDatagrams is false with owner_only, which can check the user only of a TCP connection.
func (n *GatewayNode) acceptsDatagrams() bool {
	return n.options.Cluster.Gateway.AcceptDatagrams && !n.options.Cluster.IsRestrictedToOwner()
}

// buildAcceptOrder returns the order in which the loops get connections. The first loop skips one of
// uplinkCostDivisor turns per loop, so that all loops are equally busy.
func buildAcceptOrder(loops []*eventloop.Loop) (order []*eventloop.Loop) {
	for turn := range uplinkCostDivisor {
		if turn < uplinkCostDivisor-len(loops) {
			order = append(order, loops[0])
		}
		order = append(order, loops[1:]...)
	}
	return order
}

// getDefaultGatewayLoopCount gives a standalone gateway all cores, and leaves most of them to a replica.
func getDefaultGatewayLoopCount(isEmbedded bool) int {
	loopCount := eventloop.GetCoreCount()
	if isEmbedded {
		loopCount = max(loopCount/coresPerEmbeddedLoop, min(loopCount/4, 2), 1)
	}
	return min(loopCount, MaxDefaultGatewayLoopCount)
}

func (n *GatewayNode) getCoreOptions(loopCount int) gateway.Options {
	cluster := n.options.Cluster
	tuning := cluster.Gateway
	options := gateway.Options{
		GatewayID:               rand.Uint64(),
		IsNearLimit:             func(link gateway.ClientLink) bool { return n.loops[0].isNearLimit(link) },
		CountExcessConnections:  func() int { return n.listener.AdjustConnectionCount(0) - n.connectionLimit },
		ReportSlowRequest:       n.logSlowRequest,
		ClusterID:               cluster.ClusterID,
		ForkID:                  cmp.Or(n.options.ForkID, n.options.Cluster.GetRecoveredHistoryID()),
		Admission:               n.options.Admission,
		Application:             cluster.Application,
		Authenticator:           n.options.Credentials,
		CheckRegistry:           n.options.CheckRegistry,
		GetLineageRoots:         n.options.GetLineageRoots,
		ReplacedClusterIDs:      n.options.Cluster.ReplacedClusterIDs,
		SessionIdleTimeout:      time.Duration(cluster.Limits.SessionIdleTimeout),
		MaxPackSize:             int(tuning.MaxPackBytes),
		PipelineDepth:           tuning.PipelineDepth,
		MinPackInterval:         time.Duration(tuning.MinPackInterval),
		DisableCompression:      !tuning.CompressPacks,
		MaxQueueSize:            int(tuning.MaxQueueBytes),
		MaxUnauthenticatedCount: max(tuning.MaxUnauthenticatedCount/loopCount, 1),
		HelloTimeout:            time.Duration(tuning.HelloTimeout),
		StallTimeout:            time.Duration(tuning.StallTimeout),
	}
	if n.options.NullServer {
		options.DisableCompression = true
	}
	return options
}

func (n *GatewayNode) logSlowRequest(request gateway.SlowRequest) {
	attributes := []any{
		"credential", request.Credential, "is_http", request.IsHTTP, "cost", request.Cost,
		"latency", request.Latency.Round(time.Millisecond), "turn_wait", request.TurnWait.Round(time.Millisecond),
	}
	if request.RequestID != "" {
		attributes = append(attributes, "request_id", fmt.Sprintf("%.128s", request.RequestID))
	}
	for stage, duration := range request.Stages {
		attributes = append(attributes, metrics.Stage(stage).String(), duration.Round(time.Millisecond))
	}
	n.options.Logger.Info("slow request", attributes...)
}

// GetAddress returns the "host:port" on which the node accepts clients.
func (n *GatewayNode) GetAddress() string { return n.listener.GetAddress().String() }

// GetStatistics returns the sum over all loops.
func (n *GatewayNode) GetStatistics() gateway.Statistics {
	snapshots := make([]gateway.Statistics, len(n.loops))
	var waitGroup sync.WaitGroup
	for index, loop := range n.loops {
		waitGroup.Add(1)
		isPosted := loop.loop.Post(func() {
			defer waitGroup.Done()
			snapshots[index] = loop.core.GetStatistics()
		})
		if !isPosted {
			waitGroup.Done()
		}
	}
	waitGroup.Wait()
	for index := range snapshots[1:] {
		snapshots[0].Add(&snapshots[index+1])
	}
	return snapshots[0]
}

// Submit packs a query or a request, keyed or not, together with the clients' requests. batch.Events must
// stay unchanged until complete is called. complete is called exactly once, possibly on an event
// loop, so it must not block; it owns the reply. An error that wraps gateway.ErrNotAccepted proves
// that the batch is not applied. After gateway.ErrAborted its outcome is unknown.
func (n *GatewayNode) Submit(sender gateway.Sender, batch multibatch.Batch, complete func(multibatch.Reply, error)) {
	loopIndex, complete := n.submissions.selectLoop(batch.Events, complete)
	loop := n.loops[loopIndex]
	isPosted := loop.loop.Post(func() {
		if err := loop.core.Submit(loop.loop.GetTime(), sender, batch, complete); err != nil {
			complete(multibatch.Reply{}, err)
		}
	})
	if !isPosted {
		complete(multibatch.Reply{}, gateway.ErrShuttingDown)
	}
}

// Drain stops accepting connections and requests, answers the accepted requests and tells each
// client to move to another gateway. It returns when that is done or ctx ends. Close follows it.
func (n *GatewayNode) Drain(ctx context.Context) error {
	n.loops[0].loop.Post(n.listener.Close)
	for _, loop := range n.loops {
		loop.loop.Post(loop.core.BeginDrain)
	}
	for _, loop := range n.loops {
		select {
		case <-loop.drained:
		case <-ctx.Done():
			return fmt.Errorf("drain the gateway: %w", context.Cause(ctx))
		}
	}
	return nil
}

// Wait blocks until the node has stopped, and returns the error that stopped it, if any.
func (n *GatewayNode) Wait() error { return n.group.Wait() }

// Close closes every connection and waits for the loops to stop.
func (n *GatewayNode) Close() error {
	n.stopLoops()
	return n.Wait()
}

func (n *GatewayNode) stopLoops() {
	for _, loop := range n.loops {
		loop.loop.Stop()
	}
}
