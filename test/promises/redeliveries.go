package main

import (
	"context"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

// drawSale returns an event or an exchange. It may address a whole reservation, and may have an operation ID.
func (g *generator) drawSale() []reservation.Event {
	events := []reservation.Event{g.drawEvent()}
	if id := events[0].ReservationID; events[0].Operation == reservation.OperationRefund && g.IntN(2) == 0 {
		seats := decodeSeats(id)
		events = append(events, reservation.NewHold(seats, id, reservation.ID{}, 1), reservation.NewConfirm(seats, id))
		events = events[:2+g.IntN(2)]
	}
	for index := range events {
		if g.IntN(2) == 0 {
			events[index] = convertToWholeReservation(events[index])
		}
		hasNewRules := slices.ContainsFunc(events, isConfirmation) ||
			events[index].Operation == reservation.OperationTransfer
		if events[index].Operation.TakesOperationID() && (!hasNewRules || !g.usesOldRules) {
			events[index].OperationID[0] = byte(g.IntN(3))
		}
	}
	if len(events) == 1 && isConfirmation(events[0]) && hasOperationID(events[0]) {
		return g.drawPayments(events[0])
	}
	return reservation.LinkEvents(events)
}

// drawPayments returns the confirmation alone, after its void, or before a second payment for its order.
func (g *generator) drawPayments(confirmation reservation.Event) []reservation.Event {
	switch g.IntN(4) {
	case 0:
		return []reservation.Event{reservation.NewVoid(confirmation), confirmation}
	case 1:
		return []reservation.Event{confirmation, confirmation.WithOperationID(reservation.ID{3})}
	}
	return []reservation.Event{confirmation}
}

func convertToWholeReservation(event reservation.Event) reservation.Event {
	switch event.Operation {
	case reservation.OperationConfirm:
		return reservation.NewConfirmReservation(event.ReservationID)
	case reservation.OperationRelease:
		return reservation.NewReleaseReservation(event.ReservationID)
	case reservation.OperationExtend:
		return reservation.NewExtendReservation(event.ReservationID, event.TimeoutSeconds)
	case reservation.OperationRefund:
		return reservation.NewRefundReservation(event.ReservationID)
	default:
		return event
	}
}

// runRedeliverer acts as the consumer of an at-least-once queue that crashes often. It sends new and earlier
// sales from short sessions, and through HTTP without a key.
func (w *workload) runRedeliverer(ctx context.Context, events *generator) {
	const sessionRequestCount, maxRedeliveryDistance = 16, 64
	caller := w.newHTTPCaller(events)
	defer caller.transport.CloseIdleConnections()
	var sales [][]reservation.Event
	drawRequest := func() (drawn []reservation.Event) {
		for range 4 {
			sales = append(sales[max(0, len(sales)-maxRedeliveryDistance):], events.drawSale())
			drawn = append(append(drawn, sales[len(sales)-1]...), sales[events.IntN(len(sales))]...)
		}
		return events.addMarker(drawn)
	}
	for ctx.Err() == nil {
		config, clientIndex := w.getClientConfig(), w.newClientIndex()
		config.RequestTimeout = 500 * time.Millisecond
		session, err := w.newSession(config)
		if err != nil {
			w.addFailure(err)
			return
		}
		for count := 0; count < sessionRequestCount && err == nil && sleepFor(ctx, 5*time.Millisecond); count++ {
			err = w.submitRequest(ctx, session, clientIndex, drawRequest())()
		}
		session.Close()
		if len(w.endpoints.Load().httpURLs) > 0 {
			for range 4 {
				// A void has no JSON form, so these requests meet only those of the sessions.
				drawn := slices.DeleteFunc(drawRequest(), func(event reservation.Event) bool { return event.IsVoid() })
				w.addRequest(caller.postRequest(ctx, "", drawn, false))
			}
		}
	}
}
