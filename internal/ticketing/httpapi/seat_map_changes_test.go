package httpapi

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

// drawNextSeatMap changes, adds and removes sections of earlier. The labels imitate the fields of a map.
func drawNextSeatMap(random *rand.Rand, earlier *reservation.SeatMap) *reservation.SeatMap {
	labels := []string{"", `,{"section_id":7`, `,"states":"AAAA"}`, `","capacity":1`, `,"sections":`, `]}<é>\`, "{"}
	name := reservation.ClassName{',', '"'}
	next := &reservation.SeatMap{Show: 1, SaleState: reservation.SaleOpen, Offset: earlier.Offset + "1"}
	if random.IntN(2) == 0 {
		next.Allocations = []reservation.Allocation{{Name: name, SaleState: reservation.SaleClosed}}
	}
	for id := range random.Uint32N(8) {
		section := reservation.SectionMap{SectionID: 5 * id, Section: labels[random.IntN(len(labels))]}
		index := slices.IndexFunc(earlier.Sections, func(s reservation.SectionMap) bool { return s.SectionID == 5*id })
		switch section.Capacity = 1 + random.Uint32N(4000); {
		case random.IntN(10) == 0:
			continue
		case index >= 0 && random.IntN(10) > 0:
			section = earlier.Sections[index]
			section.States = slices.Clone(section.States)
			section.Held += random.Uint32N(2)
		case random.IntN(4) == 0:
			section.Allocations = []reservation.PoolAllocation{{Name: name}}
		default:
			section.States = make([]byte, (section.Capacity+3)/4)
		}
		for range random.IntN(3) * random.IntN(8) * min(len(section.States), 1) {
			first, mask := random.Uint32N(section.Capacity), byte(1+random.IntN(3))
			for seat, end := first, min(first+1+random.Uint32N(9), section.Capacity); seat < end; seat++ {
				section.States[seat/4] ^= mask << (seat % 4 * 2)
			}
		}
		next.Sections = append(next.Sections, section)
	}
	return next
}

func TestCopiedChangesEqualEncodedChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		earlier := drawNextSeatMap(random, &reservation.SeatMap{})
		current := drawNextSeatMap(random, earlier)
		expected := encodeBody(current.ComputeChanges(earlier))
		actual := splitSeatMap(encodeBody(current)).
			appendChanges(nil, splitSeatMap(encodeBody(earlier)), earlier.Offset, math.MaxInt)
		if !bytes.Equal(actual, expected) {
			t.Fatalf("the changes are\n%s, expected\n%s", actual, expected)
		}
	}
}
