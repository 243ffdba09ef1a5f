package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

// findPartialCollision returns two different numbers whose keys have the same low 32 bits.
func findPartialCollision(t *testing.T, makeFirstKey, makeSecondKey func(number uint32) uint64) (first, second uint32) {
	const firstKeyCount, secondKeyCount = 1 << 14, 1 << 20
	numbersByKey := map[uint32]uint32{}
	for first = range uint32(firstKeyCount) {
		numbersByKey[uint32(makeFirstKey(first))] = first
	}
	for second = firstKeyCount; second < secondKeyCount; second++ {
		if first = numbersByKey[uint32(makeSecondKey(second))]; first != 0 {
			return first, second
		}
	}
	t.Fatalf("no collision among %d x %d keys, expected about 16", firstKeyCount, secondKeyCount)
	return 0, 0
}

func TestEndedSeatsWithASimilarKeyRefuseNoOtherEvent(t *testing.T) {
	const groupCount = 16
	selectGroup := func(number uint32) reservation.Seats {
		return selectSeats(number/groupCount, number%groupCount*seatsPerRecord, 2)
	}
	makeSeatsKey := func(owner *recordOwner, number uint32) uint64 {
		return owner.makeKey(recordEndedSeats, makeKey(0, number/groupCount), number%groupCount)
	}
	makeReleaseKey := func(owner *recordOwner, number uint32) uint64 {
		release := reservation.NewRelease(selectGroup(number), alice)
		return owner.makeKey(recordIdentity, hashEvent(owner.keySeed, clearIgnoredFields(&release)), 0)
	}
	for name, makeEventKey := range map[string]func(*recordOwner, uint32) uint64{
		"hold": makeSeatsKey, "release": makeReleaseKey,
	} {
		t.Run(name, func(t *testing.T) {
			h := newLargeHarness(t, Limits{MaxSeatCount: 1024})
			h.expectOK(reservation.NewCreateShow(0, 0))
			owner := h.machine.findRecordOwner(&alice)
			first, second := findPartialCollision(t,
				func(number uint32) uint64 { return makeSeatsKey(&owner, number) },
				func(number uint32) uint64 { return makeEventKey(&owner, number) })
			for _, number := range []uint32{first, second} {
				seats := selectGroup(number)
				h.expectOK(reservation.NewCreateSection(0, seats.Section, groupCount*seatsPerRecord),
					newHold(seats, alice), reservation.NewRelease(seats, alice))
			}
		})
	}
}

func TestRecordsWithSimilarKeysKeepTheirValues(t *testing.T) {
	m := newVenueWithLimits(t, Limits{}).machine
	for firstKind := range recordIdentity + 1 {
		owner := m.findRecordOwner(new(makeID(uint32(firstKind))))
		for secondKind := range recordIdentity + 1 { // The later records spill.
			first, second := findPartialCollision(t,
				func(number uint32) uint64 { return owner.makeKey(firstKind, 0, number) },
				func(number uint32) uint64 { return owner.makeKey(secondKind, 0, number) })
			firstKey, secondKey := owner.makeKey(firstKind, 0, first), owner.makeKey(secondKind, 0, second)
			m.setRecord(&owner, firstKey, 1, m.now)
			m.setRecord(&owner, secondKey, 2, m.now)
			values := [...]uint32{
				m.endedHolds.getValue(&owner, firstKey, m.now), m.endedHolds.getValue(&owner, secondKey, m.now),
			}
			if values != [...]uint32{1, 2} {
				t.Errorf("kinds %d and %d: values = %v, expected 1 and 2", firstKind, secondKind, values)
			}
		}
	}
}
