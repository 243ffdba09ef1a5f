package gateway

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func (h *harness) announcePrimaryAtTime(replicaIndex int, loggedSeconds int64) {
	h.setStatus(replicaIndex, wire.GatewayStatus{
		View: uint64(replicaIndex), IsPrimary: true, WindowBytes: 1 << 20,
		LoggedTime: loggedSeconds * int64(time.Second),
	})
}

func (h *harness) submitKeyedWrite() {
	batch := multibatch.NewKeyedBatch("scope", "key", buildEvents(1, 1, 1))
	require.NoError(h.t, h.gateway.Submit(h.now, Sender{}, batch, func(multibatch.Reply, error) {}))
}

func (h *harness) requirePackDeadlines(replicaIndex int, expected ...multibatch.Deadline) {
	h.t.Helper()
	h.advance(10 * time.Millisecond)
	messages := h.replicas[replicaIndex].messages
	requireEqual(h.t, "pack count", len(messages), len(expected))
	for index, message := range messages {
		require.NoError(h.t, multibatch.VerifyPack(message.Pack))
		header, err := multibatch.ParsePackHeader(message.Pack)
		require.NoError(h.t, err)
		requireEqual(h.t, "deadline", header.Deadline, expected[index])
	}
}

func TestResentWriteKeepsItsDeadline(t *testing.T) {
	h := newHarness(t, Options{})
	h.announcePrimaryAtTime(0, 1000)
	h.submitKeyedWrite()
	h.requirePackDeadlines(0, 1030)

	h.setStatus(0, wire.GatewayStatus{})
	h.submitKeyedWrite()
	h.advance(maxSubmittedWriteAge)
	h.announcePrimaryAtTime(1, 1015)
	h.submitKeyedWrite()
	h.poll()
	h.requirePackDeadlines(1, 1030, 1030, 1045)
}

func TestWriteBeforeTheFirstStatusGetsADeadline(t *testing.T) {
	h := newHarness(t, Options{})
	h.setStatus(0, wire.GatewayStatus{})
	h.submitKeyedWrite()
	h.advance(5 * time.Second)
	h.announcePrimaryAtTime(0, 1000)
	h.requirePackDeadlines(0, 1025)
}

func TestPackHasNoDeadlineWhileTheStatusHasNoLoggedTime(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitKeyedWrite()
	h.requirePackDeadlines(0, 0)
}

func TestClientIsToldToResendAnExpiredRequest(t *testing.T) {
	h := newHarness(t, Options{})
	client := h.openSession("")
	client.sendRequests(1, 1)
	h.poll()
	h.answerOldestPack(0, func(reply *multibatch.Reply) { reply.Status, reply.Results = multibatch.StatusExpired, nil })
	reply, err := wire.ParseClientReply(client.frames[0])
	require.NoError(t, err)
	requireEqual(t, "status", multibatch.Status(reply.Status), multibatch.StatusGap)
}
