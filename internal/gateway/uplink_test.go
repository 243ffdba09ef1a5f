package gateway

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// addCores adds coreCount cores, and returns one client with a session on each core, the first included.
func (h *harness) addCores(coreCount int) []*testClient {
	clients := []*testClient{h.openSession("")}
	for range coreCount {
		h.otherCores = append(h.otherCores, h.gateway.uplink.AddCore(nil))
		clients = append(clients, h.openSession(""))
	}
	return clients
}

func TestRequestsOfAllCoresShareOnePack(t *testing.T) {
	h := newHarness(t, Options{})
	clients := h.addCores(7)
	for index, client := range clients {
		client.sendRequests(1+index, 8-index)
	}
	h.poll()
	requireEqual(t, "pack count", len(h.replicas[0].messages), 1)
	h.answerAllPacks(0)
	for _, client := range clients {
		h.requireOwnReplies(client)
	}
}

func TestPooledSessionsOfDifferentCoresDiffer(t *testing.T) {
	h := newHarness(t, Options{})
	h.addCores(1)
	for _, core := range []*Gateway{h.gateway, h.otherCores[0]} {
		batch := multibatch.Batch{Kind: multibatch.KindRequest, Events: buildEvents(1, 1, 1)}
		require.NoError(t, core.Submit(h.now, Sender{}, batch, func(multibatch.Reply, error) {}))
	}
	h.poll()
	var decoder multibatch.PackDecoder
	_, registrations, err := decoder.Decode(h.replicas[0].messages[0].Pack)
	require.NoError(t, err)
	isSameSecret := string(registrations[0].Events) == string(registrations[1].Events)
	requireEqual(t, "isSameSecret", isSameSecret, false)
}

// The clock stands still, so a lost wake-up blocks this test.
func TestCoresOnOtherThreadsNeedOnlyWakeUps(t *testing.T) {
	const coreCount, roundCount = 4, 2000
	newSignal := func() (chan struct{}, func()) {
		signal := make(chan struct{}, 1)
		return signal, func() {
			select {
			case signal <- struct{}{}:
			default:
			}
		}
	}
	uplinkSignal, wakeUplink := newSignal()
	uplink, err := NewUplink(Options{}, time.Second, wakeUplink)
	require.NoError(t, err)
	firstCore := uplink.AddCore(nil)
	var (
		threads       sync.WaitGroup
		finishedCount atomic.Int32
		clients       [coreCount]testClient
	)
	for index := range clients {
		signal, wake := newSignal()
		core, client := uplink.AddCore(wake), &clients[index]
		exchangeFrames := func(expectedCount int) {
			for len(client.frames) < expectedCount {
				if client.isReadable() {
					client.hasInput = false
					client.input = client.input[core.HandleClientData(time.Second, client.handle, client.input):]
				}
				if core.Poll(time.Second) > time.Second && !client.isReadable() && len(client.frames) < expectedCount {
					<-signal
				}
			}
		}
		threads.Go(func() {
			defer wakeUplink()
			defer finishedCount.Add(1)
			client.handle = core.AddClient(time.Second, client, false)
			client.send(wire.AppendClientHello(nil, wire.ClientHello{Secret: [16]byte{byte(1 + index)}}))
			exchangeFrames(1)
			welcome, _ := wire.ParseClientWelcome(client.frames[0]) // An error fails the reply checksums.
			client.session = welcome.Session
			for round := range roundCount {
				client.sendRequests(1+round%3, 1+(round+index)%8)
				exchangeFrames(1 + int(client.lastSequence))
				runtime.Gosched()
			}
		})
	}
	replica := &NullReplica{FillResults: copyEventPrefixes}
	for finishedCount.Load() < coreCount {
		if replica.Poll(time.Second, firstCore) > time.Second {
			<-uplinkSignal
		}
	}
	threads.Wait()
	for index := range clients {
		(&harness{t: t}).requireOwnReplies(&clients[index])
	}
}
