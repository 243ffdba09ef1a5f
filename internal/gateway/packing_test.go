package gateway

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestLoneRequestIsNotDelayed(t *testing.T) {
	h := newHarness(t, Options{})
	client := h.openSession("")
	for range 3 {
		client.sendRequests(1, 1)
		h.poll() // The clock does not advance.
		requireEqual(t, "sent pack count", len(h.replicas[0].messages), 1)
		h.answerAllPacks(0)
	}
	h.requireOwnReplies(client)
}

func TestFillDelayAndBatchLimitOverrideThePolicy(t *testing.T) {
	h := newHarness(t, Options{FillDelay: 20 * time.Millisecond})
	h.sendHello("")
	h.advance(19 * time.Millisecond)
	requireEqual(t, "pack count before the delay", len(h.replicas[0].messages), 0)
	h.advance(time.Millisecond)
	requireEqual(t, "pack count after the delay", len(h.replicas[0].messages), 1)

	h = newHarness(t, Options{MaxPackBatchCount: 1})
	h.openSession("").sendRequests(20, 1)
	h.poll()
	requireEqual(t, "pack count", len(h.replicas[0].messages), 20)
}

func TestPacksAreSpreadOverALongRoundTrip(t *testing.T) {
	const roundTripTime, depth, step = 10 * time.Millisecond, 8, 50 * time.Microsecond
	h := newHarness(t, Options{PipelineDepth: depth})
	client, primary := h.openSession(""), h.replicas[0]
	h.gateway.options.MaxClientInFlightCount = 1000
	var sendTimes []time.Duration
	answeredCount := 0
	for range 4000 {
		h.now += step
		client.sendRequests(1, 1)
		h.poll()
		if answeredCount < len(sendTimes) && h.now >= sendTimes[answeredCount]+roundTripTime {
			h.answerOldestPack(0, nil)
			answeredCount++
		}
		for len(sendTimes) < answeredCount+len(primary.messages) {
			sendTimes = append(sendTimes, h.now)
		}
		if len(primary.messages) > depth {
			t.Fatalf("%d packs are unanswered, expected at most %d", len(primary.messages), depth)
		}
	}
	for index := len(sendTimes) - 3*depth; index < len(sendTimes); index++ {
		if gap := sendTimes[index] - sendTimes[index-1]; gap > 3*roundTripTime/depth/2 {
			t.Fatalf("pack %d left %s after its predecessor, expected about %s", index, gap, roundTripTime/depth)
		}
	}
}

func TestFloodStaysWithinEveryBound(t *testing.T) {
	const maxPackSize, maxQueueSize, windowSize = 32 << 10, 128 << 10, 100 << 10
	h := newHarness(t, Options{MaxPackSize: maxPackSize, MaxQueueSize: maxQueueSize})
	h.setStatus(0, wire.GatewayStatus{IsPrimary: true, WindowBytes: windowSize})
	for range 100 {
		h.openSession("")
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, client := range h.clients {
		for range 40 {
			client.sendRequests(1, 1+random.IntN(1<<random.IntN(7)))
		}
	}
	for h.poll(); len(h.replicas[0].messages) > 0; h.answerOldestPack(0, nil) {
		unansweredSize := 0
		for _, message := range h.replicas[0].messages {
			header, err := multibatch.ParsePackHeader(message.Pack)
			require.NoError(h.t, err)
			unansweredSize += header.RawSize
			if header.RawSize > maxPackSize || unansweredSize > windowSize {
				t.Fatalf("pack of %d bytes brings the window to %d, limits are %d and %d", header.RawSize,
					unansweredSize, maxPackSize, windowSize)
			}
		}
		if queueSize := h.gateway.GetStatistics().QueueBytes; queueSize > maxQueueSize {
			t.Fatalf("queue has %d bytes, the limit is %d", queueSize, maxQueueSize)
		}
	}
	for _, client := range h.clients {
		h.requireOwnReplies(client)
	}
}

func TestOverloadSharesBytesEqually(t *testing.T) {
	h := newHarness(t, Options{MaxPackSize: 16 << 10, MaxQueueSize: 64 << 10, MaxWindowSize: 32 << 10,
		MaxClientInFlightCount: 1000})
	eventCounts := []int{2, 4, 8, 16, 2, 4, 8, 16}
	for range eventCounts {
		h.openSession("")
	}
	for range 400 {
		for index, client := range h.clients {
			client.fillWindow(repeatEvent(lookupEvent, eventCounts[index]))
		}
		h.poll()
		h.answerOldestPack(0, nil)
	}
	var shares []int
	for index, eventCount := range eventCounts {
		shares = append(shares, h.clients[index].getReplyCount()*eventCount)
	}
	if slices.Max(shares) > slices.Min(shares)*3/2 {
		t.Fatalf("answered events per client are %v, expected equal shares within a factor of 1.5", shares)
	}
}

func TestUnansweredPacksMoveToTheNewPrimary(t *testing.T) {
	h := newHarness(t, Options{MaxPackBatchCount: 2})
	client := h.openSession("")
	client.sendRequests(8, 3)
	h.poll()
	h.answerOldestPack(0, nil)
	unanswered := h.replicas[0].messages
	h.setStatus(1, wire.GatewayStatus{View: 1, IsPrimary: true, WindowBytes: 1 << 20})
	h.setStatus(0, h.replicas[0].status) // The old primary still claims its view.
	h.poll()
	if !slices.EqualFunc(h.replicas[1].messages, unanswered, func(a, b wire.PackMessage) bool {
		return slices.Equal(a.Pack, b.Pack)
	}) {
		t.Fatalf("the new primary got %d packs, expected the %d unanswered ones unchanged", len(h.replicas[1].messages),
			len(unanswered))
	}
	h.answerOldestPack(0, nil)
	h.answerAllPacks(1)
	h.answerAllPacks(0)
	h.requireOwnReplies(client)
	requireEqual(t, "in-flight bytes", h.gateway.GetStatistics().InFlightBytes, 0)
}

func TestPacksAreResentAfterReconnectionAndTimeout(t *testing.T) {
	h := newHarness(t, Options{})
	client, primary := h.openSession(""), h.replicas[0]
	client.sendRequests(1, 1)
	h.poll()
	h.gateway.uplink.AddReplicaLink(h.now, 0, primary)
	h.advance(900 * time.Millisecond)
	requireEqual(t, "transmissions after the reconnection", len(primary.messages), 2)
	primary.bufferedCount = 1
	h.advance(time.Second)
	requireEqual(t, "transmissions while the link is backlogged", len(primary.messages), 2)
	primary.bufferedCount = 0
	h.advance(time.Second)
	requireEqual(t, "transmissions after the timeout", len(primary.messages), 3)
	h.answerAllPacks(0)
	h.requireOwnReplies(client)

	primary.isSilent = true
	h.advance(4 * time.Second)
	requireEqual(t, "silent link isClosed", primary.isClosed, true)
}

func TestPrimaryThatReceivesNoPackIsAnOutage(t *testing.T) {
	h := newHarness(t, Options{MaxPackBatchCount: 1})
	client, primary := h.openSession(""), h.replicas[0]
	requireContact := func(situation string, duration time.Duration) {
		t.Helper()
		for end := h.now + duration; h.now < end; {
			h.advance(50 * time.Millisecond)
			requireEqual(t, "outage "+situation, h.gateway.getPrimaryOutage(), 0)
			requireEqual(t, "isClosed "+situation, primary.isClosed, false)
		}
	}
	client.sendRequests(1, 1)
	requireContact("while the cluster commits nothing", 20*time.Second)
	h.answerAllPacks(0)

	primary.dropsPacks = true
	requireContact("while the gateway is idle", 10*time.Second)
	client.sendRequests(20, 1)
	for range 15 {
		requireContact("while a backlog arrives slowly", 400*time.Millisecond)
		primary.receivedCount++
	}

	h.advance(2 * time.Second)
	if outage := h.gateway.getPrimaryOutage(); outage < time.Second {
		t.Fatalf("outage is %s after 2 s in which no pack arrived, expected at least 1 s", outage)
	}
	h.advance(1100 * time.Millisecond)
	requireEqual(t, "isClosed after LinkTimeout", primary.isClosed, true)

	primary.dropsPacks, primary.isClosed = false, false
	h.gateway.uplink.AddReplicaLink(h.now, 0, primary)
	requireContact("on a new link", time.Second)
	h.answerAllPacks(0)
	h.requireOwnReplies(client)
}

func TestSurplusConfirmationsHideNoOutage(t *testing.T) {
	h := newHarness(t, Options{})
	client, primary := h.openSession(""), h.replicas[0]
	primary.receivedCount += 100
	h.advance(100 * time.Millisecond)

	primary.dropsPacks = true
	client.sendRequests(1, 1)
	h.advance(2 * time.Second)
	if outage := h.gateway.getPrimaryOutage(); outage == 0 {
		t.Fatal("outage is 0 after 2 s in which no pack arrived, expected a positive one")
	}
}

func TestFanOutSkipsLaggingSilentAndBackloggedBackups(t *testing.T) {
	h := newHarness(t, Options{})
	client := h.openSession("")
	h.setStatus(0, wire.GatewayStatus{IsPrimary: true, FanOut: true, WindowBytes: 1 << 20})
	requireFanOutMask := func(expected wire.MemberSet) {
		t.Helper()
		client.sendRequests(1, 1)
		h.poll()
		requireEqual(t, "fan-out mask", h.replicas[0].messages[0].FanOutMask, expected)
		for index := 1; index < len(h.replicas); index++ {
			requireEqual(t, "copy count", len(h.replicas[index].messages), int(expected>>index&1))
			h.replicas[index].messages = nil
		}
		h.answerAllPacks(0)
	}
	h.setStatus(1, wire.GatewayStatus{FanOut: true})
	requireFanOutMask(0b010) // Replica 2 is a standby.
	h.setStatus(2, wire.GatewayStatus{FanOut: true})
	requireFanOutMask(0b110)
	h.replicas[1].bufferedCount = 2 << 20
	requireFanOutMask(0b100)
	h.replicas[2].isSilent = true
	h.advance(time.Second)
	requireFanOutMask(0)
}

func TestMismatchedResultIsAnErrorAndRoutesNothing(t *testing.T) {
	h := newHarness(t, Options{})
	client := h.openSession("")
	client.sendRequests(2, 1)
	h.poll()
	header, err := multibatch.ParsePackHeader(h.replicas[0].messages[0].Pack)
	require.NoError(h.t, err)
	for _, id := range []multibatch.PackID{header.ID, {Gateway: 1, Sequence: header.ID.Sequence},
		{Gateway: header.ID.Gateway, Sequence: 50}} {
		var builder multibatch.ResultBuilder
		builder.Add(multibatch.Reply{Status: multibatch.StatusGap})
		if h.gateway.uplink.handleResultPack(builder.Finish(id, false)) == nil {
			t.Fatalf("a result with one reply for pack %+v was accepted", id)
		}
	}
	h.answerAllPacks(0)
	h.requireOwnReplies(client)
}

func TestSubmitIsBoundedAndCompletesOnce(t *testing.T) {
	h := newHarness(t, Options{MaxPackSize: 16 << 10, MaxQueueSize: 16 << 10})
	var outcomes []error
	submit := func() error {
		return h.gateway.Submit(h.now, Sender{}, multibatch.NewKeyedBatch("scope", "key", buildEvents(1, 1, 8)),
			func(reply multibatch.Reply, err error) {
				outcomes = append(outcomes, err)
				if err == nil {
					requireEqual(t, "result size", len(reply.Results), 8*multibatch.ResultSize)
				}
			})
	}
	acceptedCount := 0
	for ; submit() == nil; acceptedCount++ {
	}
	requireEqual(t, "error beyond the bound", submit(), ErrOverloaded)
	h.answerAllPacks(0)
	requireEqual(t, "completion count", len(outcomes), acceptedCount)
	require.NoError(h.t, errors.Join(outcomes...))

	outcomes = nil
	require.NoError(h.t, submit())
	h.gateway.AbortSubmissions()
	h.answerAllPacks(0)
	requireEqual(t, "outcomes after the abort", slices.Equal(outcomes, []error{ErrAborted}), true)

	err := h.gateway.Submit(h.now, Sender{}, multibatch.Batch{Kind: multibatch.KindCloseSession, Session: 1}, nil)
	requireEqual(t, "a session batch is refused", errors.Is(err, ErrNotAccepted), true)
	h.setStatus(0, wire.GatewayStatus{})
	h.advance(3 * time.Second)
	requireEqual(t, "error without a primary", submit(), ErrNoPrimary)
}

func TestKeyedRequestIsNotResentAfterItsKeyCouldExpire(t *testing.T) {
	h := newHarness(t, Options{})
	client := h.openSession("")
	var outcome error
	batch := multibatch.NewKeyedBatch("scope", "key", buildEvents(1, 1, 2))
	complete := func(_ multibatch.Reply, err error) { outcome = err }
	require.NoError(h.t, h.gateway.Submit(h.now, Sender{}, batch, complete))
	client.sendRequests(2, 2)
	h.poll()
	h.setStatus(0, wire.GatewayStatus{})
	h.advance(maxSubmittedWriteAge)
	h.setStatus(1, wire.GatewayStatus{View: 1, IsPrimary: true})
	h.poll()
	requireEqual(t, "outcome", outcome, ErrAborted)
	var decoder multibatch.PackDecoder
	_, batches, err := decoder.Decode(h.replicas[1].messages[0].Pack)
	require.NoError(h.t, err)
	requireEqual(t, "kind of the withdrawn batch", batches[0].Kind, multibatch.KindCloseSession)
	h.answerAllPacks(1)
	h.requireOwnReplies(client)
}

// discardingLink is a ClientLink that keeps nothing.
type discardingLink struct{ testClient }

func (*discardingLink) Write([]byte) {}

func TestSteadyTrafficAllocatesOnlyInTheReplica(t *testing.T) {
	uplink, err := NewUplink(Options{}, 0, nil)
	require.NoError(t, err)
	gateway := uplink.AddCore(nil)
	replica := &NullReplica{FillResults: copyEventPrefixes}
	client := gateway.AddClient(0, &discardingLink{}, false)
	gateway.HandleClientData(0, client, wire.AppendClientHello(nil, wire.ClientHello{Secret: [16]byte{1}}))
	replica.Poll(0, gateway)
	var sender testClient
	sender.sendRequests(50, 4)
	allocationCount := testing.AllocsPerRun(100, func() {
		gateway.HandleClientData(0, client, sender.input)
		replica.Poll(0, gateway)
	})
	requireEqual(t, "allocations per pack (the replica's result pack is one)", allocationCount, 1)
	requireEqual(t, "request count", gateway.GetStatistics().RequestCount, 1+101*50)
}

func TestFullPipelineHoldsARequestBackBriefly(t *testing.T) {
	h := newHarness(t, Options{PipelineDepth: 1})
	client := h.openSession("")
	for range 2 {
		client.sendRequests(1, 1)
		h.poll()
	}
	requireEqual(t, "pack count before the interval", len(h.replicas[0].messages), 1)
	h.advance(fullPipelinePackInterval)
	requireEqual(t, "pack count after the interval", len(h.replicas[0].messages), 2)
}
