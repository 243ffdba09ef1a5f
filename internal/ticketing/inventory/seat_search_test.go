package inventory

import (
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

// verifySearchHints requires that a search fails wherever a hint says so.
func (h *harness) verifySearchHints() {
	s := h.machine.sections.get(1)
	for span, hint := range h.machine.getSearchHints(s) {
		for fit, failedQuantities := range hint.FailedQuantities {
			for ; failedQuantities != 0; failedQuantities &= failedQuantities - 1 {
				quantity := uint(bits.TrailingZeros64(failedQuantities) + 1)
				if seat, isFound := h.machine.getSeatBitmap(s).findBlock(span, quantity, blockFit(fit)); isFound {
					h.Fatalf("the hint of span %d hides the block at seat %d for quantity %d and fit %d", span, seat,
						quantity, fit)
				}
			}
		}
	}
}

// TestSearchHintsHideNoBlock changes the seats around the span boundaries of an otherwise blocked
// section, also in chains that roll back, while a few quantities are searched for repeatedly.
func TestSearchHintsHideNoBlock(t *testing.T) {
	const capacity, radius = 2*spanSize + 2*groupSize, groupSize + 4
	for seed := range uint64(60) {
		random, h := rand.New(rand.NewPCG(seed, 1)), newHarness(t, Limits{MaxSeatCount: 8 * capacity})
		if seed >= 4 {
			h.reference = nil // The model is slow on a section of this size.
		}
		h.executeRequest([]reservation.Event{reservation.NewCreateShow(0, 0),
			reservation.NewCreateSection(0, 0, capacity)}, true)
		for seat := uint32(0); seat < capacity; seat += groupSize {
			h.executeRequest([]reservation.Event{reservation.NewBlock(reservation.Seats{Seat: seat,
				Quantity: groupSize})}, true)
		}
		quantity := []uint16{2, 3, 5, reservation.MaxQuantity}[seed%4]
		drawSeats := func(maxQuantity uint16) reservation.Seats {
			boundary, distance := uint32(1+random.IntN(2))*spanSize, min(uint32(quantity)+4, radius)
			return reservation.Seats{Seat: boundary - distance + random.Uint32N(2*distance),
				Quantity: 1 + uint16(random.UintN(uint(maxQuantity)))}
		}
		drawEvent := func() reservation.Event {
			id := reservation.ID{1, byte(random.Uint32()), byte(random.Uint32())}
			switch choice := random.IntN(20); {
			case choice < 8:
				return reservation.NewHoldBestAvailable(0, 0, quantity-uint16(random.IntN(2)), id, id, 1)
			case choice < 12:
				return reservation.NewUnblock(drawSeats(quantity))
			case choice < 16:
				return reservation.NewBlock(drawSeats(1))
			case choice < 18:
				return reservation.NewHold(drawSeats(1), id, id, 2)
			case choice < 19:
				return reservation.NewSetCapacity(0, 0,
					max(drawSeats(1).Seat, 2*spanSize-1)+uint32(random.IntN(8)/7)*2*groupSize)
			default:
				seat := drawSeats(1).Seat
				return reservation.NewSetSeatLabel(0, 0, seat, reservation.Label{'A', byte(seat), byte(seat >> 8)},
					random.IntN(4) == 0)
			}
		}
		for step := range 1000 {
			if step == 60 {
				h.reference = nil
			}
			events := []reservation.Event{drawEvent(), drawEvent(), drawEvent()}
			if random.IntN(2) == 0 {
				events = reservation.LinkEvents(append(events, reservation.NewLookupShow(uint32(random.IntN(2)))))
			}
			h.executeRequest(events, true)
			h.verifySearchHints()
			h.advanceTime(time.Duration(random.IntN(2)) * time.Second)
		}
	}
}
