package simulator

import (
	"slices"
	"testing"
	"time"
)

const (
	hedgingClientCount = 100
	hedgingInterval    = 200 * time.Millisecond
)

// hedgingLoad is a Poisson load whose latencies are measured in simulated time.
type hedgingLoad struct {
	*simulation
	// latencies is indexed by the second in which a request was submitted.
	latencies    map[int][]time.Duration
	requestCount int
}

// newHedgingParameters has four gateways, of which the clients are told configuredCount.
func newHedgingParameters(meanDelay time.Duration, configuredCount int) parameters {
	p := newScriptedParameters(3, hedgingClientCount)
	p.gatewayCount, p.client.GatewayCount, p.network.meanDelay, p.standbyProbability = 4, configuredCount, meanDelay, 1
	p.meanWorkerDelays, p.workerStallProbability = [len(p.meanWorkerDelays)]time.Duration{}, 0
	return p
}

func runHedgingScript(t *testing.T, meanDelay time.Duration, script func(*hedgingLoad)) {
	runScript(t, newHedgingParameters(meanDelay, 4), func(s *simulation) {
		load := &hedgingLoad{simulation: s, latencies: map[int][]time.Duration{}}
		for _, client := range s.clients {
			client.observeLatency = load.recordLatency
			load.scheduleRequest(client)
		}
		s.runFor(3*time.Second - s.now%time.Second)
		script(load)
	})
}

func (l *hedgingLoad) scheduleRequest(client *clientNode) {
	client.post(time.Duration(l.random.ExpFloat64()*float64(hedgingInterval)), func() {
		l.requestCount++
		client.submit(l.workload.GenerateRequest(), 0)
		l.scheduleRequest(client)
	})
}

func (l *hedgingLoad) recordLatency(latency time.Duration) {
	second := int((l.now - latency) / time.Second)
	l.latencies[second] = append(l.latencies[second], latency)
}

func (l *hedgingLoad) getP99(firstSecond, secondCount int) time.Duration {
	var latencies []time.Duration
	for second := range secondCount {
		latencies = append(latencies, l.latencies[firstSecond+second]...)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

func (s *simulation) countClientsByGateway() []int {
	counts := make([]int, len(s.gateways))
	for _, client := range s.clients {
		counts[client.session.GetGatewayIndex()]++
	}
	return counts
}

// gatewayFaults maps a name to a function that starts a fault and returns the function that ends it.
var gatewayFaults = map[string]func(*gatewayNode) func(){
	"pause":      func(g *gatewayNode) func() { g.pause(); return g.resume },
	"kill":       func(g *gatewayNode) func() { g.stop(false); return g.start },
	"delay 5ms":  newSlowdownFault(slowdown{outputDelay: 5 * time.Millisecond}),
	"delay 25ms": newSlowdownFault(slowdown{outputDelay: 25 * time.Millisecond}),

	"stutter 20ms": newSlowdownFault(newStutter(20 * time.Millisecond)),
	"stutter 60ms": newSlowdownFault(newStutter(60 * time.Millisecond)),
	"no primary": func(g *gatewayNode) func() {
		for _, replica := range g.replicas {
			g.network.isBlocked[g.node][replica.node] = true
		}
		return g.network.unblockAll
	},
}

func newSlowdownFault(description slowdown) func(*gatewayNode) func() {
	return func(g *gatewayNode) func() {
		g.setSlowdown(description)
		return func() { g.setSlowdown(slowdown{}) }
	}
}

func TestOneSlowGatewayDoesNotSetTheP99(t *testing.T) {
	for name, startFault := range gatewayFaults {
		for _, meanDelay := range []time.Duration{300 * time.Microsecond, 2 * time.Millisecond} {
			t.Run(name+"/"+meanDelay.String(), func(t *testing.T) {
				t.Parallel()
				runHedgingScript(t, meanDelay, func(l *hedgingLoad) {
					startSecond := int(l.now / time.Second)
					endFault := startFault(l.gateways[1])
					l.runFor(5 * time.Second)
					endFault()
					l.runFor(time.Second)
					healthy, late := l.getP99(startSecond-2, 2), l.getP99(startSecond+2, 3)
					var worst time.Duration
					for second := range 5 {
						worst = max(worst, l.getP99(startSecond+second, 1))
					}
					copyCount := int(l.counters[CounterHedgedRequest])
					t.Logf("p99: healthy %v, worst second %v, from 2 s %v; %d copies", healthy, worst, late, copyCount)
					if worst > healthy+100*time.Millisecond || late > 2*healthy || copyCount > l.requestCount/20 {
						t.Errorf("expected at most healthy + 100 ms, twice healthy, and 5%% of %d requests",
							l.requestCount)
					}
				})
			})
		}
	}
}

func TestSlowClusterCausesNoCopies(t *testing.T) {
	t.Parallel()
	runHedgingScript(t, 300*time.Microsecond, func(l *hedgingLoad) {
		for _, pauseDuration := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 5 * time.Second} {
			countBefore, requestCountBefore := l.counters[CounterHedgedRequest], l.requestCount
			for _, node := range l.replicas {
				node.pause()
			}
			l.runFor(pauseDuration)
			delayedCount := l.requestCount - requestCountBefore
			l.startServers()
			l.runFor(time.Second)
			// The first requests can precede every pack of their standby gateway, and gateways
			// recover at different times.
			if copyCount := int(l.counters[CounterHedgedRequest] - countBefore); copyCount > 5 {
				t.Errorf("a pause of %v delayed %d requests and caused %d copies",
					pauseDuration, delayedCount, copyCount)
			}
		}
	})
}

func TestClientsSpreadOverLearnedAndRestartedGateways(t *testing.T) {
	t.Parallel()
	runScript(t, newHedgingParameters(300*time.Microsecond, 1), func(s *simulation) {
		expectEvenSpread := func(duration time.Duration) {
			s.runFor(duration)
			if counts := s.countClientsByGateway(); slices.Min(counts) < hedgingClientCount/4/2 {
				t.Errorf("at %v the gateways have %v clients, expected about equal counts", s.now, counts)
			}
		}
		expectEvenSpread(3 * time.Second)
		s.gateways[2].stop(false)
		s.runFor(time.Second)
		s.gateways[2].start()
		s.runFor(3 * time.Second)
		if counts := s.countClientsByGateway(); counts[2] > hedgingClientCount/4/3 {
			t.Errorf("3 s after a restart the gateways have %v clients, expected a gradual return", counts)
		}
		expectEvenSpread(45 * time.Second)
	})
}
