package inventory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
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

// executeUnderEarlierRules gives event to the reference model, which applies the latest rules, if it succeeds.
func (h *harness) executeUnderEarlierRules(event reservation.Event) reservation.Result {
	event.Flags &^= reservation.FlagLinked
	// The model has no operation tombstones of wire.RulesVersion2; see matchesFullIdentity and outlastsItsShow.
	event.OperationID = reservation.ID{}
	reference, events := h.reference, []reservation.Event{event}
	h.reference = nil
	result := h.executeRequest(events, true)[0]
	h.reference = reference
	reference.SetEndedHoldsIgnored(true)
	defer reference.SetEndedHoldsIgnored(false)
	reference.SetRulesVersion(wire.RulesVersion5) // The last rules whose shows have no policy for anonymous holds.
	defer reference.SetRulesVersion(wire.LatestRulesVersion)
	if result.Status != reservation.StatusOK {
		reference.Execute([]reservation.Event{{}}, true) // An invalid event only advances Result.Sequence.
	} else if expected := reference.Execute(events, true)[0]; result != expected {
		h.Fatalf("event before the upgrade: %+v\nresult   %+v\nexpected %+v", event, result, expected)
	}
	return result
}

// The earlier rules create the venue, holds and sales. Every result after the upgrade is compared with the model.
func TestUpgradedMachineMatchesModel(t *testing.T) {
	workload := earlierWorkload{operations: []reservation.Operation{
		reservation.OperationHold, reservation.OperationConfirm,
	}}
	workload.compareSeeds(t, wire.RulesVersion1, wire.RulesVersion2)
}

func TestUpgradedMachineMatchesModelAfterRefundsTransfersAndExpiry(t *testing.T) {
	commonOperations := []reservation.Operation{
		reservation.OperationHold, reservation.OperationConfirm, reservation.OperationRelease,
		reservation.OperationExtend, reservation.OperationBlock, reservation.OperationUnblock,
	}
	losses := []reservation.Operation{reservation.OperationRefund, reservation.OperationTransfer}
	searches := []reservation.Operation{reservation.OperationHoldBestAvailable}
	t.Run("searches", func(t *testing.T) {
		// For a lost best available seat, wire.RulesVersion1 has recorded only the order line.
		earlierWorkload{operations: slices.Concat(commonOperations, searches)}.compareSeeds(t, wire.RulesVersion1)
		workload := earlierWorkload{operations: slices.Concat(commonOperations, searches, losses)}
		workload.compareSeeds(t, wire.RulesVersion2)
	})
	// After an expiry, the searches of earlier rules select other seats than the model; see ruleAvoidedSeats.
	t.Run("expiry", func(t *testing.T) {
		workload := earlierWorkload{operations: slices.Concat(commonOperations, losses), advancesTime: true}
		workload.compareSeeds(t, wire.RulesVersion2)
		// Unlike the model, wire.RulesVersion1 accepts a hold for a reservation with only lost and expired seats.
		earlierWorkload{operations: commonOperations, advancesTime: true}.compareSeeds(t, wire.RulesVersion1)
	})
	t.Run("losses", func(t *testing.T) {
		earlierWorkload{operations: slices.Concat(commonOperations, losses)}.compareSeeds(t, wire.RulesVersion1)
	})
}

// earlierWorkload selects what happens before the upgrade.
type earlierWorkload struct {
	operations   []reservation.Operation
	advancesTime bool
}

func (w earlierWorkload) compareSeeds(t *testing.T, versions ...wire.RulesVersion) {
	for _, version := range versions {
		appliedCounts := map[reservation.Operation]int{}
		for seed := range uint64(100) {
			t.Run(fmt.Sprintf("version=%d/seed=%d", version, seed), func(t *testing.T) {
				w.compareAcrossUpgrade(t, version, rand.New(rand.NewPCG(seed, 0)), appliedCounts)
			})
		}
		if len(appliedCounts) != len(w.operations) {
			t.Errorf("rules version %d has applied %v, expected each of %v", version, appliedCounts, w.operations)
		}
	}
}

func (w earlierWorkload) compareAcrossUpgrade(
	t *testing.T, version wire.RulesVersion, random *rand.Rand, appliedCounts map[reservation.Operation]int,
) {
	generator := referencemodel.NewGenerator(random, referencemodel.NewRandomGeneratorOptions(random))
	limits := Limits{MaxSeatCount: 8192, ExpiredRetentionSeconds: 1 + random.IntN(6), SweepBudget: 1 + random.IntN(8)}
	h := newHarnessBeforeUpgrade(t, limits, version)
	for _, event := range generator.GenerateSetup() {
		h.executeUnderEarlierRules(event)
	}
	for range 60 {
		if w.advancesTime {
			h.advanceRandomTime(random)
		}
		for _, event := range generator.GenerateRequest() {
			if !slices.Contains(w.operations, event.Operation) {
				continue
			}
			result := h.executeUnderEarlierRules(event)
			generator.ObserveResults([]reservation.Event{event}, []reservation.Result{result})
			if result.Status == reservation.StatusOK {
				appliedCounts[event.Operation]++
			}
		}
	}
	h.rulesVersion = wire.LatestRulesVersion
	h.restartMachine()
	for requestIndex := range 200 {
		h.advanceRandomTime(random)
		events := generator.GenerateRequest()
		for index, event := range events {
			// The model has no equivalent of mayRepeatVersion1Order.
			if w.needsOperationID(version, event.Operation) && event.OperationID.IsZero() {
				events[index].OperationID = reservation.ID{byte(requestIndex), byte(index), 1}
			}
		}
		generator.ObserveResults(events, h.executeRequest(events, random.IntN(10) != 0))
	}
	h.verifyChanges()
}

// needsOperationID reports whether what w did under version can make operation require an operation ID.
func (w earlierWorkload) needsOperationID(version wire.RulesVersion, operation reservation.Operation) bool {
	if version == wire.RulesVersion2 {
		return operation == reservation.OperationConfirmReservation &&
			slices.Contains(w.operations, reservation.OperationRefund)
	}
	return operation == reservation.OperationConfirmReservation ||
		slices.Contains(w.operations, reservation.OperationRefund) &&
			(operation == reservation.OperationConfirm || operation == reservation.OperationRefund ||
				operation == reservation.OperationRefundReservation)
}

func (h *harness) advanceRandomTime(random *rand.Rand) {
	if random.IntN(8) == 0 {
		h.advanceTime(time.Duration(random.IntN(8)) * time.Second / 4)
	}
}

// The two tickets equal those of one hold of wire.RulesVersion0, of which the retry would name only a part.
func TestRetryOfAnAdjacentHoldOfRulesVersion1Conflicts(t *testing.T) {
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
	h.expectStatus(reservation.StatusReservationConflict, hold)
}
