package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// ClassifyRequest returns the highest class of the events in a request's commands.
func (*Machine) ClassifyRequest(commands []byte, privileged bool) (class session.KeyClass) {
	for len(commands) > 0 {
		header := viewCommandHeader(commands)
		if header.operation != 0 {
			class = max(class, classifyOperation(header.operation, privileged))
		} else {
			events := eventview.ViewEvents(commands[commandHeaderSize:header.size])
			for index := range events {
				class = max(class, classifyOperation(events[index].Operation, privileged))
			}
		}
		commands = commands[header.size:]
	}
	return class
}

func classifyOperation(operation reservation.Operation, privileged bool) session.KeyClass {
	switch operation := operation.GetSeatOperation(); {
	case operation == reservation.OperationHold, operation == reservation.OperationHoldBestAvailable,
		operation.IsReadOnly():
		return session.KeyClassLow
	case operation == reservation.OperationConfirm, operation == reservation.OperationRefund:
		return session.KeyClassCritical
	case operation.IsPrivileged() && privileged:
		return session.KeyClassAdmin
	default:
		return session.KeyClassNormal
	}
}

// HasSuccess reports whether any event of a request has succeeded.
func (*Machine) HasSuccess(results []byte) bool {
	return slices.ContainsFunc(eventview.ViewResults(results), func(result reservation.Result) bool {
		return result.Status.IsSuccess()
	})
}
