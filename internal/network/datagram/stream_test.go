package datagram

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const testConnectionID = 0x0102030405060708

func newStreamPair(t testing.TB, isEncrypted bool) (client, server *Stream) {
	var aead cipher.AEAD
	if isEncrypted {
		block, err := aes.NewCipher(make([]byte, 16))
		if err == nil {
			aead, err = cipher.NewGCM(block)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return new(NewStream(testConnectionID, aead, true)), new(NewStream(testConnectionID, aead, false))
}

func collectPackets(stream *Stream) (packets [][]byte) {
	for stream.HasPacket() {
		packets = append(packets, stream.BuildPacket(make([]byte, MaxPacketSize)))
	}
	return packets
}

// testPeer is one end of a simulated path, with the packets that travel towards it.
type testPeer struct {
	stream        *Stream
	received      []byte
	consumedCount int
	inbound       [][]byte
}

func TestEchoSurvivesLossDuplicationReorderingAndSlowConsumers(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		faultProbability := []float64{0, 0.01, 0.1, 0.3}[seed%4]
		client, server := &testPeer{}, &testPeer{}
		client.stream, server.stream = newStreamPair(t, seed%3 == 0)
		for _, s := range []*Stream{client.stream, server.stream} {
			const start = math.MaxUint32 - 50_000 // The offsets wrap around during the transfer.
			s.sender.acknowledgedOffset, s.sender.nextOffset, s.sender.highestOffset = start, start, start
			s.receiver = receiver{
				offset: start, lossEnd: start, requestedEnd: start,
				reportedOffset: start, reportedLimit: start + WindowSize,
			}
		}
		expected := make([]byte, 150_000)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
		writtenCount := 0
		for now := time.Duration(0); len(client.received) < len(expected); now += 5 * time.Millisecond {
			if now > time.Hour {
				t.Fatalf("seed %d: the transfer stalled after %d of %d bytes", seed, len(client.received),
					len(expected))
			}
			size := min(random.IntN(1<<random.IntN(16)), len(expected)-writtenCount)
			if size > 0 && random.IntN(4) == 0 {
				client.stream.Write(now, expected[writtenCount:][:size])
				writtenCount += size
			}
			if _, isRunning := client.stream.GetProbeDeadline(); isRunning {
				_ = client.stream.CheckTimeout(now, len(client.received) < writtenCount)
			}
			for _, direction := range [][2]*testPeer{{client, server}, {server, client}} {
				sender, receiver := direction[0], direction[1]
				transmitPackets(random, faultProbability, sender, receiver)
				receivePackets(t, now, receiver)
				if random.IntN(10) == 0 {
					if receiver == server {
						server.stream.Write(now, server.received[server.consumedCount:])
					}
					receiver.consumedCount = len(receiver.received)
				}
				receiver.stream.SetUnconsumedByteCount(len(receiver.received) - receiver.consumedCount)
			}
		}
		if !bytes.Equal(client.received, expected) {
			t.Fatalf("seed %d: the echoed bytes differ from the sent bytes", seed)
		}
	}
}

func transmitPackets(random *rand.Rand, faultProbability float64, sender, receiver *testPeer) {
	for _, packet := range collectPackets(sender.stream) {
		if random.Float64() >= faultProbability {
			receiver.inbound = append(receiver.inbound, packet)
		}
		if random.Float64() < faultProbability/2 {
			receiver.inbound = slices.Insert(receiver.inbound, random.IntN(len(receiver.inbound)+1),
				slices.Clone(packet))
		}
	}
}

func receivePackets(t *testing.T, now time.Duration, receiver *testPeer) {
	for _, packet := range receiver.inbound {
		payload, err := receiver.stream.HandlePacket(now, packet)
		if err != nil && !errors.Is(err, ErrDiscarded) {
			t.Fatal(err)
		}
		receiver.received = append(receiver.received, payload...)
	}
	receiver.inbound = nil
	if count := len(receiver.received) - receiver.consumedCount; count > WindowSize {
		t.Fatalf("the receiver holds %d bytes, the window is %d", count, WindowSize)
	}
}

func TestRequestAndReplyTakeTwoPackets(t *testing.T) {
	client, server := newStreamPair(t, true)
	for round := range 100 {
		now := time.Duration(round) * time.Second
		for _, step := range []struct {
			sender, receiver *Stream
			size             int
		}{{client, server, 24 + 8*128}, {server, client, 24 + 8*32}} {
			step.sender.Write(now, make([]byte, step.size))
			packets := collectPackets(step.sender)
			payload, err := step.receiver.HandlePacket(now, packets[0])
			step.receiver.SetUnconsumedByteCount(0)
			if len(packets) != 1 || len(payload) != step.size || err != nil || step.receiver.HasPacket() {
				t.Fatalf("round %d: %d packets, %d bytes, error %v; expected one packet and no acknowledgement", round,
					len(packets), len(payload), err)
			}
		}
		err := client.CheckTimeout(now+time.Second, false)
		if _, isRunning := client.GetProbeDeadline(); err != nil || isRunning || client.HasPacket() {
			t.Fatalf("round %d: the timer of an idle client is running", round)
		}
	}
}

func TestProbesBackOffWithJitterAndWithoutPayload(t *testing.T) {
	firstProbeTimes := map[time.Duration]bool{}
	for connectionID := range uint64(20) {
		client := new(NewStream(connectionID<<32, nil, true))
		client.Write(0, make([]byte, 100_000))
		collectPackets(client)
		now := time.Duration(0)
		for index, expected := range []time.Duration{101, 202, 404, 808, 1000, 1000} {
			expected *= time.Millisecond
			deadline, _ := client.GetProbeDeadline()
			if timeout := deadline - now; timeout < expected || timeout > expected+expected/4 {
				t.Fatalf("timeout %d is %v, expected %v plus at most a quarter", index, timeout, expected)
			}
			now = deadline
			err := client.CheckTimeout(now, true)
			if packets := collectPackets(client); err != nil || len(packets) != 1 || len(packets[0]) != headerSize {
				t.Fatalf("timeout %d sent %x with error %v, expected one header", index, packets, err)
			}
			if index == 0 {
				firstProbeTimes[now] = true
			}
		}
	}
	if len(firstProbeTimes) < 15 {
		t.Fatalf("20 clients probed at %d distinct times, expected at least 15", len(firstProbeTimes))
	}
}

// transferPackets returns the input that receiver gets from packets.
func transferPackets(t *testing.T, receiver *Stream, packets ...[]byte) (input []byte) {
	t.Helper()
	for _, packet := range packets {
		payload, err := receiver.HandlePacket(0, packet)
		if err != nil {
			t.Fatal(err)
		}
		input = append(input, payload...)
	}
	return input
}

func TestOnlyTheLostPacketIsRetransmitted(t *testing.T) {
	// A loss among the last reorderingThreshold packets needs a probe.
	for lostIndex := range 6 {
		client, server := newStreamPair(t, true)
		client.Write(0, make([]byte, 6*maxPayloadSize))
		input := transferPackets(t, server, slices.Delete(collectPackets(client), lostIndex, lostIndex+1)...)
		if lostIndex >= 6-reorderingThreshold {
			_ = client.CheckTimeout(time.Second, true)
			transferPackets(t, server, collectPackets(client)...)
		}
		transferPackets(t, client, collectPackets(server)...)
		packets := collectPackets(client)
		input = append(input, transferPackets(t, server, packets...)...)
		if len(packets) != 1 || len(input) != 6*maxPayloadSize {
			t.Errorf("lostIndex %d: %d packets were retransmitted, and %d bytes arrived", lostIndex, len(packets),
				len(input))
		}
		if window := client.sender.congestionWindow; window > initialCongestionWindow*6/10 {
			t.Errorf("lostIndex %d: congestionWindow is %d, expected it to halve", lostIndex, window)
		}
	}
}

func TestReplayWindowAcceptsEachRecentNumberOnce(t *testing.T) {
	random, isSeen := rand.New(rand.NewPCG(1, 0)), map[uint32]bool{0: true}
	var window replayWindow
	for range 100_000 {
		highest := int(window.highestNumber)
		number := max(highest-80+random.IntN(85)+random.IntN(100)/99*random.IntN(200), 0)
		expected := !isSeen[uint32(number)] && number > highest-replayWindowSize
		if window.isNew(uint32(number)) != expected {
			t.Fatalf("isNew(%d) is %v after number %d", number, !expected, highest)
		}
		if expected {
			window.addNumber(uint32(number))
			isSeen[uint32(number)] = true
		}
	}
}

func TestModifiedReplayedAndReflectedPacketsAreDiscarded(t *testing.T) {
	client, server := newStreamPair(t, true)
	client.Write(0, []byte("confidential"))
	packet := collectPackets(client)[0]
	if bytes.Contains(packet, []byte("confidential")) {
		t.Fatal("the packet contains the plaintext")
	}
	requireResult := func(name string, receiver *Stream, packet []byte, expected error) {
		t.Helper()
		if _, err := receiver.HandlePacket(0, slices.Clone(packet)); !errors.Is(err, expected) {
			t.Fatalf("%s packet returned %v, expected %v", name, err, expected)
		}
	}
	for index := range packet {
		modified := slices.Clone(packet)
		modified[index] ^= 1
		requireResult("modified", server, modified, ErrDiscarded)
		requireResult("truncated", server, packet[:index], ErrDiscarded)
	}
	requireResult("reflected", client, packet, ErrDiscarded)
	requireResult("original", server, packet, nil)
	requireResult("replayed", server, packet, ErrDiscarded)
	requireResult("reset", client, packet[:ResetSize], ErrReset)
	server.Close()
	requireResult("close", client, collectPackets(server)[0], io.EOF)
}

func TestConnectionEndsBeforeANonceRepeats(t *testing.T) {
	client, server := newStreamPair(t, true)
	client.sentNumber = maxPacketNumber - 1
	client.Write(0, make([]byte, 5000))
	packets := collectPackets(client)
	if _, err := server.HandlePacket(0, packets[0]); len(packets) != 1 || !errors.Is(err, ErrKeyExhausted) {
		t.Fatalf("%d packets and error %v, expected 1 and ErrKeyExhausted", len(packets), err)
	}
}

func FuzzHandlePacket(f *testing.F) {
	client, _ := newStreamPair(f, false)
	client.Write(0, []byte("request"))
	packet := collectPackets(client)[0][8:]
	f.Add(packet, packet)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		_, server := newStreamPair(t, false)
		server.Write(0, make([]byte, 20_000))
		for _, body := range [][]byte{first, second} {
			collectPackets(server)
			_, _ = server.HandlePacket(0, append(binary.LittleEndian.AppendUint64(nil, testConnectionID), body...))
			_, _ = ParseGrant(body)
		}
		collectPackets(server)
	})
}
