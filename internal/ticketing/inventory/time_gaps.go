package inventory

import (
	"math"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// Logged time omits a long outage that only wall clocks have measured (wire.StepUncountedGap). A hold from before such
// a gap has two deadlines. At the calendar time that its results show, it is suspended: it cannot be confirmed or
// extended. At ticket.Expiry, which is later by the gap, its seat is free. A wire.StepCorrection settles the length of
// the gap, and so joins the two deadlines.

const (
	timeGapArrayID = 170
	// maxTimeGapCount bounds the unsettled gaps. A further gap is merged into the last one, whose Seconds
	// become unknownGapSeconds.
	maxTimeGapCount = 64
	// unknownGapSeconds stays negative after any sum of steps.
	unknownGapSeconds = math.MinInt64 / 2
	// settlementBatchSize is the number of tickets that one prepare settles.
	settlementBatchSize = 8192
)

// timeGap applies to the holds that started at or before LastHoldStart, and after that of the previous gap.
type timeGap struct {
	// Seconds sums the steps of calendar time since those holds started.
	Seconds       int64
	LastHoldStart uint32
	Padding       uint32
}

// timeGapList is part of the checkpoint format. It is zero until the first gap.
type timeGapList struct {
	Count uint32
	// NextTicket is the first ticket that the current settlement has not visited, or 0 without a settlement.
	NextTicket uint32
	// MinHoldStart tells a hold after the last gap from one before it in the same logged second.
	MinHoldStart uint32
	Padding      uint32
	Gaps         [maxTimeGapCount]timeGap // Oldest first.
}

func newTimeGapTable(store *statestore.Store, undo *undoLog) table[timeGapList] {
	return newTable[timeGapList](&tableFactory{store: store, undo: undo, lastID: timeGapArrayID - 1}, 1)
}

// HasUnsettledGap reports whether a hold may be suspended now or later.
func (m *Machine) HasUnsettledGap() bool { return m.timeGaps.get(0).Count != 0 }

// ApplyCalendarStep follows BeginPrepare for a prepare with a step.
func (m *Machine) ApplyCalendarStep(step packlog.CalendarStep) {
	m.settleTickets(m.header.get(0).TicketEnd)
	list := m.timeGaps.mutate(0)
	if !step.IsCorrection {
		gap := timeGap{LastHoldStart: m.nowCeiling}
		if list.Count == maxTimeGapCount {
			gap.Seconds = unknownGapSeconds
		} else {
			list.Count++
		}
		list.Gaps[list.Count-1], list.MinHoldStart = gap, gap.LastHoldStart+1
	} else if list.Count != 0 {
		list.NextTicket = 1
	}
	for index := range list.Count {
		list.Gaps[index].Seconds += int64(step.Size / time.Second)
	}
	m.advanceTimeGaps()
}

// advanceTimeGaps runs before the events of each prepare.
func (m *Machine) advanceTimeGaps() {
	m.settleTickets(settlementBatchSize)
	list := m.timeGaps.get(0)
	m.nowCeiling = max(m.nowCeiling, list.MinHoldStart)
	if list.Count != 0 && m.now >= list.MinHoldStart+reservation.MaxTimeoutSeconds {
		*m.timeGaps.mutate(0) = timeGapList{}
	}
}

// findTimeGap returns the first unsettled gap after the start of a held ticket, or nil.
func (m *Machine) findTimeGap(ticketIndex uint32) *timeGap {
	t := m.tickets.get(ticketIndex)
	if t.State != reservation.SeatHeld || ticketIndex < m.timeGaps.get(0).NextTicket {
		return nil
	}
	return m.findGapAfter(t.getHoldStart())
}

// findGapAfter returns the first unsettled gap after the start of a hold or an extension, or nil.
func (m *Machine) findGapAfter(startSecond uint32) *timeGap {
	list := m.timeGaps.get(0)
	for index := range list.Count {
		if gap := &list.Gaps[index]; startSecond <= gap.LastHoldStart {
			return gap
		}
	}
	return nil
}

// getSeconds returns gap.Seconds, limited to the range from 0 to maxSeconds, or 0 if gap is nil.
func (gap *timeGap) getSeconds(maxSeconds uint32) uint32 {
	if gap == nil {
		return 0
	}
	return uint32(min(max(gap.Seconds, 0), int64(maxSeconds)))
}

// getUncountedSeconds returns by how much the ticket's Expiry is later than the time that its results show.
func (m *Machine) getUncountedSeconds(ticketIndex uint32) uint32 {
	return m.findTimeGap(ticketIndex).getSeconds(m.tickets.get(ticketIndex).getHoldStart())
}

// getHoldExpiry returns the expiry time that results show, in logged time, or 0 for a sold ticket.
func (m *Machine) getHoldExpiry(ticketIndex uint32) uint32 {
	t := m.tickets.get(ticketIndex)
	if t.State == reservation.SeatSold {
		return 0
	}
	return t.Expiry - m.getUncountedSeconds(ticketIndex)
}

func (m *Machine) isSuspended(ticketIndex uint32) bool {
	gap := m.findTimeGap(ticketIndex)
	return gap != nil && m.tickets.get(ticketIndex).Expiry > m.now &&
		(gap.Seconds <= 0 || m.getHoldExpiry(ticketIndex) <= m.now)
}

// needsSuspendedHold reports whether the event, in section m.lastSection, would confirm, extend or repeat a suspended
// hold. A best available hold names no seats, so any suspended hold of its reservation counts.
func (m *Machine) needsSuspendedHold(event *reservation.Event) bool {
	if event.Operation == reservation.OperationRelease {
		return false
	}
	namesSeats := event.Operation != reservation.OperationHoldBestAvailable
	for index := m.getFirstTicket(m.findReservation(&event.ReservationID)); index != 0; index = m.getNextTicket(index) {
		isNeeded := !namesSeats || m.tickets.get(index).isInRange(m.lastSection, event.Seat, uint32(event.Quantity))
		if isNeeded && m.isSuspended(index) && !m.isTicketDeleted(m.tickets.get(index)) {
			return true
		}
	}
	return false
}

// settleTickets continues the current settlement, if any, by up to ticketCount tickets.
func (m *Machine) settleTickets(ticketCount uint32) {
	if m.timeGaps.get(0).NextTicket == 0 {
		return
	}
	list, ticketEnd := m.timeGaps.mutate(0), m.header.get(0).TicketEnd
	for ; ticketCount > 0 && list.NextTicket <= ticketEnd; ticketCount-- {
		m.settleTicket(list.NextTicket)
		list.NextTicket++
	}
	if list.NextTicket > ticketEnd {
		*list = timeGapList{MinHoldStart: list.MinHoldStart}
	}
}

// settleTicket subtracts the uncounted time from a hold, which may end it.
func (m *Machine) settleTicket(index uint32) {
	seconds, expiry := m.getUncountedSeconds(index), m.settleExpiry(index)
	if t := m.tickets.get(index); seconds == 0 && expiry == t.Expiry || t.Expiry <= m.now || m.isTicketDeleted(t) {
		return
	}
	t := m.tickets.mutate(index)
	var owner ticketOwner
	m.openOwner(&owner, t.Section, t.Reservation)
	if expiry > m.now {
		m.setTicketExpiry(owner.section, index, expiry)
	} else {
		m.recordChange(0, index, reservation.SeatExpired)
		m.returnInventory(owner.section, index, t)
		owner.markExpired(t)
		t.Expiry = m.now
	}
	t.setHoldStart(t.getHoldStart() - seconds)
	m.deadlines.addDeadline(index, m.getDeadline(t))
}
