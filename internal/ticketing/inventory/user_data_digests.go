package inventory

import "encoding/binary"

// A ticket has room for 32 bits of the digest of replaced user data. The other 64 are in state.poolExpiries, under a
// key that no pool has. That table has an entry for each ticket, and a sold ticket needs none for an expiry time, so
// the digests reserve no address space.

// digestUserData returns 96 bits of a cryptographic hash. low is 0 only for zero data, which needs no entry.
func digestUserData(data *userData) (low uint32, high uint64) {
	if *data == (userData{}) {
		return 0, 0
	}
	digest := computeDigest(data[:])
	return max(binary.LittleEndian.Uint32(digest[:]), 1), binary.LittleEndian.Uint64(digest[4:])
}

// digestedUserData caches digestUserData, because the tickets of one hold have the same data.
type digestedUserData struct {
	data userData
	low  uint32
	high uint64
}

func makeDigestKey(ticketIndex uint32) uint64 { return makeKey(0, ticketIndex) }

// saveUserDataDigest stores the digest of the user data of the mutable ticket t.
func (m *Machine) saveUserDataDigest(index uint32, t *ticket) {
	if m.digestedData.data != t.UserData {
		m.digestedData.data = t.UserData
		m.digestedData.low, m.digestedData.high = digestUserData(&t.UserData)
	}
	low, high := m.digestedData.low, m.digestedData.high
	t.setUserDataHash(low)
	if low != 0 {
		m.insertPoolExpiry(poolExpiry{Key: makeDigestKey(index), TicketCount: high})
	}
}

// matchesUserDataDigest reports whether saveUserDataDigest has stored the digest of data for a ticket.
func (m *Machine) matchesUserDataDigest(index uint32, data *userData) bool {
	low, high := digestUserData(data)
	return m.tickets.get(index).getUserDataHash() == low &&
		m.poolExpiries.entries.get(m.findPoolExpiry(makeDigestKey(index))).TicketCount == high
}

// deleteUserDataDigest frees the entry, if any, of the sold ticket t, which leaves its reservation.
func (m *Machine) deleteUserDataDigest(index uint32, t *ticket) {
	const digestBits = originHasExactUserData | originHasUserDataHash
	if t.Origin&digestBits == digestBits && t.getUserDataHash() != 0 {
		m.poolExpiries.remove(m.findPoolExpiry(makeDigestKey(index)))
	}
}
