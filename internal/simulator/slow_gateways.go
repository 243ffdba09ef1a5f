package simulator

import "time"

// slowDownGateway delays the output of a gateway, or pauses it periodically.
func (s *simulation) slowDownGateway(*replicaNode) {
	gateway := drawOneOf(s.random, s.gateways...)
	duration := drawOneOf[time.Duration](s.random, 3, 20, 100) * time.Millisecond
	gateway.setSlowdown(drawOneOf(s.random, slowdown{outputDelay: duration}, newStutter(duration)))
	s.scheduleUndo(func() { gateway.setSlowdown(slowdown{}) })
}

func newStutter(pauseDuration time.Duration) slowdown {
	return slowdown{pauseDuration: pauseDuration, pausePeriod: 3 * pauseDuration}
}
