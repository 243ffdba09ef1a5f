package replica

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestOnlyOtherRequestsEndExclusiveTraffic(t *testing.T) {
	flood := wire.TrafficMix{Kind: wire.TrafficExclusive, CredentialID: 1}
	for mix, expected := range map[wire.TrafficMix]bool{
		flood: true, {Kind: wire.TrafficNone}: true,
		{Kind: wire.TrafficShared}: false, {Kind: wire.TrafficExclusive, CredentialID: 2}: false,
	} {
		var gateways gatewayTable
		gateways.traffic.observePack(flood)
		for range exclusiveStatusCount {
			gateways.broadcastStatus(wire.GatewayStatus{})
		}
		if gateways.traffic.observePack(mix); gateways.traffic.isExclusive() != expected {
			t.Errorf("isExclusive is %t after %+v, expected %t", !expected, mix, expected)
		}
	}
}
