package server

import (
	"errors"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/network/datagram"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// clientReadSize bounds the bytes read from one client per iteration, and with one partial frame
	// the memory that a paused client holds.
	clientReadSize = 16 << 10
	// maxRepliesPerIteration takes about 200 µs to send. Longer bursts would delay the next pack, whose
	// replies would then form a larger burst (journal/050-event-loop.md).
	maxRepliesPerIteration = 12
	// clientMaxInputSize leaves room for the data that may accompany a TLS handshake.
	clientMaxInputSize = 128<<10 + wire.ClientMaxFrameSize
)

// gatewayLoop drives one gateway core from one event loop. The first loop of a node also drives the uplink.
type gatewayLoop struct {
	node     *GatewayNode
	loop     *eventloop.Loop
	core     *gateway.Gateway
	pollCore eventloop.IterationHook
	links    []*gatewayLink
	endpoint *eventloop.DatagramEndpoint // nil unless datagrams are accepted

	// forwardedCount sums the requests of core and the packs of its uplink, up to the last iteration.
	forwardedCount uint64
	// linkedCluster is the configuration at the last call of dialNewReplicas.
	linkedCluster *config.Cluster
	// listedCluster is the configuration whose gateways the core lists.
	listedCluster        *config.Cluster
	credentialGeneration uint64
	drained              chan struct{}
	signalDrained        func()
	// failure is why the loop was stopped, or nil.
	failure error
}

func newGatewayLoop(node *GatewayNode, isPinned bool) (_ *gatewayLoop, err error) {
	l := &gatewayLoop{node: node, drained: make(chan struct{})}
	l.signalDrained = sync.OnceFunc(func() { close(l.drained) })
	tuning := &node.options.Cluster.Gateway
	l.loop, err = eventloop.NewLoop(eventloop.LoopOptions{
		CoalescingInterval: time.Duration(tuning.CoalescingInterval),
		MaxFlushCount:      maxRepliesPerIteration,
		IsPinned:           isPinned,
		IsBusyPolling:      tuning.BusyPoll && !node.options.IsEmbedded,
	})
	if err != nil {
		return nil, err
	}
	if len(node.loops) == 0 {
		l.core = node.uplink.AddCore(nil)
		l.pollCore = l.core.PollWithUplink
	} else {
		l.core = node.uplink.AddCore(l.wakeLoop)
		l.pollCore = l.core.Poll
	}
	l.core.SetDelaySource(l.loop.GetDelays)
	l.loop.SetIterationHook(l.poll)
	return l, nil
}

// nullResultStatus, in the first byte of a result, is the status that the benchmark takes as a success.
const nullResultStatus = 1

func fillNullResults(_, results []byte) {
	for offset := 0; offset < len(results); offset += multibatch.ResultSize {
		results[offset] = nullResultStatus
	}
}

func (l *gatewayLoop) wakeLoop() { l.loop.Post(func() {}) }

// connectUplink is called for the first loop, before it runs.
func (l *gatewayLoop) connectUplink() {
	if l.node.options.NullServer {
		replica := &gateway.NullReplica{FillResults: fillNullResults}
		l.pollCore = func(now time.Duration) time.Duration { return replica.Poll(now, l.core) }
		return
	}
	for slot := range wire.MaxMemberCount {
		l.links = append(l.links, &gatewayLink{owner: l, slot: slot, replicaIndex: -1})
	}
	l.dialNewReplicas()
}

// dialNewReplicas starts the unused links after each change of the cluster file.
func (l *gatewayLoop) dialNewReplicas() {
	if cluster := l.node.options.Cluster.GetCurrent(); cluster != l.linkedCluster {
		l.linkedCluster = cluster
		for _, link := range l.links {
			if link.replicaIndex < 0 {
				link.dial()
			}
		}
	}
}

func (l *gatewayLoop) run() error {
	err := l.loop.Run()
	l.core.AbortSubmissions()
	l.signalDrained()
	return errors.Join(err, l.failure)
}

func (l *gatewayLoop) poll(now time.Duration) (deadline time.Duration) {
	if generation := l.node.options.Credentials.GetGeneration(); generation != l.credentialGeneration {
		l.credentialGeneration = generation
		for _, link := range l.links {
			closeIfRevoked(link.conn, l.node.options.Credentials)
		}
	}
	l.updateGatewayAddresses()
	l.dialNewReplicas()
	deadline = l.pollCore(now)
	l.expectResults()
	if l.core.IsDrained() {
		l.signalDrained()
	}
	return deadline
}

// expectResults tells the event loop if this iteration has passed on a request or a pack.
func (l *gatewayLoop) expectResults() {
	forwardedCount := l.core.GetRequestCount()
	if len(l.links) > 0 {
		forwardedCount += l.node.uplink.GetPackCount()
	}
	if forwardedCount != l.forwardedCount {
		l.forwardedCount = forwardedCount
		l.loop.ExpectInput()
	}
}

func (l *gatewayLoop) acceptClient(conn *eventloop.Conn) eventloop.Handler {
	conn.SetInputLimits(clientReadSize, clientMaxInputSize)
	isOverLimit := conn.GetConnectionCountAtAccept() > l.node.connectionLimit
	return &gatewayClient{owner: l, client: l.core.AddClient(l.loop.GetTime(), conn, isOverLimit)}
}

// gatewayClient passes the events of a client connection to the core.
type gatewayClient struct {
	owner            *gatewayLoop
	client           *gateway.Client
	hasConsumedInput bool
}

func (c *gatewayClient) Prefetch() { prefetch.LoadValue(c.client) }

func (*gatewayClient) HandleOpen(*eventloop.Conn) {}

func (c *gatewayClient) HandleData(conn *eventloop.Conn, data []byte) int {
	owner := c.owner
	if !c.hasConsumedInput && owner.endpoint != nil && datagram.IsUpgradeRequest(data) {
		c.hasConsumedInput = true
		if err := owner.endpoint.Upgrade(conn); err != nil {
			owner.core.RejectClient(c.client, err.Error())
		}
		return len(data)
	}
	consumedCount := owner.core.HandleClientData(owner.loop.GetTime(), c.client, data)
	c.hasConsumedInput = c.hasConsumedInput || consumedCount > 0
	return consumedCount
}

func (c *gatewayClient) HandleDrain(*eventloop.Conn)        { c.owner.core.HandleClientDrain(c.client) }
func (c *gatewayClient) HandleClose(*eventloop.Conn, error) { c.owner.core.RemoveClient(c.client) }
