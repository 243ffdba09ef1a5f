package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
)

// expectProgressWithoutViewChange bounds the stall in simulated time.
func (s *simulation) expectProgressWithoutViewChange(view uint64) {
	startTime := s.now
	s.waitForProgress()
	if stall := s.now - startTime; stall > 2*time.Second {
		failf("the requests took %v, expected at most 2 s", stall)
	}
	if actual := s.findPrimary().role.View; actual != view {
		failf("the primary is in view %d, expected %d", actual, view)
	}
}

func TestEachSuccessivePrimaryServesWithoutALinkToAnyGateway(t *testing.T) {
	for directions := 1; directions <= 3; directions++ {
		p := newScriptedParameters(3, 10)
		p.replica.FanOut = directions != 2
		runScript(t, p, func(s *simulation) {
			for range 8 {
				primary := s.findPrimary()
				view := primary.role.View
				s.network.unblockAll()
				s.blockGatewayLinks(primary, s.gateways, directions)
				s.expectProgressWithoutViewChange(view)
				s.runFor(10 * time.Second)
				s.expectProgressWithoutViewChange(view)
				s.transferPrimary(nil)
				s.waitUntil("a new view has started", func() bool {
					return s.findPrimary() != nil && s.findPrimary() != primary
				})
			}
		})
	}
}

func TestGatewaysReturnToThePrimary(t *testing.T) {
	for directions := 1; directions <= 3; directions++ {
		runScript(t, newScriptedParameters(3, 10), func(s *simulation) {
			s.blockGatewayLinks(s.findPrimary(), s.gateways, directions)
			s.waitForProgress()
			s.waitUntil("the gateway forwards", func() bool { return s.gateways[0].core.GetStatistics().IsForwarding })
			s.stopFaults()
			s.waitUntil("the gateway does not forward", func() bool {
				return !s.gateways[0].core.GetStatistics().IsForwarding
			})
			s.expectProgressWithoutViewChange(s.findPrimary().role.View)
		})
	}
}

// The gateways reach one replica of five, which reaches only a backup.
func TestPacksCrossSeveralBackups(t *testing.T) {
	runScript(t, newScriptedParameters(5, 10), func(s *simulation) {
		primary := s.findPrimary()
		entry, neighbor := s.getBackup(primary, 1), s.getBackup(primary, 2)
		for _, node := range s.replicas {
			if node != entry {
				s.blockGatewayLinks(node, s.gateways, 3)
			}
			isBlocked := node != entry && node != neighbor
			s.network.isBlocked[entry.node][node.node], s.network.isBlocked[node.node][entry.node] = isBlocked,
				isBlocked
		}
		s.expectProgressWithoutViewChange(primary.role.View)
	})
}

// The gateway's fault follows the role, like a path that drops large packets.
func TestGatewayThatReachesNoPrimaryCausesNoViewChange(t *testing.T) {
	for _, replicaCount := range []int{3, 6} {
		runScript(t, newScriptedParameters(replicaCount, 10), func(s *simulation) {
			view := s.findPrimary().role.View
			s.blockGatewayLinks(s.findPrimary(), s.gateways[:1], 3)
			s.maxEventCount *= 2 // The heartbeats of six replicas exceed the default within a minute.
			s.runFor(time.Minute)
			s.expectProgressWithoutViewChange(view)
		})
	}
}

// submitLargeRequests submits a request per client whose pack and result exceed maxSmallPacketSize.
func (s *simulation) submitLargeRequests() {
	for _, client := range s.clients {
		var events []byte
		for len(events) < packlog.MaxEventCount*packlog.EventSize {
			events = append(events, s.workload.GenerateRequest()[:packlog.EventSize]...)
		}
		client.submit(events, 0)
	}
}

func (s *simulation) expectLargeRequestsWithin(timeout time.Duration) {
	s.submitLargeRequests()
	s.runFor(timeout)
	if slices.ContainsFunc(s.clients, func(client *clientNode) bool { return client.session.GetPendingCount() > 0 }) {
		failf("a large request has no result after %v", timeout)
	}
}

func TestPrimaryThatLosesLargePacketsIsReplaced(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{3, 6} {
		for directions := 1; directions <= 3; directions++ {
			for _, isFanOut := range []bool{false, true} {
				name := fmt.Sprintf("%d replicas, directions %02b, fan-out %t", replicaCount, directions, isFanOut)
				t.Run(name, func(t *testing.T) {
					p := newScriptedParameters(replicaCount, 10)
					p.replica.FanOut = isFanOut
					runScript(t, p, func(s *simulation) {
						s.dropLargePacketsOfReplica(s.findPrimary(), directions)
						s.expectLargeRequestsWithin(4 * time.Second)
						view := s.findPrimary().role.View
						for range 30 {
							s.expectLargeRequestsWithin(500 * time.Millisecond)
						}
						s.expectProgressWithoutViewChange(view)
					})
				})
			}
		}
	}
}

// The gateways reach one backup, whose own path to the primary drops large packets.
func TestPacksAvoidAPeerLinkThatLosesLargePackets(t *testing.T) {
	for directions := 1; directions <= 3; directions++ {
		runScript(t, newScriptedParameters(3, 10), func(s *simulation) {
			primary := s.findPrimary()
			view := primary.role.View
			s.blockGatewayLinks(primary, s.gateways, 3)
			s.blockGatewayLinks(s.getBackup(primary, 2), s.gateways, 3)
			s.dropLargePackets(&primary.process, &s.getBackup(primary, 1).process, directions)
			for range 10 {
				s.expectLargeRequestsWithin(2 * time.Second)
			}
			s.expectProgressWithoutViewChange(view)
		})
	}
}

func TestGatewayThatLosesLargePacketsCausesNoViewChange(t *testing.T) {
	runScript(t, newScriptedParameters(3, 10), func(s *simulation) {
		view := s.findPrimary().role.View
		for _, node := range s.replicas {
			s.dropLargePackets(&node.process, &s.gateways[0].process, 3)
		}
		s.expectLargeRequestsWithin(20 * time.Second)
		s.expectProgressWithoutViewChange(view)
	})
}

func TestViewChangeDoesNotStallAForwardingGateway(t *testing.T) {
	runScript(t, newScriptedParameters(3, 10), func(s *simulation) {
		primary := s.findPrimary()
		s.blockGatewayLinks(primary, s.gateways, 3)
		s.blockGatewayLinks(s.getBackup(primary, 1), s.gateways, 3)
		s.expectProgressWithoutViewChange(primary.role.View)
		s.transferPrimary(nil)
		s.expectLargeRequestsWithin(100 * time.Millisecond)
		if actual := s.findPrimary(); actual != s.getBackup(primary, 1) {
			failf("%s is the primary, expected the replica that the gateways do not reach", actual.name)
		}
	})
}
