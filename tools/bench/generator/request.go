package generator

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

var operationsByIndex = [...]reservation.Operation{
	reservation.OperationHold, reservation.OperationConfirm, reservation.OperationRelease, reservation.OperationLookup,
	reservation.OperationHoldBestAvailable, reservation.OperationLookupAvailability, reservation.OperationHoldInShow,
}

// arrival is a request that is scheduled and has no content yet. The content is drawn when the
// request is sent, so a long queue costs little memory and uses the holds acknowledged meanwhile.
type arrival struct {
	scheduled       time.Duration
	lagMicroseconds uint32
	// order, unless it is 0, supplies the content.
	order orderHandle
}

// request is a submitted request.
type request struct {
	arrival
	// client is nil unless the request is submitted.
	client *client
	// next is the request that the client sent after this one. It is only a hint for prefetching.
	next        *request
	events      []reservation.Event
	invalidMask uint64
	sent        time.Duration
	// deadline is that of the current attempt, or 0 without a call timeout.
	deadline time.Duration
	sequence uint64
	ordinal  uint32
	// tag is the index in requestPool.all.
	tag uint32
	// eventFlags are added to the record of each event.
	eventFlags history.EventFlags
	// hasDuplicate says that a timer may transmit the request again.
	hasDuplicate bool
	retryCount   uint8
	// order has no checkout unless the request is a call of an order. A new hold sets nothing else.
	order order
}

// requestPool recycles requests by event count, most recently used first.
type requestPool struct {
	all  []*request
	free [workload.MaxEventsPerRequest + 1][]*request
}

func (pool *requestPool) acquire(eventCount int) *request {
	if free := pool.free[eventCount]; len(free) > 0 {
		pool.free[eventCount] = free[:len(free)-1]
		return free[len(free)-1]
	}
	r := &request{events: make([]reservation.Event, eventCount), tag: uint32(len(pool.all))}
	pool.all = append(pool.all, r)
	return r
}

// copyRequest returns a request for the same call as original.
func (pool *requestPool) copyRequest(original *request) *request {
	r := pool.acquire(len(original.events))
	copy(r.events, original.events)
	r.arrival, r.deadline, r.retryCount = original.arrival, original.deadline, original.retryCount
	r.invalidMask, r.eventFlags, r.order = original.invalidMask, original.eventFlags, original.order
	return r
}

func (pool *requestPool) release(r *request) {
	r.hasDuplicate, r.deadline, r.retryCount, r.order.needsSecondHold = false, 0, 0, false
	r.client, r.eventFlags, r.order.checkout, r.order.isEnded = nil, 0, nil, false
	pool.free[len(r.events)] = append(pool.free[len(r.events)], r)
}

// hold is a seat that a client holds.
type hold struct {
	// reservationSeed is the second half of the reservation ID, and reservationDate its time in Unix seconds.
	reservationSeed uint64
	reservationDate uint32
	seatIndex       uint32
}

func newHold(event *reservation.Event, seatIndex uint32) hold {
	milliseconds, _ := event.ReservationID.GetUnixMilliseconds()
	return hold{getReservationSeed(event), uint32(milliseconds / 1000), seatIndex}
}

// getReservationID returns a UUIDv7, as reservation.NewID does. It ignores the variant bits of reservationSeed.
func (h hold) getReservationID() (id reservation.ID) {
	mixed := venue.MixBits(h.reservationSeed >> 8)
	binary.LittleEndian.PutUint64(id[:8], mixed)
	binary.LittleEndian.PutUint64(id[8:], h.reservationSeed)
	return id.WithUnixMilliseconds(int64(h.reservationDate)*1000 + int64(uint32(mixed)%1000))
}

func (s *stream) drawReservationID() reservation.ID {
	return hold{reservationSeed: s.idRandom.Uint64(), reservationDate: uint32(s.clockOrigin.Add(s.now).Unix())}.
		getReservationID()
}

func getReservationSeed(event *reservation.Event) uint64 {
	return binary.LittleEndian.Uint64(event.ReservationID[8:])
}

// buildRequest builds the call of next.order, or else the client's oldest due checkout, or else a drawn request.
func (c *client) buildRequest(next arrival) *request {
	if next.order == 0 && c.dueOrders.length == 0 {
		return c.drawRequest()
	}
	handle := next.order
	if handle == 0 {
		handle = c.dueOrders.pop()
	}
	return c.stream.buildOrderRequest(c.stream.orders.removeOrder(handle))
}

// drawRequest draws the operation and the events of the client's next request.
func (c *client) drawRequest() *request {
	s := c.stream
	traffic, random := s.run.traffic, &s.random
	eventCount := int(traffic.eventCounts.drawIndex(random))
	if s.assignment.IsEventLog {
		return c.buildAppendRequest(eventCount)
	}
	operation := operationsByIndex[traffic.operations.drawIndex(random)]

	invalidFraction := traffic.InvalidEventFraction
	if c.group.InvalidEventFraction != nil {
		invalidFraction = *c.group.InvalidEventFraction
	}
	var invalidMask uint64
	for index := range eventCount {
		if random.DrawBool(invalidFraction) {
			invalidMask |= 1 << index
		}
	}

	switch operation {
	case reservation.OperationHoldBestAvailable:
		return c.completeHold(c.buildBestAvailableRequest(eventCount, invalidMask&1))
	case reservation.OperationHoldInShow:
		return c.completeHold(c.buildShowSearchRequest(eventCount, invalidMask&1))
	case reservation.OperationLookupAvailability:
		return s.buildAvailabilityRequest(invalidMask & 1)
	case reservation.OperationLookup:
		return c.buildSeatRangeRequest(operation, eventCount, invalidMask)
	case reservation.OperationConfirm, reservation.OperationRelease:
		if eventCount-bits.OnesCount64(invalidMask) <= int(c.holds.length) {
			return c.buildHoldConsumingRequest(operation, eventCount, invalidMask)
		}
	default:
	}
	return c.completeHold(c.buildSeatRangeRequest(reservation.OperationHold, eventCount, invalidMask))
}

// initializeEvent sets the fields that all events of the client have in common, and fresh user data.
func (c *client) initializeEvent(
	event *reservation.Event, operation reservation.Operation, show, section, seat uint32,
) {
	// The fields that are not assigned here or by the callers stay zero from the allocation.
	event.Operation, event.Quantity, event.TimeoutSeconds = operation, 1, 0
	event.Show, event.Section, event.Seat = show, section, seat
	event.CustomerID, event.Value, event.TargetReservationID = c.customerID, 0, reservation.ID{}
	event.Flags, event.OperationID = 0, reservation.ID{}
	random := &c.stream.random
	binary.LittleEndian.PutUint64(event.UserData[0:], random.Uint64())
	binary.LittleEndian.PutUint64(event.UserData[8:], random.Uint64())
	binary.LittleEndian.PutUint64(event.UserData[16:], random.Uint64())
	binary.LittleEndian.PutUint64(event.UserData[24:], random.Uint64())
}

// randomizeEvent gives the event's reservation its own customer, and fills the fields that the operation ignores.
func (c *client) randomizeEvent(event *reservation.Event) {
	event.CustomerID = deriveID(getReservationSeed(event))
	// Value selects the field of a lookup, and is the attempt of a hold.
	if event.Operation != reservation.OperationLookup && event.Operation != reservation.OperationHold {
		event.Value = uint32(c.stream.random.Uint64())
	}
	c.stream.random.Fill(event.TargetReservationID[:])
}

// buildSeatRangeRequest builds a hold or a lookup of consecutive seats of one section.
// Incompressible events each have their own section, seat and reservation instead.
func (c *client) buildSeatRangeRequest(operation reservation.Operation, eventCount int, invalidMask uint64) *request {
	s := c.stream
	layout := &s.assignment.Layout
	eventCount = min(eventCount, int(layout.SeatsPerSection))
	show, section := layout.LocateSection(s.run.traffic.sections.drawIndex(&s.random))
	firstSeat := s.random.DrawIndex(layout.SeatsPerSection - uint32(eventCount) + 1)

	var reservationID reservation.ID
	var timeoutSeconds uint32
	if operation == reservation.OperationHold {
		reservationID = s.drawReservationID()
		timeoutSeconds = s.getHoldTimeoutSeconds()
	}
	r := s.requests.acquire(eventCount)
	r.invalidMask = invalidMask
	for index := range r.events {
		event, seat := &r.events[index], firstSeat+uint32(index)
		if s.run.traffic.HasIncompressibleEvents {
			show, section = layout.LocateSection(s.run.traffic.sections.drawIndex(&s.random))
			// Descending seats are distinct, and the compression predicts ascending ones.
			seat = firstSeat + uint32(eventCount-1-index)
			reservationID = s.drawReservationID()
		}
		if invalidMask>>index&1 != 0 {
			seat += layout.SeatsPerSection
		}
		c.initializeEvent(event, operation, show, section, seat)
		event.ReservationID, event.TimeoutSeconds = reservationID, timeoutSeconds
		if s.run.traffic.HasIncompressibleEvents {
			c.randomizeEvent(event)
			if operation == reservation.OperationHold && s.run.traffic.HoldTimeoutS == 0 {
				event.TimeoutSeconds += uint32(index) // It shares its word with Value.
			}
		}
	}
	return r
}

func (s *stream) getHoldTimeoutSeconds() uint32 {
	return uint32(cmp.Or(s.run.traffic.HoldTimeoutS, venue.HoldTimeoutSeconds))
}

// buildBestAvailableRequest builds one event. An invalid one names a nonexistent section.
func (c *client) buildBestAvailableRequest(quantity int, invalidMask uint64) *request {
	s := c.stream
	layout := &s.assignment.Layout
	show, section := layout.LocateSection(s.run.traffic.sections.drawIndex(&s.random))
	if invalidMask != 0 {
		section += layout.SectionsPerShow
	}
	r := s.requests.acquire(1)
	r.invalidMask = invalidMask
	event := &r.events[0]
	c.initializeEvent(event, reservation.OperationHoldBestAvailable, show, section, 0)
	event.ReservationID = s.drawReservationID()
	event.Quantity, event.TimeoutSeconds = uint16(min(quantity, int(layout.SeatsPerSection))), s.getHoldTimeoutSeconds()
	return r
}

// buildShowSearchRequest builds one event. An invalid one names a nonexistent price level.
func (c *client) buildShowSearchRequest(quantity int, invalidMask uint64) *request {
	layout := &c.stream.assignment.Layout
	r, class := c.buildBestAvailableRequest(quantity, invalidMask), venue.NonexistentClass
	if invalidMask == 0 {
		class = layout.GetLevelClass(uint8(c.stream.random.DrawIndex(layout.PriceLevelCount)))
	}
	r.events[0].Operation, r.events[0].Section = reservation.OperationHoldInShow, 0
	r.events[0] = r.events[0].WithClass(class)
	return r
}

// buildAvailabilityRequest builds one event. An invalid one names a nonexistent section.
func (s *stream) buildAvailabilityRequest(invalidMask uint64) *request {
	layout := &s.assignment.Layout
	show, section := layout.LocateSection(s.run.traffic.sections.drawIndex(&s.random))
	class := layout.GetClass(section, s.random.DrawIndex(layout.PriceLevelsPerSection))
	if invalidMask != 0 {
		section += layout.SectionsPerShow
	}
	r := s.requests.acquire(1)
	r.events[0], r.invalidMask = reservation.NewLookupAvailability(show, section).WithClass(class), invalidMask
	return r
}

// buildHoldConsumingRequest builds a confirmation or a release of the client's oldest holds.
// An invalid event names an existing seat and a reservation that does not exist.
func (c *client) buildHoldConsumingRequest(
	operation reservation.Operation, eventCount int, invalidMask uint64,
) *request {
	s := c.stream
	layout := &s.assignment.Layout
	r := s.requests.acquire(eventCount)
	r.invalidMask = invalidMask
	for index := range r.events {
		var target hold
		if invalidMask>>index&1 == 0 {
			target = c.holds.pop()
		} else {
			target = hold{reservationSeed: s.idRandom.Uint64(), seatIndex: s.random.DrawIndex(layout.GetSeatCount())}
		}
		event, seats := &r.events[index], layout.LocateSeat(target.seatIndex)
		c.initializeEvent(event, operation, seats.Show, seats.Section, seats.Seat)
		event.ReservationID = target.getReservationID()
		if s.run.traffic.HasIncompressibleEvents {
			c.randomizeEvent(event)
		}
	}
	return r
}
