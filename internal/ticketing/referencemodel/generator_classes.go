package referencemodel

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

var (
	classOperations = []reservation.Operation{
		reservation.OperationSetSeatClass, reservation.OperationSetAllocationState,
		reservation.OperationSetAllocationCapacity, reservation.OperationMoveAllocation,
		reservation.OperationLookupAvailability,
	}
	allocationNames = []reservation.ClassName{{}, reservation.PublicAllocation, {'a'}, {'a'}, {'b'}}
	priceLevelNames = []reservation.ClassName{{}, {}, {}, {'1'}, {'2'}}
)

func (g *Generator) drawAllocation() reservation.ClassName {
	return allocationNames[g.drawBelow(len(allocationNames))]
}

func (g *Generator) generateLimitScope(show uint32) reservation.Event {
	scope := reservation.LimitScope{Group: min(g.drawBelow(4), 1), CountsTransfers: g.drawChance(70)}
	return reservation.NewSetLimitScope(show, scope)
}

// drawClassArguments sets the class of the operations that take one.
func (g *Generator) drawClassArguments(event *reservation.Event) {
	if !g.options.HasClasses {
		if slices.Contains(classOperations, event.Operation) {
			event.Operation = reservation.OperationLookupAvailability
		}
		return
	}
	class := reservation.Class{
		Allocation: g.drawAllocation(), PriceLevel: priceLevelNames[g.drawBelow(len(priceLevelNames))],
		IsAccessible: g.drawChance(15),
	}
	switch event.Operation {
	case reservation.OperationHold, reservation.OperationHoldBestAvailable, reservation.OperationHoldInShow,
		reservation.OperationLookupAvailability:
		if g.drawChance(60) {
			*event = event.WithClass(class)
		}
	case reservation.OperationSetSeatClass:
		*event = event.WithClass(class)
		event.Value = g.drawBelow(2)
	case reservation.OperationSetAllocationState:
		*event = reservation.NewSetAllocationState(event.Show, class.Allocation, reservation.SaleOpen)
		if g.drawChance(15) {
			event.Value += g.drawBelow(4)
		}
	case reservation.OperationSetAllocationCapacity:
		*event = event.WithClass(class)
		event.Value = g.drawBelow(g.options.SeatsPerSection)
	case reservation.OperationMoveAllocation:
		*event = reservation.NewMoveAllocation(event.Show, event.Section, class.Allocation, g.drawAllocation())
	case reservation.OperationSetLimitScope:
		*event = g.generateLimitScope(event.Show)
	case reservation.OperationLookupAllocation, reservation.OperationLookupPriceLevel:
		event.Value = g.drawBelow(4)
	default:
	}
}
