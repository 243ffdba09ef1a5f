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

// lookupCounter counts the admitted lookups of a credential with a max-rate.
type lookupCounter struct {
	*harness
	authenticator      policyAuthenticator
	admittedEventCount int
}

func newLookupCounter(t *testing.T, authenticator policyAuthenticator) *lookupCounter {
	return &lookupCounter{harness: newHarness(t, Options{Authenticator: authenticator}), authenticator: authenticator}
}

func (c *lookupCounter) submitLookup(t *testing.T, eventCount int, sender Sender) (isAdmitted bool) {
	sender.Principal = c.authenticator.getPrincipal("agency")
	events := slices.Repeat([]reservation.Event{{Operation: reservation.OperationLookupShow, Show: 1}}, eventCount)
	batch := multibatch.Batch{Kind: multibatch.KindQuery, Events: eventview.ViewEventBytes(events)}
	err := c.gateway.Submit(c.now, sender, batch, func(multibatch.Reply, error) {})
	if err == nil {
		c.admittedEventCount += eventCount
	} else if !errors.Is(err, wire.ErrLimitExceeded) {
		t.Fatalf("the lookup gives error %v, expected nil or %v", err, wire.ErrLimitExceeded)
	}
	return err == nil
}

// Each write has a first lookup within the rate, and a later one that asks to borrow it.
func TestLookupsOfWritesStayWithinTheRate(t *testing.T) {
	const rate, durationSeconds, borrowedEventCount = 2, 60, 16
	c := newLookupCounter(t, policyAuthenticator{"agency": {MaxEventRate: rate}})
	for range durationSeconds {
		if c.submitLookup(t, 1, Sender{IsLookupOfWrite: true}) {
			c.submitLookup(t, borrowedEventCount, Sender{IsLookupOfWrite: true, MayBorrowRate: true})
		}
		c.answerAllPacks(0)
		c.advance(time.Second)
	}
	if c.admittedEventCount > 2*rate*durationSeconds {
		t.Errorf("the gateway admits %d events in %d s at a max-rate of %d", c.admittedEventCount,
			durationSeconds, rate)
	}
}

// A read borrows whenever its first step is admitted, and the lookups of writes take the whole rate.
func TestLookupsOfWritesRepayNoRateThatAReadHasBorrowed(t *testing.T) {
	const rate, durationSeconds, borrowedEventCount = 2, 600, 60
	c := newLookupCounter(t, policyAuthenticator{"agency": {MaxEventRate: rate}})
	for range durationSeconds {
		if c.submitLookup(t, 1, Sender{}) {
			c.submitLookup(t, borrowedEventCount, Sender{MayBorrowRate: true})
		}
		c.submitLookup(t, rate, Sender{IsLookupOfWrite: true})
		c.answerAllPacks(0)
		c.advance(time.Second)
	}
	if limit := rate*(durationSeconds+1) + borrowedEventCount; c.admittedEventCount > limit {
		t.Errorf("the gateway admits %d events in %d s at a max-rate of %d, expected at most %d",
			c.admittedEventCount, durationSeconds, rate, limit)
	}
	for attemptCount := 0; !c.submitLookup(t, 1, Sender{}); attemptCount++ {
		if c.advance(time.Second); attemptCount > borrowedEventCount/rate+1 {
			t.Fatalf("a read is refused %d s after the last lookup", attemptCount)
		}
	}
}
