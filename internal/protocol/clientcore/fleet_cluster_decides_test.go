package clientcore

import (
	"flag"
	"time"
)

// clusterDecides models the other hedging design, in which the primary names a slow gateway. It hides a zone outage
// sooner, and is off because it notifies all clients of a gateway at once and cannot see a slow path to the
// clients. Turn it on to repeat that comparison (journal/281-who-decides-a-move.md).
var clusterDecides = flag.Bool("cluster-decides", false, "let the cluster of the fleet model decide on moves")

// startClusterDecisions leaves the clients only a probe after a long silence.
func (f *fleet) startClusterDecisions() {
	const longSilence = 500 * time.Millisecond
	for _, client := range f.clients {
		client.session.hedging.probeMargin = longSilence
	}
	f.compareGatewayProgress(map[*fleetGateway]time.Duration{})
}

// compareGatewayProgress suspects a gateway whose last request is much older than that of another. endTimes
// has the suspected gateways, of which there are never more than half.
func (f *fleet) compareGatewayProgress(endTimes map[*fleetGateway]time.Duration) {
	const checkInterval, suspicionDelay = 5 * time.Millisecond, 30 * time.Millisecond
	const minSuspicionDuration = time.Second
	var latestTime time.Duration
	for _, gateway := range f.gateways {
		latestTime = max(latestTime, gateway.forwardTime)
	}
	for _, gateway := range f.gateways {
		isLate := latestTime-gateway.forwardTime > suspicionDelay
		endTime, isSuspected := endTimes[gateway]
		switch {
		case isLate && isSuspected:
			endTimes[gateway] = f.now + minSuspicionDuration
		case isLate && 2*(len(endTimes)+1) <= len(f.gateways):
			endTimes[gateway] = f.now + minSuspicionDuration
			f.notifyClientsOf(gateway, true)
		case isSuspected && f.now >= endTime:
			delete(endTimes, gateway)
			f.notifyClientsOf(gateway, false)
		}
	}
	for _, client := range f.clients {
		s := client.session
		s.hedging.lateReplyCountdown = 0
		isLate := s.isWaiting() && f.now-s.window.lowestStartTime > 2*s.hedging.smoothedLatency+minProbeMargin
		if isLate && client.suspect != nil && client.suspect == s.active && s.standby != nil {
			client.suspect = nil
			s.moveToStandby(f.now)
			client.armTimer()
		}
	}
	f.scheduleAt(f.now+checkInterval, func() { f.compareGatewayProgress(endTimes) })
}

// notifyClientsOf sends one packet to each client of suspect, from its standby gateway. A client moves only if it has
// a late request while the suspicion lasts.
func (f *fleet) notifyClientsOf(suspect *fleetGateway, isSuspected bool) {
	for _, client := range f.clients {
		s := client.session
		if s.active == nil || s.standby == nil || s.active.link.(*fleetLink).gateway != suspect {
			continue
		}
		link := s.standby.link.(*fleetLink)
		link.gateway.runOnCPU(packetCPUTime, func() {
			link.notifyClient(func() {
				client.suspect = nil
				if isSuspected && s.standby == link.connection {
					client.suspect = s.active
				}
			})
		})
	}
}
