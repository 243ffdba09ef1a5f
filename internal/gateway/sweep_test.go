package gateway

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Released clients leave a gateway that is silent for 1.5 s after a ping.
func TestPausedClientsGetAboutOneHeartbeatPerSecond(t *testing.T) {
	h := newHarness(t, Options{MaxPackSize: 16 << 10, MaxQueueSize: 16 << 10, MaxWindowSize: 1})
	for range 100 {
		h.openSession("")
	}
	h.advance(2 * time.Second)
	for _, client := range h.clients {
		client.frames = nil
		client.sendRequests(64, 8)
	}
	for _, step := range []struct {
		duration      time.Duration
		expectedCount int
	}{{700 * time.Millisecond, 0}, {300 * time.Millisecond, 1}, {time.Second, 2}} {
		h.advance(step.duration)
		for _, client := range h.clients {
			requireEqual(t, "heartbeat count", len(client.getFrames(wire.ClientFramePong)), step.expectedCount)
		}
	}
}
