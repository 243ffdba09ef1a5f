package datagram

import (
	"fmt"
	"testing"
	"time"
)

// The fleet has the on-sale's rate per client.
const fleetClientCount, fleetRate = 600, 4000

// runFleets calls test for several seeds with a copy of model that has had two seconds of normal load.
func runFleets(t *testing.T, model fleetModel, test func(t *testing.T, m *fleetModel)) {
	model.delay, model.clusterLatency = max(model.delay, 500*time.Microsecond), 5*time.Millisecond
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := model
			m.connectClients(t, seed, fleetClientCount)
			m.runPhase(2*time.Second, fleetRate)
			test(t, &m)
		})
	}
}

func expectAtMost[T time.Duration | float64](t *testing.T, name string, value, limit T) {
	t.Helper()
	t.Logf("%s: %v", name, value)
	if value > limit {
		t.Errorf("%s is %v, expected at most %v", name, value, limit)
	}
}

// newBusyCPU returns a server that fleetRate keeps 60% busy.
func newBusyCPU() bottleneck {
	return bottleneck{packetCost: 150 * time.Microsecond, maxBacklog: 100 * time.Millisecond}
}

func TestReorderingCausesNoDelayAndNoRetransmission(t *testing.T) {
	model := fleetModel{delay: 35 * time.Millisecond, jitter: 10 * time.Millisecond}
	runFleets(t, model, func(t *testing.T, m *fleetModel) {
		result := m.runPhase(5*time.Second, fleetRate)
		expectAtMost(t, "p99", result.getP99(), 2*(m.delay+m.jitter)+m.clusterLatency)
		expectAtMost(t, "wasted fraction", result.getWastedFraction(), 0.001)
	})
}

func TestLimitedLinkCarriesNoDuplicatesAfterAnOutage(t *testing.T) {
	// The load is 69% of the link, so the backlog of one second takes 2.2 s at best.
	model := fleetModel{link: bottleneck{byteCost: 260 * time.Nanosecond, maxBacklog: 50 * time.Millisecond}}
	runFleets(t, model, func(t *testing.T, m *fleetModel) {
		m.lossProbability = 1
		m.runPhase(time.Second, fleetRate)
		m.lossProbability = 0
		expectAtMost(t, "wasted fraction", m.runPhase(5*time.Second, fleetRate).getWastedFraction(), 0.02)
		expectAtMost(t, "p99 after 5 s", m.runPhase(time.Second, fleetRate).getP99(), 10*time.Millisecond)
	})
}

func TestSaturatedServerLowersThePacketRate(t *testing.T) {
	runFleets(t, fleetModel{cpu: newBusyCPU()}, func(t *testing.T, m *fleetModel) {
		overload := m.runPhase(4*time.Second, 2.25*fleetRate)
		expectAtMost(t, "packets per request", overload.getPacketsPerRequest(), 0.8)
		expectAtMost(t, "p99", overload.getP99(), 500*time.Millisecond)
		m.runPhase(time.Second, fleetRate)
		expectAtMost(t, "p99 after 1 s", m.runPhase(time.Second, fleetRate).getP99(), 10*time.Millisecond)
	})
}

func TestThreefoldOverloadMeetsItsLatencyBound(t *testing.T) {
	runFleets(t, fleetModel{cpu: newBusyCPU()}, func(t *testing.T, m *fleetModel) {
		expectAtMost(t, "p99", m.runPhase(4*time.Second, 3*fleetRate).getP99(), 500*time.Millisecond)
		m.runPhase(time.Second, fleetRate)
		expectAtMost(t, "p99 after 1 s", m.runPhase(time.Second, fleetRate).getP99(), 10*time.Millisecond)
	})
}

func TestPausedServerGetsFewerPacketsAndRecovers(t *testing.T) {
	const pause = 500 * time.Millisecond
	runFleets(t, fleetModel{cpu: newBusyCPU()}, func(t *testing.T, m *fleetModel) {
		m.serverResumeTime = m.now + pause
		expectAtMost(t, "packets per request", m.runPhase(pause, fleetRate).getPacketsPerRequest(), 1)
		m.runPhase(2*pause+200*time.Millisecond, fleetRate)
		expectAtMost(t, "p99 afterwards", m.runPhase(time.Second, fleetRate).getP99(), 10*time.Millisecond)
	})
}

func TestStalledClusterCausesNoRetransmission(t *testing.T) {
	const stall = time.Second
	runFleets(t, fleetModel{cpu: newBusyCPU()}, func(t *testing.T, m *fleetModel) {
		m.clusterResumeTime = m.now + stall
		result := m.runPhase(stall+200*time.Millisecond, fleetRate)
		expectAtMost(t, "wasted fraction", result.getWastedFraction(), 0)
		expectAtMost(t, "packets per request", result.getPacketsPerRequest(), 1.25)
		expectAtMost(t, "p99 afterwards", m.runPhase(time.Second, fleetRate).getP99(), 10*time.Millisecond)
	})
}

func TestRandomLossCostsFewRoundTrips(t *testing.T) {
	runFleets(t, fleetModel{cpu: newBusyCPU(), lossProbability: 0.01}, func(t *testing.T, m *fleetModel) {
		result := m.runPhase(5*time.Second, fleetRate)
		expectAtMost(t, "p99", result.getP99(), 3*(2*m.delay+m.clusterLatency))
		expectAtMost(t, "packets per request", result.getPacketsPerRequest(), 1.05)
	})
}

func TestEarlyProbesDoNotProlongAShortStall(t *testing.T) {
	const stall = 20 * time.Millisecond
	cpu := newBusyCPU()
	cpu.sendCost = cpu.packetCost * 3 / 4
	runFleets(t, fleetModel{cpu: cpu, lossProbability: 0.01}, func(t *testing.T, m *fleetModel) {
		for range 5 {
			m.clusterResumeTime = m.now + stall
			expectAtMost(t, "p99", m.runPhase(time.Second, fleetRate).getP99(), 2*stall)
		}
	})
}

func TestRandomLossAddsLittleToAVariableLatency(t *testing.T) {
	t.Run("equal pack delays", func(t *testing.T) { testLossWithVariableLatency(t, false) })
	t.Run("independent pack delays", func(t *testing.T) { testLossWithVariableLatency(t, true) })
}

func testLossWithVariableLatency(t *testing.T, hasIndependentPhases bool) {
	model := fleetModel{cpu: newBusyCPU(), delay: 2 * time.Millisecond, meanPackDelay: 7 * time.Millisecond}
	model.hasIndependentPhases = hasIndependentPhases
	model.cpu.sendCost = model.cpu.packetCost * 3 / 4
	runFleets(t, model, func(t *testing.T, m *fleetModel) {
		healthyP99 := m.runPhase(10*time.Second, fleetRate).getP99()
		m.lossProbability = 0.01
		m.runPhase(time.Second, fleetRate)
		result := m.runPhase(10*time.Second, fleetRate)
		expectAtMost(t, "p99 divided by the healthy p99", float64(result.getP99())/float64(healthyP99), 1.5)
		expectAtMost(t, "packets per request", result.getPacketsPerRequest(), 1.15)
	})
}

func TestSuddenlySlowerClusterCostsOneRoundTrip(t *testing.T) {
	runFleets(t, fleetModel{cpu: newBusyCPU()}, func(t *testing.T, m *fleetModel) {
		m.clusterLatency = 80 * time.Millisecond
		expectAtMost(t, "p99", m.runPhase(time.Second, fleetRate).getP99(), m.clusterLatency+5*time.Millisecond)
	})
}
