package generator

import (
	"encoding/binary"
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const (
	maxRedeliveryDelay = 5 * time.Second
	// customerReuseFraction of the holds have the customer of their client's last hold, if shows have a customer limit.
	customerReuseFraction = 0.05
)

// order has all that is needed to build the calls of one reservation again.
type order struct {
	reservationID, customerID reservation.ID
	seats                     venue.SeatSet
	checkout                  *workload.Checkout
	timeoutSeconds            uint32
	// localIndex is that of the client that has sent the hold.
	localIndex uint32
	// endOperation confirms or releases the reservation. It is 0 if the order has no such call, or that was rejected.
	holdOperation, endOperation reservation.Operation
	// priceLevel is that of a hold in a show.
	priceLevel uint8
	// isEnded says that each further call is a redelivery.
	isEnded bool
	// needsSecondHold says that the next call is a hold in another show. That has taken secondSeatCount seats from
	// secondSeat.
	needsSecondHold bool
	secondSeatCount uint8
	secondSeat      uint32
}

func (o *order) getSecondSeats() venue.SeatSet {
	return venue.SeatSet{First: o.secondSeat, Mask: 1<<o.secondSeatCount - 1}
}

// orderHandle is a handle of orderPool.orders, or 0 for none.
type orderHandle uint32

// orderPool stores the orders that wait for a timer or for their client.
type orderPool struct {
	orders blockPool[order]
	// timers has a handle in place of each localIndex.
	timers timerHeap
}

func (pool *orderPool) addOrder(o *order) orderHandle {
	handle := pool.orders.acquireHandle()
	*pool.orders.getElement(handle) = *o
	return orderHandle(handle)
}

func (pool *orderPool) removeOrder(handle orderHandle) order {
	pool.orders.releaseHandle(uint32(handle))
	return *pool.orders.getElement(uint32(handle))
}

// scheduleOrder makes runOrderTimers continue o after a uniform delay from minDelay to maxDelay.
func (s *stream) scheduleOrder(o *order, minDelay, maxDelay time.Duration) {
	deadline := s.now + minDelay + time.Duration(s.distributions.Float64()*float64(maxDelay-minDelay))
	s.orders.timers.push(sessionTimer{deadline, uint32(s.orders.addOrder(o))})
}

// startCheckout follows the acknowledgement of the hold r, whose events have the given records.
func (c *client) startCheckout(r *request, records []history.Event) {
	s, event, checkout := c.stream, &r.events[0], r.order.checkout
	o := order{
		reservationID: event.ReservationID, customerID: event.CustomerID, checkout: checkout,
		timeoutSeconds: event.TimeoutSeconds, localIndex: c.localIndex, holdOperation: event.Operation,
		priceLevel: records[0].PriceLevel,
	}
	for _, record := range records {
		if s.isSuccessful(record) {
			if o.seats.Mask == 0 {
				o.seats.First = record.Seat
			}
			o.seats.Mask |= (1<<event.Quantity - 1) << (record.Seat - o.seats.First)
		}
	}
	if o.seats.Mask == 0 {
		return
	}
	choice := s.distributions.Float64()
	if checkout.SecondShowFraction > 0 && o.seats.GetCount() < history.MaxEventCount &&
		s.random.DrawBool(checkout.SecondShowFraction) {
		o.needsSecondHold = true
		choice *= checkout.ConfirmFraction + checkout.ReleaseFraction
	}
	switch {
	case choice < checkout.ConfirmFraction:
		o.endOperation = reservation.OperationConfirmReservation
	case choice < checkout.ConfirmFraction+checkout.ReleaseFraction:
		o.endOperation = reservation.OperationReleaseReservation
	default:
		if o.timeoutSeconds <= workload.MaxHoldTimeoutS { // The cluster rounds the expiry time up to a second.
			s.endOrder(&o, time.Duration(o.timeoutSeconds+1)*time.Second)
		}
		return
	}
	s.scheduleNextCall(&o)
}

func (s *stream) scheduleNextCall(o *order) {
	if o.needsSecondHold {
		s.scheduleOrder(o, 0, 0)
	} else {
		s.scheduleOrder(o, workload.ConvertSeconds(o.checkout.MinDelayS), workload.ConvertSeconds(o.checkout.MaxDelayS))
	}
}

// buildSecondHold asks for as many seats as o has, at a drawn price level of another drawn show.
func (s *stream) buildSecondHold(o *order, firstShow uint32) *request {
	const maxDrawCount = 16
	layout, show := &s.assignment.Layout, firstShow
	for drawCount := 0; show == firstShow && drawCount < maxDrawCount; drawCount++ {
		show, _ = layout.LocateSection(s.run.traffic.sections.drawIndex(&s.random))
	}
	if show == firstShow {
		show = layout.FirstShow + (firstShow-layout.FirstShow+1)%layout.ShowCount
	}
	r, quantity := s.requests.acquire(1), min(o.seats.GetCount(), history.MaxEventCount-o.seats.GetCount())
	r.events[0] = reservation.NewHoldInShow(show, uint16(quantity), o.reservationID, o.customerID, o.timeoutSeconds).
		WithClass(layout.GetLevelClass(uint8(s.random.DrawIndex(layout.PriceLevelCount))))
	r.eventFlags = history.EventAddsToOrder
	deriveUserData(&r.events[0])
	return r
}

// continueOrder follows the acknowledgement of any call of an order.
func (c *client) continueOrder(r *request, records []history.Event) {
	switch {
	case r.order.isEnded:
	case r.order.needsSecondHold:
		if r.order.needsSecondHold = false; c.stream.isSuccessful(records[0]) {
			r.order.secondSeat, r.order.secondSeatCount = records[0].Seat, uint8(r.events[0].Quantity)
		}
		c.stream.scheduleNextCall(&r.order)
	case r.events[0].Operation.IsHold():
		c.startCheckout(r, records)
	default:
		if !c.stream.isSuccessful(records[0]) {
			r.order.endOperation = 0
		}
		c.stream.endOrder(&r.order, 0)
	}
}

// endOrder draws whether an order that ends after delay is redelivered.
func (s *stream) endOrder(o *order, delay time.Duration) {
	o.isEnded = true
	if s.random.DrawBool(o.checkout.RedeliveryFraction) {
		s.scheduleOrder(o, delay, delay+maxRedeliveryDelay)
	}
}

func (s *stream) getNextOrderTime() time.Duration {
	if len(s.orders.timers) == 0 {
		return never
	}
	// A timer may have become due between two schedules.
	return max(s.orders.timers[0].deadline, s.run.start)
}

func (s *stream) runOrderTimers() {
	for dueTime := s.getNextOrderTime(); dueTime <= s.now; dueTime = s.getNextOrderTime() {
		o := s.orders.removeOrder(orderHandle(s.orders.timers.pop().localIndex))
		if !o.isEnded {
			s.clients[o.localIndex].scheduleOrderCall(&o, dueTime)
			continue
		}
		sender, holdCall := s.drawOtherClient(&s.clients[o.localIndex]), o
		holdCall.endOperation = 0
		sender.scheduleArrival(dueTime, s.orders.addOrder(&holdCall))
		if o.endOperation != 0 {
			sender.scheduleArrival(dueTime, s.orders.addOrder(&o))
		}
	}
}

// scheduleOrderCall makes the next call of o replace the client's next drawn request. A call with a timeout cannot
// wait for that.
func (c *client) scheduleOrderCall(o *order, dueTime time.Duration) {
	if handle := c.stream.orders.addOrder(o); c.group.callTimeout == 0 {
		c.dueOrders.push(handle)
	} else {
		c.scheduleArrival(dueTime, handle)
	}
}

// drawOtherClient returns another client of the stream in the group of c, or c if it finds none that has started.
func (s *stream) drawOtherClient(c *client) *client {
	g := c.group
	offset := (c.localIndex - g.firstLocalIndex + 1 + s.random.DrawIndex(g.clientCount-1)) % g.clientCount
	if other := &s.clients[g.firstLocalIndex+offset]; other.hasStarted() {
		return other
	}
	return c
}

// buildOrderRequest builds the next call of o or, if it has none, the events of its first hold that have succeeded.
// The cluster would evaluate a rejected event afresh.
func (s *stream) buildOrderRequest(o order) (r *request) {
	seats := s.assignment.Layout.LocateSeat(o.seats.First)
	switch {
	case o.needsSecondHold:
		r = s.buildSecondHold(&o, seats.Show)
	case o.endOperation != 0:
		r = s.requests.acquire(1)
		r.events[0] = reservation.Event{Operation: o.endOperation, ReservationID: o.reservationID}
		if o.secondSeatCount == 0 {
			r.events[0] = r.events[0].WithShow(seats.Show)
		}
		r.events[0].OperationID = deriveID(^getReservationSeed(&r.events[0]))
	case o.holdOperation == reservation.OperationHoldBestAvailable:
		r = s.requests.acquire(1)
		r.events[0] = reservation.NewHoldBestAvailable(seats.Show, seats.Section, uint16(o.seats.GetCount()),
			o.reservationID, o.customerID, o.timeoutSeconds)
		deriveUserData(&r.events[0])
	case o.holdOperation == reservation.OperationHoldInShow:
		r = s.requests.acquire(1)
		r.events[0] = reservation.NewHoldInShow(seats.Show, uint16(o.seats.GetCount()), o.reservationID, o.customerID,
			o.timeoutSeconds).WithClass(s.assignment.Layout.GetLevelClass(o.priceLevel))
		deriveUserData(&r.events[0])
	default:
		r = s.requests.acquire(o.seats.GetCount())
		remaining := o.seats
		for index := range r.events {
			seats = s.assignment.Layout.LocateSeat(remaining.PopSeat())
			r.events[index] = reservation.NewHold(seats, o.reservationID, o.customerID, o.timeoutSeconds)
			deriveUserData(&r.events[index])
		}
	}
	r.order, r.invalidMask = o, 0
	if o.isEnded {
		r.eventFlags = history.EventRedelivered
	}
	return r
}

// completeHold adapts a new hold to the customer limit and to the checkout, if the workload has them.
func (c *client) completeHold(r *request) *request {
	s := c.stream
	if c.group.callTimeout == 0 {
		c.assignCustomer(r)
	}
	if r.order.checkout = s.run.traffic.Checkout; r.order.checkout != nil {
		for index := range r.events {
			deriveUserData(&r.events[index])
		}
	}
	return r
}

// assignCustomer gives a new hold its customer, if shows have a customer limit.
func (c *client) assignCustomer(r *request) {
	s := c.stream
	if s.assignment.Layout.CustomerLimit == 0 {
		return
	}
	r.eventFlags = history.EventReusesCustomer
	if c.lastCustomerID.IsZero() || !s.random.DrawBool(customerReuseFraction) {
		r.eventFlags = 0
		s.idRandom.Fill(c.lastCustomerID[:])
	}
	for index := range r.events {
		r.events[index].CustomerID = c.lastCustomerID
	}
}

// deriveID returns a pseudorandom function of seed.
func deriveID(seed uint64) (id reservation.ID) {
	seed = venue.MixBits(seed)
	binary.LittleEndian.PutUint64(id[:8], seed)
	binary.LittleEndian.PutUint64(id[8:], venue.MixBits(seed))
	return id
}

// deriveUserData gives a hold pseudorandom user data that its redelivery can compute again.
func deriveUserData(event *reservation.Event) {
	seed := getReservationSeed(event) + 2*uint64(event.Seat)
	low, high := deriveID(seed), deriveID(seed+1)
	copy(event.UserData[:], low[:])
	copy(event.UserData[len(low):], high[:])
}
