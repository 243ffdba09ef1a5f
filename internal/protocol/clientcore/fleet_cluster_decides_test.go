package clientcore

import (
	"flag"
	"time"
)

// clusterDecides models the other hedging design, in which the primary names a slow gateway. It saves the probes of
// a common stall, and is off because it moves all clients of a gateway at once and cannot see a slow path to the
// clients. Turn it on to repeat that comparison (journal/281-who-decides-a-move.md).
var clusterDecides = flag.Bool("cluster-decides", false, "let the cluster of the fleet model decide on moves")

// startClusterDecisions leaves the clients only a probe after a long silence.
func (f *fleet) startClusterDecisions() {
	const longSilence = 500 * time.Millisecond
	for _, client := range f.clients {
		client.session.hedging.probeMargin = longSilence
	}
	f.compareGatewayProgress(map[*fleetGateway]bool{})
}

// compareGatewayProgress suspects a gateway whose last request is much older than that of another.
func (f *fleet) compareGatewayProgress(isSuspected map[*fleetGateway]bool) {
	const checkInterval, suspicionDelay = 5 * time.Millisecond, 30 * time.Millisecond
	var latestTime time.Duration
	for _, gateway := range f.gateways {
		latestTime = max(latestTime, gateway.forwardTime)
	}
	for _, gateway := range f.gateways {
		isLate := latestTime-gateway.forwardTime > suspicionDelay
		if isLate && !isSuspected[gateway] {
			f.moveClientsFrom(gateway)
		}
		isSuspected[gateway] = isLate
	}
	for _, client := range f.clients {
		client.session.hedging.lateReplyCountdown = 0
	}
	f.scheduleAt(f.now+checkInterval, func() { f.compareGatewayProgress(isSuspected) })
}

// moveClientsFrom sends one packet to each client of suspect, from its standby gateway.
func (f *fleet) moveClientsFrom(suspect *fleetGateway) {
	for _, client := range f.clients {
		s := client.session
		if s.active == nil || s.standby == nil || s.active.link.(*fleetLink).gateway != suspect {
			continue
		}
		link := s.standby.link.(*fleetLink)
		link.gateway.runOnCPU(packetCPUTime, func() {
			link.notifyClient(func() {
				if s.active != nil && s.standby == link.connection {
					s.moveToStandby(f.now, 0)
				}
			})
		})
	}
}
