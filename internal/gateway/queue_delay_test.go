package gateway

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestLoopDelayThrottlesOnlyTheBusiestCredentials(t *testing.T) {
	const loopDelay = 2 * wire.CongestedQueueDelay
	policies := policyAuthenticator{"weighted": {Weight: 10 * credentials.DefaultWeight}}
	h := newHarness(t, Options{Authenticator: policies})
	h.gateway.SetDelaySource(func() metrics.LoopDelays { return metrics.LoopDelays{Input: loopDelay} })
	senders := []struct {
		token         string
		requestCount  int
		expectedDelay time.Duration
		client        *testClient
	}{
		{token: "busiest", requestCount: 8, expectedDelay: loopDelay},
		{token: "busy", requestCount: 6, expectedDelay: loopDelay},
		{token: "minor", requestCount: 2},
		{token: "weighted", requestCount: 8},
	}
	for index := range senders {
		senders[index].client = h.openSession(senders[index].token)
	}
	for endTime := h.now + 10*usageInterval; h.now < endTime; h.advance(loopDelay) {
		for _, sender := range senders {
			sender.client.sendEvents(sender.requestCount, holdEvent)
		}
		h.answerAllPacks(0)
	}
	for _, sender := range senders {
		frames := sender.client.frames
		reply, err := wire.ParseClientReply(frames[len(frames)-1])
		require.NoError(t, err)
		requireEqual(t, "the queue delay of "+sender.token, reply.QueueDelay, sender.expectedDelay)
	}
}
