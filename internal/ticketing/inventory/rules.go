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

	ruleAtomicChains       = rule(wire.RulesVersion3) // No reservation or expired ticket is forgotten within a chain.
	ruleAvoidedSeats       = rule(wire.RulesVersion3) // A search avoids all lost seats, and other lines' expired ones.
	ruleChainIdentities    = rule(wire.RulesVersion3) // The operation IDs of a chain are checked together, and first.
	ruleDeferredScanWork   = rule(wire.RulesVersion3) // The scans of a later linked event reject no earlier one.
	ruleExpiredRelease     = rule(wire.RulesVersion3) // reservation.FlagExpiredOnly is valid.
	ruleExpiredRetention   = rule(wire.RulesVersion3) // An expired hold outlasts its show, its seat and a small limit.
	ruleGapExtensions      = rule(wire.RulesVersion3) // A correction of the time keeps the duration of an extension.
	ruleHoldUpdateIDs      = rule(wire.RulesVersion3) // A release and an extension take an operation ID.
	ruleLimitedShowsOnly   = rule(wire.RulesVersion3) // A limit group counts no show without a customer limit.
	rulePermanentIdentity  = rule(wire.RulesVersion3) // An event that names no show has one tombstone, for ever.
	ruleReplacedLineCount  = rule(wire.RulesVersion3) // A replaced order line does not count for StatusReservationFull.
	ruleRetriesBeforeState = rule(wire.RulesVersion3) // A retry is recognized whatever has changed since its event.
	ruleSecretSeed         = rule(wire.RulesVersion3) // Colliding keys make the hash tables change their seed.
	ruleTombstoneOverdraft = rule(wire.RulesVersion3) // One show's confirmations and refunds stop no other show.
	ruleUserDataDigests    = rule(wire.RulesVersion3) // Replaced user data is compared by a cryptographic digest.
	ruleVersion1Orders     = rule(wire.RulesVersion3) // A command on a whole reservation applies once across upgrades.
)

// ruleReservationDigests adds an eventview.ReservationDigest to the lookups of a large reservation.
const ruleReservationDigests = rule(wire.RulesVersion3)

const (
	ruleGradualSweep = rule(wire.RulesVersion4) // The sweep's budget follows its lag; a search expires a group.
	ruleEndedHolds   = rule(wire.RulesVersion4) // Each hold, extension and release applies once.
	ruleWholeChains  = rule(wire.RulesVersion4) // A redelivery has all of its chain's writes without an operation ID.
)

// ruleTicketReserve keeps the last tickets from large pools.
const ruleTicketReserve = rule(wire.RulesVersion4)

const (
	ruleRestoredBlocks    = rule(wire.RulesVersion5) // No search takes a seat that has returned blocked.
	ruleEndedInExchanges  = rule(wire.RulesVersion5) // An exchange passes no ended hold and no cancellation.
	ruleWholeCancellation = rule(wire.RulesVersion5) // A sold seat rejects a cancellation, which still stops holds.
	ruleOneReplacedLine   = rule(wire.RulesVersion5) // A hold replaces the expired line of at most one section.
	ruleLevelsBySeat      = rule(wire.RulesVersion5) // A search in a set of price levels prefers the lowest seat.
	ruleComparedGroups    = rule(wire.RulesVersion5) // A repeated hold in a show compares its group of sections.
	ruleHeldSeatsByName   = rule(wire.RulesVersion5) // The actors of one name count all their held seats together.
	ruleDeepPartitions    = rule(wire.RulesVersion5) // The IDs of one date can have 2^26 records of ended holds.
	ruleExactCompaction   = rule(wire.RulesVersion5) // Compaction changes no creator, scan work or room for tickets.
)

const (
	ruleRejectedConfirmations = rule(wire.RulesVersion5) // A rejected confirmation with an ID never applies.
	ruleReleaseAttempts       = rule(wire.RulesVersion5) // A whole release without an ID applies once per attempt.
	ruleWideUpdateHash        = rule(wire.RulesVersion5) // A release or an extension has 64 bits of its arguments.
	ruleWideCustomerHash      = rule(wire.RulesVersion5) // A compacted reservation has 64 bits of its customer.
)

const (
	ruleOnePayment         = rule(wire.RulesVersion6) // A second operation ID does not repeat a sale or a transfer.
	ruleVoids              = rule(wire.RulesVersion6) // reservation.FlagVoid is valid.
	ruleSearchedPools      = rule(wire.RulesVersion6) // A hold in a show takes pool tickets if it finds no seats.
	ruleRequiredCustomerID = rule(wire.RulesVersion6) // A new show with a customer limit refuses anonymous holds.
)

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
	case operation <= reservation.OperationRefundReservation,
		operation.IsReadOnly() && operation <= reservation.OperationScanClasses,
		operation.IsPrivileged() && operation <= reservation.OperationSetLimitScope:
		return wire.RulesVersion2
	default:
		return wire.RulesVersion4
	}
}

func (m *Machine) getKnownFlags(event *reservation.Event) reservation.Flags {
	const version0Flags = reservation.FlagLinked | reservation.FlagPaused | reservation.FlagGapBefore
	switch {
	case m.rulesVersion == wire.RulesVersion0:
		return version0Flags
	case m.rulesVersion == wire.RulesVersion1:
		return version0Flags | reservation.FlagExclusiveLine
	case event.Operation == reservation.OperationReleaseReservation && m.hasRule(ruleExpiredRelease):
		return reservation.KnownFlags | reservation.FlagExpiredOnly
	case event.IsVoid() && m.hasRule(ruleVoids):
		return reservation.KnownFlags | reservation.FlagVoid
	case event.Operation == reservation.OperationSetCustomerLimit && m.hasRule(ruleRequiredCustomerID) &&
		event.Flags&reservation.FlagAllowAnonymous == 0:
		return reservation.KnownFlags | reservation.FlagRequireCustomerID
	default:
		return reservation.KnownFlags
	}
}

// hasExtendedFields reports whether one of the bytes that wire.RulesVersion1 reserves is set.
func hasExtendedFields(event *reservation.Event) bool {
	return binary.LittleEndian.Uint64(event.OperationID[:])|binary.LittleEndian.Uint64(event.OperationID[8:])|
		binary.LittleEndian.Uint64(event.Reserved[:]) != 0
}

// usesExtendedSearchFields reports whether a hold in a show has an argument for each extended field that it sets.
func usesExtendedSearchFields(event *reservation.Event) bool {
	hasPrices := event.Flags&reservation.FlagClass != 0 || event.Section&reservation.SearchPriceLevels != 0
	hasSections := event.Section&(reservation.SearchSectionRange|reservation.SearchSectionGroup) != 0
	return (hasPrices || event.OperationID.IsZero()) && (hasSections || event.Reserved == [8]byte{})
}

func (m *Machine) acceptsExtendedFields(event *reservation.Event) bool {
	if event.Operation == reservation.OperationHoldInShow {
		return usesExtendedSearchFields(event)
	}
	hasClassNames := event.Operation.IsHold() && event.Flags&reservation.FlagClass != 0
	takesOperationID := event.Operation.TakesOperationID() &&
		(!isHoldUpdate(event.Operation) || m.hasRule(ruleHoldUpdateIDs))
	return m.hasRule(ruleSaleIdentities) && (takesOperationID || hasClassNames) &&
		event.Reserved == [len(event.Reserved)]byte{}
}

// isHoldUpdate reports whether the operation releases or extends holds.
func isHoldUpdate(operation reservation.Operation) bool {
	operation = operation.GetSeatOperation()
	return operation == reservation.OperationRelease || operation == reservation.OperationExtend
}

// checkEncoding returns StatusOK if the current rules define the event's operation, flags and fields.
func (m *Machine) checkEncoding(event *reservation.Event) reservation.Status {
	switch operation := event.Operation; {
	case !operation.IsValid() || m.rulesVersion < getFirstRulesVersion(operation):
		return reservation.StatusInvalidOperation
	case event.Flags&^m.getKnownFlags(event) != 0:
		return reservation.StatusInvalidFlags
	case hasExtendedFields(event) && !m.acceptsExtendedFields(event):
		return reservation.StatusInvalidReservedBytes
	}
	return reservation.StatusOK
}
