package clientcore

import (
	"testing"
	"time"
)

// measurePerClient returns the mean increase of one of the clients' statistics during duration.
func (f *fleet) measurePerClient(duration time.Duration, getCount func(Statistics) uint64) float64 {
	sumCounts := func() (sum uint64) {
		for _, client := range f.clients {
			sum += getCount(client.session.group.GetStatistics())
		}
		return sum
	}
	initialSum := sumCounts()
	f.runFor(duration)
	return float64(sumCounts()-initialSum) / float64(f.clientCount)
}

func getDialCount(statistics Statistics) uint64 { return statistics.DialCount }
func getMoveCount(statistics Statistics) uint64 { return statistics.MoveCount }
func getPingCount(statistics Statistics) uint64 { return statistics.PingCount }

func TestDialsToStoppedGatewaysBackOff(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 2, clientCount: 50})
	f.gateways[0].stop()
	expectAtMost(t, "dials for a standby", f.measurePerClient(time.Minute, getDialCount), 10)
	f.gateways[1].stop()
	expectAtMost(t, "dials without service", f.measurePerClient(10*time.Second, getDialCount), 30)
}

func TestClientsConnectThroughADelayAboveTheConnectTimeout(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 2, clientCount: 50, connectDuration: time.Second})
	for _, gateway := range f.gateways {
		gateway.outputDelay = 4 * time.Second
	}
	f.runFor(time.Minute)
	expectAtMost(t, "highest latency", f.getLatency(1, 0, time.Second), 25*time.Second)
}

func TestNewClientsPingRarelyDuringAnOutage(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 2, clientCount: 50, connectDuration: time.Second})
	f.stallEnd = time.Hour
	expectAtMost(t, "pings", f.measurePerClient(time.Minute, getPingCount), 60)
}

func TestClientsRarelyReturnToAStutteringGateway(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 2, clientCount: 50})
	f.gateways[0].stutter(f.now, 200*time.Millisecond, time.Second)
	expectAtMost(t, "moves", f.measurePerClient(5*time.Minute, getMoveCount), 8)
}

func TestIdleStandbyGatewayAttractsNoClient(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 2, clientCount: 1})
	expectAtMost(t, "moves", f.measurePerClient(5*time.Minute, getMoveCount), 0)
}

func TestStandbyInAnotherZoneTakesOneHandshake(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 12, clientCount: 100, hasZones: true})
	expectAtMost(t, "handshake count", f.handshakeCount, 2*f.clientCount)
}

func TestUnreachableLearnedGatewaysDoNotDelayAReconnection(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 8, configuredCount: 2, clientCount: 50, connectDuration: time.Second})
	for _, gateway := range f.gateways[2:] {
		pauseGateway(gateway)
	}
	f.runFor(time.Second)
	startTime := f.now
	f.gateways[0].stop()
	f.runFor(time.Minute)
	// A dial for a standby may be in progress, and has to time out.
	expectAtMost(t, "highest latency", f.getLatency(1, startTime, time.Second), 3500*time.Millisecond)
}
