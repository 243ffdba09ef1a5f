package inventory

import "github.com/palomar-seats/packlog/reservation"

// An operation tombstone of wire.RulesVersion2 says nothing about the other writes of its chain. But under those rules
// each sold seat stays with its reservation or leaves a tombstone, for as long as its show exists.

// mayHaveAppliedChain reports false if the state proves that a write of the chain without an operation ID has never
// applied.
func (m *Machine) mayHaveAppliedChain(chain []reservation.Event) bool {
	for index, event := range chain {
		isLoss := event.Operation == reservation.OperationRefund || event.Operation == reservation.OperationTransfer
		isSale := event.Operation == reservation.OperationConfirm ||
			event.Operation.IsHold() && isConfirmedHold(chain, index)
		if hasOperationID(&event) || !isLoss && !isSale || m.containsID(deletedShowIDs, event.Show) {
			continue
		}
		if s, _ := m.findSection(&event); s == nil || !m.hasRecordOfSeats(event, s) {
			return false
		}
	}
	return true
}

// hasRecordOfSeats reports whether the reservation has lost each seat of the event, or, for a sale, still has it.
func (m *Machine) hasRecordOfSeats(event reservation.Event, s *section) bool {
	switch {
	case event.Quantity == 0 || event.Quantity > reservation.MaxQuantity:
		return false
	case event.Operation == reservation.OperationHoldBestAvailable:
		if event.Seat > reservation.MaxLineIndex {
			return false
		}
		tickets, _ := m.selectOrderLine(&event)
		return tickets != nil || m.hasLostLine(&event, s.Show)
	case event.Operation == reservation.OperationRefund || event.Operation == reservation.OperationTransfer:
		return s.areSeatsBelow(&event, s.SlotCount) && m.mayHaveLostSeats(&event, s, lossAny, 1<<event.Quantity-1)
	}
	event.UserData = userData{} // A later event may have replaced it.
	return m.mayHaveConfirmed(&event, s)
}
