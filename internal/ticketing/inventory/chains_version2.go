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

// hasRecordOfSeats reports whether the reservation has lost each seat as the event would take it. For a sale, it may
// have lost the seat in any way, or still have it.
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
	case !s.areSeatsBelow(&event, s.SlotCount):
		return false
	case event.Operation == reservation.OperationTransfer:
		return m.countTransferredSeats(&event, s.Show) == event.Quantity
	case event.Operation == reservation.OperationRefund:
		seatBits := uint64(1)<<event.Quantity - 1
		return m.mayHaveLostSeats(&event, s, lossRefund, seatBits) ||
			m.mayHaveLostSeats(&event, s, lossExchange, seatBits)
	}
	event.UserData = userData{} // A later event may have replaced it.
	return m.mayHaveConfirmed(&event, s)
}
