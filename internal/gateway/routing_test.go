package gateway

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A backup's status is the first after the stall, and the primary has not confirmed the waiting pack.
func TestStallOfAllReplicasStartsNoForwarding(t *testing.T) {
	h := newHarness(t, Options{ResendTimeout: time.Minute})
	client := h.openSession("")
	h.advance(10 * time.Millisecond)
	for _, replica := range h.replicas {
		replica.isSilent = true
	}
	h.replicas[0].dropsPacks = true
	client.sendRequests(1, 1)
	h.advance(600 * time.Millisecond)
	for _, replica := range h.replicas {
		replica.isSilent = false
	}
	h.setStatus(1, wire.GatewayStatus{CanForward: true, WindowBytes: 1 << 20})
	h.advance(400 * time.Millisecond)
	requireEqual(t, "resent pack count after 400 ms", h.gateway.uplink.statistics.ResentPackCount, 0)
	h.advance(200 * time.Millisecond)
	requireEqual(t, "forwarded pack count after 600 ms", len(h.replicas[1].messages), 1)
}
