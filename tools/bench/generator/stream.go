package generator

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const (
	// maxConnectingCount bounds the connection attempts of all streams during setup, so that they
	// fit the gateways' accept queues.
	maxConnectingCount = 2048
	// connectTimeout is how long setup waits without any client becoming ready.
	connectTimeout = 30 * time.Second
	// timerResolution lets one wake-up serve the session timers of many clients.
	timerResolution = time.Millisecond
	// A wait of at least minAnticipatedWait ends with polling for anticipation.
	minAnticipatedWait, anticipation = 2 * time.Millisecond, 200 * time.Microsecond
	// smallReceiveBufferSize is the socket receive buffer of slow readers and non-readers.
	smallReceiveBufferSize = 4 << 10
)

// group is one stream's part of a workload group.
type group struct {
	workload.Group
	// firstLocalIndex and clientCount select the group's part of stream.clients.
	firstLocalIndex, clientCount uint32
	sessions                     *clientcore.Group
	dialOptions                  eventloop.DialOptions
	token                        string
	isNormal, usesHTTP           bool
	// callTimeout is 0 for none.
	callTimeout time.Duration
	// totalClientCount includes the clients of the other streams.
	totalClientCount int
	// expectsReplies is false for behaviors that write frames directly, bypassing the session.
	expectsReplies bool
}

// stream is one event loop with its clients. Only its loop accesses it.
type stream struct {
	assignment  *Assignment
	environment Environment
	index       int
	loop        *eventloop.Loop
	// now is the time of the current callback. It is read after the callback's input arrived and
	// before its output is written, so it bounds both in the direction that the checker needs.
	now     time.Duration
	failure error
	// anticipatedTime is the last arrival that followed a long wait.
	anticipatedTime time.Duration

	// random drives the traffic. idRandom draws IDs, which must differ between runs on one cluster.
	random, idRandom venue.Random
	// clockOrigin is the wall time at which now was 0.
	clockOrigin   time.Time
	distributions *rand.Rand

	groups []group
	// groupTable draws the group of a request, and requestShare is this stream's share of all requests.
	groupTable      aliasTable
	requestShare    float64
	clients         []client
	nextSenders     [senderLookahead]*client
	timers          timerHeap
	requests        requestPool
	orders          orderPool
	abandoned       abandonedAttempts
	arrivalSegments blockPool[arrivalSegment]
	frame           []byte
	queueTimeout    time.Duration
	// backlog lists the clients whose queue was not empty at some time since the last flush.
	backlog []*client
	// maxStandbyCount is the number of clients for which the process has a second descriptor.
	maxStandbyCount uint32
	// awaitedCount is the number of requests that the drain waits for.
	awaitedCount int

	setup        connectionSetup
	run          scheduleRun
	recorder     recorder
	readers      readerPool
	httpChannels []*httpChannel
	httpCodec    httpCodec
	// packer is nil without Environment.Cluster.
	packer *packer
	// isFinished is set once the clients must no longer reconnect.
	isFinished bool
}

// connectionSetup is the progress of Generator.Connect.
type connectionSetup struct {
	startedCount, readyCount int
	// missingStandbyCount counts the ready normal clients that have no standby connection.
	missingStandbyCount int
	lastError           error
	done                func()
}

func newStream(assignment *Assignment, environment Environment, index int) (*stream, error) {
	s := &stream{
		assignment: assignment, environment: environment, index: index,
		random:       venue.NewRandom(assignment.Seed, uint64(index)),
		clockOrigin:  time.Now().Add(-eventloop.ReadClock()),
		idRandom:     venue.NewRandom(assignment.Seed, uint64(assignment.Layout.FirstShow)<<32|1<<31|uint64(index)),
		queueTimeout: workload.ConvertMilliseconds(assignment.Clients.QueueTimeoutMs),
		run:          scheduleRun{idleSince: eventloop.ReadClock()},
		recorder:     newRecorder(),
		abandoned:    abandonedAttempts{requests: map[attemptKey]*request{}},
		httpCodec:    httpCodec{layout: &assignment.Layout},
	}
	s.distributions = rand.New(&s.random)
	if err := s.createClients(); err != nil {
		return nil, err
	}
	s.createReaders()
	s.orders.timers = make(timerHeap, 0, 2*assignment.OrderCount/assignment.TotalStreamCount)
	var err error
	s.loop, err = eventloop.NewLoop(eventloop.LoopOptions{CoalescingInterval: assignment.CoalescingInterval,
		IsPinned: environment.PinsLoops})
	if err != nil {
		return nil, err
	}
	s.loop.SetIterationHook(s.runIteration)
	return s, nil
}

func (s *stream) createClients() error {
	population := &s.assignment.Clients
	boundaries := population.GetGroupBoundaries()
	clientIndexes, localIndex := s.assignment.listClients(s.index), uint32(0)
	s.clients = make([]client, len(slices.Concat(clientIndexes...)))
	s.groups = make([]group, len(population.Groups))
	for groupIndex := range s.groups {
		g := &s.groups[groupIndex]
		if err := s.configureGroup(g, population.Groups[groupIndex]); err != nil {
			return err
		}
		g.firstLocalIndex, g.clientCount = localIndex, uint32(len(clientIndexes[groupIndex]))
		for _, index := range clientIndexes[groupIndex] {
			s.clients[localIndex].initialize(s, g, index, localIndex)
			localIndex++
		}
		g.totalClientCount = boundaries[groupIndex+1] - boundaries[groupIndex]
	}
	return nil
}

// distributeRequests sets groupTable and requestShare for phase.
func (s *stream) distributeRequests(phase *workload.Phase) {
	weights, totalFraction := make([]float64, len(s.groups)), 0.0
	s.requestShare = 0
	for groupIndex := range s.groups {
		g := &s.groups[groupIndex]
		fraction := phase.GetRequestFraction(&g.Group)
		weights[groupIndex] = fraction * float64(g.clientCount) / float64(max(1, g.totalClientCount))
		s.requestShare += weights[groupIndex]
		totalFraction += fraction
	}
	s.requestShare /= totalFraction
	if s.requestShare == 0 {
		return
	}
	if table := newAliasTable(weights); !slices.Equal(table, s.groupTable) {
		s.groupTable = table
		clear(s.nextSenders[:])
	}
}

func (s *stream) configureGroup(g *group, description workload.Group) (err error) {
	g.Group = description
	g.MaxInFlight = min(g.MaxInFlight, wire.ClientMaxInFlight)
	g.isNormal = g.Behavior == workload.BehaviorNormal
	g.expectsReplies = g.Behavior != workload.BehaviorNonReader && g.Behavior != workload.BehaviorMalformedRequest
	if g.isNormal {
		g.callTimeout = workload.ConvertMilliseconds(s.assignment.Clients.CallTimeoutMs)
	}
	g.usesHTTP = g.Protocol == workload.ProtocolHTTP
	g.token = cmp.Or(s.environment.GroupTokens[g.Credential], s.environment.Token)
	g.dialOptions.TLS = s.environment.TLS
	g.dialOptions.LimitsPacketRate = s.assignment.Transport == clientcore.TransportAuto
	g.dialOptions.SharesSocket = s.assignment.SharesSockets
	if s.assignment.HasLoopbackSources {
		g.dialOptions.SourceAddress = netip.AddrFrom4([4]byte{127, 1, byte(s.index / 250), byte(1 + s.index%250)})
	}
	if g.Behavior == workload.BehaviorSlowReader || g.Behavior == workload.BehaviorNonReader {
		g.dialOptions.ReceiveBufferSize = smallReceiveBufferSize
	}
	config := clientcore.Config{
		Addresses:      s.assignment.Addresses,
		LearnsGateways: true,
		Transport:      s.assignment.Transport,
		Token:          []byte(g.token),
		RetryTimeout:   workload.ConvertMilliseconds(s.assignment.Clients.RetryTimeoutMs),
	}
	if s.assignment.IsEventLog {
		config.Application = eventlog.ApplicationName
	}
	if !g.isNormal {
		// Such a client delays its own frames, and must not mistake that for a dead gateway.
		const longTimeout = time.Hour
		config.PingDelay, config.PongTimeout, config.RetryTimeout = longTimeout, longTimeout, longTimeout
	}
	g.sessions, err = clientcore.NewGroup(config, s.random.Uint64())
	return err
}

// runIteration is the loop's iteration hook.
func (s *stream) runIteration(now time.Duration) time.Duration {
	if s.isFinished {
		return never
	}
	s.now = now
	s.runSessionTimers()
	deadline := s.advanceSchedule()
	if now >= s.recorder.nextFlush {
		s.expireRequests()
		s.expireReads()
		s.expireHTTPRequests()
		s.flushChunk()
	}
	deadline = min(s.anticipateArrival(deadline), s.recorder.nextFlush)
	if s.packer != nil {
		deadline = min(deadline, s.packer.sendPacks())
	}
	return s.getNextWakeUp(deadline)
}

// anticipateArrival returns when to wake up for an arrival. A sleeping thread wakes about 80 µs late,
// which would count as the cluster's latency, so the loop polls through the end of a long wait.
func (s *stream) anticipateArrival(arrivalTime time.Duration) time.Duration {
	if arrivalTime != never && arrivalTime-s.now >= minAnticipatedWait {
		s.anticipatedTime = arrivalTime
	}
	if arrivalTime == s.anticipatedTime {
		return arrivalTime - anticipation
	}
	return arrivalTime
}

// getNextWakeUp returns the earlier of deadline and the first session timer. Most timers guard a
// request that has been answered since, and a lightly loaded stream must not wake up for those.
func (s *stream) getNextWakeUp(deadline time.Duration) time.Duration {
	for len(s.timers) > 0 && s.timers[0].deadline < deadline {
		timer := s.timers[0]
		c := &s.clients[timer.localIndex]
		if c.timerDeadline == timer.deadline && c.getSessionDeadline() <= timer.deadline {
			return timer.deadline
		}
		if c.disarmTimer(s.timers.pop()) {
			c.armTimer()
		}
	}
	return deadline
}

func (s *stream) runSessionTimers() {
	// The reply that a timer guards may be among the input that the loop has not read yet.
	dueTime := s.loop.GetInputHorizon()
	hasDueTimer := func() bool { return len(s.timers) > 0 && s.timers[0].deadline <= dueTime }
	for hasDueTimer() {
		timers := make([]sessionTimer, 0, timerGroupSize)
		for len(timers) < timerGroupSize && hasDueTimer() {
			timers = append(timers, s.timers.pop())
		}
		s.prefetchTimerOwners(timers)
		for _, timer := range timers {
			if c := &s.clients[timer.localIndex]; c.disarmTimer(timer) {
				c.tickSession(dueTime)
			}
		}
	}
}

// scheduleAfter runs function on the loop after delay, with s.now set.
func (s *stream) scheduleAfter(delay time.Duration, function func()) {
	s.loop.ScheduleAfter(delay, func() {
		s.now = eventloop.ReadClock()
		function()
	})
}

func (s *stream) fail(err error) {
	if s.failure == nil {
		s.failure = err
		s.loop.Stop()
	}
}

func (s *stream) startConnecting(done func()) {
	if s.environment.Cluster != nil {
		s.startPacker()
	}
	for _, r := range s.readers.all {
		r.openConnection()
	}
	if s.assignment.Clients.ConnectDurationS > 0 {
		done()
		return
	}
	s.now = eventloop.ReadClock()
	s.setup.done = done
	s.continueConnecting()
	s.watchConnecting()
}

func (s *stream) continueConnecting() {
	setup := &s.setup
	limit := max(2, maxConnectingCount/s.assignment.TotalStreamCount)
	for setup.startedCount < len(s.clients) && setup.startedCount-setup.readyCount < limit {
		setup.startedCount++
		s.clients[setup.startedCount-1].openSession()
	}
	if setup.readyCount == len(s.clients) && setup.done != nil {
		setup.done()
		setup.done = nil
	}
}

// scheduleConnections starts each client that setup has left out at a uniform time within
// clients.connect_duration_s from startTime.
func (s *stream) scheduleConnections(startTime time.Duration, initialRequestCount int) {
	duration := workload.ConvertSeconds(s.assignment.Clients.ConnectDurationS)
	for ; s.setup.startedCount < len(s.clients); s.setup.startedCount++ {
		c := &s.clients[s.setup.startedCount]
		c.isSetUp = true
		connectTime := startTime + time.Duration(s.distributions.Float64()*float64(duration))
		s.scheduleAfter(connectTime-s.loop.GetTime(), func() {
			if s.isFinished || s.run.done == nil {
				return
			}
			c.openSession()
			for range initialRequestCount {
				c.scheduleRequest(s.now)
			}
		})
	}
}

// watchConnecting fails the stream when setup makes no progress.
func (s *stream) watchConnecting() {
	previousCount := s.setup.readyCount
	s.scheduleAfter(connectTimeout, func() {
		switch {
		case s.setup.done == nil:
		case s.setup.readyCount > previousCount:
			s.watchConnecting()
		default:
			s.fail(errors.Join(fmt.Errorf("%d of the %d clients of stream %d have a session, and none got one for %v",
				previousCount, len(s.clients), s.index, connectTimeout), s.setup.lastError))
		}
	})
}

// resetConnections ends every session without closing it. A reset leaves no socket in TIME_WAIT.
func (s *stream) resetConnections() {
	s.isFinished = true
	s.now = eventloop.ReadClock()
	for index := range s.clients {
		if session := s.clients[index].session; session != nil {
			session.Abort()
		}
	}
}

func (s *stream) finishStream() {
	s.resetConnections()
	s.emitChunk(history.EndOfStream)
}
