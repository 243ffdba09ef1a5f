package datagram

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// lossyExchanges simulates clients of one server that send one request at a time.
type lossyExchanges struct {
	random          *rand.Rand
	lossProbability float64
	serviceTime     time.Duration
	serverDelay     time.Duration

	now         time.Duration
	meter       LoadMeter
	packetCount int
}

// transmit returns the size of the payloads that receiver accepts from sender.
func (e *lossyExchanges) transmit(sender, receiver *Stream) (payloadSize int) {
	for _, packet := range collectPackets(sender) {
		e.packetCount++
		if e.random.Float64() < e.lossProbability {
			continue
		}
		payload, _ := receiver.HandlePacket(e.now, packet)
		receiver.SetUnconsumedByteCount(0)
		payloadSize += len(payload)
		if sender.codec.isClient {
			e.meter.ObserveDelay(e.now, e.serverDelay)
			e.meter.ObservePacket(e.now, receiver)
		}
	}
	return payloadSize
}

func (e *lossyExchanges) measureExchange(client, server *Stream) time.Duration {
	startTime, replyTime := e.now, time.Duration(-1)
	for client.Write(e.now, make([]byte, 600)); ; e.now += 100 * time.Microsecond {
		_ = client.CheckTimeout(e.now, true)
		if e.transmit(client, server) > 0 {
			replyTime = e.now + e.serviceTime
		}
		if e.now == replyTime {
			server.Write(e.now, make([]byte, 150))
		}
		if e.transmit(server, client) > 0 {
			return e.now - startTime
		}
	}
}

func (e *lossyExchanges) measureP99(t *testing.T, exchangeCount int) time.Duration {
	var clients, servers [20]*Stream
	for index := range clients {
		clients[index], servers[index] = newStreamPair(t, false)
	}
	latencies := make([]time.Duration, exchangeCount)
	for index := range latencies {
		latencies[index] = e.measureExchange(clients[index%len(clients)], servers[index%len(servers)])
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

func TestEarlyProbesHideLossAndCostNothingOtherwise(t *testing.T) {
	const exchangeCount, serviceTime = 20_000, 2 * time.Millisecond
	for name, test := range map[string]struct {
		exchanges      lossyExchanges
		maxP99         time.Duration
		maxPacketCount int
	}{
		"loss": {lossyExchanges{lossProbability: 0.01, serviceTime: serviceTime}, 3 * serviceTime,
			2.1 * exchangeCount},
		"slow cluster": {lossyExchanges{serviceTime: 20 * time.Millisecond}, 20 * time.Millisecond, 2 * exchangeCount},
		"loss on a busy server": {
			lossyExchanges{lossProbability: 0.01, serviceTime: serviceTime, serverDelay: lagDelay},
			(maxAcknowledgementDelay + 2*serviceTime) * 5 / 4, 2.1 * exchangeCount,
		},
	} {
		exchanges := test.exchanges
		exchanges.random = rand.New(rand.NewPCG(1, 0))
		p99 := exchanges.measureP99(t, exchangeCount)
		if exchanges.serverDelay > 0 && p99 < maxAcknowledgementDelay {
			t.Errorf("%s: simulated p99 is %v, so the clients have probed early", name, p99)
		}
		if p99 > test.maxP99 || exchanges.packetCount > test.maxPacketCount {
			t.Errorf("%s: simulated p99 %v with %d packets, expected at most %v and %d",
				name, p99, exchanges.packetCount, test.maxP99, test.maxPacketCount)
		}
	}
}

func TestPathProbeIsAnsweredAtFullSizeAndDeliversNothing(t *testing.T) {
	client, server := newStreamPair(t, true)
	client.StartPathCheck(0, 0)
	for _, direction := range [][2]*Stream{{client, server}, {server, client}} {
		packets := collectPackets(direction[0])
		if len(packets) != 1 || len(packets[0]) != MaxPacketSize {
			t.Fatalf("got %d packets, expected one of %d bytes", len(packets), MaxPacketSize)
		}
		if payload, err := direction[1].HandlePacket(0, packets[0]); len(payload) != 0 || err != nil {
			t.Fatalf("the probe delivered %d bytes with error %v", len(payload), err)
		}
	}
	if client.IsCheckingPath() || client.HasPacket() {
		t.Fatal("the answer has not ended the exchange")
	}
}

func TestLargeRequestToASaturatedServerIsSentWhole(t *testing.T) {
	client, server := newStreamPair(t, false)
	client.serverFlags = flagSaturated
	client.Write(0, make([]byte, maxPayloadSize+1))
	if input := transferPackets(t, server, collectPackets(client)...); len(input) != maxPayloadSize+1 {
		t.Fatalf("the server received %d bytes, expected %d", len(input), maxPayloadSize+1)
	}
}

func TestClientOfASaturatedServerCoalescesItsRequests(t *testing.T) {
	client, server := newStreamPair(t, false)
	exchanges := lossyExchanges{random: rand.New(rand.NewPCG(1, 1)), serviceTime: time.Millisecond}
	// The first of five requests is sent at once. The others follow it, or its reply.
	countPackets := func(serverDelay time.Duration) int {
		exchanges.now, exchanges.serverDelay = exchanges.now+time.Second, serverDelay
		exchanges.measureExchange(client, server)
		exchanges.packetCount = 0
		receivedSize := 0
		for range 5 {
			client.Write(exchanges.now, make([]byte, 100))
			receivedSize += exchanges.transmit(client, server)
		}
		server.Write(exchanges.now, make([]byte, 50))
		exchanges.transmit(server, client)
		receivedSize += exchanges.transmit(client, server)
		if receivedSize != 500 || client.IsWriteBlocked() {
			t.Fatalf("the server received %d bytes, expected 500", receivedSize)
		}
		return exchanges.packetCount - 1
	}
	counts := []int{countPackets(0), countPackets(saturationDelay), countPackets(0)}
	if expected := []int{5, 2, 5}; !slices.Equal(counts, expected) {
		t.Fatalf("the client sent %v packets before, during and after saturation, expected %v", counts, expected)
	}
}

func TestProbeCarriesTheHeldOutput(t *testing.T) {
	client, server := newStreamPair(t, false)
	client.serverFlags = flagSaturated
	client.Write(0, []byte{1})
	transferPackets(t, server, collectPackets(client)...)
	client.Write(0, []byte{2})
	err := client.CheckTimeout(maxProbeTimeout, true)
	packets := collectPackets(client)
	if input := transferPackets(t, server, packets...); err != nil || len(packets) != 1 || string(input) != "\x02" {
		t.Fatalf("the timeout sent %x in %d packets with error %v, expected 02 in one", input, len(packets), err)
	}
}
