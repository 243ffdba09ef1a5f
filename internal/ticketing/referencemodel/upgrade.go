package referencemodel

import (
	"fmt"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// This file keeps the model in step with a machine that starts under earlier rules. The model does not predict which
// chains those rules accept, or which seats their searches select: the digests of the releases freeze that. It applies
// the accepted chains, and predicts the results from the upgrade on. Where earlier rules have recorded too little, it
// also allows the rejections of isRejectedAsEarlierOrder, isTakenForEarlierOperation and isTakenForPartOfAHold.

// unrecordedSeat is the seat of a best available ticket that was lost under wire.RulesVersion1.
const unrecordedSeat = math.MaxUint32

// SetRulesVersion sets the rules of the following calls, from wire.RulesVersion1 on. Only CheckRequest supports
// earlier rules than wire.RulesVersion3.
func (m *Model) SetRulesVersion(version wire.RulesVersion) {
	if m.rulesVersion < wire.RulesVersion4 && version >= wire.RulesVersion4 {
		m.recordUnidentifiedOrders()
	}
	if m.rulesVersion < wire.RulesVersion5 && version >= wire.RulesVersion5 {
		m.hasUnrecordedGroups = m.eventCount != 0
	}
	m.rulesVersion = version
}

func (m *Model) hasEarlierRules() bool { return m.rulesVersion < wire.RulesVersion3 }

// CheckRequest applies one request, and returns an error unless results are possible results of it.
func (m *Model) CheckRequest(events []reservation.Event, results []reservation.Result, isPrivileged bool) error {
	m.isPrivileged = isPrivileged
	start := 0
	for _, chain := range splitChains(events) {
		if err := m.checkChain(chain, results[start:][:len(chain)]); err != nil {
			return fmt.Errorf("%w\nthe chain starts at event %d under rules version %d: %+v",
				err, start, m.rulesVersion, chain)
		}
		start += len(chain)
	}
	m.eventCount += uint32(len(events))
	return nil
}

func (m *Model) checkChain(chain []reservation.Event, results []reservation.Result) error {
	isSuccess := func(result reservation.Result) bool { return result.Status.IsSuccess() }
	if m.hasEarlierRules() && !slices.ContainsFunc(results, isSuccess) {
		return nil
	}
	m.reportedResults = results
	expected := m.executeChain(chain)
	m.reportedResults = nil
	for index := range expected {
		expected[index].Sequence = m.eventCount
	}
	if !slices.Equal(results, expected) {
		return fmt.Errorf("the results are\n%+v, but the model gives\n%+v", results, expected)
	}
	return nil
}

// followEarlierEvent is executeEvent for an event that earlier rules have accepted.
func (m *Model) followEarlierEvent(event reservation.Event) reservation.Result {
	reported := m.reportedResults[m.chainIndex]
	if event.Operation.IsReadOnly() || event.Operation.IsHold() && reported.Status == reservation.StatusRepeated {
		return reported
	}
	m.forgetExpiredTickets() // These rules do that within a chain too.
	result := m.executeEvent(event)
	m.recordUnidentifiedOrders()
	return result
}

// holdReportedSeats holds the seats that a search of earlier rules has selected.
func (m *Model) holdReportedSeats(event reservation.Event, line int) reservation.Result {
	event.Seat = m.reportedResults[m.chainIndex].Seat
	isInBlock := func(block []uint32) bool {
		return block[0] <= event.Seat && event.Seat+uint32(event.Quantity) <= block[0]+uint32(len(block))
	}
	if !slices.ContainsFunc(m.listFreeBlocks(event, nil), isInBlock) {
		return newResult(reservation.StatusNoAdjacentSeats)
	}
	return m.createHolds(event, line)
}

// recordLoss records that a sold ticket leaves its reservation.
func (m *Model) recordLoss(lost ticket, kind lossKind) {
	lost.lostBy = kind
	if m.rulesVersion == wire.RulesVersion1 {
		lost.lostBy = lossOfRulesVersion1
		if lost.line != noLine {
			lost.seat = unrecordedSeat
		}
	}
	m.lostTickets = append(m.lostTickets, lost)
}

// hasLostUnrecordedSeat reports whether the event names seats that its reservation may have lost without a record.
func (m *Model) hasLostUnrecordedSeat(event reservation.Event) bool {
	return !m.sections[getSectionKey(event)].isPool &&
		m.hasLost(event, func(t ticket) bool { return t.seat == unrecordedSeat })
}

// recordUnidentifiedOrders adds to m.hasUnidentifiedOrder each reservation with a sale of wire.RulesVersion1, or with a
// loss, which may have removed such a sale.
func (m *Model) recordUnidentifiedOrders() {
	for _, t := range m.tickets {
		if t.state == reservation.SeatSold && t.isOfRulesVersion1 {
			m.hasUnidentifiedOrder[t.reservationID] = true
		}
	}
	for _, lost := range m.lostTickets {
		m.hasUnidentifiedOrder[lost.reservationID] = true
		// Under wire.RulesVersion2, an exchange and a refund of one seat leave the record of an earlier loss.
		isExchangeOfSameSeat := func(t ticket) bool {
			return t.reservationID == lost.reservationID && t.seatKey == lost.seatKey && t.lostBy == lossExchange
		}
		m.mayHaveVersion1Record = m.mayHaveVersion1Record || m.rulesVersion == wire.RulesVersion2 &&
			lost.lostBy == lossRefund && slices.ContainsFunc(m.lostTickets, isExchangeOfSameSeat)
	}
	m.mayHaveVersion1Record = m.mayHaveVersion1Record || m.rulesVersion == wire.RulesVersion1
	m.hasUnknownOrders = m.mayHaveVersion1Record && m.deletionCount != 0
}

// isRejectedAsEarlierOrder reports whether the machine has, with reason, taken a whole confirmation or refund for the
// possible redelivery of one of wire.RulesVersion1.
func (m *Model) isRejectedAsEarlierOrder(event reservation.Event) bool {
	isSaleOrRefund := event.Operation == reservation.OperationConfirmReservation ||
		event.Operation == reservation.OperationRefundReservation
	mayHaveOrder := m.hasUnidentifiedOrder[event.ReservationID] ||
		m.hasUnknownOrders && event.Flags&reservation.FlagOneShow == 0
	return isSaleOrRefund && mayHaveOrder && !m.isKnownToBeNew(event) &&
		m.hasReportedStatus(reservation.StatusOperationIDRequired)
}

// isTakenForEarlierOperation reports whether the machine has answered the chain as a redelivery, and event equals
// applied in all that wire.RulesVersion2 has recorded.
func (m *Model) isTakenForEarlierOperation(event reservation.Event, applied appliedOperation) bool {
	getRecordedArguments := func(event reservation.Event) reservation.Event {
		event = getArguments(event)
		if event.CustomerID = (reservation.ID{}); event.Operation == reservation.OperationTransfer {
			event.UserData = [32]byte{}
		}
		return event
	}
	return applied.isOfRulesVersion2 && getRecordedArguments(event) == getRecordedArguments(applied.event) &&
		slices.ContainsFunc(m.reportedResults, func(result reservation.Result) bool {
			return result.Status == reservation.StatusAlreadyApplied
		})
}

// isTakenForPartOfAHold reports whether the machine has rejected the retry of a hold of wire.RulesVersion1 whose
// reservation held an adjacent seat in the same second. first and last are the retry's tickets.
func (m *Model) isTakenForPartOfAHold(first, last *ticket) bool {
	isNeighbor := func(t ticket) bool {
		return t.isOfRulesVersion1 && t.reservationID == first.reservationID && t.sectionKey == first.sectionKey &&
			t.state == reservation.SeatHeld && t.heldAt == first.heldAt &&
			(t.seat+1 == first.seat || t.seat == last.seat+1)
	}
	return first.isOfRulesVersion1 && m.hasReportedStatus(reservation.StatusReservationConflict) &&
		slices.ContainsFunc(m.tickets, isNeighbor)
}

// isTakenForEarlierSearch reports whether the machine may not know the group of a repeated hold in a show because the
// rules before wire.RulesVersion5 did not record the groups that a section left. That applies to a hold from before
// the upgrade, and once it is sold only for the longest hold and its retention time.
func (m *Model) isTakenForEarlierSearch(t *ticket) bool {
	mayPrecedeUpgrade := t.heldAt <= m.groupUpgradeTime
	if t.state == reservation.SeatSold {
		mayPrecedeUpgrade = mayPrecedeUpgrade &&
			m.now <= m.groupUpgradeTime+reservation.MaxTimeoutSeconds+m.retentionSeconds
	}
	return m.hasUnrecordedGroups && mayPrecedeUpgrade && m.reportedResults != nil &&
		!m.hasReportedStatus(reservation.StatusReservationConflict)
}

func (m *Model) hasReportedStatus(status reservation.Status) bool {
	return m.reportedResults[m.chainIndex].Status == status
}
