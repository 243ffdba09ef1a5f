// Package referencemodel is the reference implementation of the reservation rules, and a generator of
// random requests. Tests and the simulator compare internal/ticketing/inventory with it.
//
// It is written to be obviously right, for tiny inventories: it keeps one list of tickets and no
// counter or index, and it rolls a linked chain back by restoring a copy of the whole state. It
// has no cluster-wide limits, so it never returns StatusStateFull.
package referencemodel

import (
	"maps"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

type sectionKey struct{ show, section uint32 }

type seatKey struct {
	sectionKey
	seat uint32
}

type section struct {
	capacity  uint32
	rowLength uint32
	isPool    bool
}

const noLine = -1

// ticket is a held, sold or expired seat of a reservation.
type ticket struct {
	seatKey
	state         reservation.SeatState
	reservationID reservation.ID
	customerID    reservation.ID
	userData      [32]byte
	heldAt        uint32
	expiresAt     uint32 // 0 if the ticket is sold.
	line          int    // The order line of a best available hold, or noLine.
	// gapSeconds sums the steps of calendar time since the first unsettled gap that the hold precedes.
	precedesGap bool
	gapSeconds  int64
	extension   gapExtension
	// The hold that created the ticket. holdQuantity is 0 after a transfer.
	holdSeat, holdQuantity uint32
	holdUserData           [32]byte
	transfer               transferKey       // The one that brought the ticket, if any.
	lostBy                 lossKind          // Only in state.lostTickets.
	class                  reservation.Class // At the time of the hold.
	isCounted              bool              // Its show had a customer limit when its customer got it.
	channel                uint8
	hasDefaultTimeout      bool
	isDetached             bool // Its show is deleted.
	isOfRulesVersion1      bool // Those rules have executed its hold.
	hasOperationID         bool // The sale or the transfer that gave it to its reservation has one.
	isMarkedTransfer       bool // Only in state.lostTickets: it was transferred from wire.RulesVersion5 on.
}

// transferKey is the transfer of one seat.
type transferKey struct {
	seatKey
	sourceID, targetID reservation.ID
}

type state struct {
	classState
	shows         map[uint32]reservation.Show
	sections      map[sectionKey]section
	tickets       []ticket // Oldest first.
	isBlocked     map[seatKey]bool
	hasGapBefore  map[seatKey]bool // Overrides the section's row length.
	sectionLabels map[sectionKey]reservation.Label
	seatLabels    map[seatKey]reservation.Label
	lostTickets   []ticket               // Refunded or transferred, as they were before.
	transfers     map[transferKey]uint32 // The seat's index in the target.
	operations    []appliedOperation
	deletedShows  []uint32 // Without those of wire.RulesVersion1, whose IDs can be used again.
	deletionCount uint32
	endedFacts    map[endedFact]uint32 // The time at which each expires, unless it is renewable.
	renewedUntil  map[reservation.ID]uint32
}

func (s state) clone() state {
	return state{
		s.cloneClasses(),
		maps.Clone(s.shows), maps.Clone(s.sections), slices.Clone(s.tickets), maps.Clone(s.isBlocked),
		maps.Clone(s.hasGapBefore), maps.Clone(s.sectionLabels), maps.Clone(s.seatLabels),
		slices.Clone(s.lostTickets), maps.Clone(s.transfers), slices.Clone(s.operations), slices.Clone(s.deletedShows),
		s.deletionCount, maps.Clone(s.endedFacts), maps.Clone(s.renewedUntil),
	}
}

// Model is an inventory. Its results equal those of an inventory.Machine that gets the same
// requests at the same timestamps and reaches none of its limits, wherever the prepares are cut.
type Model struct {
	state
	retentionSeconds uint32
	nowCeiling       uint32
	minHeldAt        uint32 // The earliest start of a hold after the last gap, or 0.
	now              uint32
	eventCount       uint32
	chain            []reservation.Event
	chainIndex       int
	chainResults     []reservation.Result // Of the events before chainIndex.
	eventChannel     uint8                // Of the current event's reservation, before the event.
	channel          uint8

	// chainTickets has each ticket that has existed before an event of the current chain.
	chainTickets []ticket
	isPrivileged bool

	rulesVersion      wire.RulesVersion
	ignoresEndedHolds bool
	// reportedResults are the machine's results of the current chain during CheckRequest, and otherwise nil.
	reportedResults []reservation.Result
	// hasUnidentifiedOrder has the reservations to which isRejectedAsEarlierOrder applies.
	hasUnidentifiedOrder map[reservation.ID]bool
	// rejectedConfirmations has the time at which each is forgotten. It changes only between chains.
	rejectedConfirmations map[confirmationKey]uint32
	// hasUnknownOrders says that a deleted show may have had further ones.
	hasUnknownOrders, mayHaveVersion1Record bool
	hasUnrecordedGroups                     bool   // See isTakenForEarlierSearch.
	groupUpgradeTime                        uint32 // The Unix second at which wire.RulesVersion5 started.
}

// New returns an empty inventory that remembers an expired hold for expiredRetentionSeconds.
func New(expiredRetentionSeconds int) *Model {
	return &Model{
		retentionSeconds: uint32(expiredRetentionSeconds),
		rulesVersion:     wire.LatestRulesVersion, hasUnidentifiedOrder: map[reservation.ID]bool{},
		rejectedConfirmations: map[confirmationKey]uint32{},
		state: state{
			classState: newClassState(),
			shows:      map[uint32]reservation.Show{}, sections: map[sectionKey]section{},
			isBlocked: map[seatKey]bool{}, hasGapBefore: map[seatKey]bool{},
			sectionLabels: map[sectionKey]reservation.Label{}, seatLabels: map[seatKey]reservation.Label{},
			transfers: map[transferKey]uint32{}, endedFacts: map[endedFact]uint32{},
			renewedUntil: map[reservation.ID]uint32{},
		},
	}
}

// SetTime advances the logged time to timestamp, in Unix nanoseconds, and expires every due hold.
func (m *Model) SetTime(timestamp int64) {
	now := uint32(timestamp / int64(time.Second))
	m.now, m.nowCeiling = now, now
	if timestamp%int64(time.Second) != 0 {
		m.nowCeiling++
	}
	m.nowCeiling = max(m.nowCeiling, m.minHeldAt)
	if m.hasUnrecordedGroups && m.groupUpgradeTime == 0 {
		m.groupUpgradeTime = m.nowCeiling
	}
	for index := range m.tickets {
		if t := &m.tickets[index]; t.state == reservation.SeatHeld && t.expiresAt <= now {
			t.state = reservation.SeatExpired
		}
	}
	m.forgetExpiredTickets()
	m.forgetOperations()
	m.forgetFacts()
}

// forgetExpiredTickets deletes the expired tickets beyond the retention time whose reservation holds no seat.
func (m *Model) forgetExpiredTickets() {
	isOverdue := func(t ticket) bool {
		return t.state == reservation.SeatExpired && t.expiresAt+m.retentionSeconds <= m.now
	}
	if !slices.ContainsFunc(m.tickets, isOverdue) {
		return
	}
	holdsSeat := map[reservation.ID]bool{}
	for _, t := range m.findTickets(func(t *ticket) bool { return t.state == reservation.SeatHeld }) {
		holdsSeat[t.reservationID] = true
	}
	m.tickets = slices.DeleteFunc(m.tickets, func(t ticket) bool { return isOverdue(t) && !holdsSeat[t.reservationID] })
}

// Execute applies one request and returns its results.
func (m *Model) Execute(events []reservation.Event, isPrivileged bool) []reservation.Result {
	var results []reservation.Result
	m.isPrivileged = isPrivileged
	for _, chain := range splitChains(events) {
		results = append(results, m.executeChain(chain)...)
	}
	for index := range results {
		results[index].Sequence = m.eventCount
	}
	m.eventCount += uint32(len(events))
	return results
}

func splitChains(events []reservation.Event) (chains [][]reservation.Event) {
	chainStart := 0
	for index, event := range events {
		if event.Flags&reservation.FlagLinked == 0 || index == len(events)-1 {
			chains = append(chains, events[chainStart:index+1])
			chainStart = index + 1
		}
	}
	return chains
}

// executeChain applies all of the events or none. An unlinked event is a chain of one.
func (m *Model) executeChain(chain []reservation.Event) []reservation.Result {
	rejections := slices.Repeat([]reservation.Result{{Status: reservation.StatusLinkedEventFailed}}, len(chain))
	if last := len(chain) - 1; chain[last].Flags&reservation.FlagLinked != 0 {
		rejections[last].Status = reservation.StatusLinkedChainOpen
		return rejections
	}
	before := m.state
	m.chain, m.chainTickets = chain, nil
	if index, status := m.checkOperationIDs(); status != reservation.StatusOK && !m.hasEarlierRules() {
		rejections[index].Status = status
		return rejections
	}
	voidedIndex := m.findVoidedConfirmation()
	if len(chain) > 1 || chain[0].Operation == reservation.OperationTransferReservation || voidedIndex >= 0 {
		before = m.clone()
	}
	executeEvent := m.executeEvent
	if m.hasEarlierRules() {
		executeEvent = m.followEarlierEvent
	}
	var results []reservation.Result
	for index, event := range chain {
		if m.chainIndex = index; index+1 < len(chain) {
			for _, t := range m.findTickets(m.isNamedByChain) {
				m.chainTickets = append(m.chainTickets, *t)
			}
		}
		m.chainResults = results
		result := executeEvent(event)
		if result.Status.IsSuccess() && index == len(chain)-1 && voidedIndex >= 0 {
			index, event, result = voidedIndex, chain[voidedIndex], newResult(reservation.StatusReservationEnded)
		}
		if !result.Status.IsSuccess() {
			m.state = before
			m.recordRejection(event, result.Status)
			rejections[index] = result
			return rejections
		}
		results = append(results, result)
	}
	m.forgetExpiredTickets()
	return results
}

func (m *Model) isNamedByChain(t *ticket) bool {
	return slices.ContainsFunc(m.chain, func(event reservation.Event) bool {
		return t.reservationID == event.ReservationID || t.reservationID == event.TargetReservationID
	})
}

// findAnyTicket returns a ticket that reservation id has, or has had during the current chain, or nil. All of those
// have the same customer and channel.
func (m *Model) findAnyTicket(id reservation.ID) *ticket {
	for _, tickets := range [][]ticket{m.tickets, m.chainTickets} {
		if index := slices.IndexFunc(tickets, func(t ticket) bool { return t.reservationID == id }); index >= 0 {
			return &tickets[index]
		}
	}
	return nil
}

func newResult(status reservation.Status) reservation.Result {
	return reservation.Result{Status: status}
}

// getChangeStatus returns the status of a successful event.
func getChangeStatus(isChanged bool) reservation.Status {
	if isChanged {
		return reservation.StatusOK
	}
	return reservation.StatusRepeated
}

// checkAccess returns StatusOK if the event is well-formed and names no reservation of another channel.
func (m *Model) checkAccess(event reservation.Event) reservation.Status {
	_, hasLevels := event.GetPriceLevelDigest()
	_, _, hasRange := event.GetSectionRange()
	_, hasGroup := event.GetSectionGroupHash()
	switch {
	case !event.Operation.IsValid(),
		event.Operation == reservation.OperationTransferReservation && m.rulesVersion < wire.RulesVersion4,
		m.rulesVersion < wire.RulesVersion4 && slices.Contains(showSearchOperations, event.Operation):
		return reservation.StatusInvalidOperation
	case event.Flags&reservation.FlagExpiredOnly != 0 && !m.acceptsLastFlag(event):
		return reservation.StatusInvalidFlags
	case event.Reserved != reservation.Event{}.Reserved && !hasRange && !hasGroup,
		!event.OperationID.IsZero() && !event.Operation.TakesOperationID() && !hasLevels &&
			(!event.Operation.IsHold() || event.Flags&reservation.FlagClass == 0):
		return reservation.StatusInvalidReservedBytes
	case !event.Operation.IsPrivileged() && m.namesOtherChannel(event):
		return reservation.StatusChannelMismatch
	}
	return reservation.StatusOK
}

// acceptsLastFlag reports whether the bit of reservation.FlagExpiredOnly has a meaning in the event.
func (m *Model) acceptsLastFlag(event reservation.Event) bool {
	requiresCustomerID := event.Operation == reservation.OperationSetCustomerLimit &&
		event.Flags&reservation.FlagAllowAnonymous == 0
	return event.Operation == reservation.OperationReleaseReservation ||
		m.rulesVersion >= wire.RulesVersion6 && (event.IsVoid() || requiresCustomerID)
}

// executeEvent changes nothing if it rejects the event, except in transferOrder.
func (m *Model) executeEvent(event reservation.Event) reservation.Result {
	m.eventChannel = m.findChannel(event.ReservationID, m.channel)
	switch status := m.checkAccess(event); {
	case status != reservation.StatusOK:
		return newResult(status)
	case event.IsVoid() && event.ReservationID.IsZero():
		return newResult(reservation.StatusInvalidReservationID)
	case event.IsVoid():
		return newResult(reservation.StatusReservationEnded)
	case event.Operation == reservation.OperationTransferReservation:
		return m.transferOrder(normalizeOrderEvent(event))
	case event.Operation.IsWholeReservation():
		return m.executeOrder(event)
	case event.Operation.IsPrivileged() && !m.isPrivileged:
		return newResult(reservation.StatusPermissionDenied)
	case event.Operation.IsPrivileged():
		return newResult(m.executeAdministration(event))
	case event.Operation.IsReadOnly():
		return m.executeLookup(event)
	}
	result := m.executeSale(event)
	if result.Status == reservation.StatusShowNotFound && event.Operation == reservation.OperationRelease {
		result = m.releaseHoldsOfDeletedShow(event)
	}
	if result.Status.IsSuccess() && hasOperationID(event) {
		m.recordOperation(event.Show, event)
	}
	return result
}

func getSectionKey(event reservation.Event) sectionKey { return sectionKey{event.Show, event.Section} }

// listSeats returns the seats that the event addresses.
func listSeats(event reservation.Event) []seatKey {
	var seats []seatKey
	for offset := range uint32(event.Quantity) {
		seats = append(seats, seatKey{getSectionKey(event), event.Seat + offset})
	}
	return seats
}

func (m *Model) checkSection(event reservation.Event) reservation.Status {
	if _, exists := m.shows[event.Show]; !exists {
		return reservation.StatusShowNotFound
	}
	if _, exists := m.sections[getSectionKey(event)]; !exists {
		return reservation.StatusSectionNotFound
	}
	return reservation.StatusOK
}

// checkSeats validates an event that addresses quantity seats of a seated section.
func (m *Model) checkSeats(event reservation.Event, quantity uint16) reservation.Status {
	s := m.sections[getSectionKey(event)]
	switch status := m.checkSection(event); {
	case quantity < 1 || quantity > reservation.MaxQuantity:
		return reservation.StatusInvalidQuantity
	case status != reservation.StatusOK:
		return status
	case s.isPool:
		return reservation.StatusWrongSectionKind
	case int64(event.Seat)+int64(quantity) > int64(s.capacity):
		return reservation.StatusSeatNotFound
	}
	return reservation.StatusOK
}

func (t *ticket) isLive() bool { return t.state != reservation.SeatExpired }

// findTickets returns the matching tickets, oldest first.
func (m *Model) findTickets(isMatch func(*ticket) bool) []*ticket {
	var found []*ticket
	for index := range m.tickets {
		if isMatch(&m.tickets[index]) {
			found = append(found, &m.tickets[index])
		}
	}
	return found
}

// findOccupant returns the held or sold ticket of a seat of a seated section, or nil.
func (m *Model) findOccupant(seat seatKey) *ticket {
	for index := range m.tickets {
		if t := &m.tickets[index]; t.seatKey == seat && t.isLive() {
			return t
		}
	}
	return nil
}

func (m *Model) getSeatState(seat seatKey) reservation.SeatState {
	if t := m.findOccupant(seat); t != nil {
		return t.state
	}
	if m.isBlocked[seat] {
		return reservation.SeatBlocked
	}
	return reservation.SeatFree
}

var takenStatuses = map[reservation.SeatState]reservation.Status{
	reservation.SeatHeld:    reservation.StatusSeatHeld,
	reservation.SeatSold:    reservation.StatusSeatSold,
	reservation.SeatBlocked: reservation.StatusSeatBlocked,
}

func (m *Model) getAvailability(key sectionKey) reservation.Availability {
	availability := reservation.Availability{Capacity: m.sections[key].capacity, IsPool: m.sections[key].isPool}
	for _, t := range m.tickets {
		if t.sectionKey == key && t.state == reservation.SeatHeld {
			availability.Held++
		}
		if t.sectionKey == key && t.state == reservation.SeatSold {
			availability.Sold++
		}
	}
	for seat := range m.isBlocked {
		if seat.sectionKey == key && seat.seat < availability.Capacity {
			availability.Blocked++
		}
	}
	availability.Free = availability.Capacity - availability.Held - availability.Sold - availability.Blocked
	return availability
}
