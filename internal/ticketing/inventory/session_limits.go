package inventory

import (
	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// The executor owns the limits of the session tables. This file translates the event that raises one.

var sessionLimits = map[reservation.Table]packlog.SessionLimit{
	reservation.TableSessions:            packlog.LimitSessionCount,
	reservation.TableReplyCacheBytes:     packlog.LimitReplyCacheBytes,
	reservation.TableIdempotencyKeyBytes: packlog.LimitKeyTableBytes,
}

var raiseStatuses = map[packlog.RaiseOutcome]reservation.Status{
	0:                       reservation.StatusInvalidValue, // The event is not alone in a session's request.
	packlog.RaiseApplied:    reservation.StatusOK,
	packlog.RaiseRepeated:   reservation.StatusRepeated,
	packlog.RaiseOutOfRange: reservation.StatusLimitOutOfRange,
}

// ParseLimitRaise returns the limit of a session table and its new value if eventBytes is one valid event
// that raises it, and otherwise 0. It reads no state.
func (*Machine) ParseLimitRaise(eventBytes []byte) (packlog.SessionLimit, uint64) {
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

// ApplyLimitRaise is Execute for a privileged request that ParseLimitRaise has accepted.
func (m *Machine) ApplyLimitRaise(batch packlog.Batch, resultBytes []byte, outcome packlog.RaiseOutcome) {
	m.raiseOutcome = outcome
	m.Execute(batch.Events, resultBytes, true)
	m.raiseOutcome = 0
}
