package vsr

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// A claim that one peer has recorded fences every lower generation, also that of a later process which has recovered
// without that peer. So a process first reserves its number, which fences nobody:
//
//  1. It announces a number above every generation and reservation of its replica that it knows.
//  2. Each replica syncs the highest reservation of each peer, and announces it like a generation.
//  3. The process claims the number once it is the highest at enough peers for a recovery.
//
// Two such sets of peers intersect, so a claim exceeds that of every process that had stopped before. The fencing of
// generation.go holds for any numbers, so a disk that forgets a reservation costs only availability.

// continueClaim requires canClaimGeneration.
func (r *Replica) continueClaim() {
	reserved, latest := r.recovery.reservedGeneration, r.getLatestOwnGeneration()
	recordedMask := r.getOwnMask()
	for index, contact := range r.iterateContacts {
		if contact.HistoryID != r.GetHistoryID() || contact.isRefused {
			continue
		}
		if r.hasReserved(contact) {
			recordedMask |= 1 << index
		} else {
			latest = max(latest, contact.Reservations[r.Index])
		}
	}
	if reserved <= latest {
		r.recovery.reservedGeneration = r.drawGeneration(latest)
		r.broadcast(wire.PeerHeartbeat)
	} else if r.membership.HasAllVoters(recordedMask) || r.recovery.seal.isCoveredBy(recordedMask) ||
		r.membership.IntersectsEveryMajority(recordedMask&^r.getOwnMask()) {
		r.claimGeneration(reserved)
	}
}

// hasReserved reports whether reservedGeneration is the highest reservation at contact, or its build records none.
func (r *Replica) hasReserved(contact *peerContact) bool {
	return contact.Reservations[r.Index] == r.recovery.reservedGeneration || !contact.RecordsReservations
}

// mergeReservations follows mergeGenerations. It discards the reservations that a generation has reached.
func (r *Replica) mergeReservations(reservations *wire.RecoveryGenerations) {
	for index := range r.iteratePeers {
		highest := max(r.metadata.Reservations[index], reservations[index])
		if highest <= r.metadata.Generations[index] {
			highest = 0
		}
		r.metadata.Reservations[index] = highest
	}
}

// describeReservations sets the fields of state that continueClaim and mergeReservations read.
func (r *Replica) describeReservations(state *wire.ReplicaState) {
	state.RecordsReservations, state.Reservations = true, r.durableMetadata.Reservations
	state.Reservations[r.Index] = r.recovery.reservedGeneration
}
