package simulator

import "time"

// slowDownGateway delays the output of a gateway, or pauses it periodically.
func (s *simulation) slowDownGateway(*replicaNode) {
	gateway := drawOneOf(s.random, s.gateways...)
	duration := drawOneOf[time.Duration](s.random, 3, 20, 100) * time.Millisecond
	if s.drawChance(0.5) {
		gateway.outputDelay = duration
		s.scheduleUndo(func() { gateway.outputDelay = 0 })
		return
	}
	endTime := s.now + s.drawDelay(4*s.parameters.meanFaultDuration)
	gateway.pausePeriodically(duration, 3*duration, func() bool { return s.isInjecting && s.now < endTime })
}

// pausePeriodically pauses the gateway for pauseDuration of every period, while shouldContinue is true.
func (g *gatewayNode) pausePeriodically(pauseDuration, period time.Duration, shouldContinue func() bool) {
	if shouldContinue() {
		g.pause()
		g.schedule(pauseDuration, g.resume)
		g.schedule(period, func() { g.pausePeriodically(pauseDuration, period, shouldContinue) })
	}
}
