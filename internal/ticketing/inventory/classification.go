package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// ClassifyBatch returns the highest class of the events in a request's commands.
func (*Machine) ClassifyBatch(batch packlog.Batch) (class packlog.KeyClass) {
	commands, privileged := batch.Events, batch.IsPrivileged
	for len(commands) > 0 {
		header := viewCommandHeader(commands)
		if header.kind == commandRun {
			class = max(class, classifyOperation(viewRunCommand(commands).operation, privileged))
		} else {
			events := viewCommandEvents(commands)
			for index := range events {
				class = max(class, classifyOperation(events[index].Operation, privileged))
			}
		}
		commands = commands[header.size:]
	}
	return class
}

func classifyOperation(operation reservation.Operation, privileged bool) packlog.KeyClass {
	switch operation := operation.GetSeatOperation(); {
	case operation.IsHold(), operation.IsReadOnly():
		return packlog.KeyClassLow
	case operation == reservation.OperationConfirm, operation == reservation.OperationRefund:
		return packlog.KeyClassCritical
	case operation.IsPrivileged() && privileged:
		return packlog.KeyClassAdmin
	default:
		return packlog.KeyClassNormal
	}
}

// HasSuccess reports whether any event of the last executed request has succeeded, or may have had an effect
// through rejectCancellation. The table of keys reports a request without either as not applied if it lacks space.
func (m *Machine) HasSuccess(results []byte) bool {
	return slices.ContainsFunc(eventview.ViewResults(results), func(result reservation.Result) bool {
		return result.Status.IsSuccess() ||
			result.Status == reservation.StatusAlreadyConfirmed && m.hasRejectedCancellation
	})
}
