package datagram

import (
	"math/rand/v2"
	"testing"
	"time"
)

const (
	congestedRequestSize, congestedReplySize = 600, 150
	congestedClientCount                     = 400
	maxCongestedPendingCount                 = 8
)

type congestedConnection struct {
	client, server                *Stream
	requestByteCount, awaitedSize int
}

type queuedPacket struct {
	connection *congestedConnection
	receiver   *Stream
	packet     []byte
	dueTime    time.Duration
}

// congestedPath simulates clients of one server whose packets share one queue with a limited packet rate.
type congestedPath struct {
	packetsPerMillisecond, maxQueueLength int

	now         time.Duration
	connections [congestedClientCount]congestedConnection
	meter       LoadMeter
	queue       []queuedPacket
	sentCount   int
}

func (p *congestedPath) enqueuePackets(connection *congestedConnection, sender, receiver *Stream) {
	for _, packet := range collectPackets(sender) {
		p.sentCount++
		if len(p.queue) < p.maxQueueLength {
			p.queue = append(p.queue, queuedPacket{connection, receiver, packet, p.now + 5*time.Millisecond})
		}
	}
}

func (p *congestedPath) deliverPackets() {
	for range p.packetsPerMillisecond {
		if len(p.queue) == 0 || p.queue[0].dueTime > p.now {
			return
		}
		next, connection := p.queue[0], p.queue[0].connection
		p.queue = p.queue[1:]
		payload, _ := next.receiver.HandlePacket(p.now, next.packet)
		next.receiver.SetUnconsumedByteCount(0)
		if next.receiver == connection.client {
			connection.awaitedSize -= len(payload)
			continue
		}
		p.meter.ObserveDelay(p.now, 0)
		p.meter.ObservePacket(p.now, connection.server)
		connection.requestByteCount += len(payload)
		connection.server.Write(p.now,
			make([]byte, connection.requestByteCount/congestedRequestSize*congestedReplySize))
		connection.requestByteCount %= congestedRequestSize
		p.enqueuePackets(connection, connection.server, connection.client)
	}
}

// offerLoad offers one request per millisecond, and returns the number of packets sent.
func (p *congestedPath) offerLoad(random *rand.Rand, duration time.Duration, isPaused bool) int {
	initialCount := p.sentCount
	for end := p.now + duration; p.now < end; p.now += time.Millisecond {
		sender := &p.connections[random.IntN(congestedClientCount)]
		if sender.awaitedSize < maxCongestedPendingCount*congestedReplySize {
			sender.client.Write(p.now, make([]byte, congestedRequestSize))
			sender.awaitedSize += congestedReplySize
		}
		for index := range p.connections {
			connection := &p.connections[index]
			if _, isRunning := connection.client.GetProbeDeadline(); isRunning {
				_ = connection.client.CheckTimeout(p.now, connection.awaitedSize > 0)
			}
			p.enqueuePackets(connection, connection.client, connection.server)
		}
		if !isPaused {
			p.deliverPackets()
		}
	}
	return p.sentCount - initialCount
}

func TestCongestionEndsAfterAPause(t *testing.T) {
	const maxPacketCount = 2100 // A second has 1,000 requests and 1,000 replies.
	for _, packetsPerMillisecond := range []int{3, 4, 6} {
		for _, maxQueueLength := range []int{100, 500, 2000} {
			path := &congestedPath{packetsPerMillisecond: packetsPerMillisecond, maxQueueLength: maxQueueLength}
			for index := range path.connections {
				path.connections[index].client, path.connections[index].server = newStreamPair(t, false)
			}
			random := rand.New(rand.NewPCG(1, 0))
			path.offerLoad(random, 3*time.Second, false)
			path.offerLoad(random, 4*time.Second, true)
			var packetCounts []int
			for range 20 {
				packetCounts = append(packetCounts, path.offerLoad(random, time.Second, false))
			}
			if packetCounts[len(packetCounts)-1] > maxPacketCount {
				t.Errorf("%d packets/ms and a queue of %d: the packets/s after the pause are %v, expected a return "+
					"to %d",
					packetsPerMillisecond, maxQueueLength, packetCounts, maxPacketCount)
			}
		}
	}
}
