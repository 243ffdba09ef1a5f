package formats_test

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// The results of these batches differ between rules versions, so a fixture shows whether its own are kept.

const (
	redeliveryShow = 8
	reusedShow     = 9
	poolSection    = 1
)

func newSeat(show, index uint32) reservation.Seats {
	return reservation.Seats{Show: show, Seat: index, Quantity: 1}
}

func newPoolTickets(quantity uint16) reservation.Seats {
	return reservation.Seats{Show: redeliveryShow, Section: poolSection, Quantity: quantity}
}

func newLinkedBatch(events ...reservation.Event) multibatch.Batch {
	return newQueryBatch(reservation.LinkEvents(events)...)
}

func newPurchaseBatch(seats reservation.Seats, id reservation.ID) multibatch.Batch {
	return newLinkedBatch(reservation.NewHold(seats, id, id, 0), reservation.NewConfirm(seats, id))
}

func newRefundBatch(seats reservation.Seats, id reservation.ID) multibatch.Batch {
	return newQueryBatch(reservation.NewRefund(seats, id))
}

func newExchangeBatch(from, to reservation.Seats, id reservation.ID, timeoutSeconds uint32) multibatch.Batch {
	return newLinkedBatch(reservation.NewRefund(from, id),
		reservation.NewHold(to, id, id, timeoutSeconds), reservation.NewConfirm(to, id))
}

func newShowBatch(show uint32) multibatch.Batch {
	return newQueryBatch(reservation.NewCreateShow(show, 0),
		reservation.NewCreateSection(show, 0, 20), reservation.NewCreatePool(show, poolSection, 50))
}

// newScenarioBatches returns first deliveries, and the batches that follow them after at least 2 s.
func newScenarioBatches() (deliveries, redeliveries []multibatch.Batch) {
	addScenario := func(redelivery multibatch.Batch, batches ...multibatch.Batch) {
		deliveries, redeliveries = append(deliveries, batches...), append(redeliveries, redelivery)
	}
	deliveries = append(deliveries, newShowBatch(redeliveryShow), newShowBatch(reusedShow))

	id, seat := reservation.ID{1, 1}, newSeat(redeliveryShow, 0)
	otherID := reservation.ID{1, 2}
	addScenario(newRefundBatch(seat, id), newPurchaseBatch(seat, id), newRefundBatch(seat, id),
		newPurchaseBatch(seat, otherID), newQueryBatch(reservation.NewTransfer(seat, otherID, id, id)))

	id = reservation.ID{2, 1}
	poolExchange := newExchangeBatch(newPoolTickets(2), newPoolTickets(2), id, 0)
	addScenario(poolExchange, newPurchaseBatch(newPoolTickets(2), id), poolExchange)

	id = reservation.ID{3, 1}
	first, second := newSeat(redeliveryShow, 5), newSeat(redeliveryShow, 6)
	addScenario(newExchangeBatch(first, second, id, 0),
		newPurchaseBatch(first, id), newExchangeBatch(first, second, id, 0), newExchangeBatch(second, first, id, 0))

	id = reservation.ID{4, 1}
	two, four := newPoolTickets(2), newPoolTickets(4)
	addScenario(newExchangeBatch(two, four, id, 60),
		newPurchaseBatch(two, id), newExchangeBatch(two, four, id, 30), newRefundBatch(two, id))

	id = reservation.ID{5, 1}
	expired, refunded := newSeat(redeliveryShow, 10), newSeat(redeliveryShow, 11)
	addScenario(newPurchaseBatch(expired, id), newQueryBatch(reservation.NewHold(expired, id, id, 1)),
		newPurchaseBatch(refunded, id), newRefundBatch(refunded, id))

	id, seat = reservation.ID{8, 1}, newSeat(redeliveryShow, 15)
	identifiedRefund := newQueryBatch(reservation.NewRefund(seat, id).WithOperationID(id))
	addScenario(identifiedRefund, newPurchaseBatch(seat, id), identifiedRefund)

	id, seat = reservation.ID{9, 1}, newSeat(redeliveryShow, 16)
	presale := reservation.Class{Allocation: reservation.ClassName{'p'}}
	wholeConfirm := newQueryBatch(reservation.NewConfirmReservation(id))
	addScenario(wholeConfirm, newQueryBatch(reservation.NewSetSeatClass(seat, presale, false),
		reservation.NewSetAllocationState(redeliveryShow, presale.Allocation, reservation.SaleOpen),
		reservation.NewHold(seat, id, id, 0).WithClass(presale)), wholeConfirm)

	id = reservation.ID{10, 1}
	showHold := newQueryBatch(reservation.NewHoldInShow(redeliveryShow, 2, id, id, 0))
	addScenario(showHold, showHold)

	id = reservation.ID{11, 1}
	endedHold := newQueryBatch(reservation.NewHold(newPoolTickets(1), id, id, 0))
	addScenario(endedHold, endedHold, newQueryBatch(reservation.NewReleaseReservation(id)))

	id, seat = reservation.ID{6, 1}, newSeat(reusedShow, 0)
	deletion := newQueryBatch(reservation.NewSetSaleState(reusedShow, reservation.SaleClosed),
		reservation.NewDeleteShow(reusedShow, true))
	addScenario(newPurchaseBatch(seat, id), newPurchaseBatch(seat, id), newRefundBatch(seat, id))
	addScenario(deletion, deletion)
	return deliveries, append([]multibatch.Batch{newShowBatch(reusedShow)}, redeliveries...)
}

// newOverflowBatches exceeds the fixture's limits of sessions and keys.
func newOverflowBatches() (batches []multibatch.Batch) {
	for index := range 40 {
		release := []reservation.Event{reservation.NewRelease(newSeat(saleShow, 5), reservation.ID{7, 1})}
		batches = append(batches, multibatch.NewOpenSessionBatch(0, [multibatch.SecretSize]byte{9, byte(index)}),
			multibatch.NewKeyedBatch("overflow", fmt.Sprint(index), eventview.ViewEventBytes(release)))
	}
	return batches
}
