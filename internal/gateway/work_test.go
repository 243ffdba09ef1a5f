package gateway

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func repeatEvent(event reservation.Event, count int) []reservation.Event {
	return slices.Repeat([]reservation.Event{event}, count)
}

func newBestAvailableChain() []reservation.Event {
	event := reservation.NewHoldBestAvailable(1, 0, reservation.MaxQuantity, reservation.ID{1}, reservation.ID{1}, 0)
	return reservation.LinkEvents(repeatEvent(event, multibatch.MaxEventCount))
}

func TestAdmissionCountsTheWeightOfRequests(t *testing.T) {
	hold := reservation.NewHold(reservation.Seats{Quantity: 1}, reservation.ID{1}, reservation.ID{1}, 0)
	label := reservation.NewSetSeatLabel(1, 0, 0, reservation.Label{1}, false)
	largeSection := reservation.NewCreateSection(1, 0, reservation.MaxSectionCapacity)
	for name, test := range map[string]struct {
		events                []reservation.Event
		expectedInFlightCount uint64
	}{
		"orders of 8 seats":     {repeatEvent(hold, 8), wire.ClientMaxInFlight},
		"labels of an import":   {repeatEvent(label, 64), wire.ClientMaxInFlight},
		"64 holds":              {repeatEvent(hold, 64), 9},
		"best available chains": {newBestAvailableChain(), 1},
		"large sections":        {repeatEvent(largeSection, 64), 1},
		"set_capacity":          {repeatEvent(reservation.NewSetCapacity(1, 0, 1), 1), 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Options{})
			client, other := h.openSession(""), h.openSession("")
			initialCount := h.gateway.GetStatistics().RequestCount
			for sequence := range uint64(wire.ClientMaxInFlight) {
				request := wire.ClientRequest{Sequence: sequence + 1, LowestUnanswered: 1}
				request.Events = eventview.ViewEventBytes(test.events)
				client.send(wire.AppendClientRequest(nil, request))
			}
			other.sendRequests(1, 1)
			h.poll()
			admittedCount := h.gateway.GetStatistics().RequestCount - initialCount
			requireEqual(t, "admitted request count", admittedCount, test.expectedInFlightCount+1)
			h.answerAllPacks(0)
			requireEqual(t, "reply count", client.getReplyCount(), wire.ClientMaxInFlight)
			h.requireOwnReplies(other)
		})
	}
}

func TestHeavySubmissionsWaitAndLightOnesPass(t *testing.T) {
	h := newHarness(t, Options{})
	answeredCount, refusedCount := 0, 0
	submit := func(events []reservation.Event, count int) {
		batch := multibatch.Batch{Kind: multibatch.KindQuery, Events: eventview.ViewEventBytes(events)}
		for range count {
			require.NoError(t, h.gateway.Submit(h.now, Sender{}, batch, func(_ multibatch.Reply, err error) {
				if err == nil {
					answeredCount++
				} else if errors.Is(err, ErrNotAccepted) {
					refusedCount++
				}
			}))
		}
		h.poll()
	}
	submit(newBestAvailableChain(), 64)
	submit(repeatEvent(reservation.NewLookupShow(1), 64), 100)
	requireEqual(t, "packed request count", h.gateway.GetStatistics().RequestCount, 8+100)
	h.answerAllPacks(0)
	requireEqual(t, "answered count", answeredCount, 164)

	h.advance(2 * time.Second) // The window returns to idleWindowCost.
	submit(newBestAvailableChain(), 10)
	h.advance(maxSubmissionWait + 1)
	h.answerAllPacks(0)
	requireEqual(t, "refused count after the timeout", refusedCount, 2)
	h.advance(2 * time.Second)
	submit(newBestAvailableChain(), 10)
	h.gateway.AbortSubmissions()
	requireEqual(t, "refused count after the abort", refusedCount, 4)
	requireEqual(t, "submission size", h.gateway.submissionSize, 0)
	requireEqual(t, "in-flight cost", h.gateway.scheduler.shares[0].lanes[laneBulk].inFlightCost, 0)
}

func TestFirstScanOfALargeSectionIsAloneInFlight(t *testing.T) {
	h := newHarness(t, Options{})
	mask := uint64(1) << admission.GetSectionBitIndex(1, 7)
	h.setStatus(0, wire.GatewayStatus{IsPrimary: true, WindowBytes: 1 << 20, LoggedTime: 1, WeightHint: mask})
	countAdmitted := func(section uint32) uint64 {
		client := h.openSession("")
		initialCount := h.gateway.GetStatistics().RequestCount
		hold := reservation.NewHoldBestAvailable(1, section, 2, reservation.ID{1}, reservation.ID{1}, 0)
		for sequence := range uint64(10) {
			request := wire.ClientRequest{Sequence: sequence + 1, LowestUnanswered: 1}
			request.Events = eventview.ViewEventBytes(repeatEvent(hold, 1))
			client.send(wire.AppendClientRequest(nil, request))
		}
		h.poll()
		admittedCount := h.gateway.GetStatistics().RequestCount - initialCount
		h.answerAllPacks(0)
		requireEqual(t, "reply count", client.getReplyCount(), 10)
		return admittedCount
	}
	requireEqual(t, "admitted count of a small section", countAdmitted(6), 10)
	requireEqual(t, "admitted count of the first scan", countAdmitted(7), 1)
	requireEqual(t, "admitted count of a repeated scan", countAdmitted(7), 10)
}
