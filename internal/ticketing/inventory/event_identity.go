package inventory

import (
	"encoding/binary"
	"math"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// With ruleChainIdentities, every byte of a write belongs to its identity unless this file clears it. A missing
// exception therefore causes a conflict, never a false StatusAlreadyApplied.

// clearIgnoredFields returns a write without FlagLinked and without the fields that cannot affect its outcome. The
// change feed reports administration events whole.
func clearIgnoredFields(original *reservation.Event) reservation.Event {
	event := normalizeOrderEvent(original)
	event.Flags &^= reservation.FlagLinked
	operation := event.Operation.GetSeatOperation()
	if operation.IsPrivileged() {
		return event
	}
	event.Value = 0
	// normalizeOrderEvent has encoded FlagOneShow in Quantity.
	event.Flags &^= reservation.FlagPaused | reservation.FlagGapBefore | reservation.FlagOneShow
	if operation != reservation.OperationHoldBestAvailable {
		event.Flags &^= reservation.FlagExclusiveLine
	}
	if operation.IsHold() {
		return event
	}
	event.Flags &^= reservation.FlagAccessible | reservation.FlagClass
	if operation != reservation.OperationExtend {
		event.TimeoutSeconds = 0
	}
	if operation != reservation.OperationTransfer {
		event.TargetReservationID = reservation.ID{}
		if operation != reservation.OperationConfirm {
			event.UserData = userData{}
		}
	}
	return event
}

// hashWrite returns a hash of the identity of event and of its countPredecessors.
func hashWrite(event *reservation.Event, predecessorCount int) uint64 {
	data := binary.LittleEndian.AppendUint32(make([]byte, 0, 4+reservation.EventSize), uint32(predecessorCount))
	digest := computeDigest(append(data, eventview.ViewEventBytes([]reservation.Event{clearIgnoredFields(event)})...))
	return binary.LittleEndian.Uint64(digest[:])
}

// chainContext has hashes of a chain's writes that have no operation ID. They are 0 if there is none.
type chainContext struct {
	hash, hashWithoutTimeouts uint64
	attemptHash               uint64
	hasUnconfirmedHold        bool
	// isUnrecorded is set once an event of the chain has matched a tombstone of wire.RulesVersion2.
	isUnrecorded bool
}

// getStoredHash omits the timeouts if the chain confirms all of its holds, because they then have no effect.
func (c *chainContext) getStoredHash(hasAttempts bool) uint64 {
	return c.listStoredHashes(hasAttempts)[toBit(!c.hasUnconfirmedHold)]
}

// listStoredHashes returns the hashes with and without the timeouts. They are odd if they lack the attempts, as before
// ruleEndedHolds, and never 0.
func (c *chainContext) listStoredHashes(hasAttempts bool) [2]uint64 {
	if !hasAttempts {
		return [2]uint64{c.hash | 1, c.hashWithoutTimeouts | 1}
	}
	return [2]uint64{(c.hash+c.attemptHash)<<2 | 2, (c.hashWithoutTimeouts+c.attemptHash)<<2 | 2}
}

func (c *chainContext) matchesStoredHash(storedHash uint64) bool {
	hashes := c.listStoredHashes(storedHash%2 == 0)
	return storedHash == hashes[0] || storedHash == hashes[1]
}

func hashChainContext(events []reservation.Event) (context chainContext) {
	for index := range events {
		if events[index].Operation.IsReadOnly() || hasOperationID(&events[index]) {
			continue
		}
		event, predecessorCount := events[index], countPredecessors(events, index)
		hash := hashWrite(&event, predecessorCount)
		context.hash += hash
		if event.Operation.IsHold() {
			context.hasUnconfirmedHold = context.hasUnconfirmedHold || !isConfirmedHold(events, index)
			event.TimeoutSeconds = math.MaxUint32 // No valid hold has this timeout.
			hash = hashWrite(&event, predecessorCount)
			context.attemptHash += (hash | 1) * uint64(event.GetAttempt())
		}
		context.hashWithoutTimeouts += hash
	}
	return context
}

// countPredecessors counts the earlier writes whose order relative to chain[index] can affect the outcome. Two orders
// of a chain give each write the same count only if they agree on all such pairs.
func countPredecessors(chain []reservation.Event, index int) (count int) {
	for earlierIndex := range index {
		if earlier := &chain[earlierIndex]; !earlier.Operation.IsReadOnly() && !areCommutative(earlier, &chain[index]) {
			count++
		}
	}
	return count
}

// areCommutative reports whether both writes name all the seats that they change, and have none in common. A transfer
// does not qualify, because in a pool it chooses the ticket numbers of its target.
func areCommutative(first, second *reservation.Event) bool {
	return max(first.Operation, second.Operation) < reservation.OperationTransfer &&
		(first.Show != second.Show || first.Section != second.Section ||
			uint64(first.Seat)+uint64(first.Quantity) <= uint64(second.Seat) ||
			uint64(second.Seat)+uint64(second.Quantity) <= uint64(first.Seat))
}

// isConfirmedHold reports whether one later event confirms all seats of the hold chain[index].
func isConfirmedHold(chain []reservation.Event, index int) bool {
	hold := &chain[index]
	for _, later := range chain[index+1:] {
		switch {
		case later.ReservationID != hold.ReservationID:
		case later.Operation.GetSeatOperation() == reservation.OperationRelease:
			return false
		case later.Operation == reservation.OperationConfirmReservation &&
			(later.Flags&reservation.FlagOneShow == 0 || later.Show == hold.Show):
			return true
		case later.Operation == reservation.OperationConfirm && hold.Operation == reservation.OperationHold &&
			later.Show == hold.Show && later.Section == hold.Section && later.Seat <= hold.Seat &&
			uint64(hold.Seat)+uint64(hold.Quantity) <= uint64(later.Seat)+uint64(later.Quantity):
			return true
		}
	}
	return false
}
