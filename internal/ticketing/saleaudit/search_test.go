package saleaudit

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// This file executes every short sequence of the steps of an alphabet. A step that occurs again is a redelivery.
// The property reads only the recorded changes: once a step has sold, refunded or transferred a seat, or a seat
// that it held has been sold, no redelivery of it changes any seat.

var searchDepth = flag.Int("search-depth", 4,
	"number of steps with an effect that precede the last redelivery in TestNoStepAppliesTwice")

const (
	seatedSection = 0
	poolSection   = 1
	showCount     = 2
)

var buyer, friend = reservation.ID{1}, reservation.ID{2}

// step is a request whose events are linked. The two steps without events are expiryStep and upgradeStep.
type step struct {
	name   string
	events []reservation.Event
}

var expiryStep, upgradeStep = &step{name: "expiry"}, &step{name: "upgrade"}

func newStep(name string, events ...reservation.Event) *step {
	return &step{name, reservation.LinkEvents(events)}
}

// withOperationID returns a copy of s with its own identity.
func (s *step) withOperationID(number byte) *step {
	events := slices.Clone(s.events)
	for index := range events {
		if events[index].Operation.TakesOperationID() {
			events[index].OperationID = reservation.ID{number}
		}
	}
	return &step{fmt.Sprintf("%s with ID %d", s.name, number), events}
}

func buildAlphabet(section uint32) []*step {
	selectSeats := func(seat uint32, quantity uint16) reservation.Seats {
		return reservation.Seats{Section: section, Seat: seat, Quantity: quantity}
	}
	first, second, both, third := selectSeats(0, 1), selectSeats(1, 1), selectSeats(0, 2), selectSeats(2, 1)
	newHold := func(seats reservation.Seats) reservation.Event { return reservation.NewHold(seats, buyer, buyer, 0) }
	newConfirm := func(seats reservation.Seats) reservation.Event { return reservation.NewConfirm(seats, buyer) }
	newRefund := func(seats reservation.Seats) reservation.Event { return reservation.NewRefund(seats, buyer) }
	steps := []*step{
		newStep("confirm 0", newConfirm(first)),
		newStep("refund 0", newRefund(first)),
		newStep("transfer 0", reservation.NewTransfer(first, buyer, friend, friend)),
		newStep("exchange 0 for 1", newRefund(first), newHold(second), newConfirm(second)),
		newStep("exchange 0 for 0-1", newRefund(first), newHold(both), newConfirm(both)),
		newStep("refund all", reservation.NewRefundReservation(buyer)),
	}
	for index, original := range steps {
		steps = append(steps, original.withOperationID(byte(index+1)))
	}
	steps = append(steps, expiryStep, upgradeStep,
		newStep("confirm all", reservation.NewConfirmReservation(buyer)),
		newStep("exchange all for 0", reservation.NewRefundReservation(buyer).WithShow(0), newHold(first),
			reservation.NewConfirmReservation(buyer)),
		newStep("hold 0", newHold(first)),
		newStep("hold 1", newHold(second)),
		newStep("release 0", reservation.NewRelease(first, buyer)),
		newStep("confirm 0-1", newConfirm(both)),
		newStep("buy 0", newHold(first), newConfirm(first)),
		newStep("buy 0-1", newHold(both), newConfirm(both)),
		newStep("buy 2", newHold(third), newConfirm(third)),
		newStep("friend buys 0", reservation.NewHold(first, friend, friend, 0), reservation.NewConfirm(first, friend)),
		newStep("refund 1", newRefund(second)),
		newStep("refund 0-1", newRefund(both)),
		newStep("transfer 0-1", reservation.NewTransfer(both, buyer, friend, friend)),
		newStep("receive 0", reservation.NewTransfer(first, friend, buyer, buyer)),
		newStep("exchange 1 for 0", newRefund(second), newHold(first), newConfirm(first)),
		newStep("exchange 0-1 for 0-1", newRefund(both), newHold(both), newConfirm(both)),
		newStep("exchange 2 for a hold of 0", newRefund(third), newHold(first)),
		newStep("buy 1 and refund 0", newHold(second), newConfirm(second), newRefund(first)))
	if section == seatedSection {
		bestAvailable := reservation.NewHoldBestAvailable(0, section, 1, buyer, buyer, 0)
		steps = append(steps, newStep("hold best available", bestAvailable),
			newStep("exchange 2 for best available", newRefund(third), bestAvailable))
	}
	return steps
}

// buildDeletionAlphabet has the operations on a whole reservation with seats in two shows, of which show 0 is deleted.
func buildDeletionAlphabet(section uint32) []*step {
	confirmAll, refundAll := reservation.NewConfirmReservation(buyer), reservation.NewRefundReservation(buyer)
	var steps, stepsWithoutID []*step
	for show := range uint32(showCount) {
		seats := reservation.Seats{Show: show, Section: section, Quantity: 1}
		hold, confirm := reservation.NewHold(seats, buyer, buyer, 0), reservation.NewConfirm(seats, buyer)
		name := fmt.Sprint("show ", show)
		steps = append(steps, newStep("exchange all for "+name, refundAll, hold, confirmAll))
		stepsWithoutID = append(stepsWithoutID, newStep("hold "+name, hold), newStep("buy "+name, hold, confirm),
			newStep("confirm "+name, confirmAll.WithShow(show)), newStep("refund "+name, refundAll.WithShow(show)))
	}
	steps = append(steps, newStep("confirm all", confirmAll), newStep("refund all", refundAll))
	for index, original := range steps {
		steps = append(steps, original.withOperationID(byte(index+1)))
	}
	return append(slices.Concat(steps, stepsWithoutID), expiryStep, upgradeStep,
		newStep("release all", reservation.NewReleaseReservation(buyer)),
		newStep("delete show 0",
			reservation.NewSetSaleState(0, reservation.SaleClosed), reservation.NewDeleteShow(0, true)))
}

// search finds the histories that end with a violation.
type search struct {
	alphabet []*step
	// The history starts under initialRules, and upgradeStep starts checkedRules.
	initialRules, checkedRules wire.RulesVersion
	store                      *arraystore.Store
	machine                    *inventory.Machine
	// checksPayments adds the properties of a paymentLedger.
	checksPayments bool
	historyCount   int
	violations     [][]string
}

// execution is the state of one history.
type execution struct {
	auditor      *Auditor
	rulesVersion wire.RulesVersion
	now          time.Duration
	holders      map[ticketKey]*step
	isFinal      map[*step]bool
	payments     paymentLedger
}

// replayHistory reports whether the last step of history has an effect, and whether that violates the property.
func (s *search) replayHistory(history []*step) (hasEffect, isViolation bool) {
	s.historyCount++
	s.store.Reset()
	s.machine.ReloadState()
	e := execution{
		auditor: New(s.machine), rulesVersion: s.initialRules, now: 1_800_000_000 * time.Second,
		holders: map[ticketKey]*step{}, isFinal: map[*step]bool{},
	}
	s.machine.AdvanceTime(int64(e.now), e.rulesVersion)
	for show := range uint32(showCount) {
		e.auditor.executeEvents(true, reservation.NewCreateShow(show, 0),
			reservation.NewCreateSection(show, seatedSection, 4), reservation.NewCreatePool(show, poolSection, 4))
	}
	for index, current := range history {
		wasFinal := e.isFinal[current]
		var results []reservation.Result
		results, hasEffect = s.executeStep(&e, current, uint32(60-index))
		isViolation = hasEffect && wasFinal
		if s.checksPayments {
			changes := s.machine.GetChanges()
			isNew, isWrong := e.payments.recordStep(current, results, changes, e.rulesVersion == s.checkedRules)
			hasEffect, isViolation = hasEffect || isNew, isViolation || isWrong
		}
		isViolation = isViolation && e.rulesVersion == s.checkedRules
	}
	return hasEffect, isViolation
}

// executeStep takes timeoutSeconds because a caller may compute it again for each delivery.
func (s *search) executeStep(
	e *execution, current *step, timeoutSeconds uint32,
) (results []reservation.Result, hasEffect bool) {
	switch current {
	case upgradeStep:
		hasEffect, e.rulesVersion = e.rulesVersion != s.checkedRules, s.checkedRules
	case expiryStep:
		e.now += time.Minute
	}
	s.machine.AdvanceTime(int64(e.now), e.rulesVersion)
	events := slices.Clone(current.events)
	for index := range events {
		events[index].TimeoutSeconds = timeoutSeconds
	}
	results = e.auditor.executeEvents(len(events) > 0 && events[0].Operation.IsPrivileged(), events...)
	for _, change := range s.machine.GetChanges() {
		hasEffect = true
		event := change.Event
		switch key := (ticketKey{event.ReservationID, event.Show, event.Section, event.Seat}); event.Operation {
		case reservation.OperationHold, reservation.OperationHoldBestAvailable:
			e.holders[key] = current
		case reservation.OperationConfirm:
			e.isFinal[current], e.isFinal[e.holders[key]] = true, true
		case reservation.OperationRefund, reservation.OperationTransfer:
			e.isFinal[current] = true
		default:
		}
	}
	return results, hasEffect
}

// extendHistory tries each step after history, and continues after those that have an effect.
func (s *search) extendHistory(history []*step, depth int) {
	for _, next := range s.alphabet {
		extended := append(slices.Clip(history), next)
		hasEffect, isViolation := s.replayHistory(extended)
		if isViolation {
			var names []string
			for _, current := range extended {
				names = append(names, current.name)
			}
			s.violations = append(s.violations, names)
		} else if hasEffect && len(history) < depth {
			s.extendHistory(extended, depth)
		}
	}
}

func runSearch(t *testing.T, alphabet []*step, initialRules, checkedRules wire.RulesVersion, depth int) [][]string {
	store := arraystore.New(arraystore.Options{ChunkSize: 256, UseHeap: true})
	defer store.Close()
	machine := inventory.New((*statestore.Store)(store),
		inventory.Limits{MaxSeatCount: 256, MaxSectionCount: 2 * showCount})
	machine.SetChangeRecording(true)
	s := search{
		alphabet: alphabet, initialRules: initialRules, checkedRules: checkedRules,
		store: store, machine: machine, checksPayments: slices.ContainsFunc(alphabet, isVoid),
	}
	s.extendHistory(nil, depth)
	t.Logf("%d histories, %d violations", s.historyCount, len(s.violations))
	return s.violations
}

func TestNoStepAppliesTwice(t *testing.T) {
	for name, alphabet := range map[string][]*step{
		"seated": buildAlphabet(seatedSection), "seated_deletion": buildDeletionAlphabet(seatedSection),
		"pool": buildAlphabet(poolSection), "pool_deletion": buildDeletionAlphabet(poolSection),
	} {
		for _, initialRules := range []wire.RulesVersion{
			wire.RulesVersion1, wire.RulesVersion2, wire.LatestRulesVersion,
		} {
			t.Run(fmt.Sprintf("%s,initial_rules=%d", name, initialRules), func(t *testing.T) {
				t.Parallel()
				violations := runSearch(t, alphabet, initialRules, wire.LatestRulesVersion, *searchDepth)
				for _, history := range violations[:min(len(violations), 10)] {
					t.Errorf("the last step of %q applies a second time", history)
				}
			})
		}
	}
}

// The rules of release 0.2 show that the search can fail.
func TestSearchFindsTheViolationsOfRulesVersion1(t *testing.T) {
	t.Parallel()
	violations := runSearch(t, buildAlphabet(seatedSection), wire.RulesVersion1, wire.RulesVersion1, 4)
	for _, expected := range [][]string{
		{"buy 0-1", "exchange 0-1 for 0-1", "exchange 0-1 for 0-1"},
		{"buy 0-1", "refund 0", "hold best available", "confirm 0", "refund 0"},
		{"buy 0", "refund 0", "friend buys 0", "receive 0", "refund 0"},
		{"buy 0", "exchange 0 for 1", "exchange 1 for 0", "exchange 0 for 1"},
		{"buy 0", "exchange 0 for 0-1", "refund 1", "exchange 0 for 0-1"},
	} {
		if !slices.ContainsFunc(violations, func(history []string) bool { return slices.Equal(history, expected) }) {
			t.Errorf("the search has not found the violation %q", expected)
		}
	}
}
