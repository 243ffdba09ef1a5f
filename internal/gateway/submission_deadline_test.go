package gateway

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func (h *harness) submitWriteWithTimeout(timeout time.Duration) {
	batch := multibatch.NewKeyedBatch("scope", "key", buildEvents(1, 1, 1))
	batch.GetRemainingTime = func() time.Duration { return timeout }
	require.NoError(h.t, h.gateway.Submit(h.now, Sender{}, batch, func(multibatch.Reply, error) {}))
}

func TestDeadlineOfASubmittedWriteIsWithinItsTimeout(t *testing.T) {
	h := newHarness(t, Options{})
	h.announcePrimaryAtTime(0, 1000)
	h.submitWriteWithTimeout(9900 * time.Millisecond)
	h.submitWriteWithTimeout(9100 * time.Millisecond)
	h.submitKeyedWrite()
	h.submitWriteWithTimeout(time.Hour)
	h.poll()
	h.requirePackDeadlines(0, 1009, 1030)
}

func TestPackBeforeTheFirstStatusGetsTheEarliestDeadlineOfItsWrites(t *testing.T) {
	h := newHarness(t, Options{})
	h.setStatus(0, wire.GatewayStatus{})
	h.submitKeyedWrite()
	h.submitWriteWithTimeout(9 * time.Second)
	h.advance(5 * time.Second)
	h.announcePrimaryAtTime(0, 1000)
	h.requirePackDeadlines(0, 1004)
}

func TestRequestsOfClientsSharePacksWithSubmittedWrites(t *testing.T) {
	for name, test := range map[string]struct {
		timeouts []time.Duration
		expected []multibatch.Deadline
	}{
		"equal timeouts":     {[]time.Duration{9 * time.Second, 9 * time.Second}, []multibatch.Deadline{1009}},
		"different timeouts": {[]time.Duration{9 * time.Second, 8 * time.Second}, []multibatch.Deadline{1009, 1008}},
		"long timeout":       {[]time.Duration{time.Hour, 9 * time.Second}, []multibatch.Deadline{1030, 1009}},
		"short timeout":      {[]time.Duration{7 * time.Second}, []multibatch.Deadline{1030, 1007, 1030}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Options{})
			client := h.openSession("")
			h.announcePrimaryAtTime(0, 1000)
			sendRequest := func() {
				client.sendRequests(1, 1)
				client.input = client.input[h.gateway.HandleClientData(h.now, client.handle, client.input):]
			}
			sendRequest()
			for _, timeout := range test.timeouts {
				h.submitWriteWithTimeout(timeout)
				sendRequest()
			}
			h.poll()
			h.requirePackDeadlines(0, test.expected...)
		})
	}
}
