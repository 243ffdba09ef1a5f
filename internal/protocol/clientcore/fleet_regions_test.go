package clientcore

import (
	"testing"
	"time"
)

func TestUnlistedGatewaysServeOnlyWithoutTheListedOnes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetOptions{gatewayCount: 4, unlistedCount: 2, clientCount: 50})
	expectGateways := func(firstIndex int32) {
		t.Helper()
		for _, client := range f.clients {
			if index := client.session.gatewayIndex; index/2 != firstIndex/2 || !client.session.hasService() {
				t.Fatalf("a client is at gateway %d, expected service from %d or %d", index, firstIndex, firstIndex+1)
			}
		}
	}
	expectGateways(0)
	pauseGateway(f.gateways[0])
	pauseGateway(f.gateways[1])
	f.runFor(10 * time.Second)
	expectGateways(2)
}
