package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// undefinedSalesOperation is the last value of the range of sales operations. No rules version defines it.
const undefinedSalesOperation = reservation.OperationLookup - 1

// maskOrderTransfers returns the chain as the rules before ruleOrderTransfers read it. They reject a transfer of a
// whole reservation, but the status of the chain also depends on their ignoring its operation ID and its target.
func (m *Machine) maskOrderTransfers(chain []reservation.Event) []reservation.Event {
	for index := 0; index < len(chain) && !m.hasRule(ruleOrderTransfers); index++ {
		if chain[index].Operation == reservation.OperationTransferReservation {
			chain = slices.Clone(chain)
			chain[index].Operation = undefinedSalesOperation
		}
	}
	return chain
}
