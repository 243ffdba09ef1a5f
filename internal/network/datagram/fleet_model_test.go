package datagram

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	modelRequestSize, modelReplySize = 600, 170
	modelMaxPendingCount             = 64
	// modelPacketOverhead is the size of the Ethernet, IP and UDP headers.
	modelPacketOverhead = 42
	modelTick           = 100 * time.Microsecond
	modelPackInterval   = 4 * time.Millisecond
)

// bottleneck is a drop-tail queue in front of a link or a CPU.
type bottleneck struct {
	packetCost, byteCost time.Duration
	// sendCost is the part of packetCost that a packet without payload saves if it gets no answer.
	sendCost time.Duration
	// maxBacklog is the work that the queue holds.
	maxBacklog time.Duration
	idleTime   time.Duration
}

// enqueuePacket returns when the packet leaves a bottleneck that is paused until resumeTime.
func (b *bottleneck) enqueuePacket(now, resumeTime time.Duration, size int) (exitTime time.Duration, isAccepted bool) {
	startTime := max(now, resumeTime)
	exitTime = max(b.idleTime, startTime) + b.packetCost + time.Duration(size+modelPacketOverhead)*b.byteCost
	if exitTime-startTime > b.maxBacklog {
		return 0, false
	}
	b.idleTime = exitTime
	return exitTime, true
}

type modelClient struct {
	client, server Stream
	// scheduledTimes belong to the unanswered requests, of which the first pendingCount have been written.
	scheduledTimes                   []time.Duration
	pendingCount                     int
	requestByteCount, replyByteCount int
	timerDeadline                    time.Duration
}

// fleetModel runs the streams of many clients and one server loop with open-loop, skewed load. The clients' packets
// pass the link and then the server's CPU.
type fleetModel struct {
	// hasIndependentPhases draws new pack delays for each phase.
	hasIndependentPhases bool

	link, cpu                     bottleneck
	delay, jitter, clusterLatency time.Duration
	lossProbability               float64
	// meanPackDelay is the mean of an exponential delay that the requests of one modelPackInterval share.
	meanPackDelay time.Duration
	// The server and the cluster are paused until these times.
	serverResumeTime, clusterResumeTime time.Duration

	t       *testing.T
	random  *rand.Rand
	now     time.Duration
	events  map[time.Duration][]func()
	clients []modelClient
	meter   LoadMeter
	result  modelResult
	// packDelay is the delay of the current pack.
	packDelay time.Duration
}

// modelResult describes the packets sent and the requests answered in one phase.
type modelResult struct {
	requestCount, clientPacketCount int
	// deliveredByteCount counts the payload that reaches the server, and acceptedByteCount its new bytes.
	deliveredByteCount, acceptedByteCount int
	latencies                             []time.Duration
}

func (r modelResult) getP99() time.Duration {
	slices.Sort(r.latencies)
	return r.latencies[len(r.latencies)*99/100]
}

func (r modelResult) getPacketsPerRequest() float64 {
	return float64(r.clientPacketCount) / float64(r.requestCount)
}

func (r modelResult) getWastedFraction() float64 {
	return 1 - float64(r.acceptedByteCount)/float64(r.deliveredByteCount)
}

func (m *fleetModel) connectClients(t *testing.T, seed uint64, clientCount int) {
	m.t, m.random, m.events = t, rand.New(rand.NewPCG(seed, 0)), map[time.Duration][]func(){}
	for range clientCount {
		id := m.random.Uint64()
		m.clients = append(m.clients, modelClient{client: NewStream(id, nil, true), server: NewStream(id, nil, false)})
	}
}

func (m *fleetModel) scheduleEvent(dueTime time.Duration, event func()) {
	tick := max(dueTime, m.now)/modelTick + 1
	m.events[tick] = append(m.events[tick], event)
}

// runPhase offers requestsPerSecond for duration. Requests that remain unanswered count with their age.
func (m *fleetModel) runPhase(duration time.Duration, requestsPerSecond float64) modelResult {
	m.result = modelResult{}
	arrivalTime := m.now
	// Every phase has the same pack delays, so the percentiles of two phases are comparable.
	packRandom := rand.New(rand.NewPCG(m.clients[0].client.codec.connectionID, 0))
	if m.hasIndependentPhases {
		packRandom = m.random
	}
	for end := m.now + duration; m.now < end; m.now += modelTick {
		if m.meanPackDelay > 0 && m.now%modelPackInterval == 0 {
			// A pack cannot overtake the previous one.
			m.packDelay = max(m.packDelay-modelPackInterval,
				time.Duration(packRandom.ExpFloat64()*float64(m.meanPackDelay)))
		}
		for _, event := range m.events[m.now/modelTick] {
			event()
		}
		delete(m.events, m.now/modelTick)
		for ; arrivalTime <= m.now; arrivalTime += time.Duration(m.random.ExpFloat64() / requestsPerSecond * 1e9) {
			c := &m.clients[m.random.IntN(1+m.random.IntN(len(m.clients)))]
			c.scheduledTimes = append(c.scheduledTimes, m.now)
			m.result.requestCount++
			m.runClient(c)
		}
	}
	for index := range m.clients {
		for _, scheduledTime := range m.clients[index].scheduledTimes {
			m.result.latencies = append(m.result.latencies, m.now-scheduledTime)
		}
	}
	return m.result
}

// runClient writes the requests that fit the session's window, sends the packets that are due and sets the timer.
func (m *fleetModel) runClient(c *modelClient) {
	for ; c.pendingCount < min(len(c.scheduledTimes), modelMaxPendingCount); c.pendingCount++ {
		c.client.Write(m.now, padding[:modelRequestSize])
	}
	for _, packet := range collectPackets(&c.client) {
		m.result.clientPacketCount++
		if exitTime, isAccepted := m.link.enqueuePacket(m.now, 0, len(packet)); isAccepted {
			m.propagatePacket(exitTime, func() { m.enqueueAtServer(c, packet) })
		}
	}
	deadline, isRunning := c.client.GetProbeDeadline()
	if !isRunning || c.timerDeadline != 0 && c.timerDeadline <= deadline {
		return
	}
	c.timerDeadline = deadline
	m.scheduleEvent(deadline, func() {
		if c.timerDeadline == deadline {
			c.timerDeadline = 0
			_ = c.client.CheckTimeout(m.now, c.pendingCount > 0) // Only a path check fails.
			m.runClient(c)
		}
	})
}

func (m *fleetModel) propagatePacket(sendTime time.Duration, deliver func()) {
	if m.random.Float64() >= m.lossProbability {
		m.scheduleEvent(sendTime+m.delay+time.Duration(m.random.Float64()*float64(m.jitter)), deliver)
	}
}

func (m *fleetModel) receivePacket(stream *Stream, packet []byte) (inputSize int) {
	input, err := stream.HandlePacket(m.now, packet)
	if err != nil && !errors.Is(err, ErrDiscarded) {
		m.t.Fatal(err)
	}
	stream.SetUnconsumedByteCount(0)
	return len(input)
}

func (m *fleetModel) enqueueAtServer(c *modelClient, packet []byte) {
	arrivalTime := m.now
	exitTime, isAccepted := m.cpu.enqueuePacket(m.now, m.serverResumeTime, len(packet))
	if !isAccepted {
		return
	}
	m.scheduleEvent(exitTime, func() {
		m.meter.ObserveDelay(m.now, m.now-arrivalTime)
		inputSize := m.receivePacket(&c.server, packet)
		m.meter.ObservePacket(m.now, &c.server)
		m.result.deliveredByteCount += len(packet) - headerSize
		m.result.acceptedByteCount += inputSize
		if len(packet) == headerSize && !c.server.HasPacket() {
			m.cpu.idleTime -= m.cpu.sendCost
		}
		m.runServer(c)
		requestCount := (c.requestByteCount + inputSize) / modelRequestSize
		c.requestByteCount = (c.requestByteCount + inputSize) % modelRequestSize
		replyTime := max(m.now, m.clusterResumeTime) + m.clusterLatency + m.packDelay
		m.scheduleEvent(replyTime, func() { c.server.Write(m.now, make([]byte, requestCount*modelReplySize)) })
		m.scheduleEvent(replyTime+modelTick, func() { m.runServer(c) })
	})
}

func (m *fleetModel) runServer(c *modelClient) {
	for _, packet := range collectPackets(&c.server) {
		m.propagatePacket(m.now, func() {
			c.replyByteCount += m.receivePacket(&c.client, packet)
			for ; c.replyByteCount >= modelReplySize; c.replyByteCount -= modelReplySize {
				m.result.latencies = append(m.result.latencies, m.now-c.scheduledTimes[0])
				c.scheduledTimes = c.scheduledTimes[1:]
				c.pendingCount--
			}
			m.runClient(c)
		})
	}
}
