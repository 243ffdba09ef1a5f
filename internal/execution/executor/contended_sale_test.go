package executor_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	saleShowCount, saleSectionCount, saleSeatCount = 2, 2, 24
	saleRecentCount                                = 24
)

// contendedSale generates requests for an inventory that is nearly sold out, so most have no effect, and the others
// change what their neighbors read.
type contendedSale struct {
	random   *rand.Rand
	sessions []uint64
	// sequences has the last sequence of each session.
	sequences map[uint64]uint64
	idCount   uint64
	// holders and buyers have the IDs of recent successful holds and sales, and batches the recent requests.
	holders, buyers []reservation.ID
	batches         []multibatch.Batch
	// hasAccessRules adds channels and limits of credentials.
	hasAccessRules bool
}

func appendRecent[T any](elements []T, element T) []T {
	return append(elements[max(len(elements)-saleRecentCount, 0):], element)
}

func getSaleClass(level int) reservation.Class {
	return reservation.Class{PriceLevel: reservation.ClassName{'A' + byte(level)}}
}

func listSaleSetup() (events []reservation.Event) {
	for show := range uint32(saleShowCount) {
		events = append(events, reservation.NewCreateShow(show, 0))
		for section := range uint32(saleSectionCount) {
			events = append(events, reservation.NewCreateSection(show, section, saleSeatCount))
			for level := range 2 {
				seats := reservation.Seats{
					Show: show, Section: section, Seat: uint32(level * saleSeatCount / 2), Quantity: saleSeatCount / 2,
				}
				events = append(events, reservation.NewSetSeatClass(seats, getSaleClass(level), false))
			}
		}
	}
	poolSeats := reservation.Seats{Show: 1, Section: saleSectionCount, Quantity: 1}
	return append(events, reservation.NewCreatePool(1, saleSectionCount, 6),
		reservation.NewSetSeatClass(poolSeats, getSaleClass(0), false))
}

// drawNewID sometimes repeats a recent one, which an earlier request of the prepare may have used.
func (s *contendedSale) drawNewID() (id reservation.ID) {
	s.idCount++
	binary.LittleEndian.PutUint64(id[8:], s.idCount-min(s.idCount-1, s.random.Uint64N(8)*uint64(s.random.IntN(2))))
	return id
}

func (s *contendedSale) drawID(recentIDs []reservation.ID) reservation.ID {
	if len(recentIDs) == 0 || s.random.IntN(4) == 0 {
		return s.drawNewID()
	}
	return recentIDs[s.random.IntN(len(recentIDs))]
}

func (s *contendedSale) drawEvents() []reservation.Event {
	random, customer := s.random, reservation.ID{1}
	seat := reservation.Seats{
		Show: random.Uint32N(saleShowCount), Section: random.Uint32N(saleSectionCount),
		Seat: random.Uint32N(saleSeatCount), Quantity: 1,
	}
	class, timeout := getSaleClass(random.IntN(2)), 1+random.Uint32N(6)
	var event reservation.Event
	switch choice := random.IntN(1000); {
	case choice < 200:
		return s.extendToRun(reservation.NewLookupField(seat.Show, seat.Section, seat.Seat,
			reservation.SeatField(random.IntN(5))))
	case choice < 400:
		return s.extendToRun(reservation.NewHold(seat, s.drawNewID(), customer, timeout))
	case choice < 700:
		event = reservation.NewHoldInShow(seat.Show, uint16(1+random.IntN(4)), s.drawNewID(), customer, timeout).
			WithClass(class)
	case choice < 880:
		event = reservation.NewLookupAvailability(seat.Show, seat.Section).WithClass(class)
	case choice < 910:
		event = reservation.NewReleaseReservation(s.drawID(s.holders))
		if choice%2 == 0 {
			event = event.WithOperationID(s.drawNewID())
		}
	case choice < 925:
		event = reservation.NewConfirmReservation(s.drawID(s.holders))
	case choice < 955:
		event = reservation.NewRefundReservation(s.drawID(s.buyers))
	case choice < 980:
		event = reservation.NewTransferReservation(s.drawID(s.buyers), s.drawNewID(), customer)
	case choice < 990:
		event = reservation.NewExtendReservation(s.drawID(s.holders), timeout)
	case choice < 996:
		hold := reservation.NewHold(seat, s.drawNewID(), customer, timeout)
		return reservation.LinkEvents([]reservation.Event{hold, reservation.NewRelease(seat, s.drawID(s.holders))})
	default:
		event = reservation.NewSetHoldLimit(seat.Show, 4+random.Uint32N(4))
	}
	return []reservation.Event{event}
}

func (s *contendedSale) extendToRun(event reservation.Event) (events []reservation.Event) {
	for range 1 + s.random.IntN(4)*s.random.IntN(4) {
		events = append(events, event)
		event.Seat++
	}
	return events
}

// appendRequest appends a request of any kind, or a duplicate of a recent one.
func (s *contendedSale) appendRequest(batches []multibatch.Batch) []multibatch.Batch {
	events := eventview.ViewEventBytes(s.drawEvents())
	fenceID := multibatch.ComputeFenceID("scope", fmt.Sprint(s.idCount/64))
	var batch multibatch.Batch
	switch choice := s.random.IntN(400); {
	case choice < 4 && len(s.batches) > 0:
		return append(batches, s.batches[s.random.IntN(len(s.batches))])
	case choice < 5:
		return append(batches, multibatch.NewFenceBatch(fenceID, events))
	case choice < 25:
		batch = multibatch.NewKeyedBatch("scope", fmt.Sprint(s.random.Uint64()), events)
	case choice < 45:
		batch = multibatch.Batch{Kind: multibatch.KindQuery, Events: events}
	default:
		id := s.sessions[s.random.IntN(len(s.sessions))]
		s.sequences[id]++
		batch = newRequest(id, s.sequences[id], max(s.sequences[id], 9)-8, events)
	}
	batch.Privileged, batch.Actor = true, s.random.Uint32N(2+uint32(s.idCount/200))
	if s.hasAccessRules && s.random.IntN(8) == 0 {
		batch.Privileged, batch.Channel = false, uint8(s.random.IntN(2))
		batch.Limits = multibatch.ActorLimits{MaxHoldSeconds: s.random.Uint32N(3), IsOwnerOnly: s.random.IntN(2) == 0}
	}
	if s.batches = appendRecent(s.batches, batch); s.random.IntN(50) == 0 {
		batches = append(batches, multibatch.NewFenceCheck(fenceID))
	}
	return append(batches, batch)
}

func (s *contendedSale) observeReplies(batches []multibatch.Batch, replies []multibatch.Reply) {
	for index, reply := range replies {
		if len(reply.Results) == 0 || eventview.ViewResults(reply.Results)[0].Status != reservation.StatusOK {
			continue
		}
		event := eventview.ViewEvents(batches[index].Events)[0]
		switch {
		case event.Operation.IsHold():
			s.holders = appendRecent(s.holders, event.ReservationID)
		case event.Operation == reservation.OperationConfirmReservation:
			s.buyers = appendRecent(s.buyers, event.ReservationID)
		case event.Operation == reservation.OperationTransferReservation:
			s.buyers = appendRecent(s.buyers, event.TargetReservationID)
		}
	}
}
