package gateway

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// describeAnswers removes the client's frames, and lists the replies and refusals.
func (c *testClient) describeAnswers(t *testing.T) string {
	var answers []string
	for _, frame := range c.frames {
		if frame.GetType() == wire.ClientFrameRefusal {
			sequence, _, err := wire.ParseClientRefusal(frame)
			require.NoError(t, err)
			answers = append(answers, fmt.Sprint(sequence, " refused"))
		} else if reply, err := wire.ParseClientReply(frame); err == nil {
			answers = append(answers, fmt.Sprint(reply.Sequence, multibatch.Status(reply.Status)))
		}
	}
	c.frames = nil
	return strings.Join(answers, ", ")
}

func (h *harness) submitAs(name string, event reservation.Event) error {
	sender := Sender{Principal: h.gateway.options.Authenticator.(policyAuthenticator).getPrincipal(name)}
	batch := multibatch.NewKeyedBatch(name, "key", eventview.ViewEventBytes([]reservation.Event{event}))
	return h.gateway.Submit(h.now, sender, batch, func(multibatch.Reply, error) {})
}

func TestRateLimitCoversAllCoresAndProtocols(t *testing.T) {
	h := newHarness(t, Options{Authenticator: policyAuthenticator{"agency": {MaxEventRate: 2}}})
	client, other := h.openSession("agency"), h.openSession("shop")
	client.handle.acceptsRefusals = true
	h.otherCores = append(h.otherCores, h.gateway.uplink.AddCore(nil))
	releasedClient := h.openSession("agency")
	for _, sender := range []*testClient{client, other, releasedClient} {
		sender.sendEvents(3, holdEvent)
	}
	h.answerAllPacks(0)
	requireEqual(t, "answers", client.describeAnswers(t), "3 refused, 1 applied, 2 applied")
	requireEqual(t, "answers without the hello flag", releasedClient.describeAnswers(t), "1 busy, 2 busy, 3 busy")
	requireEqual(t, "reply count of another credential", other.getReplyCount(), 3)
	err := h.submitAs("agency", holdEvent)
	if !errors.Is(err, ErrNotAccepted) || !errors.Is(err, wire.ErrLimitExceeded) ||
		!strings.Contains(err.Error(), `"agency" exceeds its max-rate of 2`) {
		t.Fatalf("error is %v, expected a refusal that names the limit", err)
	}
	require.NoError(t, h.submitAs("agency", confirmEvent))

	h.advance(2 * time.Second)
	events := eventview.ViewEventBytes([]reservation.Event{confirmEvent})
	for _, sequence := range []uint64{4, 3, 4} {
		client.send(wire.AppendClientRequest(nil,
			wire.ClientRequest{Sequence: sequence, LowestUnanswered: 3, Events: events}))
	}
	h.answerAllPacks(0)
	requireEqual(t, "answers behind a refusal", client.describeAnswers(t), "4 refused, 3 applied, 4 applied")
	requireEqual(t, "RefusalCount", h.gateway.GetStatistics().Credentials["agency"].RefusalCount, 6)
}

func TestClientThatIgnoresRefusalsIsPaused(t *testing.T) {
	h := newHarness(t, Options{Authenticator: policyAuthenticator{"agency": {MaxEventRate: 1}}})
	client := h.openSession("agency")
	client.sendEvents(3*maxRefusalCount, holdEvent)
	h.answerAllPacks(0)
	requireEqual(t, "answer count", client.getReplyCount(), 1+maxRefusalCount)
	h.advance(2 * fastSweepPeriod)
	h.answerAllPacks(0)
	requireEqual(t, "answer count after the sweeps", client.getReplyCount(), 3*maxRefusalCount)
}

func TestSubmissionsOfOneCredentialRefuseNoOthers(t *testing.T) {
	h := newHarness(t, Options{Authenticator: policyAuthenticator{}})
	for index := range 1000 {
		require.NoError(t, h.submitAs(fmt.Sprint("kiosk-", index), holdEvent))
	}
	var err error
	for err == nil {
		err = h.submitAs("bot", holdEvent)
	}
	requireEqual(t, "error of the flood", err, ErrOverloaded)
	require.NoError(t, h.submitAs("shop", holdEvent))
	series := h.gateway.GetStatistics().Credentials
	requireEqual(t, "series count", len(series), freeSeriesCount+2)
	requireEqual(t, "refusals of the flood", series["bot"].RefusalCount, 1)
	requireEqual(t, "requests of the others", series[OtherCredentialsName].RequestCount, 1001-freeSeriesCount)
}

func TestBorrowedRateDelaysTheFollowingRequests(t *testing.T) {
	h := newHarness(t, Options{Authenticator: policyAuthenticator{"agency": {MaxEventRate: 1}}})
	principal := h.gateway.options.Authenticator.(policyAuthenticator).getPrincipal("agency")
	batch := multibatch.NewKeyedBatch("agency", "key", eventview.ViewEventBytes([]reservation.Event{holdEvent}))
	for range 3 {
		require.NoError(t, h.gateway.Submit(h.now, Sender{Principal: principal, MayBorrowRate: true}, batch,
			func(multibatch.Reply, error) {}))
	}
	h.answerAllPacks(0)
	h.advance(1500 * time.Millisecond)
	require.ErrorIs(t, h.submitAs("agency", holdEvent), wire.ErrLimitExceeded, "max-rate")
}

func TestBorrowedRateRefusesNoConfirmation(t *testing.T) {
	h := newHarness(t, Options{Authenticator: policyAuthenticator{"agency": {MaxEventRate: 1}}})
	principal := h.gateway.options.Authenticator.(policyAuthenticator).getPrincipal("agency")
	batch := multibatch.NewKeyedBatch("agency", "key", eventview.ViewEventBytes([]reservation.Event{holdEvent}))
	for range 10 {
		require.NoError(t, h.gateway.Submit(h.now, Sender{Principal: principal, MayBorrowRate: true}, batch,
			func(multibatch.Reply, error) {}))
	}
	h.answerAllPacks(0)
	for range 2 {
		require.NoError(t, h.submitAs("agency", confirmEvent))
	}
	require.ErrorIs(t, h.submitAs("agency", confirmEvent), wire.ErrLimitExceeded, "max-rate")
	h.advance(3 * time.Second)
	require.ErrorIs(t, h.submitAs("agency", holdEvent), wire.ErrLimitExceeded, "max-rate")
	require.NoError(t, h.submitAs("agency", confirmEvent))
}
