package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

// TestBlockBoundsMatchANewIndex has rows that cross slot groups, and searches that make the bounds exact.
func TestBlockBoundsMatchANewIndex(t *testing.T) {
	const capacity, sectionIndex = 5 * groupSize, 1
	for _, rowLength := range []uint16{0, 25, groupSize, 100} {
		m, creation := newBenchmarkMachine(t), reservation.NewCreateSection(0, 0, capacity)
		creation.Quantity = rowLength
		m.applyEvent(reservation.NewCreateShow(0, 0))
		m.applyEvent(creation)
		indexed := m.getIndexedSection(sectionIndex)
		for step := range 20_000 {
			first, value := m.random.Uint32N(capacity), slot{Expiry: expiryBlocked * m.random.Uint32N(2)}
			for seat := min(first+m.random.Uint32N(1<<m.random.IntN(7)), capacity-1); seat+1 > first; seat-- {
				m.setSlot(sectionIndex, seat, value)
			}
			rebuilt, quantity := m.buildIndexedSection(sectionIndex), uint8(1+m.random.IntN(1<<m.random.IntN(7)))
			seat, isFound := indexed.findBlock(&indexed.getCounters()[0], quantity)
			expectedSeat, isExpected := rebuilt.findBlock(&rebuilt.getCounters()[0], quantity)
			if seat != expectedSeat || isFound != isExpected {
				t.Fatalf("rowLength %d, step %d: findBlock(%d) = %d, %v, expected %d, %v", rowLength, step, quantity,
					seat, isFound, expectedSeat, isExpected)
			}
		}
	}
}
