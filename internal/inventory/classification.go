package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// IsRefusable reports whether a request's commands write nothing but new holds. Any other request finishes
// a reservation or administers a show, and must be served when a table is full.
func (*Machine) IsRefusable(commands []byte) bool {
	for len(commands) > 0 {
		header := viewCommandHeader(commands)
		if header.operation != 0 && !isRefusableOperation(header.operation) {
			return false
		}
		if header.operation == 0 {
			events := eventview.ViewEvents(commands[commandHeaderSize:header.size])
			for index := range events {
				if !isRefusableOperation(events[index].Operation) {
					return false
				}
			}
		}
		commands = commands[header.size:]
	}
	return true
}

func isRefusableOperation(operation reservation.Operation) bool {
	return operation == reservation.OperationHold || operation == reservation.OperationHoldBestAvailable ||
		operation.IsReadOnly()
}

// HasSuccess reports whether any event of a request has succeeded.
func (*Machine) HasSuccess(results []byte) bool {
	return slices.ContainsFunc(eventview.ViewResults(results), func(result reservation.Result) bool {
		return result.Status.IsSuccess()
	})
}
