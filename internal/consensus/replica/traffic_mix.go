package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// exclusiveStatusCount statuses, which take 500 ms, must pass without shared traffic.
const exclusiveStatusCount = 10

// trafficMonitor computes wire.GatewayStatus.IsExclusive.
type trafficMonitor struct {
	mix wire.TrafficMix
	// statusCount counts the statuses since mix has changed.
	statusCount int
}

func (m *trafficMonitor) observePack(mix wire.TrafficMix) {
	if mix != m.mix && mix.Kind != wire.TrafficNone {
		*m = trafficMonitor{mix: mix}
	}
}

func (m *trafficMonitor) isExclusive() bool {
	return m.mix.Kind == wire.TrafficExclusive && m.statusCount >= exclusiveStatusCount
}
