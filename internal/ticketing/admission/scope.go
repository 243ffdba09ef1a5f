package admission

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// scopeOperationNames are the values of packlog.Scope.Operations. Each covers all forms of its operation.
var scopeOperationNames = []string{"hold", "confirm", "release", "extend", "refund", "transfer"}

// ScopeChecker implements packlog.ScopeChecker from the events alone.
type ScopeChecker struct{}

// ValidateScope implements packlog.ScopeChecker.
func (ScopeChecker) ValidateScope(scope *packlog.Scope) error {
	for _, name := range scope.Operations {
		if !slices.Contains(scopeOperationNames, name) {
			return fmt.Errorf("operation is %q, expected one of %v", name, scopeOperationNames)
		}
	}
	for _, name := range scope.Allocations {
		if _, err := reservation.NewClassName(name); err != nil {
			return fmt.Errorf("allocation %q: %w", name, err)
		}
	}
	return nil
}

// CheckEvents implements packlog.ScopeChecker.
func (ScopeChecker) CheckEvents(scope *packlog.Scope, eventBytes []byte) error {
	events := eventview.ViewEvents(eventBytes)
	for index := range events {
		event := &events[index]
		if err := cmp.Or(checkOperation(scope, event), checkShow(scope, event), checkAllocation(scope, event),
			checkHoldTime(scope, event)); err != nil {
			return err
		}
	}
	return nil
}

func checkOperation(scope *packlog.Scope, event *reservation.Event) error {
	operation := event.Operation.GetSeatOperation()
	if operation.IsHold() {
		operation = reservation.OperationHold
	}
	if len(scope.Operations) == 0 || operation.IsReadOnly() || slices.Contains(scope.Operations, operation.String()) {
		return nil
	}
	return fmt.Errorf("%v is not one of its operations", operation)
}

// checkShow refuses each event that could reach another show than the one that it names.
func checkShow(scope *packlog.Scope, event *reservation.Event) error {
	switch operation := event.Operation; {
	case len(scope.Shows) == 0, operation == reservation.OperationLookupReservation && scope.IsOwnerOnly:
		return nil
	case operation == reservation.OperationLookupReservation, operation == reservation.OperationListShows:
		return fmt.Errorf("%v could read beyond its shows; use the GET route of the HTTP API", operation)
	case operation.IsWholeReservation() && event.Flags&reservation.FlagOneShow == 0:
		return fmt.Errorf("%v must name one of its shows", operation)
	case !slices.Contains(scope.Shows, event.Show):
		return fmt.Errorf("show %d is not one of its shows", event.Show)
	}
	return nil
}

func checkAllocation(scope *packlog.Scope, event *reservation.Event) error {
	if len(scope.Allocations) == 0 || !event.Operation.IsHold() {
		return nil
	}
	allocation := cmp.Or(event.GetClass().Allocation, reservation.PublicAllocation)
	for _, name := range scope.Allocations {
		var permitted reservation.ClassName
		if copy(permitted[:], name); permitted == allocation {
			return nil
		}
	}
	return fmt.Errorf("%q is not one of its allocations", allocation.String())
}

// checkHoldTime leaves the default timeout and the lifetime of an extended hold to the state machine.
func checkHoldTime(scope *packlog.Scope, event *reservation.Event) error {
	hasTimeout := event.Operation.IsHold() || event.Operation.GetSeatOperation() == reservation.OperationExtend
	seconds := event.TimeoutSeconds
	if !hasTimeout || scope.MaxHoldSeconds == 0 || seconds <= scope.MaxHoldSeconds {
		return nil
	}
	return fmt.Errorf("the timeout of %d s exceeds its max-hold-time of %d s", seconds, scope.MaxHoldSeconds)
}
