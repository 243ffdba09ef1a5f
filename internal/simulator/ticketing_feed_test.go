package simulator

import (
	"fmt"
	"maps"
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
)

var _ FeedModel = (*ticketingWorkload)(nil)

type seatKey struct {
	show, section, seat uint32
	reservationID       reservation.ID
}

type seatValue struct {
	state    reservation.SeatState
	userData [32]byte
}

func decodeChanges(records []byte) (changes []inventory.Change) {
	for record := range slices.Chunk(records, packlog.EventSize) {
		var change inventory.Change
		change.State, change.ExpiresAt = eventview.DecodeChange((*[packlog.EventSize]byte)(record), &change.Event)
		changes = append(changes, change)
	}
	return changes
}

// observedMachine keeps the changes of the last prepare in logged time, before SwapChanges converts them.
type observedMachine struct {
	*inventory.Machine
	changes []inventory.Change
	// omitsReadKeys is that of rereadingWorkload.
	omitsReadKeys bool
}

func (m *observedMachine) SwapChanges(spare []byte) []byte {
	m.changes = m.GetChanges()
	return m.Machine.SwapChanges(spare)
}

func (w *ticketingWorkload) CheckState(machine packlog.StateMachine) error {
	w.machine = machine.(*observedMachine)
	return nil
}

func (w *ticketingWorkload) CheckChanges(records []byte) error {
	expected := w.machine.changes
	w.changes = append(w.changes, expected)
	for index := range expected {
		expected[index].ExpiresAt = w.prepare.CalendarOffset.ConvertExpiry(expected[index].ExpiresAt)
	}
	if actual := decodeChanges(records); !slices.Equal(actual, expected) {
		return fmt.Errorf("the changes are %+v, expected %+v", actual, expected)
	}
	return nil
}

// CheckSnapshot requires the seats that the changes up to op add up to.
func (w *ticketingWorkload) CheckSnapshot(op uint64, records []byte) error {
	snapshot, expected := decodeChanges(records), sumChanges(slices.Concat(w.changes[:op]...))
	if len(snapshot) != len(expected) || !maps.Equal(sumChanges(snapshot), expected) {
		return fmt.Errorf("its %d seats differ from the %d seats of the changes", len(snapshot), len(expected))
	}
	return nil
}

func sumChanges(changes []inventory.Change) map[seatKey]seatValue {
	seats := map[seatKey]seatValue{}
	for index := range changes {
		applyChange(seats, &changes[index])
	}
	return seats
}

// applyChange updates the held and sold seats as docs/reference/change-feed.md tells a consumer to.
func applyChange(seats map[seatKey]seatValue, change *inventory.Change) {
	event := &change.Event
	if change.State == 0 {
		if event.Operation == reservation.OperationDeleteShow {
			maps.DeleteFunc(seats, func(key seatKey, _ seatValue) bool { return key.show == event.Show })
		}
		return
	}
	key := seatKey{event.Show, event.Section, event.Seat, event.ReservationID}
	delete(seats, key)
	if event.Operation == reservation.OperationTransfer {
		key.reservationID = event.TargetReservationID
		if event.Value != 0 {
			key.seat = event.Value - 1
		}
	}
	if change.State == reservation.SeatHeld || change.State == reservation.SeatSold {
		seats[key] = seatValue{change.State, event.UserData}
	}
}
