package executor_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
)

var (
	firstSaleSeed = flag.Uint64("sale-seed", 0, "first seed of the administered sale")
	saleSeedCount = flag.Uint64("sale-seed-count", 4, "number of seeds of the administered sale")
)

// administeredSale generates a nearly sold-out sale whose shows are changed, deleted and replaced within prepares.
type administeredSale struct {
	random                             *rand.Rand
	showCount, sectionCount, seatCount uint32
	// One of administrationPeriod requests is privileged, and one of accessPeriod has a channel or limits.
	administrationPeriod, accessPeriod int
	idCount                            uint64
	// holds has recent successful holds with their seats, and requests the recent requests.
	holds    []reservation.Event
	requests []multibatch.Batch
	// firstShow is the lowest ID that is not deleted. pendingSetup has the remaining events of a show's replacement.
	firstShow    uint32
	pendingSetup []reservation.Event
}

func (s *administeredSale) isDrawn(period int) bool { return s.random.IntN(period) == 0 }

func (s *administeredSale) drawSeats(maxQuantity int) reservation.Seats {
	show := s.firstShow + s.random.Uint32N(s.showCount)
	if s.firstShow > 0 && s.isDrawn(10) {
		show = s.firstShow - 1
	}
	return reservation.Seats{
		Show: show, Section: s.random.Uint32N(s.sectionCount + 1),
		Seat: s.random.Uint32N(s.seatCount), Quantity: uint16(1 + s.random.IntN(maxQuantity)),
	}
}

func (s *administeredSale) drawClass() reservation.Class {
	class := getSaleClass(s.random.IntN(2))
	if s.isDrawn(6) {
		class.PriceLevel = reservation.ClassName{}
	}
	if class.IsAccessible = s.isDrawn(12); s.isDrawn(10) {
		class.Allocation = reservation.ClassName{'p'}
	}
	return class
}

// drawID sometimes repeats a recent one.
func (s *administeredSale) drawID() (id reservation.ID) {
	s.idCount++
	binary.LittleEndian.PutUint64(id[8:], s.idCount-min(s.idCount-1, s.random.Uint64N(30)*(s.random.Uint64N(4)/3)))
	return id
}

func (s *administeredSale) drawCustomer() reservation.ID {
	return reservation.ID{byte(s.random.IntN(12))}
}

// listShowSetup returns the events that create a show. The section after the seated ones may be a pool.
func (s *administeredSale) listShowSetup(show uint32) []reservation.Event {
	events := []reservation.Event{
		reservation.NewCreateShow(show, s.random.Uint32N(2)*s.random.Uint32N(20)).WithAnonymousHolds(s.isDrawn(2)),
		reservation.NewSetLimitScope(show, reservation.LimitScope{Group: s.random.Uint32N(2)}),
	}
	for section := range s.sectionCount {
		events = append(events, reservation.NewCreateSection(show, section, s.seatCount))
		for level := range 2 * min(s.random.IntN(6), 1) {
			quantity := s.seatCount / 2
			seats := reservation.Seats{Show: show, Section: section, Seat: uint32(level) * quantity}
			seats.Quantity = uint16(quantity)
			events = append(events, reservation.NewSetSeatClass(seats, getSaleClass(level), false))
		}
	}
	if s.isDrawn(3) {
		events = append(events, reservation.NewCreatePool(show, s.sectionCount, 5))
	}
	return events
}

func (s *administeredSale) drawAdministration() reservation.Event {
	random, seats, class := s.random, s.drawSeats(6), s.drawClass()
	show, section, state := seats.Show, seats.Section, reservation.SaleState(max(1, random.IntN(6)-2))
	if s.isDrawn(8) {
		s.pendingSetup = append([]reservation.Event{
			reservation.NewSetSaleState(s.firstShow, reservation.SaleClosed),
			reservation.NewDeleteShow(s.firstShow, true),
		}, s.listShowSetup(s.firstShow+s.showCount)...)
		return reservation.NewDeleteShow(s.firstShow, false)
	}
	poolSeats := reservation.Seats{Show: show, Section: s.sectionCount, Quantity: 1}
	ranking := reservation.SectionRanking{Rank: random.Uint32N(3), Group: reservation.ClassName{byte('g' + section%2)}}
	allocations := []reservation.ClassName{{}, {'p'}}
	label, _ := reservation.NewSeatLabel("A", fmt.Sprint(seats.Seat))
	choices := []reservation.Event{
		reservation.NewBlock(seats),
		reservation.NewUnblock(reservation.Seats{Show: show, Section: section, Quantity: uint16(min(s.seatCount, 64))}),
		reservation.NewSetSeatClass(seats, class, true),
		reservation.NewSetSeatClass(poolSeats, class, false),
		reservation.NewCreatePool(show, s.sectionCount, 4),
		reservation.NewSetCapacity(show, section, s.seatCount-2+random.Uint32N(5)),
		reservation.NewSetSaleState(show, state),
		reservation.NewSetAllocationState(show, class.Allocation, state),
		reservation.NewSetAllocationCapacity(show, s.sectionCount, reservation.ClassName{'p'}, random.Uint32N(3)),
		reservation.NewMoveAllocation(show, section, allocations[section%2], allocations[1-section%2]),
		reservation.NewSetCustomerLimit(show, random.Uint32N(20)).WithAnonymousHolds(s.isDrawn(2)),
		reservation.NewSetHoldLimit(show, 4+random.Uint32N(8)),
		reservation.NewSetSectionRanking(show, section, ranking),
		reservation.NewSetSeatLabel(show, section, seats.Seat, label, s.isDrawn(2)),
	}
	return choices[random.IntN(len(choices))]
}

// drawUpdate returns an event for a recent hold.
func (s *administeredSale) drawUpdate() reservation.Event {
	if len(s.holds) == 0 {
		return reservation.NewConfirmReservation(s.drawID())
	}
	hold := s.holds[s.random.IntN(len(s.holds))]
	id, timeout := hold.ReservationID, 1+s.random.Uint32N(6)
	seats := reservation.Seats{Show: hold.Show, Section: hold.Section, Seat: hold.Seat, Quantity: hold.Quantity}
	choices := []reservation.Event{
		reservation.NewRelease(seats, id), reservation.NewReleaseReservation(id),
		reservation.NewConfirm(seats, id), reservation.NewConfirmReservation(id),
		reservation.NewRefund(seats, id), reservation.NewRefundReservation(id),
		reservation.NewExtend(seats, id, timeout), reservation.NewExtendReservation(id, timeout),
		reservation.NewTransfer(seats, id, s.drawID(), s.drawCustomer()),
		reservation.NewTransferReservation(id, s.drawID(), s.drawCustomer()),
		reservation.NewReleaseReservation(s.drawID()), reservation.NewConfirmReservation(s.drawID()),
	}
	event := choices[s.random.IntN(len(choices))]
	if s.isDrawn(2) {
		if event = event.WithOperationID(s.drawID()); s.isDrawn(8) {
			event = reservation.NewVoid(event)
		}
	}
	return event
}

func (s *administeredSale) drawEvent() reservation.Event {
	random, seats, class := s.random, s.drawSeats(1), s.drawClass()
	show, quantity, timeout := seats.Show, uint16(1+random.IntN(4)), random.Uint32N(7)
	search := reservation.NewHoldInShow(show, quantity, s.drawID(), s.drawCustomer(), timeout).WithClass(class)
	switch choice := random.IntN(100); {
	case choice < 20:
		return reservation.NewLookupField(show, seats.Section, seats.Seat, reservation.SeatField(random.IntN(4)))
	case choice < 38:
		hold := reservation.NewHold(seats, search.ReservationID, search.CustomerID, timeout)
		hold.UserData[0], hold.UserData[31] = byte(s.idCount), byte(s.idCount)
		return hold
	case choice < 60:
		return search
	case choice < 62:
		return search.WithPriceLevels(getSaleClass(0).PriceLevel, getSaleClass(random.IntN(2)).PriceLevel)
	case choice < 63:
		return search.WithSectionRange(seats.Section, s.sectionCount)
	case choice < 64:
		return search.WithSectionGroup(reservation.ClassName{'g'})
	case choice < 67:
		return reservation.NewHoldBestAvailable(show, seats.Section, quantity, s.drawID(), s.drawCustomer(), timeout).
			WithClass(class)
	case choice < 85:
		return reservation.NewLookupAvailability(show, seats.Section).WithClass(class)
	}
	return s.drawUpdate()
}

func (s *administeredSale) drawEvents() (events []reservation.Event, isPrivileged bool) {
	switch {
	case len(s.pendingSetup) > 0 && s.isDrawn(4):
		events, s.pendingSetup = s.pendingSetup[:1], s.pendingSetup[1:]
		if events[0].Operation == reservation.OperationDeleteShow {
			s.firstShow++
		}
		return events, true
	case s.isDrawn(s.administrationPeriod) && len(s.pendingSetup) == 0:
		if events = append(events, s.drawAdministration()); s.isDrawn(3) {
			events = reservation.LinkEvents(append(events, s.drawEvent(), s.drawEvent()))
		}
		return events, true
	case s.isDrawn(30):
		events = reservation.LinkEvents([]reservation.Event{s.drawUpdate(), s.drawEvent(), s.drawEvent()})
		return events, false
	}
	event := s.drawEvent()
	events = append(events, event)
	for (event.Operation == reservation.OperationHold || event.Operation == reservation.OperationLookup) &&
		len(events) < 20 && s.isDrawn(2) {
		event.Seat++
		events = append(events, event)
	}
	return events, false
}

func (s *administeredSale) drawRequest() multibatch.Batch {
	if len(s.requests) > 0 && s.isDrawn(40) {
		return s.requests[s.random.IntN(len(s.requests))]
	}
	events, isPrivileged := s.drawEvents()
	batch := multibatch.Batch{Kind: multibatch.KindQuery, Events: eventview.ViewEventBytes(events)}
	if s.isDrawn(12) {
		batch = multibatch.NewKeyedBatch("scope", fmt.Sprint(s.random.Uint64()), batch.Events)
	}
	if batch.Privileged, batch.Actor = isPrivileged, s.random.Uint32N(4); s.isDrawn(s.accessPeriod) {
		batch.Channel = uint8(s.random.IntN(3))
		if s.isDrawn(2) {
			batch.Limits = multibatch.ActorLimits{MaxHeldSeatCount: s.random.Uint32N(8), IsOwnerOnly: s.isDrawn(2)}
		}
	}
	if s.isDrawn(500) {
		return multibatch.NewNameBatch(1+s.random.Uint32N(3), fmt.Sprint("name", s.random.IntN(3)))
	}
	s.requests = appendRecent(s.requests, batch)
	return batch
}

func (s *administeredSale) observeReplies(batches []multibatch.Batch, replies []multibatch.Reply) {
	for index, reply := range replies {
		if batches[index].Kind != multibatch.KindQuery {
			continue
		}
		event, result := eventview.ViewEvents(batches[index].Events)[0], eventview.ViewResults(reply.Results)[0]
		if event.Operation.IsHold() && result.Status == reservation.StatusOK {
			if event.Seat = result.Seat; event.Operation == reservation.OperationHoldInShow {
				event.Section = result.GetSection()
			}
			s.holds = appendRecent(s.holds, event)
		}
	}
}

func TestConcurrentSchedulesMatchSerialExecutionDuringAdministration(t *testing.T) {
	for offset := range *saleSeedCount {
		seed := *firstSaleSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := newRandom(seed)
			drawOneOf := func(values ...int) int { return values[random.IntN(len(values))] }
			c := newScheduleComparison(t, seed, inventory.Limits{
				MaxSeatCount: 8192, MaxSectionCount: 128, ExpiredRetentionSeconds: drawOneOf(1, 4, 3600),
				SweepBudget: drawOneOf(0, 1, 4), MaxEndedHoldCount: drawOneOf(0, 0, 0, 512),
				MaxTicketCount: drawOneOf(0, 0, 0, 40),
			})
			sale := &administeredSale{
				random: random, showCount: uint32(drawOneOf(1, 2, 3)), sectionCount: uint32(drawOneOf(1, 2, 3)),
				seatCount: uint32(drawOneOf(6, 14, 30, 70)), administrationPeriod: drawOneOf(30, 200, 1000),
				accessPeriod: drawOneOf(10, 2000, 1<<30),
			}
			for show := range sale.showCount {
				c.executeSetup(sale.listShowSetup(show), false)
			}
			maxStepMilliseconds := drawOneOf(200, 1000, 4000)
			for range 30 {
				batches := make([]multibatch.Batch, 1+random.IntN(drawOneOf(20, 300, 900)))
				for index := range batches {
					batches[index] = sale.drawRequest()
				}
				c.serial.advanceTime(time.Duration(random.IntN(maxStepMilliseconds)) * time.Millisecond)
				sale.observeReplies(batches, c.executeBatches(batches, 1+random.IntN(100)))
			}
			if c.getEvaluatedCount() == 0 {
				t.Fatal("no batch was evaluated")
			}
		})
	}
}
