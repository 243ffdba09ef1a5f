package referencemodel

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func (m *Model) executeAdministration(event reservation.Event) reservation.Status {
	switch event.Operation {
	case reservation.OperationCreateShow:
		return m.createShow(event)
	case reservation.OperationCreateSection:
		return m.createSection(event, section{capacity: event.Value, rowLength: uint32(event.Quantity)})
	case reservation.OperationCreatePool:
		return m.createSection(event, section{capacity: event.Value, isPool: true})
	case reservation.OperationSetCapacity:
		return m.setCapacity(event)
	case reservation.OperationBlock, reservation.OperationUnblock:
		return m.setBlocked(event)
	case reservation.OperationSetSectionLabel:
		if status := m.checkSection(event); status != reservation.StatusOK {
			return status
		}
		return bindLabel(m.sectionLabels, getSectionKey(event), event.GetLabel(), func(key sectionKey) bool {
			return key.show == event.Show
		})
	case reservation.OperationSetSeatLabel:
		return m.setSeatLabel(event)
	case reservation.OperationDeleteShow:
		return m.deleteShow(event)
	case reservation.OperationRaiseLimit:
		return raiseLimit(event)
	case reservation.OperationSetSeatClass:
		return m.setSeatClass(event)
	case reservation.OperationSetAllocationState:
		return m.setAllocationState(event)
	case reservation.OperationSetAllocationCapacity:
		return m.setAllocationCapacity(event)
	case reservation.OperationMoveAllocation:
		return m.moveAllocation(event)
	case reservation.OperationSetLimitScope:
		return m.setLimitScope(event)
	case reservation.OperationSetSectionRanking:
		return m.setSectionRanking(event)
	default:
		return m.configureShow(event)
	}
}

func (m *Model) createShow(event reservation.Event) reservation.Status {
	if event.Value > reservation.MaxCustomerLimit || event.TimeoutSeconds > reservation.MaxTimeoutSeconds {
		return reservation.StatusInvalidValue
	}
	show := reservation.Show{
		SaleState: reservation.SaleOpen, CustomerLimit: event.Value,
		HoldLimitSeconds: cmp.Or(event.TimeoutSeconds, reservation.MaxTimeoutSeconds),
	}
	if event.Flags&reservation.FlagPaused != 0 {
		show.SaleState = reservation.SalePaused
	}
	refusesAnonymous := event.Flags&reservation.FlagAllowAnonymous == 0
	if existing, exists := m.shows[event.Show]; exists {
		existing.SectionCount, existing.SectionIDEnd, existing.Incarnation = 0, 0, 0
		isRefused, isSet := m.refusesAnonymous[event.Show]
		if existing != show || isSet && isRefused != refusesAnonymous {
			return reservation.StatusShowConflict
		}
		return reservation.StatusRepeated
	}
	if slices.Contains(m.deletedShows, event.Show) {
		return reservation.StatusShowDeleted
	}
	if m.rulesVersion >= wire.RulesVersion6 {
		m.refusesAnonymous[event.Show] = refusesAnonymous
	}
	show.Incarnation = m.deletionCount
	m.shows[event.Show] = show
	return reservation.StatusOK
}

func (m *Model) isShowInUse(show uint32) bool {
	return len(m.findTickets(func(t *ticket) bool { return t.show == show && t.isLive() })) > 0
}

func (m *Model) deleteShow(event reservation.Event) reservation.Status {
	switch show, exists := m.shows[event.Show]; {
	case event.Value > 1:
		return reservation.StatusInvalidValue
	case !exists:
		return reservation.StatusShowNotFound
	case (show.SaleState == reservation.SaleOpen || show.SaleState == reservation.SalePaused) &&
		m.rulesVersion > wire.RulesVersion1:
		return reservation.StatusSaleNotClosed
	case event.Value == 0 && m.isShowInUse(event.Show):
		return reservation.StatusShowInUse
	}
	if m.deletionCount++; m.rulesVersion > wire.RulesVersion1 {
		m.deletedShows = append(m.deletedShows, event.Show)
	}
	delete(m.shows, event.Show)
	m.tickets = slices.DeleteFunc(m.tickets, func(t ticket) bool {
		return t.show == event.Show && (t.state == reservation.SeatSold || m.rulesVersion == wire.RulesVersion1)
	})
	for _, t := range m.findTickets(func(t *ticket) bool { return t.show == event.Show }) {
		t.state, t.isDetached = reservation.SeatExpired, true
		if m.rulesVersion < wire.RulesVersion3 {
			t.expiresAt = 0 // Only a hold of its reservation retains it.
		}
	}
	m.lostTickets = slices.DeleteFunc(m.lostTickets, func(t ticket) bool { return t.show == event.Show })
	m.forgetOperations()
	deleteKeysOfShow(m.transfers, event.Show)
	deleteKeysOfShow(m.sections, event.Show)
	deleteKeysOfShow(m.isBlocked, event.Show)
	deleteKeysOfShow(m.hasGapBefore, event.Show)
	deleteKeysOfShow(m.sectionLabels, event.Show)
	deleteKeysOfShow(m.seatLabels, event.Show)
	return reservation.StatusOK
}

// releaseHoldsOfDeletedShow executes a valid release whose show does not exist.
func (m *Model) releaseHoldsOfDeletedShow(event reservation.Event) reservation.Result {
	isAddressed := func(t *ticket) bool {
		return t.reservationID == event.ReservationID && slices.Contains(listSeats(event), t.seatKey)
	}
	tickets := m.findTickets(isAddressed)
	switch {
	case len(tickets) < int(event.Quantity):
		return newResult(reservation.StatusShowNotFound)
	case !event.CustomerID.IsZero() && event.CustomerID != tickets[0].customerID:
		return newResult(reservation.StatusCustomerMismatch)
	case m.mayRepeatUpdate(event):
		return newResult(reservation.StatusOperationIDRequired)
	}
	m.recordRelease(event, tickets)
	m.tickets = slices.DeleteFunc(m.tickets, func(t ticket) bool { return isAddressed(&t) })
	return reservation.Result{
		Status: reservation.StatusOK, State: reservation.SeatExpired, Quantity: event.Quantity, Seat: event.Seat,
	}
}

// showKey is a map key that belongs to a show.
type showKey interface {
	comparable
	getShow() uint32
}

func (key sectionKey) getShow() uint32 { return key.show }

func deleteKeysOfShow[Key showKey, Value any](entries map[Key]Value, show uint32) {
	maps.DeleteFunc(entries, func(key Key, _ Value) bool { return key.getShow() == show })
}

// raiseLimit rejects every limit, because each is below that of the model's unbounded tables. The
// limits of the session tables belong to the executor.
func raiseLimit(event reservation.Event) reservation.Status {
	table, _ := event.GetRaisedLimit()
	if table == 0 || table >= reservation.TableSessions && table != reservation.TableEndedHolds {
		return reservation.StatusInvalidValue
	}
	return reservation.StatusLimitOutOfRange
}

// ApplyPromotion pauses every open sale.
func (m *Model) ApplyPromotion() {
	for id, show := range m.shows {
		if show.SaleState == reservation.SaleOpen {
			show.SaleState = reservation.SalePaused
			m.shows[id] = show
		}
	}
}

func (m *Model) configureShow(event reservation.Event) reservation.Status {
	before, exists := m.shows[event.Show]
	show, isValid := before, false
	switch event.Operation {
	case reservation.OperationSetSaleState:
		show.SaleState = reservation.SaleState(event.Value)
		isValid = event.Value >= uint32(reservation.SaleOpen) && event.Value <= uint32(reservation.SaleCancelled)
	case reservation.OperationSetHoldLimit:
		show.HoldLimitSeconds = cmp.Or(event.TimeoutSeconds, reservation.MaxTimeoutSeconds)
		isValid = event.TimeoutSeconds <= reservation.MaxTimeoutSeconds
	default:
		show.CustomerLimit = event.Value
		isValid = event.Value <= reservation.MaxCustomerLimit
	}
	switch {
	case !exists:
		return reservation.StatusShowNotFound
	case !isValid:
		return reservation.StatusInvalidValue
	case before.CustomerLimit == 0 && show.CustomerLimit != 0 && m.isShowInUse(event.Show):
		return reservation.StatusShowInUse
	}
	m.shows[event.Show] = show
	changingFlag := reservation.FlagRequireCustomerID
	if m.refusesAnonymous[event.Show] {
		changingFlag = reservation.FlagAllowAnonymous
	}
	if event.Operation == reservation.OperationSetCustomerLimit && event.Flags&changingFlag != 0 {
		m.refusesAnonymous[event.Show] = changingFlag == reservation.FlagRequireCustomerID
		return reservation.StatusOK
	}
	return getChangeStatus(show != before)
}

func (s section) hasValidCapacity() bool {
	if s.isPool {
		return s.capacity <= reservation.MaxPoolCapacity
	}
	return s.capacity <= reservation.MaxSectionCapacity
}

func (m *Model) createSection(event reservation.Event, created section) reservation.Status {
	switch status := m.checkSection(event); {
	case event.Section > reservation.MaxSectionID || !created.hasValidCapacity():
		return reservation.StatusInvalidValue
	case status == reservation.StatusShowNotFound:
		return status
	case status == reservation.StatusOK && m.sections[getSectionKey(event)] == created:
		return reservation.StatusRepeated
	case status == reservation.StatusOK:
		return reservation.StatusSectionConflict
	}
	m.sections[getSectionKey(event)] = created
	show := m.shows[event.Show]
	show.SectionCount++
	show.SectionIDEnd = max(show.SectionIDEnd, event.Section+1)
	m.shows[event.Show] = show
	return reservation.StatusOK
}

func (m *Model) setCapacity(event reservation.Event) reservation.Status {
	key := getSectionKey(event)
	before := m.sections[key]
	s := before
	s.capacity = event.Value
	taken := m.findTickets(func(t *ticket) bool { return t.sectionKey == key && t.isLive() })
	removed := m.findTickets(func(t *ticket) bool { return t.sectionKey == key && t.isLive() && t.seat >= s.capacity })
	switch status := m.checkSection(event); {
	case status != reservation.StatusOK:
		return status
	case !s.hasValidCapacity(), m.isClassified[key] && !s.isPool && s.capacity > reservation.MaxClassifiedCapacity:
		return reservation.StatusInvalidValue
	case len(taken) > int(s.capacity) || !s.isPool && len(removed) > 0,
		s.isPool && s.capacity+m.countAllocation(key, reservation.PublicAllocation).Free < before.capacity:
		return reservation.StatusCapacityInUse
	}
	m.sections[key] = s
	maps.DeleteFunc(m.isBlocked, func(seat seatKey, _ bool) bool {
		return seat.sectionKey == key && seat.seat >= s.capacity && m.rulesVersion < wire.RulesVersion4
	})
	return getChangeStatus(s != before)
}

func (m *Model) setBlocked(event reservation.Event) reservation.Status {
	if status := m.checkSeats(event, event.Quantity); status != reservation.StatusOK {
		return status
	}
	isBlocking := event.Operation == reservation.OperationBlock
	for _, seat := range listSeats(event) {
		if t := m.findOccupant(seat); isBlocking && t != nil {
			return takenStatuses[t.state]
		}
	}
	blockedCount := len(m.isBlocked)
	for _, seat := range listSeats(event) {
		if isBlocking {
			m.isBlocked[seat] = true
		} else {
			delete(m.isBlocked, seat)
		}
	}
	return getChangeStatus(len(m.isBlocked) != blockedCount)
}

// findLabel returns the key in scope that has the label. There is at most one.
func findLabel[Key comparable](
	labels map[Key]reservation.Label, label reservation.Label, isInScope func(Key) bool,
) (found Key, exists bool) {
	for key, candidate := range labels {
		if candidate == label && isInScope(key) {
			return key, true
		}
	}
	return found, false
}

func bindLabel[Key comparable](
	labels map[Key]reservation.Label, key Key, label reservation.Label, isInScope func(Key) bool,
) reservation.Status {
	current, hasLabel := labels[key]
	_, isInUse := findLabel(labels, label, isInScope)
	switch {
	case label == reservation.Label{}:
		return reservation.StatusInvalidLabel
	case current == label:
		return reservation.StatusRepeated
	case hasLabel || isInUse:
		return reservation.StatusLabelConflict
	}
	labels[key] = label
	return reservation.StatusOK
}

func (m *Model) setSeatLabel(event reservation.Event) reservation.Status {
	if status := m.checkSeats(event, 1); status != reservation.StatusOK {
		return status
	}
	seat := seatKey{getSectionKey(event), event.Seat}
	if m.isUnblockedByOldImporter(seat) {
		return reservation.StatusSeatBlocked
	}
	status := bindLabel(m.seatLabels, seat, event.GetLabel(), func(key seatKey) bool {
		return key.sectionKey == seat.sectionKey
	})
	if hasGap := event.Flags&reservation.FlagGapBefore != 0; status.IsSuccess() && hasGap != m.hasGap(seat) {
		m.hasGapBefore[seat] = hasGap
		return reservation.StatusOK
	}
	return status
}

// isUnblockedByOldImporter reports whether the current chain is only the first label and the unblocking of seat.
func (m *Model) isUnblockedByOldImporter(seat seatKey) bool {
	_, hasLabel := m.seatLabels[seat]
	last := m.chain[len(m.chain)-1]
	return m.rulesVersion >= wire.RulesVersion4 && len(m.chain) == 2 && m.isBlocked[seat] && !hasLabel &&
		last.Operation == reservation.OperationUnblock && slices.Contains(listSeats(last), seat)
}

// PauseOpenSales applies a restore.
func (m *Model) PauseOpenSales() {
	for id, show := range m.shows {
		if show.SaleState == reservation.SaleOpen {
			show.SaleState = reservation.SalePaused
			m.shows[id] = show
		}
	}
}
