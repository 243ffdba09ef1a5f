package main

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"

	"github.com/palomar-seats/packlog/reservation"
)

// ownerTable remembers recent reservations, so that any client can act on those of any other.
type ownerTable [seatCount + 2*poolCapacity]atomic.Pointer[reservation.ID]

// generator draws the events of one goroutine.
type generator struct {
	*rand.Rand
	show       uint32
	owners     *ownerTable
	isEventLog bool
	// maxEventCount is the number of events that a request can have before addMarker.
	maxEventCount int
	// usesOldRules omits the events whose rules have changed since the previous release: voids, and confirmations
	// and transfers with an operation ID.
	usesOldRules bool
}

// newID returns a reservation ID that encodes its seats, and the show so that runs never collide.
func (g *generator) newID(seats reservation.Seats) reservation.ID {
	id := reservation.ID{byte(seats.Section), byte(seats.Seat), byte(seats.Quantity)}
	binary.LittleEndian.PutUint32(id[4:], g.show)
	binary.LittleEndian.PutUint64(id[8:], g.Uint64())
	return id
}

func decodeSeats(id reservation.ID) reservation.Seats {
	show := binary.LittleEndian.Uint32(id[4:])
	return reservation.Seats{Show: show, Section: uint32(id[0]), Seat: uint32(id[1]), Quantity: uint16(id[2])}
}

// drawSeat prefers low indexes.
func (g *generator) drawSeat() uint32 { return g.Uint32N(1 + g.Uint32N(seatCount)) }

func (g *generator) addMarker(events []reservation.Event) []reservation.Event {
	if g.isEventLog {
		return g.addLogMarker(events)
	}
	seats := reservation.Seats{Show: g.show, Section: markerSection, Seat: g.Uint32N(256), Quantity: 1}
	id := g.newID(seats)
	marked := append([]reservation.Event{reservation.NewHold(seats, id, reservation.ID{}, 60)}, events...)
	return append(marked, reservation.NewRelease(seats, id))
}

// drawRequest returns marked events. The HTTP API cannot express an undefined operation.
func (g *generator) drawRequest(allowsUndefinedOperation bool) []reservation.Event {
	eventCount := 1 + g.IntN(6)
	if g.IntN(100) == 0 {
		eventCount = g.maxEventCount
	}
	return g.drawRequestOfSize(eventCount, allowsUndefinedOperation)
}

// drawRequestOfSize returns eventCount events and their marker.
func (g *generator) drawRequestOfSize(eventCount int, allowsUndefinedOperation bool) []reservation.Event {
	events := make([]reservation.Event, eventCount)
	for index := range events {
		events[index] = g.drawEvent()
		// The other events of an event log are valid ticketing events, which it must not interpret.
		if g.isEventLog && g.IntN(4) != 0 {
			events[index] = g.drawOpaqueEvent()
		}
		if allowsUndefinedOperation && g.IntN(50) == 0 {
			events[index].Operation = 255
		}
		if index+1 < eventCount && g.IntN(5) == 0 {
			events[index].Flags |= reservation.FlagLinked
		}
	}
	return g.addMarker(events)
}

func (g *generator) drawEvent() reservation.Event {
	var customerID reservation.ID
	timeoutSeconds := 1 + g.Uint32N(2)
	owner := g.owners[g.IntN(len(g.owners))].Load()
	choice := g.IntN(100)
	switch {
	case choice < 15:
		return reservation.NewLookup(g.show, seatedSection, g.drawSeat())
	case choice < 18:
		return reservation.NewLookupAvailability(g.show, g.Uint32N(2))
	case choice < 20:
		return reservation.NewLookup(g.show, seatedSection, seatCount)
	case choice < 50 || owner == nil:
		seats := reservation.Seats{Show: g.show, Section: poolSection, Quantity: uint16(1 + g.IntN(3))}
		if g.IntN(8) != 0 {
			seats.Section, seats.Seat = seatedSection, min(g.drawSeat(), seatCount-uint32(seats.Quantity))
		}
		return reservation.NewHold(seats, g.newID(seats), customerID, timeoutSeconds)
	}
	seats := decodeSeats(*owner)
	switch {
	case seats.Seat >= seatCount*3/4: // These holds are left to expire.
		return reservation.NewLookup(g.show, seatedSection, seats.Seat)
	case choice < 55:
		return reservation.NewHold(seats, *owner, customerID, timeoutSeconds).WithAttempt(uint32(choice % 3))
	case choice < 67:
		return reservation.NewConfirm(seats, *owner)
	case choice < 76:
		return reservation.NewRelease(seats, *owner)
	case choice < 81:
		return reservation.NewExtend(seats, *owner, timeoutSeconds)
	case choice < 86 && seats.Section == seatedSection:
		return reservation.NewTransfer(seats, *owner, g.newID(seats), customerID)
	}
	return reservation.NewRefund(seats, *owner)
}

// addOwner makes id the target of later events.
func (table *ownerTable) addOwner(id reservation.ID) {
	index := int(id[1])
	if id[0] == poolSection {
		index = seatCount + int(id[8])%(2*poolCapacity)
	}
	table[index].Store(&id)
}

func (table *ownerTable) learnOwners(events []reservation.Event, results []reservation.Result) {
	for index := range min(len(events), len(results)) {
		event, result := events[index], results[index]
		switch {
		case !result.Status.IsSuccess() || event.Section == markerSection:
		case event.Operation == reservation.OperationHold, event.Operation == reservation.OperationConfirm:
			table.addOwner(event.ReservationID)
		case event.Operation == reservation.OperationLookup && !result.ReservationID.IsZero() &&
			result.ReservationID[1] < seatCount:
			table.addOwner(result.ReservationID)
		}
	}
}
