package gateway

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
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

func TestKnownBugLookupsOfWritesUseTheRateThatAReadHasBorrowed(t *testing.T) {
	const rate, durationSeconds = 2, 30
	c := newLookupCounter(t, policyAuthenticator{"agency": {MaxEventRate: rate}})
	c.submitLookup(t, rate*durationSeconds, Sender{MayBorrowRate: true})
	for range durationSeconds {
		c.submitLookup(t, rate, Sender{IsLookupOfWrite: true})
		c.answerAllPacks(0)
		c.advance(time.Second)
	}
	var violation error
	if c.admittedEventCount > 3*rate*durationSeconds/2 {
		violation = fmt.Errorf("the gateway admits %d events in %d s at a max-rate of %d", c.admittedEventCount,
			durationSeconds, rate)
	}
	knownbug.ExpectFailure(t, violation)
}
