package gateway

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// Each write has a first lookup within the rate, and a later one that asks to borrow it.
func TestLookupsOfWritesStayWithinTheRate(t *testing.T) {
	const rate, durationSeconds, borrowedEventCount = 2, 60, 16
	authenticator := policyAuthenticator{"agency": {MaxEventRate: rate}}
	h, admittedEventCount := newHarness(t, Options{Authenticator: authenticator}), 0
	submitLookup := func(eventCount int, mayBorrow bool) (isAdmitted bool) {
		sender := Sender{Principal: authenticator.getPrincipal("agency"), IsLookupOfWrite: true,
			MayBorrowRate: mayBorrow}
		events := slices.Repeat([]reservation.Event{{Operation: reservation.OperationLookupShow, Show: 1}}, eventCount)
		batch := multibatch.Batch{Kind: multibatch.KindQuery, Events: eventview.ViewEventBytes(events)}
		err := h.gateway.Submit(h.now, sender, batch, func(multibatch.Reply, error) {})
		if err == nil {
			admittedEventCount += eventCount
		} else if !errors.Is(err, wire.ErrLimitExceeded) {
			t.Fatalf("the lookup gives error %v, expected nil or %v", err, wire.ErrLimitExceeded)
		}
		return err == nil
	}
	for range durationSeconds {
		if submitLookup(1, false) {
			submitLookup(borrowedEventCount, true)
		}
		h.answerAllPacks(0)
		h.advance(time.Second)
	}
	if admittedEventCount > 2*rate*durationSeconds {
		t.Errorf("the gateway admits %d events in %d s at a max-rate of %d", admittedEventCount, durationSeconds, rate)
	}
}
