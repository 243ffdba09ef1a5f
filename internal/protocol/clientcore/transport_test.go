package clientcore

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestFirewallThatPassesOnlyTheFirstPacketsCausesAFallback(t *testing.T) {
	// Each connection falls silent after its number of frames. Only the one that follows the last uses TCP.
	for _, frameCounts := range [][]int{{0}, {1, 1}, {12, 12}, {100, 100, 5, 100, 5, 5}} {
		h := newHarness(t, Config{GatewayCount: 2, Transport: TransportAuto}, 1)
		h.submit(1, 0)
		for index, frameCount := range frameCounts {
			c := h.session.candidate
			if !c.UsesDatagrams() {
				t.Fatalf("frame counts %v: connection %d uses TCP", frameCounts, index)
			}
			c.OnConnected(h.now)
			if frameCount > 0 {
				c.Receive(h.now, newWelcome())
				c.Receive(h.now, slices.Repeat(wire.AppendClientPong(nil, wire.ClientPong{}), frameCount-1))
			}
			for len(h.connections) == index+1 {
				h.runNextTimer()
			}
		}
		if h.session.candidate.UsesDatagrams() {
			t.Errorf("frame counts %v: the next connection uses datagrams", frameCounts)
		}
	}
}
