package inventory

import (
	"encoding/binary"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// rule is a behavior that differs between rules versions. Its value is the first version that has it. A released
// log must replay to the results and the state that it gave, so the code on both sides of a released rule is
// frozen, and a change of behavior needs a new rule with a new version.
type rule wire.RulesVersion

const (
	ruleAnonymousCustomers = rule(wire.RulesVersion1) // Each reservation without a CustomerID has its own limit.
	ruleExactRetries       = rule(wire.RulesVersion1) // StatusRepeated requires equal fields, not only equal seats.
	ruleRetainedExpiry     = rule(wire.RulesVersion1) // An expired ticket stays while its reservation holds a seat.
	ruleTableLimits        = rule(wire.RulesVersion1) // Tables reuse space, and StatusStateFull names the table.
	ruleTombstones         = rule(wire.RulesVersion1) // A refund or a transfer leaves a tombstone.
	ruleWorkBudget         = rule(wire.RulesVersion1) // The scans of a request are bounded.

	ruleGapLookups         = rule(wire.RulesVersion2) // The lookup of a seat label returns slotGroup.GapBefore.
	ruleIDSets             = rule(wire.RulesVersion2) // Show IDs and section IDs are indexed for lists.
	ruleSafeDeletion       = rule(wire.RulesVersion2) // A deletion needs a closed sale and retires the show ID.
	ruleSaleIdentities     = rule(wire.RulesVersion2) // Each sale, refund, exchange and transfer applies once.
	ruleShowQuotas         = rule(wire.RulesVersion2) // One show cannot fill the tickets or the tombstones.
	ruleCancellation       = rule(wire.RulesVersion2) // A show can be cancelled.
	ruleUnsharedWorkBudget = rule(wire.RulesVersion2) // Each request has its own budget for scans.
)

// ruleReservationDigests adds an eventview.ReservationDigest to the lookups of a large reservation.
const ruleReservationDigests = rule(wire.RulesVersion3)

// hasRule reports whether r applies to the current prepare.
func (m *Machine) hasRule(r rule) bool { return m.rulesVersion >= wire.RulesVersion(r) }

// getFirstRulesVersion returns the first rules that define a valid operation.
func getFirstRulesVersion(operation reservation.Operation) wire.RulesVersion {
	switch {
	case operation <= reservation.OperationHoldBestAvailable,
		operation.IsReadOnly() && operation <= reservation.OperationResolveSeatLabel,
		operation.IsPrivileged() && operation <= reservation.OperationSetSeatLabel:
		return wire.RulesVersion0
	case operation.IsPrivileged() && operation <= reservation.OperationRaiseLimit:
		return wire.RulesVersion1
	default:
		return wire.RulesVersion2
	}
}

func (m *Machine) getKnownFlags() reservation.Flags {
	const version0Flags = reservation.FlagLinked | reservation.FlagPaused | reservation.FlagGapBefore
	switch m.rulesVersion {
	case wire.RulesVersion0:
		return version0Flags
	case wire.RulesVersion1:
		return version0Flags | reservation.FlagExclusiveLine
	default:
		return reservation.KnownFlags
	}
}

// hasExtendedFields reports whether one of the bytes that wire.RulesVersion1 reserves is set.
func hasExtendedFields(event *reservation.Event) bool {
	return binary.LittleEndian.Uint64(event.OperationID[:])|binary.LittleEndian.Uint64(event.OperationID[8:])|
		binary.LittleEndian.Uint64(event.Reserved[:]) != 0
}

func (m *Machine) acceptsExtendedFields(event *reservation.Event) bool {
	hasClassNames := event.Operation.IsHold() && event.Flags&reservation.FlagClass != 0
	return m.hasRule(ruleSaleIdentities) && (event.Operation.TakesOperationID() || hasClassNames) &&
		event.Reserved == [len(event.Reserved)]byte{}
}
