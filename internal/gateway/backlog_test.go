package gateway

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// newQueueingHarness returns a gateway that admits one request at a time and is full, and a client that must wait.
func newQueueingHarness(t *testing.T, floodCount int) (*harness, *testClient) {
	h := newHarness(t, Options{MaxPackSize: minPackSize, MaxQueueSize: minPackSize, MaxWindowSize: 1})
	clients := h.openSearchingSessions(floodCount + 1)
	for _, client := range clients[1:] {
		client.sendEvents(1, holdEvent)
	}
	h.poll()
	clients[0].handle.acceptsRefusals = true
	return h, clients[0]
}

func (c *testClient) sendRequest(request wire.ClientRequest, event reservation.Event) {
	c.lastSequence++
	request.Sequence, request.LowestUnanswered = c.lastSequence, max(request.LowestUnanswered, 1)
	request.Events = eventview.ViewEventBytes([]reservation.Event{event})
	c.send(wire.AppendClientRequest(nil, request))
}

// answerSlowly answers one pack per 10 ms.
func (h *harness) answerSlowly(duration time.Duration) {
	for range duration / (10 * time.Millisecond) {
		h.advance(10 * time.Millisecond)
		h.answerOldestPack(0, nil)
	}
}

func (c *testClient) getRefusal(t *testing.T, index int) *wire.Refusal {
	_, refusal, err := wire.ParseClientRefusal(c.getFrames(wire.ClientFrameRefusal)[index])
	require.NoError(t, err)
	return refusal
}

func TestAbandonedRequestsAreDroppedWithoutLeavingAGap(t *testing.T) {
	h, client := newQueueingHarness(t, 3)
	for _, lowest := range []uint64{1, 1, 1, 3} {
		client.sendRequest(wire.ClientRequest{LowestUnanswered: lowest}, holdEvent)
		h.poll()
	}
	var decoder multibatch.PackDecoder
	for ; len(h.replicas[0].messages) > 0; h.answerOldestPack(0, nil) {
		_, batches, err := decoder.Decode(h.replicas[0].messages[0].Pack)
		require.NoError(t, err)
		if batches[0].Session == client.session {
			requireEqual(t, "the logged LowestUnanswered", batches[0].LowestUnanswered, 3)
		}
	}
	requireEqual(t, "answers", client.describeAnswers(t), "1 refused, 2 refused, 3 applied, 4 applied")
	requireEqual(t, "AbandonedCount", h.gateway.GetStatistics().AbandonedCount, 2)
	requireEqual(t, "size of the backlogs", h.gateway.backlogs.totalSize, 0)
}

func TestOverloadShedsARequestAndAsksForTheFollowingOnesAgain(t *testing.T) {
	h, client := newQueueingHarness(t, 150)
	client.sendRequest(wire.ClientRequest{Timeout: time.Second, Priority: wire.PriorityNormal}, holdEvent)
	client.sendRequest(wire.ClientRequest{Timeout: 30 * time.Second}, holdEvent)
	h.answerSlowly(wire.GetSheddingDelay(time.Second) + time.Second/5)
	requireEqual(t, "early answers", client.describeAnswers(t), "")
	h.answerSlowly(time.Second/10 + fastSweepPeriod)
	requireEqual(t, "the first refusal", *client.getRefusal(t, 0),
		wire.Refusal{Text: wire.ErrOverloaded.Error(), IsOverloaded: true, RetryAfter: wire.MaxOverloadRetryAfter})
	requireEqual(t, "the second refusal", *client.getRefusal(t, 1), *resendRefusal)
	client.lastSequence--
	client.sendRequest(wire.ClientRequest{LowestUnanswered: 2}, holdEvent)
	h.answerAllPacks(0)
	requireEqual(t, "answers", client.describeAnswers(t), "1 refused, 2 refused, 2 applied")
}

func TestConfirmPromotesTheSheddableRequestsBeforeIt(t *testing.T) {
	h, client := newQueueingHarness(t, 50)
	client.sendRequest(wire.ClientRequest{Priority: wire.PriorityNormal}, holdEvent)
	client.sendRequest(wire.ClientRequest{Priority: wire.PriorityUrgent}, holdEvent)
	h.answerSlowly(100 * time.Millisecond)
	requireEqual(t, "answers to a false claim of urgency", client.describeAnswers(t), "")

	h, client = newQueueingHarness(t, 50)
	client.sendRequest(wire.ClientRequest{Priority: wire.PriorityNormal}, holdEvent)
	h.poll()
	client.sendRequest(wire.ClientRequest{Priority: wire.PriorityUrgent}, confirmEvent)
	h.answerSlowly(100 * time.Millisecond)
	requireEqual(t, "answers", client.describeAnswers(t), "1 applied, 2 applied")
}

func TestStallKeepsRequestsQueuedUntilTheirTimeout(t *testing.T) {
	h := newHarness(t, Options{})
	clients := h.openSearchingSessions(3)
	clients[0].sendEvents(1, holdEvent)
	h.advance(2 * minStallDuration)
	for index, timeout := range []time.Duration{time.Second, 3 * time.Second} {
		clients[index+1].handle.acceptsRefusals = true
		clients[index+1].sendRequest(wire.ClientRequest{Timeout: timeout, Priority: wire.PriorityLow}, lookupEvent)
	}
	h.replicas[0].isSilent = true
	h.advance(time.Second)
	clients[1].frames = nil
	h.advance(time.Second / 2)
	requireEqual(t, "the refusal", *clients[1].getRefusal(t, 0), *resendRefusal)
	requireEqual(t, "the frame that reports the outage", clients[1].frames[0].GetType(), wire.ClientFramePong)
	h.replicas[0].isSilent = false
	h.answerAllPacks(0)
	requireEqual(t, "reply count after the timeout", clients[1].getReplyCount(), 0)
	requireEqual(t, "reply count before the timeout", clients[2].getReplyCount(), 1)
}

func TestPausedLoopAsksForRequestsThatMayHaveExpiredInItsSockets(t *testing.T) {
	h := newHarness(t, Options{})
	clients := h.openSearchingSessions(2)
	h.gateway.SetDelaySource(func() metrics.LoopDelays { return metrics.LoopDelays{Input: 2 * time.Second} })
	for index, timeout := range []time.Duration{time.Second, 3 * time.Second} {
		clients[index].sendRequest(wire.ClientRequest{Timeout: timeout}, holdEvent)
	}
	h.answerAllPacks(0)
	requireEqual(t, "answers without the hello flag", clients[0].describeAnswers(t), "1 busy")
	requireEqual(t, "answers within the timeout", clients[1].describeAnswers(t), "1 applied")
}

func TestBacklogIsBoundedAndKeepsTheOrderOfFrames(t *testing.T) {
	h, client := newQueueingHarness(t, 3)
	const pingCount = 2 * maxBacklogSize / wire.ClientHeaderSize
	client.sendEvents(1, holdEvent)
	client.send(slices.Repeat(wire.AppendClientPing(nil, wire.ClientPing{}), pingCount))
	client.send(make([]byte, wire.ClientHeaderSize))
	h.poll()
	requireEqual(t, "isPaused", client.isPaused, true)
	requireWithin(t, "the unread fraction", float64(len(client.input))/(2*maxBacklogSize), 0.49, 0.51)
	h.answerAllPacks(0)
	requireEqual(t, "pong count", len(client.getFrames(wire.ClientFramePong)), pingCount)
	h.requireFailure(client, wire.ClientErrorMalformed)
	requireEqual(t, "size of the backlogs", h.gateway.backlogs.totalSize, 0)
}

func TestQueuedSubmissionEndsWithItsCaller(t *testing.T) {
	h := newHarness(t, Options{})
	h.openSession("").sendEvents(1, holdEvent)
	h.advance(2 * minStallDuration)
	isClosed, errorsByName := false, map[string]error{}
	for name, sender := range map[string]Sender{
		"timeout": {Timeout: 100 * time.Millisecond}, "closed": {IsWithdrawn: func() bool { return isClosed }},
		"open": {},
	} {
		sender.Priority, errorsByName[name] = wire.PriorityNormal, errors.ErrUnsupported
		batch := multibatch.NewKeyedBatch("", name, eventview.ViewEventBytes([]reservation.Event{holdEvent}))
		require.NoError(t, h.gateway.Submit(h.now, sender, batch, func(_ multibatch.Reply, err error) {
			errorsByName[name] = err
		}))
	}
	h.advance(120 * time.Millisecond)
	requireEqual(t, "error after the timeout", errorsByName["timeout"], ErrOverloaded)
	isClosed = true
	h.answerAllPacks(0)
	requireEqual(t, "error after the close", errorsByName["closed"], ErrWithdrawn)
	require.NoError(t, errorsByName["open"])
}

func TestThrottledClientsAreReportedAsAnOverload(t *testing.T) {
	for priority, expected := range map[wire.Priority]bool{wire.PriorityNormal: true, wire.PriorityBulk: false} {
		h := newHarness(t, Options{})
		clients := h.openSearchingSessions(minThrottleCount)
		h.gateway.SetDelaySource(func() metrics.LoopDelays {
			return metrics.LoopDelays{Input: wire.CongestedQueueDelay}
		})
		for endTime := h.now + 2*minOverloadDuration; h.now < endTime; h.advance(throttlingTimeout / 2) {
			for _, client := range clients {
				client.sendRequest(wire.ClientRequest{Priority: priority}, holdEvent)
			}
			h.answerAllPacks(0)
		}
		requireEqual(t, "IsOverloaded", h.gateway.GetStatistics().IsOverloaded, expected)
	}
}
