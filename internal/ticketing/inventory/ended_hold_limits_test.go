package inventory

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// makeDatedID returns a UUIDv7 from a clock that is ahead of the calendar time by lead.
func (h *harness) makeDatedID(number uint32, lead time.Duration) (id reservation.ID) {
	binary.BigEndian.PutUint32(id[12:], number)
	return id.WithUnixMilliseconds((h.now + lead).Milliseconds() + 1000*int64(h.machine.calendarOffset))
}

// verifyEndedHoldsExpire follows the end of every hold. It requires a table without records and pages.
func (h *harness) verifyEndedHoldsExpire() {
	table := &h.machine.endedHolds
	for range 2 { // The first may only complete a sweep.
		h.advanceTime(time.Duration(table.retentionSeconds+1) * time.Second)
		h.advanceIdleTime(0)
	}
	isUsed := func(partition endedHoldPartition) bool { return partition.DepthMask|partition.Counts.RecordCount != 0 }
	if header := table.header.get(0); header.Counts != (recordCounts{}) ||
		slices.ContainsFunc(table.partitions.elements, isUsed) {
		h.Fatalf("header = %+v, expected no record and no page", header)
	}
}

func newVenueWithLimits(t *testing.T, limits Limits) *harness {
	limits.MaxSeatCount = 1024
	h := newLargeHarness(t, limits)
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, 1000),
		reservation.NewCreatePool(0, poolSection, 1000))
	return h
}

func TestEndedHoldTableMatchesAMap(t *testing.T) {
	const retentionSeconds, reservationCount = 20, 20_000
	type recordKey struct{ reservationNumber, number uint32 }
	h := newVenueWithLimits(t, Limits{MaxEndedHoldCount: 1 << 16, ExpiredRetentionSeconds: retentionSeconds})
	random, expected := rand.New(rand.NewPCG(1, 0)), map[recordKey]recordValue{}
	for second := range 4 * retentionSeconds {
		if h.advanceTime(time.Second); second == retentionSeconds {
			h.restartMachine()
		}
		m := h.machine
		for step := range 4000 {
			key := recordKey{random.Uint32N(reservationCount), random.Uint32N(3)}
			if step%4 == 0 { // These records spill.
				key = recordKey{random.Uint32N(3), random.Uint32N(5000)}
			}
			owner := m.findRecordOwner(new(makeID(key.reservationNumber)))
			hashedKey := owner.makeKey(recordEndedSeats, 0, key.number)
			value := expected[key].Value * toBit(expected[key].Expiry > m.now)
			if actual := m.endedHolds.getValue(&owner, hashedKey, m.now); actual != value {
				t.Fatalf("second %d: record %+v has value %#x, expected %#x", second, key, actual, value)
			}
			// The rate alternates, so that pages both split and merge.
			if bit := uint32(1) << random.IntN(32); second%50 < retentionSeconds || step%50 == 0 {
				m.addRecordBits(&owner, hashedKey, bit)
				expected[key] = recordValue{Value: value | bit, Expiry: m.now + retentionSeconds}
			}
		}
	}
	h.verifyEndedHoldsExpire()
}

func TestRecordWithoutRoomRefusesItsReservation(t *testing.T) {
	h := newVenueWithLimits(t, Limits{})
	table, seats := &h.machine.endedHolds, selectSeats(seatedSection, 0, 1)
	table.header.mutate(0).PageEnd = uint32(len(table.pages.elements) - 1)
	h.expectOK(newHold(seats, alice), reservation.NewRelease(seats, alice))
	h.expectStatus(reservation.StatusStateFull, newHold(seats, alice))
	h.advanceTime(time.Hour)
	h.expectOK(newHold(seats, alice))
}

// holdAndRelease executes a hold of reservation id, and its release if it succeeds.
func (h *harness) holdAndRelease(id reservation.ID) reservation.Result {
	return h.holdAndReleaseWithID(id, carol)
}

// holdAndReleaseWithID adds exactly two records if operationID is zero. Otherwise it adds three, and now and then a
// spill marker.
func (h *harness) holdAndReleaseWithID(id, operationID reservation.ID) reservation.Result {
	result := h.executeRequest([]reservation.Event{newOrderLine(0, 2, id)}, false)[0]
	if result.Status == reservation.StatusOK {
		h.expectOK(reservation.NewReleaseReservation(id).WithOperationID(operationID))
	}
	return result
}

func TestFullTableRefusesHoldsRatherThanForgetUndatedIDs(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for name, drawID := range map[string]func(h *harness, number uint32) reservation.ID{
		"random": func(*harness, uint32) (id reservation.ID) {
			_, _ = random.Read(id[:])
			return id
		},
		"slow clock": func(h *harness, number uint32) reservation.ID { return h.makeDatedID(number, -61*time.Minute) },
		"fast clock": func(h *harness, number uint32) reservation.ID { return h.makeDatedID(number, 11*time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			const orderCount = 500
			h := newVenueWithLimits(t, Limits{MaxEndedHoldCount: 2 * orderCount, SeatCountCeiling: 1024})
			paidSeat := selectSeats(seatedSection, 999, 1)
			h.expectOK(reservation.NewHold(paidSeat, alice, alice, 7200),
				reservation.NewHold(selectSeats(poolSection, 0, 1), bob, bob, 7200))
			var ids []reservation.ID
			for number := range uint32(orderCount) {
				ids = append(ids, drawID(h, number))
				h.holdAndReleaseWithID(ids[number], reservation.ID{})
			}
			h.advanceTime(59 * time.Minute)
			h.advanceIdleTime(0)
			if result := h.holdAndRelease(carol); result.GetFullTable() != reservation.TableEndedHolds {
				t.Fatalf("result = %+v, expected state_full for ended_holds", result)
			}
			for _, id := range ids {
				h.expectStatus(reservation.StatusReservationEnded, newOrderLine(0, 2, id))
			}
			h.expectOK(reservation.NewExtend(paidSeat, alice, 7200), reservation.NewConfirm(paidSeat, alice),
				reservation.NewReleaseReservation(bob), reservation.NewRaiseLimit(reservation.TableEndedHolds,
					4*orderCount),
				newOrderLine(0, 2, carol))
		})
	}
}

func TestFullTableForgetsDatedIDsAndRefusesThem(t *testing.T) {
	const limit, secondCount = 4000, 3 * 3600
	leads := []time.Duration{0, 0, -4 * time.Minute, 9 * time.Minute}
	for name, stepSeconds := range map[string]wire.CalendarOffset{"steady": 0, "step ahead": 50, "step back": -200} {
		t.Run(name, func(t *testing.T) {
			h, random := newVenueWithLimits(t, Limits{MaxEndedHoldCount: limit}), rand.New(rand.NewPCG(1, 0))
			var ids []reservation.ID
			statusCounts := map[reservation.Status]int{}
			for second := range secondCount {
				if second == secondCount/2 {
					h.machine.calendarOffset = stepSeconds
				}
				h.advanceTime(time.Second)
				ids = append(ids, h.makeDatedID(uint32(second), leads[second%len(leads)]))
				if status := h.holdAndRelease(ids[second]).Status; status != reservation.StatusOK {
					t.Fatalf("second %d: status of a new hold = %v, expected ok", second, status)
				}
				statusCounts[h.holdAndRelease(ids[second-random.IntN(min(second+1, 3600))]).Status]++
			}
			endedCount, tooOldCount := statusCounts[reservation.StatusReservationEnded],
				statusCounts[reservation.StatusReservationIDTooOld]
			if endedCount == 0 || tooOldCount == 0 || endedCount+tooOldCount != secondCount {
				t.Errorf("statuses of redeliveries = %v, expected both refusals and no other", statusCounts)
			}
			h.verifyEndedHoldsExpire()
		})
	}
}

func TestExistingReservationKeepsItsRecordsInAFullTable(t *testing.T) {
	h := newVenueWithLimits(t, Limits{MaxEndedHoldCount: 2000})
	id, unknownID := h.makeDatedID(1, 0), h.makeDatedID(2, 0)
	releasedSeat, soldSeat := selectSeats(poolSection, 1, 1), selectSeats(poolSection, 0, 1)
	extension := reservation.NewExtendReservation(id, 1800).WithOperationID(carol)
	h.sellSeats(soldSeat, alice)
	h.expectOK(newHold(selectSeats(poolSection, 0, 2), id), extension, reservation.NewRelease(releasedSeat, id))
	for second := range uint32(1200) {
		h.advanceTime(time.Second)
		h.holdAndRelease(h.makeDatedID(second, 0))
	}
	for _, event := range []reservation.Event{
		newHold(selectSeats(seatedSection, 0, 1), unknownID), reservation.NewTransfer(soldSeat, alice, unknownID, bob),
		reservation.NewTransferReservation(alice, unknownID, bob),
		reservation.NewReleaseReservation(unknownID).WithOperationID(carol),
	} {
		h.expectStatus(reservation.StatusReservationIDTooOld, event)
	}
	h.expectStatus(reservation.StatusReservationEnded, newHold(releasedSeat, id))
	h.expectStatus(reservation.StatusAlreadyApplied, extension)
	h.expectOK(newOrderLine(0, 2, id), extension.WithOperationID(bob), reservation.NewConfirmReservation(id))
}

func TestAbandonedHoldsDoNotFillTheTickets(t *testing.T) {
	const orderCount, roundCount = 250, 20
	h := newVenueWithLimits(t, Limits{MaxExpiredTicketCount: 4, MaxEndedHoldCount: (1 << 14) * 4 / 3})
	for round := range uint32(roundCount) {
		for number := range uint32(orderCount) {
			h.expectOK(newOrderLine(0, 4, makeID(round*orderCount+number)))
		}
		h.advanceIdleTime(time.Minute)
	}
	tickets, records := h.getUsage(reservation.TableTickets), h.getUsage(reservation.TableEndedHolds)
	const maxSpillMarkerCount = orderCount * roundCount / 50
	if tickets.Used != 0 || records.Used > 4*orderCount*roundCount+maxSpillMarkerCount {
		t.Errorf("usages = %+v and %+v, expected no ticket and at most 4 records per order", tickets, records)
	}
	for number := range uint32(orderCount * roundCount) {
		h.expectStatus(reservation.StatusReservationEnded, newOrderLine(0, 4, makeID(number)))
		h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirmReservation(makeID(number)))
	}
	h.verifyNoLeak()
}

func TestAbandonedHoldWithoutTicketsGetsTheSameAnswers(t *testing.T) {
	expiredRelease, confirmation := reservation.NewReleaseReservation(alice), reservation.NewConfirmReservation(alice)
	expiredRelease.Flags = reservation.FlagExpiredOnly
	for kind, hold := range listHoldKinds(alice) {
		for _, maxExpiredTicketCount := range []int{1, 100} {
			for _, remedy := range []reservation.Event{hold.WithAttempt(1), expiredRelease,
				expiredRelease.WithShow(0)} {
				t.Run(kind, func(t *testing.T) {
					h := newVenueWithLimits(t, Limits{MaxExpiredTicketCount: maxExpiredTicketCount})
					for _, event := range []reservation.Event{newOrderLine(0, 1, bob), hold} {
						h.expectOK(event)
						h.advanceIdleTime(time.Minute)
					}
					if exists := h.machine.findReservation(&alice) != 0; exists != (maxExpiredTicketCount > 1) {
						t.Fatalf("the reservation exists = %t with MaxExpiredTicketCount %d", exists,
							maxExpiredTicketCount)
					}
					h.expectStatus(reservation.StatusReservationEnded, hold)
					h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirm(selectSeats(hold.Section, 0,
						1), alice))
					h.expectOK(newHold(selectSeats(seatedSection, 9, 1), alice))
					h.expectStatus(reservation.StatusHoldExpired, confirmation)
					h.expectOK(remedy, confirmation)
					if !remedy.Operation.IsHold() {
						h.expectStatus(reservation.StatusReservationEnded, hold)
					}
				})
			}
		}
	}
}
