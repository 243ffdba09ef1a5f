package gateway

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestFullLogRefusesRequestsUntilItHasSpace(t *testing.T) {
	h := newHarness(t, Options{})
	client := h.openSession("")
	client.sendRequests(3, 1)
	h.poll()
	status := h.gateway.uplink.replicas[0].status
	status.IsLogFull = true
	h.setStatus(0, status)
	client.sendRequests(2, 1)
	h.answerAllPacks(0)
	requireEqual(t, "reply count", client.getReplyCount(), 3)
	h.requireFailure(client, wire.ClientErrorUnavailable)
	h.requireFailure(h.sendHello(""), wire.ClientErrorUnavailable)

	batch := multibatch.Batch{Kind: multibatch.KindRequest, Events: buildEvents(1, 1, 1)}
	ignoreReply := func(multibatch.Reply, error) {}
	if err := h.gateway.Submit(h.now, Sender{}, batch, ignoreReply); !errors.Is(err, ErrLogFull) {
		t.Fatalf("the error of Submit is %v, expected %v", err, ErrLogFull)
	}
	require.NoError(t, h.gateway.SubmitProbe(h.now, ignoreReply))

	status.IsLogFull = false
	h.setStatus(0, status)
	client = h.openSession("")
	client.sendRequests(2, 1)
	h.answerAllPacks(0)
	h.requireOwnReplies(client)
	require.NoError(t, h.gateway.Submit(h.now, Sender{}, batch, ignoreReply))
}
