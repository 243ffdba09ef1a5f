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
			s.acknowledgedOffset, s.sendOffset, s.highestSentOffset = start, start, start
			s.receiveOffset, s.reportedOffset, s.reportedLimit = start, start, start+WindowSize
		}
		expected := make([]byte, 150_000)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
		writtenCount := 0
		for now := time.Duration(0); len(client.received) < len(expected); now += 5 * time.Millisecond {
			if now > time.Hour {
				t.Fatalf("seed %d: the transfer stalled after %d of %d bytes", seed, len(client.received), len(expected))
			}
			if size := min(random.IntN(1<<random.IntN(16)), len(expected)-writtenCount); size > 0 && random.IntN(4) == 0 {
				client.stream.Write(now, expected[writtenCount:][:size])
				writtenCount += size
			}
			if _, isRunning := client.stream.GetProbeDeadline(); isRunning {
				client.stream.CheckTimeout(now, len(client.received) < writtenCount)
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
			receiver.inbound = slices.Insert(receiver.inbound, random.IntN(len(receiver.inbound)+1), slices.Clone(packet))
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
				t.Fatalf("round %d: %d packets, %d bytes, error %v; expected one packet and no acknowledgement", round, len(packets), len(payload), err)
			}
		}
		if client.CheckTimeout(now+time.Second, false) || client.HasPacket() {
			t.Fatalf("round %d: the timer of an idle client is running", round)
		}
	}
}

func TestProbesBackOff(t *testing.T) {
	client, _ := newStreamPair(t, false)
	client.Write(0, make([]byte, 100_000))
	collectPackets(client)
	var probeTimes []time.Duration
	for now := time.Duration(0); now < 5*time.Second; now += 10 * time.Millisecond {
		client.CheckTimeout(now, true)
		if packets := collectPackets(client); len(packets) > 0 {
			probeTimes = append(probeTimes, now/time.Millisecond)
		}
	}
	if expected := []time.Duration{100, 300, 700, 1500, 3100, 4700}; !slices.Equal(probeTimes, expected) {
		t.Fatalf("probes at %d ms, expected %d", probeTimes, expected)
	}
	if client.congestionWindow != minCongestionWindow {
		t.Fatalf("congestion window is %d, expected %d", client.congestionWindow, minCongestionWindow)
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
