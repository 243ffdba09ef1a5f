package inventory

import (
	"math"
	"math/bits"

	"github.com/palomar-seats/packlog/reservation"
)

// This file bounds the scans: the work whose size depends on a section, a show, a customer or a large
// reservation and not on the event. The rest of an event's work is bounded by its quantity, and
// gateways limit it per connection. A work unit is about a nanosecond.
// Each request has requestScanBudget to itself. Under wire.RulesVersion1 all requests shared the part of it
// above requestScanAllowance, as a debt. See journal/155-request-cost.md and journal/231-request-work-budget.md.

const (
	// requestScanBudget is the scan work after which a request starts no further scan.
	requestScanBudget = requestScanAllowance + maxWorkDebt
	// requestScanAllowance is the scan work that every request may do.
	requestScanAllowance = 96 << 10
	// maxWorkDebt is the scan work beyond their allowances that all requests together may do at once.
	maxWorkDebt = 2 << 20
	// nanosecondsPerRepaidUnit limits that work to a quarter of the logged time.
	nanosecondsPerRepaidUnit = 4
	// administrationBudget is the scan work of the administration events of one request. It exceeds the
	// cost of any set_capacity. A gateway admits one such request per connection at a time.
	administrationBudget = 6 << 20

	workPerScannedSeat    = 1
	workPerResizedSeat    = 4
	workPerSection        = 32
	workPerPoolSecond     = 16
	workPerCustomerTicket = 16
	workPerTombstone      = 16
	// The first walk of a reservation above maxUnmeteredTicketCount may miss the CPU cache at each ticket.
	workPerReservationTicket = 160
	maxUnmeteredTicketCount  = 32
	// A search costs workPerSearchedGroup plus its quantity for each group of a span that has no hint.
	workPerSearchedGroup = 8
)

// workMeter counts the work of the current request.
type workMeter struct {
	scanWork           int64
	administrationWork int64
	// scanWorkLimit is the scanWork from which each event's scans are estimated before they run.
	scanWorkLimit int64
	// walkedReservation is the latest reservation whose walk was charged.
	walkedReservation uint32
	// expandedID is the ID of walkedReservation if that is compacted between its events, and otherwise zero.
	expandedID reservation.ID
	// listStepCount counts the visits to the tickets of reservations since the process started.
	listStepCount int64
	// deferredWork is what prepareChain has done for the linked event deferredIndex, the last one that needed a scan.
	// It is not part of scanWork until that event has run.
	deferredWork  int64
	deferredIndex int
}

func (w *workMeter) chargeDeferredWork() {
	w.scanWork += w.deferredWork
	w.deferredWork, w.deferredIndex = 0, 0
}

func (w *workMeter) beginRequest() {
	w.scanWork, w.administrationWork, w.walkedReservation, w.expandedID = 0, 0, 0, reservation.ID{}
}

func (m *Machine) chargeReservationWalk(reservationIndex uint32) {
	m.work.scanWork += m.estimateWalkWork(reservationIndex)
	if reservationIndex != m.work.walkedReservation {
		m.work.walkedReservation, m.work.expandedID = reservationIndex, reservation.ID{}
	}
}

func (m *Machine) estimateWalkWork(reservationIndex uint32) int64 {
	ticketCount := m.reservations.entries.get(reservationIndex).TicketCount
	if ticketCount <= maxUnmeteredTicketCount || reservationIndex == m.work.walkedReservation {
		return 0
	}
	return int64(ticketCount) * workPerReservationTicket
}

// repayWorkDebt starts a prepare.
func (m *Machine) repayWorkDebt(timestamp int64) {
	m.timestamp = timestamp
	if m.capacity.get(0).WorkDebt != 0 {
		capacity := m.capacity.mutate(0)
		repaidWork := max(timestamp-capacity.WorkDebtTime, 0) / nanosecondsPerRepaidUnit
		capacity.WorkDebt, capacity.WorkDebtTime = max(capacity.WorkDebt-repaidWork, 0), timestamp
	}
	m.updateScanWorkLimit()
}

func (m *Machine) updateScanWorkLimit() {
	switch debt := m.capacity.get(0).WorkDebt; {
	case !m.hasRule(ruleWorkBudget):
		m.work.scanWorkLimit = math.MaxInt64
	case m.hasRule(ruleUnsharedWorkBudget):
		m.work.scanWorkLimit = requestScanBudget
	case debt < maxWorkDebt:
		m.work.scanWorkLimit = requestScanBudget - debt
	default:
		m.work.scanWorkLimit = 0
	}
}

// chargeWorkDebt ends a request that has exceeded its allowance.
func (m *Machine) chargeWorkDebt() {
	if !m.hasRule(ruleWorkBudget) || m.hasRule(ruleUnsharedWorkBudget) {
		return
	}
	capacity := m.capacity.mutate(0)
	capacity.WorkDebt += m.work.scanWork - requestScanAllowance
	capacity.WorkDebtTime = m.timestamp
	m.updateScanWorkLimit()
}

// canAffordScans reports whether a sales event or a lookup may run.
func (m *Machine) canAffordScans(event *reservation.Event) bool {
	return m.work.scanWork < m.work.scanWorkLimit || m.fitsScanAllowance(event)
}

func (m *Machine) fitsScanAllowance(event *reservation.Event) bool {
	work := m.estimateScanWork(event)
	return work == 0 || m.work.scanWork+work <= requestScanAllowance
}

// estimateScanWork returns the scan work that a sales event or a lookup may cause.
func (m *Machine) estimateScanWork(event *reservation.Event) (work int64) {
	work = m.estimateOrderTransferWork(event)
	for _, id := range listReservationIDs(event) {
		if id != nil {
			work += m.estimateWalkWork(m.findReservation(id))
		}
	}
	if event.Operation == reservation.OperationHoldInShow && m.hasRule(ruleSeatIndex) {
		return work + reservation.MaxSectionCapacity/groupSize // Its section is not known yet.
	}
	s, _ := m.findSection(event)
	if s == nil {
		return work
	}
	if m.needsExactCounts(event, s) {
		work += m.estimateRefreshWork(s)
		if s.HasClasses && !s.IsPool && !m.hasRule(ruleSeatIndex) {
			work += 3 * int64(s.Capacity) * workPerScannedSeat // A filtered search and a count.
		}
	}
	if event.Operation == reservation.OperationHoldBestAvailable && !s.IsPool {
		spanCount := int64(len(m.getSearchHints(s)))
		work += spanCount * int64(blockFitCount) * (1 + getSpanSearchWork(uint(event.Quantity)))
		if !s.HasTakenBits {
			work += int64(s.Capacity) * workPerScannedSeat
		}
	}
	if takesSeats(event) && m.shows.entries.get(s.Show).CustomerLimit != 0 && m.mayOvercountCustomers(s.Show) {
		customer := m.customers.entries.get(m.findCustomer(s.Show, &event.CustomerID))
		work += int64(customer.TicketCount) * workPerCustomerTicket
	}
	return work
}

// needsExactCounts reports whether a sales event or a lookup refreshes its section s.
func (m *Machine) needsExactCounts(event *reservation.Event, s *section) bool {
	if m.usesSeatIndex(s) {
		return event.Operation == reservation.OperationLookupAvailability && !selectsClass(event)
	}
	return event.Operation == reservation.OperationLookupAvailability ||
		event.Operation == reservation.OperationHoldBestAvailable ||
		event.Operation == reservation.OperationHold && s.IsPool
}

func takesSeats(event *reservation.Event) bool {
	return event.Operation == reservation.OperationHold || event.Operation == reservation.OperationTransfer ||
		event.Operation == reservation.OperationHoldBestAvailable
}

func getSpanSearchWork(quantity uint) int64 {
	return spanGroupCount * int64(workPerSearchedGroup+quantity)
}

// estimateRefreshWork returns an upper bound of the work of refreshSection.
func (m *Machine) estimateRefreshWork(s *section) int64 {
	switch {
	case s.HeldCount == 0 || s.RefreshedAt == m.now || !m.isSweepDue():
		return 0
	case s.IsPool:
		lagSeconds := m.now + 1 - min(max(s.RefreshedAt+1, m.deadlines.getEarliest()), m.now)
		return int64(lagSeconds) * workPerPoolSecond * int64(bits.OnesCount16(s.AllocationMask|1))
	default:
		return int64(s.Capacity) * workPerScannedSeat
	}
}

// estimateResizeWork returns the work of changing the capacity of section s.
func (m *Machine) estimateResizeWork(s *section, capacity uint32) int64 {
	switch {
	case s.IsPool:
		return 0
	case capacity < s.Capacity:
		return int64(s.Capacity-capacity) * workPerResizedSeat
	case capacity > s.SlotCount:
		return int64(s.SlotCount+computeSlotCount(s, capacity)/groupSize) * workPerResizedSeat
	case m.hasRule(ruleRemovedBlocks):
		return int64(capacity-s.Capacity) * workPerScannedSeat
	default:
		return 0
	}
}

// reserveAdministrationWork reports whether the request's administration events may do work more units.
func (m *Machine) reserveAdministrationWork(work int64) bool {
	if m.work.administrationWork+work > administrationBudget && m.hasRule(ruleWorkBudget) {
		return false
	}
	m.work.administrationWork += work
	return true
}

// prepareChain does the scans and the expirations that the events of a linked chain need. Inside the
// chain, each rollback would undo them and the next chain would repeat them. With ruleAtomicChains it also forgets the
// overdue expired tickets of the chain's reservations, because the chain would retain them.
func (m *Machine) prepareChain(events []reservation.Event) {
	if !m.hasRule(ruleWorkBudget) {
		m.prepareSearches(events)
		return
	}
	isLagging := m.isSweepDue() || m.hasDeletedShows()
	for index := range events {
		event := &events[index]
		needsReservations := isLagging || m.hasRule(ruleAtomicChains)
		needsSection := isLagging || event.Operation == reservation.OperationHoldBestAvailable
		if !needsReservations && !needsSection || event.Operation.IsPrivileged() || !m.canAffordScans(event) {
			continue
		}
		initialWork := m.work.scanWork
		for _, id := range listReservationIDs(event) {
			if id != nil && needsReservations {
				m.findRefreshedReservation(id)
			}
		}
		if s, _ := m.findSection(event); needsSection && s != nil && m.needsExactCounts(event, s) {
			m.refreshSection(m.lastSection)
			m.prepareSearches(events[index : index+1])
		}
		if m.work.scanWork != initialWork && m.hasRule(ruleDeferredScanWork) {
			m.work.deferredWork, m.work.deferredIndex = m.work.scanWork-initialWork, index
		}
	}
	m.work.scanWork -= m.work.deferredWork
}

// listReservationIDs returns the reservations that a sales event or a lookup reads, and nil for the rest.
func listReservationIDs(event *reservation.Event) (ids [2]*reservation.ID) {
	readsReservation := !event.Operation.IsReadOnly() || event.Operation == reservation.OperationLookupReservation
	if readsReservation && !event.ReservationID.IsZero() {
		ids[0] = &event.ReservationID
	}
	if event.Operation.GetSeatOperation() == reservation.OperationTransfer && !event.TargetReservationID.IsZero() {
		ids[1] = &event.TargetReservationID
	}
	return ids
}
