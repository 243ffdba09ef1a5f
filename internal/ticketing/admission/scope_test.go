package admission

import (
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func TestScopesCoverEveryOperation(t *testing.T) {
	presale := reservation.Class{Allocation: reservation.ClassName{'v', 'i', 'p'}}
	for number := range 256 {
		operation := reservation.Operation(number)
		if !operation.IsValid() {
			continue
		}
		event, showScope := reservation.Event{Operation: operation, Show: 1}, packlog.Scope{Shows: []uint32{1}}
		readsAnyShow := operation == reservation.OperationLookupReservation ||
			operation == reservation.OperationListShows
		hasTimeout := operation.IsHold() || operation.GetSeatOperation() == reservation.OperationExtend
		for index, testCase := range []struct {
			scope     packlog.Scope
			event     reservation.Event
			isRefused bool
		}{
			{packlog.Scope{}, event.WithClass(presale), false},
			{showScope, event.WithShow(2), true},
			{showScope, event.WithShow(1), readsAnyShow},
			{showScope, event, readsAnyShow || operation.IsWholeReservation()},
			{packlog.Scope{Operations: []string{"hold"}}, event, !operation.IsHold() && !operation.IsReadOnly()},
			{packlog.Scope{Operations: scopeOperationNames}, event, operation.IsPrivileged()},
			{packlog.Scope{Allocations: []string{"public"}}, event, false},
			{packlog.Scope{Allocations: []string{"public"}}, event.WithClass(presale), operation.IsHold()},
			{packlog.Scope{Allocations: []string{"vip"}}, event, operation.IsHold()},
			{packlog.Scope{MaxHoldSeconds: 6}, reservation.Event{Operation: operation, TimeoutSeconds: 7}, hasTimeout},
			{packlog.Scope{MaxHoldSeconds: 60}, reservation.Event{Operation: operation, TimeoutSeconds: 60}, false},
		} {
			err := ScopeChecker{}.CheckEvents(&testCase.scope,
				eventview.ViewEventBytes([]reservation.Event{testCase.event}))
			if (err != nil) != testCase.isRefused {
				t.Errorf("case %d of %v has error %v, expected isRefused %t", index, operation, err, testCase.isRefused)
			}
		}
	}
}
