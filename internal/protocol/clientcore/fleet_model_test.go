package clientcore

import (
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The fleet model runs thousands of sessions in simulated time. Each gateway is one CPU with a queue, and all
// clients share one link, so every ping, copy and handshake delays other requests and a feedback loop shows.
const (
	// clientsPerCore at requestInterval take 69% of a gateway's CPU time.
	clientsPerCore   = 4000
	requestInterval  = 150 * time.Millisecond
	packetCPUTime    = 13 * time.Microsecond
	handshakeCPUTime = 600 * time.Microsecond
	// A packet has packetOverhead bytes besides its frame, and a client sends handshakeSize bytes to connect.
	packetOverhead, handshakeSize = 80, 2200
	networkDelay                  = 250 * time.Microsecond
	commitDelay                   = 2 * time.Millisecond
	balancerAddress               = "balancer:1"
)

type fleetEvent struct {
	time   time.Duration
	number int
	run    func()
}

type eventHeap []fleetEvent

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].number < h[j].number
}
func (h *eventHeap) Push(event any) { *h = append(*h, event.(fleetEvent)) }
func (h *eventHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// queueServer serves work in arrival order.
type queueServer struct{ idleTime time.Duration }

// addWork returns when the work is complete.
func (q *queueServer) addWork(now, duration time.Duration) time.Duration {
	q.idleTime = max(q.idleTime, now) + duration
	return q.idleTime
}

type fleetOptions struct {
	gatewayCount, clientCount int
	// configuredCount, if not 0, is the number of gateways whose addresses the clients are given.
	configuredCount      int
	hasZones, isBalanced bool
	// unlistedCount is the number of last gateways that no gateway lists.
	unlistedCount int
	// isPassive makes the clients send nothing but one copy of each request.
	isPassive bool
	// connectDuration, if not 0, makes the clients connect during the load.
	connectDuration time.Duration
	// linkTimePerByte is 0 for an unlimited link.
	linkTimePerByte time.Duration
}

type fleet struct {
	fleetOptions
	t          *testing.T
	now        time.Duration
	random     *rand.Rand
	events     eventHeap
	eventCount int
	uplink     queueServer
	// Nothing commits from stallStart to stallEnd.
	stallStart, stallEnd time.Duration
	extraCommitDelay     time.Duration
	// requestTimeout is 0 for requests without a deadline.
	requestTimeout time.Duration
	gateways       []*fleetGateway
	clients        []*fleetClient
	requests       []fleetRequest
	// packetCount counts the frames that clients have sent.
	packetCount, handshakeCount int
}

// fleetRequest has an endTime of NoDeadline until it has its results.
type fleetRequest struct{ startTime, endTime time.Duration }

// newFleet returns a fleet that has been under load for 2 s, unless its clients connect during the load.
func newFleet(t *testing.T, options fleetOptions) *fleet {
	f := &fleet{fleetOptions: options, t: t, random: rand.New(rand.NewPCG(1, 0))}
	for index := range f.gatewayCount {
		gateway := &fleetGateway{fleet: f, description: wire.ClientGateway{Address: fmt.Sprint("g", index, ":1")}}
		if f.hasZones {
			gateway.description.Zone = fmt.Sprint(3 * index / f.gatewayCount)
		}
		f.gateways = append(f.gateways, gateway)
	}
	if f.connectDuration > 0 {
		f.addClients(f.connectDuration, 0)
		return f
	}
	const idleDuration = 90 * time.Second
	f.addClients(20*time.Second, idleDuration)
	f.runFor(idleDuration + 2*time.Second)
	if *clusterDecides {
		f.startClusterDecisions()
	}
	return f
}

func (f *fleet) addClients(connectDuration, loadStart time.Duration) {
	config := Config{LearnsGateways: true}
	for _, gateway := range f.gateways {
		config.Addresses = append(config.Addresses, gateway.description.Address)
	}
	if f.isPassive {
		config.PingDelay = time.Hour
	}
	if f.isBalanced {
		config.Addresses = []string{balancerAddress}
	} else if f.configuredCount > 0 {
		config.Addresses = config.Addresses[:f.configuredCount]
	}
	for index := range f.clientCount {
		group, err := NewGroup(config, f.random.Uint64())
		if err != nil {
			f.t.Fatal(err)
		}
		client := &fleetClient{fleet: f, timerDeadline: NoDeadline}
		client.session = group.NewSession(client, [16]byte{1}, index)
		if !f.isPassive {
			client.session.EnableStandby()
		}
		f.clients = append(f.clients, client)
		f.scheduleAt(time.Duration(f.random.Int64N(int64(connectDuration))), func() {
			client.session.Start(f.now)
			client.armTimer()
			client.scheduleRequest(max(f.now, loadStart))
		})
	}
}

func (f *fleet) scheduleAt(eventTime time.Duration, run func()) {
	f.eventCount++
	heap.Push(&f.events, fleetEvent{max(eventTime, f.now), f.eventCount, run})
}

func (f *fleet) runFor(duration time.Duration) {
	endTime := f.now + duration
	for len(f.events) > 0 && f.events[0].time <= endTime {
		event := f.events[0]
		heap.Pop(&f.events)
		f.now = event.time
		event.run()
	}
	f.now = endTime
}

// getLatency returns a quantile over the requests that were submitted within duration from startTime.
// An unanswered request counts with its age.
func (f *fleet) getLatency(quantile float64, startTime, duration time.Duration) time.Duration {
	var latencies []time.Duration
	for _, request := range f.requests {
		if request.startTime >= startTime && request.startTime < startTime+duration {
			latencies = append(latencies, min(request.endTime, f.now)-request.startTime)
		}
	}
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)-1))]
}

// getRecoveryTime returns when the last request with a latency above limit was submitted.
func (f *fleet) getRecoveryTime(limit time.Duration) (recoveryTime time.Duration) {
	for _, request := range f.requests {
		if min(request.endTime, f.now)-request.startTime > limit {
			recoveryTime = request.startTime
		}
	}
	return recoveryTime
}

type fleetClient struct {
	fleet         *fleet
	session       *Session
	timerDeadline time.Duration
	// suspect is the connection that the cluster has told the client to leave, with -cluster-decides.
	suspect *Connection
}

func (c *fleetClient) scheduleRequest(earliestTime time.Duration) {
	f := c.fleet
	f.scheduleAt(earliestTime+time.Duration(f.random.ExpFloat64()*float64(requestInterval)), func() {
		f.requests = append(f.requests, fleetRequest{f.now, NoDeadline})
		request := Request{Events: newEvents(c.session.window.next), Tag: uint64(len(f.requests))}
		if f.requestTimeout != 0 {
			request.Deadline = f.now + f.requestTimeout
		}
		_, _ = c.session.Submit(f.now, request) // A request that the session refuses stays unanswered.
		c.armTimer()
		c.scheduleRequest(f.now)
	})
}

func (c *fleetClient) armTimer() {
	deadline := c.session.GetNextDeadline()
	if deadline >= c.timerDeadline {
		return
	}
	c.timerDeadline = deadline
	c.fleet.scheduleAt(deadline, func() {
		if c.timerDeadline == deadline {
			c.timerDeadline = NoDeadline
			c.session.Tick(c.fleet.now)
			c.armTimer()
		}
	})
}

func (c *fleetClient) OnComplete(completion Completion) {
	if completion.Outcome == OutcomeApplied {
		c.fleet.requests[completion.Tag-1].endTime = c.fleet.now
	}
}
func (*fleetClient) OnActivate(Link)               {}
func (*fleetClient) OnExtraReply(wire.ClientReply) {}
func (*fleetClient) OnStateChange(State, error)    {}

func (c *fleetClient) Dial(connection *Connection) Link {
	f := c.fleet
	link := &fleetLink{client: c, connection: connection, gateway: f.gateways[connection.GetGatewayIndex()]}
	if f.isBalanced {
		link.gateway = f.gateways[f.random.IntN(len(f.gateways))]
	}
	if link.gateway.isStopped {
		link.reset()
		return link
	}
	f.handshakeCount++
	link.gateway.links = append(link.gateway.links, link)
	link.sendToGateway(handshakeSize, handshakeCPUTime, func() {
		link.notifyClient(func() { connection.OnConnected(f.now) })
	})
	return link
}

type fleetLink struct {
	client     *fleetClient
	gateway    *fleetGateway
	connection *Connection
	isClosed   bool
}

func (l *fleetLink) Close() { l.isClosed = true }

func (l *fleetLink) Send(frame []byte) {
	l.client.fleet.packetCount++
	frame = slices.Clone(frame)
	l.sendToGateway(len(frame)+packetOverhead, packetCPUTime, func() { l.gateway.handleFrame(l, frame) })
}

func (l *fleetLink) sendToGateway(size int, cpuTime time.Duration, handle func()) {
	f := l.client.fleet
	arrivalTime := f.uplink.addWork(f.now, time.Duration(size)*f.linkTimePerByte) + networkDelay
	f.scheduleAt(arrivalTime, func() { l.gateway.runOnCPU(cpuTime, handle) })
}

func (l *fleetLink) sendToClient(data []byte) {
	l.notifyClient(func() { l.connection.Receive(l.client.fleet.now, data) })
}

func (l *fleetLink) reset() {
	l.notifyClient(func() {
		l.isClosed = true
		l.connection.OnDisconnected(l.client.fleet.now, errors.New("connection reset"))
	})
}

func (l *fleetLink) notifyClient(notify func()) {
	f := l.client.fleet
	f.scheduleAt(f.now+networkDelay+l.gateway.outputDelay, func() {
		if !l.isClosed {
			notify()
			l.client.armTimer()
		}
	})
}

type fleetGateway struct {
	fleet       *fleet
	description wire.ClientGateway
	cpu         queueServer
	links       []*fleetLink
	// acceptTimes describes the unanswered requests, and peakLatencies the last two periods of 50 ms.
	acceptTimes   []time.Duration
	peakLatencies [2]time.Duration
	period        time.Duration

	// forwardTime is when the last request left for the primary.
	forwardTime time.Duration
	outputDelay time.Duration
	// isolationTime, if not 0, is when the gateway lost its primary for good.
	isolationTime              time.Duration
	isStopped, isTokenRejected bool
}

func (g *fleetGateway) pause(duration time.Duration) { g.cpu.addWork(g.fleet.now, duration) }

// stutter pauses the gateway for pauseDuration in every period from startTime on.
func (g *fleetGateway) stutter(startTime, pauseDuration, period time.Duration) {
	g.fleet.scheduleAt(startTime, func() {
		g.pause(pauseDuration)
		g.stutter(startTime+period, pauseDuration, period)
	})
}

func (g *fleetGateway) stop() {
	for _, link := range g.links {
		link.reset()
	}
	g.isStopped, g.links = true, nil
}

func (g *fleetGateway) runOnCPU(cpuTime time.Duration, run func()) {
	f := g.fleet
	arrivalTime := f.now
	f.scheduleAt(g.cpu.addWork(f.now, cpuTime), func() {
		g.observeLatency(f.now - arrivalTime - cpuTime)
		run()
	})
}

func (g *fleetGateway) observeLatency(latency time.Duration) {
	for ; g.period < g.fleet.now/(50*time.Millisecond); g.period++ {
		g.peakLatencies = [2]time.Duration{0, g.peakLatencies[0]}
	}
	g.peakLatencies[0] = max(g.peakLatencies[0], latency)
}

func (g *fleetGateway) handleFrame(link *fleetLink, frame wire.ClientFrame) {
	switch frameType := frame.GetType(); {
	case g.isTokenRejected:
		link.sendToClient(wire.AppendClientError(nil, wire.ClientError{Code: wire.ClientErrorUnauthenticated}))
	case frameType == wire.ClientFrameHello:
		g.sendAfterCommit(link, append(g.buildTopologyFrame(), newWelcome()...))
	case frameType == wire.ClientFrameRequest:
		request, _ := wire.ParseClientRequest(frame)
		g.sendAfterCommit(link, wire.AppendClientReply(nil, newReply(request.Sequence, multibatch.StatusApplied)))
	default:
		ping, _ := wire.ParseClientPing(frame)
		g.pause(packetCPUTime)
		link.sendToClient(wire.AppendClientPong(nil, g.buildPong(ping)))
	}
}

func (g *fleetGateway) buildTopologyFrame() []byte {
	topology := wire.ClientTopology{ConnectionCount: uint32(len(g.links)), Sender: g.description}
	for _, gateway := range g.fleet.gateways[:len(g.fleet.gateways)-g.fleet.unlistedCount] {
		topology.Gateways = append(topology.Gateways, gateway.description)
	}
	return wire.AppendClientTopology(nil, topology)
}

func (g *fleetGateway) buildPong(ping wire.ClientPing) wire.ClientPong {
	const replicaSilenceTimeout = 250 * time.Millisecond
	f := g.fleet
	g.observeLatency(0)
	pong := wire.ClientPong{HasLatency: ping.IsStandby, RecentLatency: max(g.peakLatencies[0], g.peakLatencies[1])}
	if len(g.acceptTimes) > 0 {
		pong.RecentLatency = max(pong.RecentLatency, f.now-g.acceptTimes[0])
	}
	if g.isolationTime != 0 {
		pong.PrimaryOutage = f.now - g.isolationTime
	} else if f.now < f.stallEnd {
		pong.PrimaryOutage = f.now - f.stallStart
	}
	if pong.PrimaryOutage < replicaSilenceTimeout {
		pong.PrimaryOutage = 0
	}
	return pong
}

func (g *fleetGateway) sendAfterCommit(link *fleetLink, data []byte) {
	f := g.fleet
	g.acceptTimes = append(g.acceptTimes, f.now)
	if g.isolationTime != 0 {
		return
	}
	g.forwardTime = f.now
	f.scheduleAt(max(f.now, f.stallEnd)+commitDelay+f.extraCommitDelay, func() {
		g.runOnCPU(packetCPUTime, func() {
			g.observeLatency(f.now - g.acceptTimes[0])
			g.acceptTimes = g.acceptTimes[1:]
			link.sendToClient(data)
		})
	})
}
