package referencemodel

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func (m *Model) executeSale(event reservation.Event) reservation.Result {
	switch status := m.checkSection(event); {
	case event.Quantity < 1 || event.Quantity > reservation.MaxQuantity:
		return newResult(reservation.StatusInvalidQuantity)
	case event.ReservationID.IsZero():
		return newResult(reservation.StatusInvalidReservationID)
	case event.Operation == reservation.OperationHoldInShow:
		return m.holdInShow(event)
	case status != reservation.StatusOK:
		return newResult(status)
	case m.needsSuspendedHold(event):
		return newResult(reservation.StatusHoldSuspended)
	}
	result := m.dispatchSale(event)
	if !result.Status.IsSuccess() {
		result.Status = m.recognizeEndedSale(event, result.Status)
	} else if event.Operation.IsHold() {
		m.recordHold(event, result.Seat, result.Status == reservation.StatusRepeated)
	}
	return result
}

func (m *Model) dispatchSale(event reservation.Event) reservation.Result {
	if status := m.validateSale(event); status != reservation.StatusOK {
		return newResult(status)
	}
	switch event.Operation {
	case reservation.OperationHold:
		return m.holdSeats(event)
	case reservation.OperationHoldBestAvailable:
		return m.holdBestAvailable(event)
	case reservation.OperationTransfer:
		return m.transferSeats(event)
	default:
		return m.updateTickets(event)
	}
}

func (m *Model) validateSale(event reservation.Event) reservation.Status {
	s := m.sections[getSectionKey(event)]
	seatEnd := int64(s.capacity)
	if s.isPool {
		seatEnd = reservation.MaxReservationSeatCount
	}
	isBestAvailable := event.Operation == reservation.OperationHoldBestAvailable
	hasTimeout := isBestAvailable || event.Operation == reservation.OperationHold ||
		event.Operation == reservation.OperationExtend
	isMissing := func(seat seatKey) bool {
		isOwned := func(t ticket) bool { return t.seatKey == seat && t.reservationID == event.ReservationID }
		return int64(seat.seat) >= seatEnd && (event.Operation.IsHold() || !slices.ContainsFunc(m.tickets, isOwned))
	}
	switch {
	case isBestAvailable && s.isPool:
		return reservation.StatusWrongSectionKind
	case isBestAvailable && event.Seat > reservation.MaxLineIndex:
		return reservation.StatusInvalidValue
	case !isBestAvailable && slices.ContainsFunc(listSeats(event), isMissing):
		return reservation.StatusSeatNotFound
	case hasTimeout && event.TimeoutSeconds > reservation.MaxTimeoutSeconds:
		return reservation.StatusInvalidTimeout
	case event.Operation.IsHold() && !m.hasClass(event.Show, getSelection(event)):
		return reservation.StatusClassNotFound
	case event.Operation == reservation.OperationTransfer &&
		(event.TargetReservationID.IsZero() || event.TargetReservationID == event.ReservationID):
		return reservation.StatusInvalidReservationID
	}
	return reservation.StatusOK
}

func describeTickets(status reservation.Status, first *ticket, quantity uint16) reservation.Result {
	return reservation.Result{
		Status: status, State: first.state, Quantity: quantity, Seat: first.seat, ExpiresAt: first.getShownExpiry(),
	}
}

// findOwned returns the held or sold tickets that reservation id has among the event's seats, by seat.
func (m *Model) findOwned(event reservation.Event, id reservation.ID) []*ticket {
	var owned []*ticket
	for _, seat := range listSeats(event) {
		owned = append(owned, m.findTickets(func(t *ticket) bool {
			return t.seatKey == seat && t.reservationID == id && t.isLive()
		})...)
	}
	return owned
}

// checkOwnership returns StatusOK if the event's reservation holds or has bought all of its seats.
func (m *Model) checkOwnership(event reservation.Event) reservation.Status {
	for _, seat := range listSeats(event) {
		found := m.findTickets(func(t *ticket) bool {
			return t.seatKey == seat && t.reservationID == event.ReservationID
		})
		switch {
		case len(found) == 1 && found[0].isLive():
		case len(found) == 1:
			return reservation.StatusHoldExpired
		case !m.sections[seat.sectionKey].isPool && m.findOccupant(seat) != nil:
			return reservation.StatusNotOwner
		default:
			return reservation.StatusReservationNotFound
		}
	}
	return reservation.StatusOK
}

func containsState(tickets []*ticket, state reservation.SeatState) bool {
	return slices.ContainsFunc(tickets, func(t *ticket) bool { return t.state == state })
}

// deleteTickets deletes the tickets, expired ones too, that reservation id has among the event's seats.
func (m *Model) deleteTickets(event reservation.Event, id reservation.ID) {
	seats := listSeats(event)
	m.tickets = slices.DeleteFunc(m.tickets, func(t ticket) bool {
		return t.reservationID == id && slices.Contains(seats, t.seatKey)
	})
}

func (m *Model) computeExpiry(event reservation.Event) uint32 {
	if event.TimeoutSeconds != 0 {
		return m.nowCeiling + event.TimeoutSeconds
	}
	return m.nowCeiling + min(reservation.DefaultTimeoutSeconds, m.shows[event.Show].HoldLimitSeconds)
}

func (t *ticket) replaceUserData(event reservation.Event) {
	if event.UserData != [32]byte{} {
		t.userData = event.UserData
	}
}

// updateTickets executes a confirmation, a release, a refund or an extension.
func (m *Model) updateTickets(event reservation.Event) reservation.Result {
	seats := listSeats(event)
	owned := m.findTickets(func(t *ticket) bool {
		return t.reservationID == event.ReservationID && slices.Contains(seats, t.seatKey)
	})
	slices.SortFunc(owned, compareSeats)
	// A release also accepts expired tickets.
	status := m.checkOwnership(event)
	if status != reservation.StatusOK && (event.Operation != reservation.OperationRelease || len(owned) != len(seats)) {
		return newResult(status)
	}
	hasHeld, hasSold := containsState(owned, reservation.SeatHeld), containsState(owned, reservation.SeatSold)
	switch operation := event.Operation; {
	case !event.CustomerID.IsZero() && event.CustomerID != owned[0].customerID:
		return newResult(reservation.StatusCustomerMismatch)
	case operation == reservation.OperationConfirm && (hasOtherSale(event, owned) || m.isSecondPayment(event, owned)):
		return newResult(reservation.StatusAlreadyConfirmed)
	case operation == reservation.OperationConfirm && m.hasCancelledHold(owned):
		return newResult(reservation.StatusShowCancelled)
	case operation == reservation.OperationConfirm && m.isAmbiguousConfirmation(event, owned):
		return newResult(reservation.StatusOperationIDRequired)
	case operation == reservation.OperationConfirm:
		for _, t := range owned {
			if t.state == reservation.SeatHeld {
				t.state, t.expiresAt = reservation.SeatSold, 0
				t.replaceUserData(event)
			}
		}
		m.recordPayment(owned)
		return describeTickets(getChangeStatus(hasHeld), owned[0], event.Quantity)
	case operation == reservation.OperationRefund && hasHeld:
		return newResult(reservation.StatusNotConfirmed)
	case operation == reservation.OperationRefund && m.isAmbiguousRefund(event):
		return newResult(reservation.StatusOperationIDRequired)
	case operation != reservation.OperationRefund && hasSold:
		return newResult(reservation.StatusAlreadyConfirmed)
	case operation == reservation.OperationExtend:
		return m.extendHolds(event, owned)
	case operation == reservation.OperationRelease && m.mayRepeatUpdate(event):
		return newResult(reservation.StatusOperationIDRequired)
	default:
		return m.freeTickets(event, owned)
	}
}

func compareSeats(first, second *ticket) int { return int(first.seat) - int(second.seat) }

// hasOtherSale reports whether one of the tickets is sold with other user data than the event sets.
func hasOtherSale(event reservation.Event, tickets []*ticket) bool {
	return event.UserData != [32]byte{} && slices.ContainsFunc(tickets, func(t *ticket) bool {
		return t.state == reservation.SeatSold && t.userData != event.UserData
	})
}

func (m *Model) freeTickets(event reservation.Event, owned []*ticket) reservation.Result {
	result := newResult(reservation.StatusOK)
	result.State, result.Quantity, result.Seat = reservation.SeatFree, event.Quantity, event.Seat
	if !owned[0].isLive() {
		result.State = reservation.SeatExpired
	}
	for _, t := range owned {
		if t.state == reservation.SeatSold {
			m.recordLoss(*t, m.getRefundKind(event))
		}
	}
	if event.Operation == reservation.OperationRelease {
		m.recordRelease(event, owned)
	}
	m.deleteTickets(event, event.ReservationID)
	return result
}

func (m *Model) extendHolds(event reservation.Event, owned []*ticket) reservation.Result {
	switch {
	case event.TimeoutSeconds > reservation.MaxTimeoutSeconds:
		return newResult(reservation.StatusInvalidTimeout)
	case m.hasCancelledHold(owned):
		return newResult(reservation.StatusShowCancelled)
	}
	getExpiry := func(t *ticket) uint32 { return m.computeExpiry(event.WithShow(t.show)) }
	extended := slices.DeleteFunc(slices.Clone(owned), func(t *ticket) bool {
		return t.getShownExpiry() >= getExpiry(t)
	})
	for _, t := range extended {
		if event.TimeoutSeconds > m.shows[t.show].HoldLimitSeconds {
			return newResult(reservation.StatusInvalidTimeout)
		}
	}
	for _, t := range extended {
		if getExpiry(t)+t.getUncountedSeconds() > t.heldAt+m.shows[t.show].HoldLimitSeconds {
			return newResult(reservation.StatusExtensionLimitExceeded)
		}
	}
	if len(extended) > 0 && m.mayRepeatUpdate(event) {
		return newResult(reservation.StatusOperationIDRequired)
	}
	for _, t := range extended {
		t.extendHold(getExpiry(t))
	}
	m.recordExtension(event, owned)
	return describeTickets(getChangeStatus(len(extended) > 0), owned[0], event.Quantity)
}

// checkRecipient returns StatusOK if reservation id of the event's customer may take the event's
// seats, of which addedCount are new to the customer. They replace the order line line.
func (m *Model) checkRecipient(event reservation.Event, id reservation.ID, addedCount, line int) reservation.Status {
	seats := listSeats(event)
	existing := m.findAnyTicket(id)
	isReplaced := m.selectReplacedTickets(event, id, line)
	kept := m.findTickets(func(t *ticket) bool { return t.reservationID == id && !isReplaced(t) })
	limit := int(m.shows[event.Show].CustomerLimit)
	switch {
	case existing != nil && existing.customerID != event.CustomerID && !m.hasEarlierRules():
		return reservation.StatusCustomerMismatch
	case len(kept)+len(seats) > reservation.MaxReservationSeatCount:
		return reservation.StatusReservationFull
	case event.Operation.IsHold() && event.CustomerID.IsZero() && m.requiresCustomerID(event.Show):
		return reservation.StatusCustomerIDRequired
	case limit != 0 && addedCount > 0 && m.countCustomerTickets(event, id)+addedCount > limit:
		return reservation.StatusCustomerLimitExceeded
	}
	return reservation.StatusOK
}

// checkSale returns StatusOK if the sale is open and, if needsCount, enough seats are free.
func (m *Model) checkSale(event reservation.Event, needsCount bool) reservation.Status {
	availability := m.countSelectedSeats(event)
	allocationState := m.getAllocationState(event.Show, getSelection(event).Allocation)
	switch saleState := max(m.shows[event.Show].SaleState, allocationState); {
	case saleState == reservation.SalePaused:
		return reservation.StatusSalePaused
	case saleState == reservation.SaleCancelled:
		return reservation.StatusShowCancelled
	case saleState == reservation.SaleClosed:
		return reservation.StatusSaleClosed
	case needsCount && availability.Free+availability.Held < uint32(event.Quantity):
		return reservation.StatusSoldOut
	case needsCount && availability.Free < uint32(event.Quantity):
		return reservation.StatusTemporarilyHeld
	}
	return reservation.StatusOK
}

func (m *Model) holdSeats(event reservation.Event) reservation.Result {
	isPool := m.sections[getSectionKey(event)].isPool
	owned := m.findOwned(event, event.ReservationID)
	switch status := m.checkSale(event, isPool); {
	case len(owned) > 0:
		return m.answerRepeatedHold(event, owned)
	case m.hasHoldEnded(event):
		return newResult(reservation.StatusReservationEnded)
	case event.TimeoutSeconds > m.shows[event.Show].HoldLimitSeconds:
		return newResult(reservation.StatusInvalidTimeout)
	case slices.ContainsFunc(listSeats(event), func(seat seatKey) bool { return !m.isSeatSelected(event, seat) }):
		return newResult(reservation.StatusClassMismatch)
	case status != reservation.StatusOK:
		return newResult(status)
	}
	for _, seat := range listSeats(event) {
		if state := m.getSeatState(seat); !isPool && state != reservation.SeatFree {
			return newResult(takenStatuses[state])
		}
	}
	return m.createHolds(event, noLine)
}

// answerRepeatedHold answers a hold that finds the tickets owned, by seat, in its reservation.
func (m *Model) answerRepeatedHold(event reservation.Event, owned []*ticket) reservation.Result {
	first, last := owned[0], owned[len(owned)-1]
	isWhole := len(owned) == int(event.Quantity) && last.seat-first.seat+1 == uint32(event.Quantity) &&
		consistsOfWholeHolds(owned)
	isDifferent := slices.ContainsFunc(owned, func(t *ticket) bool {
		hasUserData := t.userData == event.UserData || t.holdUserData == event.UserData
		isShorter := t.state == reservation.SeatHeld && t.expiresAt-t.heldAt < m.computeExpiry(event)-m.nowCeiling &&
			(event.TimeoutSeconds != 0 || !t.hasDefaultTimeout)
		return t.holdQuantity == 0 || t.sectionKey != getSectionKey(event) || !hasUserData || isShorter ||
			!isSelected(event, t.class)
	})
	switch {
	case first.customerID != event.CustomerID:
		return newResult(reservation.StatusCustomerMismatch)
	case !isWhole || isDifferent || m.isTakenForPartOfAHold(first, last):
		return newResult(reservation.StatusReservationConflict)
	}
	return describeTickets(reservation.StatusRepeated, first, event.Quantity)
}

// consistsOfWholeHolds reports whether tickets has every ticket of each hold that created one of them.
func consistsOfWholeHolds(tickets []*ticket) bool {
	ticketCounts := map[[2]uint32]uint32{}
	for _, t := range tickets {
		ticketCounts[[2]uint32{t.holdSeat, t.holdQuantity}]++
	}
	return !slices.ContainsFunc(tickets, func(t *ticket) bool {
		return ticketCounts[[2]uint32{t.holdSeat, t.holdQuantity}] != t.holdQuantity
	})
}

func (m *Model) createHolds(event reservation.Event, line int) reservation.Result {
	status := m.checkRecipient(event, event.ReservationID, int(event.Quantity), line)
	if status != reservation.StatusOK {
		return newResult(status)
	}
	if m.isEnded(event, line) {
		return newResult(reservation.StatusReservationEnded)
	}
	channel := m.findChannel(event.ReservationID, m.channel)
	m.replaceExpiredTickets(event, event.ReservationID, line)
	for _, seat := range listSeats(event) {
		m.tickets = append(m.tickets, ticket{
			seatKey: seat, state: reservation.SeatHeld, reservationID: event.ReservationID,
			customerID: event.CustomerID, hasDefaultTimeout: event.TimeoutSeconds == 0,
			userData: event.UserData, heldAt: m.nowCeiling, expiresAt: m.computeExpiry(event), line: line,
			holdSeat: event.Seat, holdQuantity: uint32(event.Quantity), holdUserData: event.UserData,
			class: m.getTicketClass(event, seat), isCounted: m.shows[event.Show].CustomerLimit != 0, channel: channel,
			isOfRulesVersion1: m.rulesVersion == wire.RulesVersion1,
		})
	}
	return describeTickets(reservation.StatusOK, &m.tickets[len(m.tickets)-int(event.Quantity)], event.Quantity)
}

func (t *ticket) isInLine(event reservation.Event, line int) bool {
	return t.reservationID == event.ReservationID && t.line == line && t.show == event.Show &&
		(t.section == event.Section || event.Flags&reservation.FlagExclusiveLine != 0)
}

func (m *Model) holdBestAvailable(event reservation.Event) reservation.Result {
	key, line := getSectionKey(event), int(event.Seat)
	owned := m.findTickets(func(t *ticket) bool { return t.isInLine(event, line) && t.isLive() && t.sectionKey == key })
	if len(owned) == 0 {
		owned = m.findTickets(func(t *ticket) bool { return t.isInLine(event, line) && t.isLive() })
	}
	slices.SortFunc(owned, compareSeats)
	switch status := m.checkSale(event, true); {
	case len(owned) > 0:
		return m.answerRepeatedHold(event, owned)
	case m.hasHoldEnded(event):
		return newResult(reservation.StatusReservationEnded)
	case event.TimeoutSeconds > m.shows[event.Show].HoldLimitSeconds:
		return newResult(reservation.StatusInvalidTimeout)
	case status != reservation.StatusOK:
		return newResult(status)
	case m.hasEarlierRules():
		return m.holdReportedSeats(event, line)
	}
	var isFound bool
	event.Seat, isFound = m.findAdjacentSeats(event, nil)
	if !isFound {
		return newResult(reservation.StatusNoAdjacentSeats)
	}
	expired, lost := m.listAvoidedSeats(event, line)
	isChosen := func(seat uint32) bool { return seat >= event.Seat && seat < event.Seat+uint32(event.Quantity) }
	if avoided := slices.Concat(expired, lost); slices.ContainsFunc(avoided, isChosen) {
		if otherSeat, isFound := m.findAdjacentSeats(event, avoided); isFound {
			event.Seat = otherSeat
		} else if slices.ContainsFunc(expired, isChosen) {
			return newResult(reservation.StatusReservationConflict)
		}
	}
	return m.createHolds(event, line)
}

func (m *Model) findAdjacentSeats(event reservation.Event, excluded []uint32) (firstSeat uint32, isFound bool) {
	quantity := int(event.Quantity)
	blocks := slices.DeleteFunc(m.listFreeBlocks(event, excluded), func(block []uint32) bool {
		return len(block) < quantity
	})
	if len(blocks) == 0 {
		return 0, false
	}
	preferredIndex := slices.IndexFunc(blocks, func(block []uint32) bool { return len(block) != quantity+1 })
	return blocks[max(preferredIndex, 0)][0], true
}

// listFreeBlocks returns the maximal ranges of adjacent free seats of the event's section that are not excluded.
func (m *Model) listFreeBlocks(event reservation.Event, excluded []uint32) [][]uint32 {
	key := getSectionKey(event)
	var blocks [][]uint32
	isInBlock := false
	for seat := range m.sections[key].capacity {
		if m.getSeatState(seatKey{key, seat}) != reservation.SeatFree || slices.Contains(excluded, seat) ||
			!m.isSeatSelected(event, seatKey{key, seat}) {
			isInBlock = false
			continue
		}
		if !isInBlock || m.hasGap(seatKey{key, seat}) {
			blocks = append(blocks, nil)
		}
		blocks[len(blocks)-1] = append(blocks[len(blocks)-1], seat)
		isInBlock = true
	}
	return blocks
}

func (m *Model) hasGap(seat seatKey) bool {
	if hasGap, isSet := m.hasGapBefore[seat]; isSet {
		return hasGap
	}
	rowLength := m.sections[seat.sectionKey].rowLength
	return rowLength != 0 && seat.seat%rowLength == 0
}
