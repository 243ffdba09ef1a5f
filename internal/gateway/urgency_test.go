package gateway

import (
	"errors"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func TestOverloadOfHoldsRefusesNoConfirm(t *testing.T) {
	seats, id := reservation.Seats{Show: 1, Quantity: 1}, reservation.ID{1}
	for _, eventCount := range []int{1, multibatch.MaxEventCount} {
		h := newHarness(t, Options{})
		submitEvents := func(event reservation.Event, complete func(multibatch.Reply, error)) error {
			events := eventview.ViewEventBytes(slices.Repeat([]reservation.Event{event}, eventCount))
			return h.gateway.Submit(h.now, Sender{}, multibatch.NewKeyedBatch("", "key", events), complete)
		}
		var err error
		for err == nil {
			err = submitEvents(reservation.NewHold(seats, id, id, 0), func(multibatch.Reply, error) {})
		}
		requireEqual(t, "error of the last hold", err, ErrOverloaded)

		outcome := errors.New("the confirm has no outcome")
		complete := func(_ multibatch.Reply, err error) { outcome = err }
		require.NoError(t, submitEvents(reservation.NewConfirm(seats, id), complete))
		h.advance(2 * maxSubmissionWait)
		h.answerAllPacks(0)
		require.NoError(t, outcome)
	}
}
