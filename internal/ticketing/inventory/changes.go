package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// Change is one committed change. The changes of a prepare, and their order, are the same on
// every replica. The expiry of a hold precedes the next change of its seat. The deletion of a show is one
// administrative change that ends all of its seats, and no change of them follows.
type Change struct {
	// Event is the event itself for an administrative change. For a sales operation it describes
	// one seat: Operation (0 for an expiry), Show, Section, Seat, Quantity 1, and the seat's
	// ReservationID, CustomerID and UserData. In a transfer CustomerID and TargetReservationID
	// are the recipient's, and Value is 1 + the new number of a renumbered pool ticket, or 0.
	// TimeoutSeconds is the sales channel.
	Event reservation.Event
	// State is the seat's new state, SeatExpired for an expiry, and 0 for an administrative change.
	State reservation.SeatState
	// ExpiresAt is in Unix seconds. It is set if State is SeatHeld or SeatExpired.
	ExpiresAt uint32
}

// SetChangeRecording starts or stops the recording of changes. It does not affect the state.
// Recording is off by default, because it copies a Change for each changed seat; a replica turns
// it on to serve a change feed. See journal/020-inventory-layout.md for the cost.
func (m *Machine) SetChangeRecording(isRecording bool) {
	m.isRecordingRequested, m.isRecording = isRecording, isRecording || len(m.listCopies) > 0
}

// GetChanges returns a copy of the changes recorded since the start of the latest prepare, in logged time.
func (m *Machine) GetChanges() []Change {
	records := sliceview.Convert[[packlog.EventSize]byte](m.changes)
	changes := make([]Change, len(records))
	for index := range changes {
		change := &changes[index]
		change.State, change.ExpiresAt = eventview.DecodeChange(&records[index], &change.Event)
	}
	return changes
}

// SwapChanges implements packlog.ChangeRecorder.
func (m *Machine) SwapChanges(spare []byte) []byte {
	m.publishedOp.Store(m.currentOp)
	return m.SwapPartialChanges(spare)
}

// SwapPartialChanges is SwapChanges between two batches of a prepare.
func (m *Machine) SwapPartialChanges(spare []byte) []byte {
	changes := m.changes
	m.prefetcher.areChangesCached = true
	m.changes = eventview.ViewEvents(spare[:cap(spare)])[:0]
	for index := 0; m.calendarOffset != 0 && index < len(changes); index++ {
		state, expiresAt := eventview.GetChangeFields(&changes[index])
		eventview.SetChangeFields(&changes[index], state, m.calendarOffset.ConvertExpiry(expiresAt))
	}
	return eventview.ViewEventBytes(changes[:cap(changes)])[:len(changes)*packlog.EventSize]
}

// ListState implements packlog.StateLister.
func (m *Machine) ListState(head packlog.PrepareInfo, visit func(record []byte)) {
	var record [1]reservation.Event
	m.visitTickets(func(ticketIndex uint32, change *Change) {
		record[0] = change.Event
		eventview.SetChangeFields(&record[0], change.State, GetCalendarOffset(head).ConvertExpiry(change.ExpiresAt))
		eventview.SetChangeNames(&record[0], m.getChangeNames(ticketIndex, true))
		visit(eventview.ViewEventBytes(record[:]))
	})
}

func (m *Machine) recordChange(operation reservation.Operation, ticketIndex uint32, state reservation.SeatState) {
	if m.isRecording {
		m.appendChange(operation, ticketIndex, state)
	}
}

func (m *Machine) recordAdministration(event *reservation.Event, actorIndex uint32) {
	if m.isRecording {
		m.changes = append(m.changes, *event)
		eventview.SetChangeFields(&m.changes[len(m.changes)-1], 0, 0)
		eventview.SetChangeNames(&m.changes[len(m.changes)-1], eventview.MakeChangeNames(actorIndex))
	}
}

func (m *Machine) appendChange(operation reservation.Operation, ticketIndex uint32, state reservation.SeatState) {
	m.markListedTicket(ticketIndex)
	m.changes = append(m.changes, reservation.Event{})
	event := &m.changes[len(m.changes)-1]
	eventview.SetChangeFields(event, state, m.describeChange(event, operation, ticketIndex, state))
	eventview.SetChangeNames(event, m.getChangeNames(ticketIndex, state == reservation.SeatExpired))
}

// recordBlockChanges is a faster recordChange for one or more tickets of one reservation and one section. state is not
// SeatExpired.
func (m *Machine) recordBlockChanges(operation reservation.Operation, indexes []uint32, state reservation.SeatState) {
	if !m.isRecording {
		return
	}
	firstIndex := len(m.changes)
	m.appendChange(operation, indexes[0], state)
	m.changes = slices.Grow(m.changes, len(indexes)-1)[:firstIndex+len(indexes)]
	changes := m.changes[firstIndex:]
	firstOrigin := m.tickets.get(indexes[0]).Origin
	mayBeSuspended := state == reservation.SeatHeld && m.HasUnsettledGap()
	for offset := 1; offset < len(indexes); offset++ {
		change, t := &changes[offset], m.tickets.get(indexes[offset])
		*change = changes[0]
		change.Seat, change.UserData = t.Seat, t.UserData
		if mayBeSuspended {
			eventview.SetChangeFields(change, state, m.getHoldExpiry(indexes[offset]))
		}
		if (firstOrigin|t.Origin)&originHasClass != 0 {
			eventview.SetChangeNames(change, m.getChangeNames(indexes[offset], false))
		}
	}
}

// getChangeNames names the current actor, or with namesCreator the one that has created the ticket's reservation.
func (m *Machine) getChangeNames(ticketIndex uint32, namesCreator bool) eventview.ChangeNames {
	t, actorIndex := m.tickets.get(ticketIndex), m.actorIndex
	if namesCreator {
		actorIndex = m.getCreatorActor(t.Reservation)
	}
	names := eventview.MakeChangeNames(actorIndex)
	// The seed shows ruleActors also in a loaded checkpoint, before any prepare.
	if t.Origin&originHasClass != 0 && m.currentSeed.Seed != 0 {
		return names.WithClass(*m.ticketClasses.get(ticketIndex))
	}
	return names
}

// recordOperationID completes the changes of one event, which start at firstIndex.
func (m *Machine) recordOperationID(firstIndex int, id *reservation.ID) {
	for index := firstIndex; index < len(m.changes) && m.hasRule(ruleActors); index++ {
		if change := &m.changes[index]; change.Operation != reservation.OperationExpire {
			eventview.SetChangeOperationID(change, id)
		}
	}
}

// describeChange fills the zero event of a change.
func (m *Machine) describeChange(
	event *reservation.Event, operation reservation.Operation, ticketIndex uint32, state reservation.SeatState,
) (expiresAt uint32) {
	t := m.tickets.get(ticketIndex)
	key := m.sections.get(t.Section).Key
	owner := m.reservations.entries.get(t.Reservation)
	if state == reservation.SeatHeld || state == reservation.SeatExpired {
		expiresAt = m.getHoldExpiry(ticketIndex)
	}
	event.Operation, event.Quantity = operation, 1
	event.Show, event.Section, event.Seat = uint32(key>>32), uint32(key), t.Seat
	event.ReservationID, event.CustomerID, event.UserData = owner.ID, owner.CustomerID, t.UserData
	event.TimeoutSeconds = uint32(m.getChannel(t.Reservation))
	return expiresAt
}

// ForEachTicket visits every held or sold seat as a hold or a confirmation: the state that all
// changes so far add up to. The change is valid during the call. The time is proportional to the
// ticket count, so a serving replica calls it on a Machine that was loaded from a checkpoint.
func (m *Machine) ForEachTicket(visit func(*Change)) {
	m.visitTickets(func(_ uint32, change *Change) { visit(change) })
}

func (m *Machine) visitTickets(visit func(ticketIndex uint32, change *Change)) {
	var change Change
	for index := range m.header.get(0).TicketEnd {
		t, operation := m.tickets.get(index+1), reservation.OperationHold
		if m.isTicketDeleted(t) {
			continue
		}
		if t.State == reservation.SeatSold {
			operation = reservation.OperationConfirm
		} else if t.State != reservation.SeatHeld {
			continue
		}
		change = Change{State: t.State}
		change.ExpiresAt = m.describeChange(&change.Event, operation, index+1, t.State)
		visit(index+1, &change)
	}
}

// recordTransfer is called after the ticket has moved.
func (m *Machine) recordTransfer(ticketIndex uint32, sourceID *reservation.ID, sourceSeat uint32) {
	if m.isRecording {
		m.appendChange(reservation.OperationTransfer, ticketIndex, reservation.SeatSold)
		event := &m.changes[len(m.changes)-1]
		event.ReservationID, event.TargetReservationID = *sourceID, event.ReservationID
		if event.Seat != sourceSeat {
			event.Seat, event.Value = sourceSeat, event.Seat+1
		}
	}
}
