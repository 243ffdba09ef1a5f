package inventory

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// newVenueWithRules is newVenue with 10 seats, without the model.
func newVenueWithRules(t *testing.T, rulesVersion wire.RulesVersion) *harness {
	h := newHarnessWithRules(t, Limits{MaxSeatCount: 1024}, rulesVersion)
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, 10),
		reservation.NewCreatePool(0, poolSection, 10))
	return h
}

func (h *harness) upgradeRules() {
	h.rulesVersion = wire.LatestRulesVersion
	h.restartMachine()
}

// newSeatRefunds returns one refund of reservation alice per seat, each with the operation ID carol.
func newSeatRefunds(seats ...uint32) (events []reservation.Event) {
	for _, seat := range seats {
		refund := reservation.NewRefund(selectSeats(seatedSection, seat, 1), alice)
		events = append(events, refund.WithOperationID(carol))
	}
	return events
}

func TestOperationIDConflictsWithOtherSeatsOfAChain(t *testing.T) {
	for _, h := range []*harness{newVenue(t, 10), newVenueWithRules(t, wire.RulesVersion2)} {
		h.sellSeats(selectSeats(seatedSection, 0, 4), alice)
		h.expectChain(reservation.StatusOK, newSeatRefunds(0, 1)...)
		h.upgradeRules()
		h.expectChain(reservation.StatusAlreadyApplied, newSeatRefunds(0, 1)...)
		h.expectChain(reservation.StatusAlreadyApplied, newSeatRefunds(1, 0)...)
		h.expectChain(reservation.StatusOperationIDConflict, newSeatRefunds(0, 2)...)
		h.expectChain(reservation.StatusOperationIDConflict, newSeatRefunds(0, 1, 2)...)
		partlyApplied := newSeatRefunds(0, 2)
		partlyApplied[1].OperationID = bob
		h.expectChain(reservation.StatusOperationIDConflict, partlyApplied...)
		h.expectCounts(seatedSection, 8, 0, 2)
	}
}

func TestSeatsAndWholeReservationsShareOperationIDs(t *testing.T) {
	for _, h := range []*harness{newVenue(t, 10), newVenueWithRules(t, wire.RulesVersion2)} {
		laterSeat := selectSeats(seatedSection, 5, 1)
		h.expectOK(newHold(selectSeats(seatedSection, 0, 4), alice),
			reservation.NewConfirmReservation(alice).WithOperationID(carol), newSeatRefunds(0)[0],
			newHold(laterSeat, alice))
		h.upgradeRules()
		for _, event := range []reservation.Event{
			reservation.NewRefundReservation(alice), reservation.NewConfirm(laterSeat, alice),
		} {
			h.expectStatus(reservation.StatusOperationIDConflict, event.WithOperationID(carol))
		}
		h.expectCounts(seatedSection, 6, 1, 3)
	}
}

func TestOperationIDOfAnExchangeCoversItsNewSeats(t *testing.T) {
	buildExchange := func(newSeat uint32) []reservation.Event {
		oldSeats, newSeats := selectSeats(seatedSection, 0, 1), selectSeats(seatedSection, newSeat, 1)
		return identifyExchange(newExchange(oldSeats, newSeats, alice), 1)
	}
	upgraded, current := newVenueWithRules(t, wire.RulesVersion2), newVenue(t, 10)
	for _, h := range []*harness{upgraded, current} {
		h.sellSeats(selectSeats(seatedSection, 0, 1), alice)
		h.expectChain(reservation.StatusOK, buildExchange(1)...)
		h.upgradeRules()
		redelivered := buildExchange(1)
		redelivered[1].TimeoutSeconds--
		h.expectChain(reservation.StatusAlreadyApplied, redelivered...)
	}
	current.expectChain(reservation.StatusOperationIDConflict, buildExchange(2)...)
}

func TestRedeliveredConfirmationOfLostSeatsVoidsNoPayment(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		seats := selectSeats(section, 0, 2)
		for _, loss := range []reservation.Event{
			reservation.NewTransfer(seats, alice, bob, bob), reservation.NewRefund(seats, alice),
			reservation.NewTransfer(selectSeats(section, 1, 1), alice, bob, bob),
		} {
			h := newVenue(t, 10)
			h.sellSeats(seats, alice)
			h.expectOK(loss)
			h.expectStatus(reservation.StatusOperationIDRequired, reservation.NewConfirm(seats, alice))
			withUnsoldSeat := []reservation.Event{reservation.NewConfirm(selectSeats(section, 0, 3), alice)}
			if h.executeRequest(withUnsoldSeat, false)[0].Status == reservation.StatusOperationIDRequired {
				t.Fatal("the confirmation of a seat that was never sold counts as a redelivery")
			}
		}
	})
}

func TestRedeliveredConfirmationOfATransferredOrderVoidsNoPayment(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 2)
	confirmation := reservation.NewConfirmReservation(alice)
	h.expectOK(newHold(seats, alice), confirmation, reservation.NewTransfer(seats, alice, bob, bob))
	h.expectStatus(reservation.StatusOperationIDRequired, confirmation)
	h.expectStatus(reservation.StatusReservationNotFound, setUserData(confirmation, "other payment"))
}

func TestRedeliveredPurchaseIsRecognizedInAnyState(t *testing.T) {
	seats := selectSeats(seatedSection, 0, 2)
	for _, hold := range []reservation.Event{newHold(seats, alice), newOrderLine(0, 2, alice)} {
		for operationID, expected := range map[reservation.ID]reservation.Status{
			{}: reservation.StatusReservationEnded, carol: reservation.StatusAlreadyApplied,
		} {
			h := newVenue(t, 2)
			purchase := []reservation.Event{hold, reservation.NewConfirm(seats, alice).WithOperationID(operationID)}
			h.expectChain(reservation.StatusOK, purchase...)
			for _, change := range []reservation.Event{
				reservation.NewTransfer(seats, alice, bob, bob), reservation.NewSetSaleState(0, reservation.SaleClosed),
				reservation.NewSetHoldLimit(0, 1), reservation.NewRefund(seats, bob),
				reservation.NewSetCapacity(0, seatedSection, 1),
			} {
				h.expectOK(change)
				h.expectChain(expected, purchase...)
			}
		}
	}
}

func TestHoldRetryIsRepeatedAfterAChangeOfTheHoldLimit(t *testing.T) {
	for _, hold := range []reservation.Event{
		newHold(selectSeats(seatedSection, 0, 2), alice), newHold(selectSeats(seatedSection, 0, 1), alice),
		newHold(selectSeats(poolSection, 0, 2), alice), newOrderLine(0, 2, alice),
	} {
		for _, timeoutSeconds := range []uint32{0, 600} {
			h := newVenue(t, 10)
			hold.TimeoutSeconds = timeoutSeconds
			h.expectOK(reservation.NewSetHoldLimit(0, 600), hold)
			for _, holdLimitSeconds := range []uint32{300, 1200} {
				h.expectOK(reservation.NewSetHoldLimit(0, holdLimitSeconds))
				h.expectStatus(reservation.StatusRepeated, hold)
			}
			// The default timeout is now 900 s, so each of these asks for more than was granted.
			hold.TimeoutSeconds = map[uint32]uint32{0: 900, 600: 0}[timeoutSeconds]
			h.expectStatus(reservation.StatusReservationConflict, hold)
		}
	}
}

func TestExtensionRetryIsRepeatedAfterALowerHoldLimit(t *testing.T) {
	seats := selectSeats(seatedSection, 0, 2)
	for _, extension := range []reservation.Event{
		reservation.NewExtend(seats, alice, 600), reservation.NewExtendReservation(alice, 600),
	} {
		h := newVenue(t, 10)
		h.expectOK(newHold(seats, alice), extension, reservation.NewSetHoldLimit(0, 300))
		h.expectStatus(reservation.StatusRepeated, extension)
		h.advanceTime(time.Second)
		h.expectStatus(reservation.StatusInvalidTimeout, extension)
	}
}

func TestReleaseAndExtensionWithAnOperationIDApplyOnce(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		seats := selectSeats(section, 0, 1)
		for _, event := range []reservation.Event{
			reservation.NewRelease(seats, alice), reservation.NewReleaseReservation(alice),
			reservation.NewExtend(seats, alice, 120), reservation.NewExtendReservation(alice, 120),
		} {
			h := newVenue(t, 10)
			event.OperationID = carol
			h.expectOK(newHold(seats, alice), event)
			h.advanceTime(2 * time.Minute)
			holdStatus, heldCount := reservation.StatusOK, uint32(1)
			if event.Operation == reservation.OperationReleaseReservation {
				holdStatus, heldCount = reservation.StatusReservationEnded, 0
			}
			h.expectStatus(holdStatus, newHold(seats, alice).WithAttempt(1))
			h.expectStatus(reservation.StatusAlreadyApplied, event)
			h.expectCounts(section, 10-heldCount, heldCount, 0)
			newVenueWithRules(t, wire.RulesVersion2).expectStatus(reservation.StatusInvalidReservedBytes, event)
		}
	})
}

func TestIdentityWithoutAShowNeverExpires(t *testing.T) {
	for operationID, expected := range map[reservation.ID]reservation.Status{
		{}: reservation.StatusOperationIDRequired, carol: reservation.StatusAlreadyApplied,
	} {
		for _, h := range []*harness{newVenue(t, 10), newVenueWithRules(t, wire.RulesVersion2)} {
			refund := reservation.NewRefundReservation(alice).WithOperationID(operationID)
			h.sellSeats(selectSeats(seatedSection, 0, 1), alice)
			h.expectOK(refund, reservation.NewCreateShow(1, 0), reservation.NewCreatePool(1, 0, 10))
			h.closeAndDeleteShow(0)
			h.upgradeRules()
			h.advanceIdleTime(12 * operationRetention)
			h.advanceTime(0)
			h.sellSeats(otherShowSeats, alice)
			h.expectStatus(expected, refund)
		}
	}
}

// findCollidingUserData returns two values that have the same hashUserData.
func (h *harness) findCollidingUserData() (first, second userData) {
	dataByHash := map[uint32]userData{}
	for number := uint64(1); ; number++ {
		binary.LittleEndian.PutUint64(second[:], number)
		hash := h.machine.hashUserData(&second)
		if first, exists := dataByHash[hash]; exists {
			return first, second
		}
		dataByHash[hash] = second
	}
}

func TestHoldWithCollidingUserDataIsNoRetry(t *testing.T) {
	for _, confirmedData := range []string{"", "payment"} {
		h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
		hold, otherHold := newHold(seats, alice), newHold(seats, alice)
		hold.UserData, otherHold.UserData = h.findCollidingUserData()
		h.expectOK(hold, setUserData(reservation.NewConfirm(seats, alice), confirmedData))
		h.restartMachine()
		h.expectStatus(reservation.StatusRepeated, hold)
		h.expectStatus(reservation.StatusReservationConflict, otherHold)
	}
}

func TestRetryOfAPurchaseOfRulesVersion2IsRepeated(t *testing.T) {
	h, seats := newVenueWithRules(t, wire.RulesVersion2), selectSeats(seatedSection, 0, 2)
	purchase := []reservation.Event{
		setUserData(newHold(seats, alice), "cart"), setUserData(reservation.NewConfirm(seats, alice), "payment"),
	}
	h.expectChain(reservation.StatusOK, purchase...)
	h.upgradeRules()
	h.expectChain(reservation.StatusRepeated, purchase...)
}

func TestExchangesRecordTheZeroIDOnce(t *testing.T) {
	const exchangeCount = 100
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	h.sellSeats(seats, alice)
	for number := range uint32(exchangeCount) {
		confirmation := reservation.NewConfirmReservation(alice)
		confirmation.UserData[0] = byte(number)
		h.expectChain(reservation.StatusOK, reservation.NewRefund(seats, alice).WithOperationID(makeID(number)),
			newHold(seats, alice), confirmation)
	}
	// There is one tombstone for each refund, one for the lost seat and one for all confirmations.
	if count := h.machine.tombstones.getEntryCount(); count != exchangeCount+2 {
		t.Fatalf("tombstone count = %d, expected %d", count, exchangeCount+2)
	}
}
