package datagram

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestOnlyPipeliningClientsSpaceTheirPackets(t *testing.T) {
	client, server := NewStream(1, nil, true), NewStream(1, nil, false)
	server.serverFlags = flagSaturated
	now, message := time.Duration(0), []byte("message")
	deliverPackets := func(source, target *Stream) {
		for source.HasPacket() {
			_, err := target.HandlePacket(now, source.BuildPacket(make([]byte, MaxPacketSize)))
			require.NoError(t, err)
			target.SetUnconsumedByteCount(0)
		}
	}
	exchangeRequests := func(requestCount int, roundTrip time.Duration) (wasHeld bool) {
		for range requestCount {
			client.Write(now, message)
		}
		if wasHeld = !client.HasPacket(); wasHeld {
			now, _ = client.GetProbeDeadline()
			require.NoError(t, client.CheckTimeout(now, true))
		}
		deliverPackets(&client, &server)
		now += roundTrip
		server.Write(now, message)
		deliverPackets(&server, &client)
		if !client.sender.isEmpty() {
			t.Fatalf("output is unacknowledged at %v", now)
		}
		return wasHeld
	}
	const slowRoundTrip = 100 * time.Millisecond
	exchangeRequests(1, time.Millisecond)
	for index := range 20 {
		if exchangeRequests(1, slowRoundTrip) {
			t.Fatalf("sequential request %d was held, although no other request can join its packet", index)
		}
	}
	if !exchangeRequests(2, slowRoundTrip) {
		t.Fatal("pipelined requests were not held")
	}
	for endTime := now + 2*time.Second; now < endTime; {
		exchangeRequests(1, slowRoundTrip)
	}
	if exchangeRequests(1, slowRoundTrip) {
		t.Fatal("a sequential request was held 2 s after the last pipelined one")
	}
}
