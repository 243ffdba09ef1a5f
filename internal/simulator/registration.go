package simulator

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The announcements of a registered gateway are admin calls, which the simulator does not run. It models their effect:
// each gateway learns of a registration or its end at a time of its own.

const (
	meanListRefreshInterval = 50 * time.Millisecond
	sheddingStepInterval    = 2 * time.Millisecond
	// meanDrainTimeout is so short that some drains end with unanswered requests.
	meanDrainTimeout = 300 * time.Millisecond
)

// scheduleRegistrations starts and ends the gateways that the cluster file does not list.
func (s *simulation) scheduleRegistrations(meanInterval time.Duration) {
	s.scheduleWhileInjecting(s.drawDelay(meanInterval), func() {
		s.scheduleRegistrations(meanInterval)
		g := drawOneOf(s.random, s.gateways[len(s.gateways)-s.parameters.spareGatewayCount:]...)
		switch {
		case g.isAbsent && !g.isRunning:
			s.counters[CounterRegistration]++
			g.isAbsent = false
			g.start()
		case g.isAbsent:
		case s.drawChance(0.3):
			g.isAbsent = true
			g.stop(s.drawChance(0.5))
		default:
			g.isAbsent = true
			g.dispatch(g.beginShutdown)
		}
	})
}

// refreshGatewayList always lists g itself.
func (g *gatewayNode) refreshGatewayList() {
	var listed []wire.ClientGateway
	for _, other := range g.gateways {
		if other == g || !other.isAbsent {
			listed = append(listed, wire.ClientGateway{Address: other.getAddress()})
		}
	}
	if !slices.Equal(listed, g.listed) {
		g.listed = listed
		for _, core := range g.cores {
			core.SetTopology(wire.ClientGateway{Address: g.getAddress()}, listed)
		}
	}
	if g.parameters.spareGatewayCount > 0 {
		g.post(g.drawDelay(meanListRefreshInterval), g.refreshGatewayList)
	}
}

// beginShutdown takes the steps of a gateway after SIGTERM.
func (g *gatewayNode) beginShutdown() {
	g.tracef("%s shuts down", g.name)
	g.isShuttingDown = true
	for index, core := range g.cores {
		g.continueShedding(index, core.BeginShedding(g.now))
	}
	g.post(g.drawDelay(meanDrainTimeout), func() { g.stop(false) })
}

func (g *gatewayNode) continueShedding(coreIndex int, shedder gateway.Shedder) {
	if shedder.CloseDueClients(g.now) {
		g.cores[coreIndex].BeginDrain()
		g.post(0, g.stopIfDrained)
	} else {
		g.post(sheddingStepInterval, func() { g.continueShedding(coreIndex, shedder) })
	}
	g.pollCore(coreIndex)
}

func (g *gatewayNode) stopIfDrained() {
	if slices.ContainsFunc(g.cores, func(core *gateway.Gateway) bool { return !core.IsDrained() }) {
		g.post(sheddingStepInterval, g.stopIfDrained)
		return
	}
	g.counters[CounterDrainedGateway]++
	g.stop(false)
}
