package gateway

import (
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

var (
	lookupEvent  = reservation.NewLookup(1, 1, 1)
	holdEvent    = reservation.NewHold(reservation.Seats{Quantity: 64}, reservation.ID{1}, reservation.ID{1}, 0)
	confirmEvent = reservation.NewConfirm(reservation.Seats{Quantity: 64}, reservation.ID{1})
	releaseEvent = reservation.NewRelease(reservation.Seats{Quantity: 64}, reservation.ID{1})
)

// policyAuthenticator accepts each token as the name of a sales credential.
type policyAuthenticator map[string]credentials.Policy

func (a policyAuthenticator) getPrincipal(name string) credentials.Principal {
	principal := credentials.Principal{Name: name, ID: crc32.ChecksumIEEE([]byte(name)), Role: credentials.RoleSales}
	return principal.WithPolicy(a[name])
}

func (a policyAuthenticator) Authenticate(token []byte) (credentials.Principal, error) {
	return a.getPrincipal(string(token)), nil
}
func (policyAuthenticator) IsValid(credentials.Principal) bool { return true }
func (policyAuthenticator) GetGeneration() uint64              { return 0 }

func (c *testClient) sendEvents(requestCount int, events ...reservation.Event) {
	for range requestCount {
		c.lastSequence++
		c.send(wire.AppendClientRequest(nil, wire.ClientRequest{
			Sequence: c.lastSequence, LowestUnanswered: c.getLowestUnanswered(),
			Events: eventview.ViewEventBytes(events),
		}))
	}
}

// fillWindow sends as many requests as a client may without abandoning one.
func (c *testClient) fillWindow(events []reservation.Event) {
	c.sendEvents(wire.ClientMaxInFlight-int(c.lastSequence)+c.getReplyCount(), events...)
}

// loadModel connects several gateways to one primary, which executes their packs in order of arrival.
type loadModel struct {
	gateways []*harness
	// requestDuration is the execution time of a request, and baseLatency the remaining round trip.
	requestDuration, baseLatency time.Duration
	// syncInterval, if positive, delays each result to its next multiple, at any load.
	syncInterval time.Duration
	reportsSync  bool
	// reportsExecution needs reportsSync.
	reportsExecution bool
	executionEndTime time.Duration
	results          map[*harness][]modelResult
	clients          []*loadClient
	// runCallers, if not nil, is called in each step.
	runCallers func(now time.Duration)
}

type modelResult struct {
	arrivalTime time.Duration
	timing      wire.PackTiming
}

// loadClient keeps up to depth requests in flight, and sends at most one per interval.
type loadClient struct {
	*testClient
	depth                              int
	interval, nextSendTime, maxLatency time.Duration
	sendTimes                          []time.Duration
	replyCount                         int
}

func newLoadModel(t *testing.T, gatewayCount int, options Options) *loadModel {
	m := &loadModel{
		requestDuration: 25 * time.Microsecond, baseLatency: 2 * time.Millisecond,
		results: map[*harness][]modelResult{},
	}
	options.MaxPackSize = 10 << 10 // The model has a 25th of the real capacity.
	for range gatewayCount {
		m.gateways = append(m.gateways, newHarness(t, options))
	}
	return m
}

func (m *loadModel) addClients(gatewayIndex int, token string, count, depth int, interval time.Duration) []*loadClient {
	for range count {
		client := m.gateways[gatewayIndex].openSession(token)
		m.clients = append(m.clients, &loadClient{testClient: client, depth: depth, interval: interval})
	}
	return slices.Clone(m.clients[len(m.clients)-count:])
}

func (c *loadClient) exchangeFrames(now time.Duration) {
	for range c.getReplyCount() {
		c.maxLatency, c.sendTimes = max(c.maxLatency, now-c.sendTimes[0]), c.sendTimes[1:]
		c.replyCount++
	}
	for c.frames = nil; len(c.sendTimes) < c.depth && now >= c.nextSendTime; c.nextSendTime = now + c.interval {
		c.sendEvents(1, holdEvent)
		c.sendTimes = append(c.sendTimes, now)
	}
}

// runLoad resets the clients' measurements and advances the time by duration.
func (m *loadModel) runLoad(duration time.Duration) {
	const step = 500 * time.Microsecond
	for _, client := range m.clients {
		client.replyCount, client.maxLatency = 0, 0
	}
	for range duration / step {
		for _, client := range m.clients {
			client.exchangeFrames(m.gateways[0].now)
		}
		if m.runCallers != nil {
			m.runCallers(m.gateways[0].now)
		}
		for _, h := range m.gateways {
			h.replicas[0].status.LoggedTime = int64(1e9*time.Second + h.now)
			h.advance(step)
			results := m.results[h]
			for ; len(results) > 0 && results[0].arrivalTime <= h.now; results = results[1:] {
				if m.reportsSync {
					frame := wire.AppendPackTiming(nil, results[0].timing)
					_, err := h.gateway.uplink.HandleReplicaData(h.now, 0, frame)
					require.NoError(h.t, err)
				}
				h.answerOldestPack(0, nil)
			}
			for _, message := range h.replicas[0].messages[len(results):] {
				header, err := multibatch.ParsePackHeader(message.Pack)
				require.NoError(h.t, err)
				m.executionEndTime = max(m.executionEndTime, h.now) + time.Duration(header.BatchCount)*m.requestDuration
				syncTime := (m.executionEndTime + m.syncInterval).Truncate(m.syncInterval)
				timing := wire.PackTiming{Sync: syncTime - m.executionEndTime + m.baseLatency/2}
				if m.reportsExecution {
					timing.Execution = m.executionEndTime - h.now
				}
				results = append(results, modelResult{syncTime + m.baseLatency, timing})
			}
			m.results[h] = results
		}
	}
}

func sumReplies(clients []*loadClient) (count float64) {
	for _, client := range clients {
		count += float64(client.replyCount)
	}
	return count
}

func requireWithin[T float64 | time.Duration](t *testing.T, name string, actual, minValue, maxValue T) {
	t.Helper()
	t.Log(name, actual)
	if actual < minValue || actual > maxValue {
		t.Errorf("%s is %v, expected %v to %v", name, actual, minValue, maxValue)
	}
}

func TestFloodDelaysOnlyItsOwnConnections(t *testing.T) {
	m := newLoadModel(t, 3, Options{Authenticator: policyAuthenticator{}})
	bots := append(m.addClients(0, "shared", 50, 64, 0), m.addClients(1, "shared", 50, 64, 0)...) // 160 ms of work.
	others := map[string]*loadClient{
		"a light connection of the same credential":    m.addClients(0, "shared", 1, 1, 50*time.Millisecond)[0],
		"a pipelined connection of another credential": m.addClients(0, "shop", 1, 64, time.Millisecond)[0],
		"a connection at another gateway":              m.addClients(2, "shop", 1, 1, 50*time.Millisecond)[0],
	}
	m.runLoad(300 * time.Millisecond)
	m.runLoad(time.Second)
	for name, client := range others {
		requireWithin(t, "the latency of "+name, client.maxLatency, m.baseLatency, 15*time.Millisecond)
	}
	requireWithin(t, "the utilization", sumReplies(m.clients)*m.requestDuration.Seconds(), 0.9, 1.01)
	for _, bot := range bots {
		if float64(bot.replyCount) < sumReplies(bots)/float64(len(bots))/2 {
			t.Fatalf("a bot has %d of %v replies, expected at least half of the mean", bot.replyCount, sumReplies(bots))
		}
	}
}

func TestCredentialsShareByWeightAndNotByConnectionCount(t *testing.T) {
	m := newLoadModel(t, 2, Options{Authenticator: policyAuthenticator{"shop": {Weight: 300}}})
	m.requestDuration = 10 * time.Microsecond
	shop := append(m.addClients(0, "shop", 10, 64, 0), m.addClients(1, "shop", 10, 64, 0)...)
	bots := append(m.addClients(0, "bot", 50, 64, 0), m.addClients(1, "bot", 50, 64, 0)...)
	m.runLoad(200 * time.Millisecond)
	m.runLoad(300 * time.Millisecond)
	requireWithin(t, "the ratio of the replies", sumReplies(shop)/sumReplies(bots), 2.5, 3.5)
}

func TestCapacityStaysUsableWhenTheBaseLatencyChanges(t *testing.T) {
	m := newLoadModel(t, 1, Options{Authenticator: policyAuthenticator{}})
	m.addClients(0, "bot", 60, 64, 0)
	fan := m.addClients(0, "shop", 1, 1, 50*time.Millisecond)[0]
	m.runLoad(100 * time.Millisecond)
	m.baseLatency = 30 * time.Millisecond
	m.runLoad(time.Second)
	m.runLoad(time.Second)
	requireWithin(t, "the utilization", sumReplies(m.clients)*m.requestDuration.Seconds(), 0.9, 1.01)
	m.baseLatency = 2 * time.Millisecond
	m.runLoad(4 * time.Second)
	m.runLoad(300 * time.Millisecond)
	requireWithin(t, "the latency of the fan", fan.maxLatency, m.baseLatency, 20*time.Millisecond)
}

// The latency varies by more than the window's target, although the primary has no queue.
func TestVariableLatencyStarvesNoPipelinedConnection(t *testing.T) {
	m := newLoadModel(t, 1, Options{Authenticator: policyAuthenticator{}})
	m.requestDuration, m.baseLatency, m.syncInterval = time.Microsecond, 10*time.Millisecond, 40*time.Millisecond
	for index, kiosk := range m.addClients(0, "shop", 400, 1, 50*time.Millisecond) {
		kiosk.nextSendTime = m.gateways[0].now + kiosk.interval*time.Duration(index)/400
	}
	services := m.addClients(0, "shop", 20, 64, 2*time.Millisecond)
	m.runLoad(time.Second)
	m.runLoad(time.Second)
	requireWithin(t, "the served fraction", sumReplies(services)/10_000, 0.95, 1.05)
	requireWithin(t, "the latency", services[0].maxLatency, m.baseLatency, 2*m.baseLatency+m.syncInterval)
}

func TestSlowIdleClusterServesPipelinedConnections(t *testing.T) {
	m := newLoadModel(t, 1, Options{Authenticator: policyAuthenticator{}})
	m.requestDuration, m.syncInterval = time.Microsecond, 300*time.Millisecond
	// Some requests of this client just precede a sync, which keeps the estimate of the base latency low.
	m.addClients(0, "shop", 1, 1, 590*time.Millisecond)
	services := m.addClients(0, "shop", 8, 64, 10*time.Millisecond)
	m.runLoad(9 * time.Second)
	m.runLoad(3 * time.Second)
	requireWithin(t, "the served fraction", sumReplies(services)/2400, 0.95, 1.05)
}

func TestVariableSyncTimeLeavesCapacityUsable(t *testing.T) {
	m := newLoadModel(t, 1, Options{Authenticator: policyAuthenticator{}})
	m.requestDuration, m.syncInterval, m.reportsSync = 10*time.Microsecond, 10*time.Millisecond, true
	services := m.addClients(0, "shop", 60, 0, 0)
	m.addClients(0, "kiosk", 1, 1, 13*time.Millisecond)
	m.gateways[0].gateway.scheduler.window = newCostWindow() // The harness has answered the hellos without latency.
	m.runLoad(200 * time.Millisecond)
	for _, service := range services {
		service.depth = 64
	}
	m.runLoad(200 * time.Millisecond)
	m.runLoad(500 * time.Millisecond)
	requireWithin(t, "the utilization", 2*sumReplies(m.clients)*m.requestDuration.Seconds(), 0.8, 1.01)
}

func TestLongRoundTripAdmitsMoreLightConnections(t *testing.T) {
	m := newLoadModel(t, 1, Options{Authenticator: policyAuthenticator{}})
	m.baseLatency = 20 * time.Millisecond
	h := m.gateways[0]
	clients := h.openSearchingSessions(400)
	m.addClients(0, "shop", 1, 1, time.Second)
	h.gateway.scheduler.window = newCostWindow() // The harness has answered the hellos without latency.
	m.runLoad(2 * m.baseLatency)
	for _, client := range clients {
		client.sendEvents(1, repeatEvent(holdEvent, 16)...) // The total cost is twice minLightWindowCost.
	}
	h.poll()
	requireEqual(t, "WaitingClientCount", h.gateway.GetStatistics().WaitingClientCount, 0)
}

func TestSlowCommitsAdmitMoreLightConnections(t *testing.T) {
	for baseLatency, expectsWaiters := range map[time.Duration]bool{minSlowSync: true, 2 * minSlowSync: false} {
		m := newLoadModel(t, 1, Options{Authenticator: policyAuthenticator{}})
		m.baseLatency, m.reportsSync = baseLatency, true // Half of it is the sync.
		h := m.gateways[0]
		clients := h.openSearchingSessions(300) // The harness answers the hellos without latency.
		m.addClients(0, "shop", 1, 1, time.Second)
		m.runLoad(2 * m.baseLatency)
		for _, client := range clients {
			client.sendEvents(1, repeatEvent(holdEvent, 16)...) // The total cost is 1.5 times minLightWindowCost.
		}
		h.poll()
		requireEqual(t, "waiters at a latency of "+baseLatency.String(),
			h.gateway.GetStatistics().WaitingClientCount > 0, expectsWaiters)
	}
}

func TestConnectionsShareByCost(t *testing.T) {
	h := newHarness(t, Options{})
	clients := h.openSearchingSessions(80)
	eventCounts := []int{4, 64} // Their costs are 352 and 5,152.
	for clients[79].getReplyCount() < 8 {
		for index, client := range clients {
			client.fillWindow(repeatEvent(holdEvent, eventCounts[index%2]))
		}
		h.poll()
		h.answerOldestPack(0, nil)
	}
	requireWithin(t, "the ratio of the costs", float64(clients[78].getReplyCount())*352/(8*5152), 0.7, 1.4)
}

func TestConfirmsAndReleasesOvertakeOnlyOtherSessions(t *testing.T) {
	for _, event := range []reservation.Event{confirmEvent, releaseEvent} {
		h := newHarness(t, Options{})
		clients := h.openSearchingSessions(100)
		for _, client := range clients[:99] {
			client.sendEvents(1, repeatEvent(holdEvent, 32)...)
			client.sendEvents(1, event)
		}
		clients[99].sendEvents(1, repeatEvent(event, 32)...)
		clients[99].sendEvents(1, repeatEvent(holdEvent, 32)...)
		for h.poll(); clients[99].getReplyCount() == 0; {
			h.answerOldestPack(0, nil)
		}
		requireEqual(t, "reply count of the urgent client", clients[99].getReplyCount(), 1)
		requireEqual(t, "reply count of an earlier client", clients[98].getReplyCount(), 0)
		h.answerAllPacks(0)
		for _, client := range clients {
			requireEqual(t, "answers", client.describeAnswers(t), "1 applied, 2 applied")
		}
	}
}

func TestOverloadIsReportedWithItsCause(t *testing.T) {
	var slowRequests []SlowRequest
	m := newLoadModel(t, 1, Options{
		Authenticator:     policyAuthenticator{},
		ReportSlowRequest: func(request SlowRequest) { slowRequests = append(slowRequests, request) },
	})
	m.requestDuration = 250 * time.Microsecond
	m.addClients(0, "shop", 5, 1, 50*time.Millisecond)
	bots, core := m.addClients(0, "bot", 200, 24, 0), m.gateways[0].gateway
	m.runLoad(time.Second)
	requireEqual(t, "IsOverloaded after a burst", core.GetStatistics().IsOverloaded, false)
	m.runLoad(minOverloadDuration)
	statistics := core.GetStatistics()
	requireEqual(t, "IsOverloaded", statistics.IsOverloaded, true)
	requireEqual(t, "heaviest credential", statistics.HeaviestCredentials[0].Name, "bot")
	requireWithin(t, "its cost fraction", statistics.HeaviestCredentials[0].CostFraction, 0.9, 0.99)
	requireEqual(t, "wait of the other credential", statistics.Credentials["shop"].WaitSeconds, 0)
	requireEqual(t, "slow request count", len(slowRequests), 1)
	requireEqual(t, "credential of the slow request", slowRequests[0].Credential, "bot")
	requireWithin(t, "its wait", slowRequests[0].TurnWait, slowRequestLatency/2, slowRequests[0].Latency)
	for _, bot := range bots {
		core.RejectClient(bot.handle, "closed by the test")
	}
	m.runLoad(time.Second)
	requireEqual(t, "IsOverloaded after the flood", core.GetStatistics().IsOverloaded, false)
	requireEqual(t, "share count", len(core.scheduler.shares), 1)
}

func TestFloodThatDelaysNobodyElseGetsADeeperPipeline(t *testing.T) {
	authenticator := policyAuthenticator{}
	m := newLoadModel(t, 1, Options{Authenticator: authenticator})
	h, primary := m.gateways[0], m.gateways[0].replicas[0]
	m.addClients(0, "bot", 60, 64, 0)
	fan := h.openSession("bot")
	getMix := func() wire.TrafficMix {
		mix := wire.TrafficMix{Kind: wire.TrafficNone}
		for _, message := range primary.messages {
			mix = mix.MergeMix(message.Mix)
		}
		return mix
	}
	primary.status.IsExclusive = true
	m.runLoad(500 * time.Millisecond)
	requireEqual(t, "mix of the flood", getMix(),
		wire.TrafficMix{Kind: wire.TrafficExclusive, CredentialID: authenticator.getPrincipal("bot").ID})
	requireWithin(t, "the queueing delay", m.executionEndTime-h.now, exclusiveTargetDelay/2, 2*exclusiveTargetDelay)
	fan.sendEvents(1, holdEvent)
	m.runLoad(20 * time.Millisecond)
	requireEqual(t, "mix with a light connection", getMix().Kind, wire.TrafficShared)
}

func TestExclusiveWindowOpensWithinTenRoundTrips(t *testing.T) {
	m := newLoadModel(t, 1, Options{Authenticator: policyAuthenticator{}})
	m.requestDuration, m.baseLatency = time.Microsecond, 30*time.Millisecond
	h := m.gateways[0]
	m.addClients(0, "shop", 100, 64, 0)
	h.gateway.scheduler.window.size, h.replicas[0].status.IsExclusive = minWindowCost, true
	m.runLoad(10 * m.baseLatency)
	requireEqual(t, "WaitingClientCount", h.gateway.GetStatistics().WaitingClientCount, 0)
}

// Each service has 12 requests in flight, although it sends only 150 per second.
func TestSteadyServicesStayLightAtAHighLatency(t *testing.T) {
	m := newLoadModel(t, 1, Options{Authenticator: policyAuthenticator{}})
	m.requestDuration = time.Microsecond
	services := m.addClients(0, "shop", 100, 64, time.Second/150)
	m.runLoad(100 * time.Millisecond)
	m.baseLatency = 80 * time.Millisecond
	m.runLoad(time.Second)
	for _, service := range services[len(services)-3:] {
		requireWithin(t, "the latency", service.maxLatency, m.baseLatency, m.baseLatency+15*time.Millisecond)
	}
	requireEqual(t, "PauseCount", m.gateways[0].gateway.GetStatistics().PauseCount, 0)
}

func TestManyLightRequestsShortenTheQueueOfAFlood(t *testing.T) {
	m := newLoadModel(t, 1, Options{Authenticator: policyAuthenticator{}})
	m.addClients(0, "bot", 60, 64, 0)
	fans := m.addClients(0, "shop", 250, 1, 50*time.Millisecond)
	for index, fan := range fans {
		fan.nextSendTime = m.gateways[0].now + fan.interval*time.Duration(index)/250
	}
	m.runLoad(300 * time.Millisecond)
	m.runLoad(time.Second)
	requireWithin(t, "the latency of a fan", fans[0].maxLatency, m.baseLatency, 8*time.Millisecond)
	requireWithin(t, "the utilization", sumReplies(m.clients)*m.requestDuration.Seconds(), 0.9, 1.01)
}

func TestWaitsBeforeHTTPHandlersAreReportedAsAnOverload(t *testing.T) {
	h := newHarness(t, Options{})
	for range 2 * minOverloadDuration / usageInterval {
		h.gateway.uplink.AddHandlerUsage("scraper", 1000, 1000*minCongestionWait)
		h.advance(usageInterval)
	}
	statistics := h.gateway.GetStatistics()
	requireEqual(t, "IsOverloaded", statistics.IsOverloaded, true)
	requireEqual(t, "heaviest credential", statistics.HeaviestCredentials[0].Name, "scraper")
}
