package inventory

import (
	"encoding/binary"
	"math/bits"

	"github.com/palomar-seats/packlog/reservation"
)

// With ruleEndedHolds, Machine.reservations and Machine.endedHolds share one hash of a reservation ID. Its seed is
// secret from the start, because a record has only hashes, and a chosen collision would end another's reservation.

// reservationSeed is part of the checkpoint format.
type reservationSeed struct {
	Seed, KeySeed uint64
	// LastUnmovedReservation is the highest index of a reservation that may have the hash of an earlier seed.
	LastUnmovedReservation uint32
	Padding                uint32
}

// drawReservationSeed runs in the first prepare with ruleEndedHolds.
func (m *Machine) drawReservationSeed() {
	digest := computeDigest(binary.LittleEndian.AppendUint64(m.prepareChecksum[:], m.hashSeed))
	*m.reservationSeed.mutate(0) = reservationSeed{
		Seed: binary.LittleEndian.Uint64(digest[:]) | 1, KeySeed: binary.LittleEndian.Uint64(digest[8:]),
		LastUnmovedReservation: m.reservations.header.get(0).EntryEnd,
	}
	m.copyEndedHoldConstants()
}

// rehashReservations moves a bounded number of reservations to the buckets of hashReservation.
func (m *Machine) rehashReservations() {
	for budget := m.limits.SweepBudget; budget > 0 && m.reservationSeed.get(0).LastUnmovedReservation != 0; budget-- {
		index := &m.reservationSeed.mutate(0).LastUnmovedReservation
		if id := &m.reservations.entries.get(*index).ID; !id.IsZero() {
			m.reservations.changeHash(*index, m.hashReservation(id))
		}
		*index--
	}
}

// hashReservation returns the hash with which a new reservation is inserted.
func (m *Machine) hashReservation(id *reservation.ID) uint32 {
	if m.currentSeed.Seed == 0 {
		return hashID(m.getCurrentSeed(), id)
	}
	return hashID(m.currentSeed.Seed, id)
}

func (m *Machine) insertReservation(id *reservation.ID) (uint32, *reservationEntry) {
	m.reportReservation(id)
	if m.currentSeed.Seed == 0 {
		return insertSalesEntry(m, &m.reservations, m.hashReservation(id))
	}
	return m.reservations.insert(m.hashReservation(id))
}

// hashRecordOwner returns a hash that is independent of hashReservation.
func (m *Machine) hashRecordOwner(id *reservation.ID) uint64 {
	seed := m.currentSeed.KeySeed
	high, low := bits.Mul64(binary.LittleEndian.Uint64(id[:])^seed,
		binary.LittleEndian.Uint64(id[8:])^bits.RotateLeft64(seed, 29))
	return high ^ low
}
