package inventory

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
)

func newHarnessBeforeUpgrade(t *testing.T, limits Limits, version wire.RulesVersion) *harness {
	h := newHarness(t, limits)
	h.store.Close() // Its machine has had a prepare of the latest rules.
	h.openMachine(limits)
	h.rulesVersion = version
	h.advanceTime(0)
	return h
}

// executeUnderEarlierRules gives event to the reference model, which has only the latest rules, if it succeeds.
func (h *harness) executeUnderEarlierRules(event reservation.Event) reservation.Result {
	event.Flags &^= reservation.FlagLinked
	// The model has no operation tombstones of wire.RulesVersion2; see matchesFullIdentity and outlastsItsShow.
	event.OperationID = reservation.ID{}
	reference, events := h.reference, []reservation.Event{event}
	h.reference = nil
	result := h.executeRequest(events, true)[0]
	h.reference = reference
	if result.Status != reservation.StatusOK {
		reference.Execute([]reservation.Event{{}}, true) // An invalid event only advances Result.Sequence.
	} else if expected := reference.Execute(events, true)[0]; result != expected {
		h.Fatalf("event before the upgrade: %+v\nresult   %+v\nexpected %+v", event, result, expected)
	}
	return result
}

// The earlier rules create the venue, holds and sales. Every result after the upgrade is compared with the model.
func TestUpgradedMachineMatchesModel(t *testing.T) {
	for _, version := range []wire.RulesVersion{wire.RulesVersion1, wire.RulesVersion2} {
		saleCount := 0
		for seed := range uint64(100) {
			t.Run(fmt.Sprintf("version=%d/seed=%d", version, seed), func(t *testing.T) {
				saleCount += compareAcrossUpgrade(t, version, rand.New(rand.NewPCG(seed, 0)))
			})
		}
		t.Logf("%d sales under rules version %d", saleCount, version)
		if saleCount == 0 {
			t.Error("expected at least one sale")
		}
	}
}

func compareAcrossUpgrade(t *testing.T, version wire.RulesVersion, random *rand.Rand) (saleCount int) {
	generator := referencemodel.NewGenerator(random, referencemodel.NewRandomGeneratorOptions(random))
	limits := Limits{MaxSeatCount: 8192, ExpiredRetentionSeconds: 1 + random.IntN(6), SweepBudget: 1 + random.IntN(8)}
	h := newHarnessBeforeUpgrade(t, limits, version)
	for _, event := range generator.GenerateSetup() {
		h.executeUnderEarlierRules(event)
	}
	for range 60 {
		for _, event := range generator.GenerateRequest() {
			if event.Operation != reservation.OperationHold && event.Operation != reservation.OperationConfirm {
				continue
			}
			result := h.executeUnderEarlierRules(event)
			generator.ObserveResults([]reservation.Event{event}, []reservation.Result{result})
			if event.Operation == reservation.OperationConfirm && result.Status == reservation.StatusOK {
				saleCount++
			}
		}
	}
	h.rulesVersion = wire.LatestRulesVersion
	h.restartMachine()
	for requestIndex := range 200 {
		if random.IntN(8) == 0 {
			h.advanceTime(time.Duration(random.IntN(8)) * time.Second / 4)
		}
		events := generator.GenerateRequest()
		for index, event := range events {
			// The model has no equivalent of mayRepeatVersion1Order.
			if version == wire.RulesVersion1 && event.Operation == reservation.OperationConfirmReservation &&
				event.OperationID.IsZero() {
				events[index].OperationID = reservation.ID{byte(requestIndex), byte(index), 1}
			}
		}
		generator.ObserveResults(events, h.executeRequest(events, random.IntN(10) != 0))
	}
	h.verifyChanges()
	return saleCount
}

// The two tickets equal those of one hold of wire.RulesVersion0, of which the retry would name only a part.
func TestKnownBugRetryOfAnAdjacentHoldOfRulesVersion1Conflicts(t *testing.T) {
	h, id := newHarnessBeforeUpgrade(t, Limits{MaxSeatCount: 8192}, wire.RulesVersion1), reservation.ID{1}
	hold := reservation.NewHold(reservation.Seats{Show: 1, Quantity: 1}, id, id, 60)
	for _, event := range []reservation.Event{
		reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 10), hold,
		reservation.NewHold(reservation.Seats{Show: 1, Seat: 1, Quantity: 1}, id, id, 60),
	} {
		if status := h.executeUnderEarlierRules(event).Status; status != reservation.StatusOK {
			t.Fatalf("%v has status %v, expected ok", event.Operation, status)
		}
	}
	h.rulesVersion, h.reference = wire.LatestRulesVersion, nil
	h.restartMachine()
	var violation error
	if status := h.executeRequest([]reservation.Event{hold}, true)[0].Status; status != reservation.StatusRepeated {
		violation = fmt.Errorf("the retry has status %v, expected repeated", status)
	}
	knownbug.ExpectFailure(t, violation)
}
