package inventory

import (
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// The executor owns the limits of the session tables. This file translates the event that raises one.

var sessionLimits = map[reservation.Table]session.Limit{
	reservation.TableSessions:            session.LimitSessionCount,
	reservation.TableReplyCacheBytes:     session.LimitReplyCacheBytes,
	reservation.TableIdempotencyKeyBytes: session.LimitKeyTableBytes,
}

var raiseStatuses = map[session.RaiseOutcome]reservation.Status{
	0:                       reservation.StatusInvalidValue, // The event is not alone in a session's request.
	session.RaiseApplied:    reservation.StatusOK,
	session.RaiseRepeated:   reservation.StatusRepeated,
	session.RaiseOutOfRange: reservation.StatusLimitOutOfRange,
}

// ParseLimitRaise returns the limit of a session table and its new value if eventBytes is one valid event
// that raises it, and otherwise 0. It reads no state.
func (*Machine) ParseLimitRaise(eventBytes []byte) (session.Limit, uint64) {
	events := eventview.ViewEvents(eventBytes)
	if len(events) != 1 || events[0].Operation != reservation.OperationRaiseLimit {
		return 0, 0
	}
	if events[0].Flags != 0 || hasExtendedFields(&events[0]) {
		return 0, 0
	}
	table, value := events[0].GetRaisedLimit()
	return sessionLimits[table], value
}

// ExecuteLimitRaise is Execute for a privileged request that ParseLimitRaise has accepted.
func (m *Machine) ExecuteLimitRaise(commands, resultBytes []byte, outcome session.RaiseOutcome) {
	m.raiseOutcome = outcome
	m.Execute(commands, resultBytes, true)
	m.raiseOutcome = 0
}
