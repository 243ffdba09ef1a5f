package clientcore

import (
	"cmp"
	"testing"
	"time"
)

func expectAtMost[T cmp.Ordered](t *testing.T, name string, actual, limit T) {
	t.Helper()
	t.Logf("%s: %v (limit %v)", name, actual, limit)
	if actual > limit {
		t.Errorf("%s is %v, expected at most %v", name, actual, limit)
	}
}

// measureExtraTraffic returns the frames beyond one per request, per request, and the handshakes during duration.
func (f *fleet) measureExtraTraffic(duration time.Duration) (extraFraction float64, handshakeCount int) {
	requestCount := len(f.requests)
	f.packetCount, f.handshakeCount = 0, 0
	f.runFor(duration)
	return float64(f.packetCount)/float64(len(f.requests)-requestCount) - 1, f.handshakeCount
}

var busyFleet = fleetOptions{gatewayCount: 2, clientCount: 2 * clientsPerCore}

// At 69% of the capacity, the backlog of a stall takes 2.2 times its duration to drain without any extra traffic.
func TestCommonStallIsNotAmplified(t *testing.T) {
	limitedLink := busyFleet
	limitedLink.linkTimePerByte = 36 * time.Nanosecond
	for name, test := range map[string]struct {
		options    fleetOptions
		startStall func(*fleet, time.Duration)
	}{
		"replicas": {busyFleet, func(f *fleet, stall time.Duration) { f.stallStart, f.stallEnd = f.now, f.now+stall }},
		"link":     {limitedLink, func(f *fleet, stall time.Duration) { f.uplink.addWork(f.now, stall) }},
		"gateways": {busyFleet, func(f *fleet, stall time.Duration) {
			for _, gateway := range f.gateways {
				gateway.pause(stall)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			measureStall := func(options fleetOptions) (p999, recoveryDuration time.Duration) {
				const stall = 500 * time.Millisecond
				f := newFleet(t, options)
				startTime := f.now
				test.startStall(f, stall)
				extraFraction, handshakeCount := f.measureExtraTraffic(7 * stall)
				expectAtMost(t, "extra frames per request", extraFraction, 0.15)
				expectAtMost(t, "handshake count", handshakeCount, 0)
				expectAtMost(t, "p99 afterwards", f.getLatency(0.99, startTime+5*stall, stall), 5*time.Millisecond)
				return f.getLatency(0.999, startTime, 6*stall), f.getRecoveryTime(10*time.Millisecond) - startTime
			}
			passiveOptions := test.options
			passiveOptions.isPassive = true
			passiveP999, passiveRecoveryDuration := measureStall(passiveOptions)
			p999, recoveryDuration := measureStall(test.options)
			expectAtMost(t, "p99.9", p999, 5*passiveP999/4)
			expectAtMost(t, "recovery duration", recoveryDuration, 3*passiveRecoveryDuration/2)
		})
	}
}

func TestOutageOfAllReplicasCausesFewHandshakes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 3, clientCount: 2 * clientsPerCore})
	f.stallStart, f.stallEnd = f.now, f.now+4*time.Second
	extraFraction, handshakeCount := f.measureExtraTraffic(5 * time.Second)
	expectAtMost(t, "extra frames per request", extraFraction, 0.25)
	expectAtMost(t, "handshake count", handshakeCount, f.clientCount/10)
}

func TestSlowerClusterCausesAboutOneProbePerClient(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 2, clientCount: 500})
	f.extraCommitDelay = 15 * time.Millisecond
	extraFraction, _ := f.measureExtraTraffic(10 * time.Second)
	expectAtMost(t, "extra frames per request", extraFraction, 0.04)
}

func TestClientsDoNotOscillateBetweenThrottledGateways(t *testing.T) {
	t.Parallel()
	f := newFleet(t, busyFleet)
	startTime := f.now
	for index, gateway := range f.gateways {
		gateway.stutter(f.now+time.Duration(index)*150*time.Millisecond, 60*time.Millisecond, 300*time.Millisecond)
	}
	extraFraction, _ := f.measureExtraTraffic(8 * time.Second)
	expectAtMost(t, "extra frames per request", extraFraction, 0.15)
	expectAtMost(t, "p99", f.getLatency(0.99, startTime, 7*time.Second), 300*time.Millisecond)
}

func TestStandbysDoNotDelayAnOpening(t *testing.T) {
	t.Parallel()
	options := busyFleet
	options.connectDuration = 8 * time.Second
	f := newFleet(t, options)
	f.runFor(11 * time.Second)
	expectAtMost(t, "p99", f.getLatency(0.99, 0, 10*time.Second), 300*time.Millisecond)
}

func TestShortPauseAfterARestartCausesNoHandshakeStorm(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 3, clientCount: 2 * clientsPerCore})
	f.gateways[0].stop()
	f.runFor(time.Second)
	f.gateways[0].isStopped = false
	f.runFor(2 * time.Second)
	startTime := f.now
	f.gateways[1].pause(150 * time.Millisecond)
	f.gateways[2].pause(150 * time.Millisecond)
	_, handshakeCount := f.measureExtraTraffic(time.Second)
	f.runFor(2 * time.Second)
	expectAtMost(t, "handshake count", handshakeCount, f.clientCount/10)
	expectAtMost(t, "p99", f.getLatency(0.99, startTime, time.Second), 250*time.Millisecond)
}

func TestOneSlowGatewayIsHidden(t *testing.T) {
	for name, startFault := range map[string]func(*fleetGateway){
		"stop":    (*fleetGateway).stop,
		"pause":   func(g *fleetGateway) { g.pause(time.Minute) },
		"delay":   func(g *fleetGateway) { g.outputDelay = 200 * time.Millisecond },
		"stutter": func(g *fleetGateway) { g.stutter(g.fleet.now, 60*time.Millisecond, 180*time.Millisecond) },
	} {
		for suffix, isBalanced := range map[string]bool{"": false, " behind a load balancer": true} {
			t.Run(name+suffix, func(t *testing.T) {
				t.Parallel()
				f := newFleet(t, fleetOptions{gatewayCount: 4, clientCount: 1000, isBalanced: isBalanced})
				startTime := f.now
				startFault(f.gateways[0])
				extraFraction, _ := f.measureExtraTraffic(6 * time.Second)
				expectAtMost(t, "extra frames per request", extraFraction, 0.05)
				expectAtMost(t, "p99.9", f.getLatency(0.999, startTime, time.Second), 100*time.Millisecond)
				expectAtMost(t, "p99 from 2 s", f.getLatency(0.99, startTime+2*time.Second, 3*time.Second),
					2*f.getLatency(0.99, startTime-time.Second, time.Second))
			})
		}
	}
}

func TestZoneOutageDelaysNoRequestForASecond(t *testing.T) {
	for name, isBalanced := range map[string]bool{"direct": false, "behind a load balancer": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, fleetOptions{gatewayCount: 6, clientCount: 300, hasZones: true, isBalanced: isBalanced})
			startTime := f.now
			f.stallStart, f.stallEnd = f.now, f.now+100*time.Millisecond
			f.gateways[0].pause(30 * time.Second)
			f.gateways[1].pause(30 * time.Second)
			f.runFor(time.Minute)
			expectAtMost(t, "highest latency", f.getLatency(1, startTime, time.Minute), time.Second)
			expectAtMost(t, "p99", f.getLatency(0.99, startTime, time.Second), 250*time.Millisecond)
		})
	}
}

func TestZoneOutageJustAfterMovesDelaysNoRequestForASecond(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 6, clientCount: 600, hasZones: true})
	startTime := f.now
	for zone := range 3 {
		f.gateways[(2*zone+2)%6].pause(100 * time.Millisecond)
		f.runFor(300 * time.Millisecond)
		f.stallStart, f.stallEnd = f.now, f.now+300*time.Millisecond
		f.gateways[2*zone].pause(10 * time.Second)
		f.gateways[2*zone+1].pause(10 * time.Second)
		f.runFor(30 * time.Second)
	}
	expectAtMost(t, "highest latency", f.getLatency(1, startTime, f.now-startTime), time.Second)
}

// Short stalls of the replicas use up the budget of many clients before the outage.
func TestZoneOutageAfterManyProbesDelaysNoRequestForASecond(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 6, clientCount: 600, hasZones: true})
	for range 20 {
		f.stallStart, f.stallEnd = f.now, f.now+450*time.Millisecond
		f.runFor(900 * time.Millisecond)
	}
	f.runFor(time.Second)
	startTime := f.now
	f.stallStart, f.stallEnd = f.now, f.now+100*time.Millisecond
	f.gateways[0].pause(10 * time.Second)
	f.gateways[1].pause(10 * time.Second)
	f.runFor(10 * time.Second)
	expectAtMost(t, "highest latency", f.getLatency(1, startTime, 5*time.Second), time.Second)
}

func TestClientsFindAGatewayThatServes(t *testing.T) {
	for name, test := range map[string]struct {
		options    fleetOptions
		startFault func(*fleetGateway)
	}{
		"one address and stopped gateways": {fleetOptions{gatewayCount: 5, configuredCount: 1}, (*fleetGateway).stop},
		"paused gateways":                  {fleetOptions{gatewayCount: 3}, pauseGateway},
		"two addresses and no primary":     {fleetOptions{gatewayCount: 2}, isolateGateway},
		"four addresses and no primary":    {fleetOptions{gatewayCount: 4}, isolateGateway},
		"outdated registries": {
			fleetOptions{gatewayCount: 3}, func(g *fleetGateway) { g.isTokenRejected = true },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.options.clientCount = 100
			f := newFleet(t, test.options)
			for _, gateway := range f.gateways[:len(f.gateways)-1] {
				test.startFault(gateway)
			}
			f.runFor(20 * time.Second)
			expectAtMost(t, "highest latency", f.getLatency(1, f.now-3*time.Second, 2*time.Second), 10*time.Millisecond)
		})
	}
}

func pauseGateway(g *fleetGateway)   { g.pause(time.Hour) }
func isolateGateway(g *fleetGateway) { g.isolationTime = g.fleet.now }

func TestClientLeavesAGatewayWithoutAPrimaryAfterACommonOutage(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 2, clientCount: 100})
	isolateGateway(f.gateways[0])
	f.stallStart, f.stallEnd = f.now, f.now+3*time.Second
	f.runFor(2 * time.Second)
	// The machine of the other gateway restarts, which resets no connection.
	for _, link := range f.gateways[1].links {
		link.isClosed = true
	}
	f.runFor(20 * time.Second)
	expectAtMost(t, "highest latency", f.getLatency(1, f.now-3*time.Second, 2*time.Second), 10*time.Millisecond)
}

// Whatever has happened to a third gateway, each client must have a working standby when its own gateway pauses.
func TestStandbyIsUsableAfterALongFault(t *testing.T) {
	for name, startFault := range map[string]func(*fleetGateway){
		"no primary": isolateGateway,
		"stop":       (*fleetGateway).stop,
		"pause":      pauseGateway,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, fleetOptions{gatewayCount: 3, clientCount: 100})
			startFault(f.gateways[0])
			f.runFor(90 * time.Second)
			startTime := f.now
			f.gateways[1].pause(time.Hour)
			f.runFor(5 * time.Second)
			expectAtMost(t, "highest latency", f.getLatency(1, startTime, 4*time.Second), 100*time.Millisecond)
		})
	}
}

func TestPausedGatewayIsHiddenSoonAfterACommonStall(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 3, clientCount: 300})
	f.stallStart, f.stallEnd = f.now, f.now+time.Second
	f.runFor(1500 * time.Millisecond)
	startTime := f.now
	pauseGateway(f.gateways[0])
	f.runFor(5 * time.Second)
	expectAtMost(t, "p90", f.getLatency(0.9, startTime, time.Second), 150*time.Millisecond)
}
