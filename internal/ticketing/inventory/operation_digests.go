package inventory

import "github.com/palomar-seats/packlog/reservation"

// operationDigests has the cryptographic digests of a normalized event. They need no state, so CompileBatch computes
// those of an unlinked event.
type operationDigests struct {
	// sibling is that of the same operation on a whole reservation instead of seats, or the reverse.
	operation, sibling reservation.ID
	// These are 0 until completeHashes.
	argumentHash, writeHash uint64
}

func computeOperationDigests(event *reservation.Event) operationDigests {
	sibling := *event
	sibling.Operation = event.Operation.GetSeatOperation()
	if !event.Operation.IsWholeReservation() {
		sibling.Operation += reservation.OperationConfirmReservation - reservation.OperationConfirm
	}
	return operationDigests{operation: computeOperationDigest(event), sibling: computeOperationDigest(&sibling)}
}

// completeHashes adds what only an event with a tombstone needs.
func (d *operationDigests) completeHashes(event *reservation.Event) *operationDigests {
	if d.argumentHash == 0 {
		d.argumentHash, d.writeHash = hashArguments(event), hashWrite(event, 0)
	}
	return d
}

// digestedEvent caches the operationDigests of one event.
type digestedEvent struct {
	event   reservation.Event
	digests operationDigests
}

// getDigests returns a result that is valid until the next call.
func (m *Machine) getDigests(event *reservation.Event) *operationDigests {
	if m.digested.event != *event {
		m.digested = digestedEvent{*event, computeOperationDigests(event)}
	}
	return &m.digested.digests
}
