package wire

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// HistoryID identifies one log from its start. One cluster ID has several histories if the cluster is
// bootstrapped or restored more than once, or resumes after the loss of a majority of its disks.
// Zero means that a data directory has joined none.
// A history that began before this ID existed has the value of its ClusterID.
type HistoryID [16]byte

// NewHistoryID returns nonce, followed by a hash of parent and a hash of head, of 4 bytes each. parent is the history
// that the new one replaces after the loss of a majority of the disks, or zero. head is the checksum of the last
// prepare before the new history's first view, or zero. The IDs of release 0.3 are random in all 16 bytes.
func NewHistoryID(nonce uint64, parent HistoryID, head Checksum) (id HistoryID) {
	binary.LittleEndian.PutUint64(id[:], nonce)
	*(*[4]byte)(id[8:]), *(*[4]byte)(id[12:]) = id.computeTag(parent), id.computeTag(head)
	return id
}

// NewBootstrapHistoryID returns the ID of a history without an earlier log. The last 2 bytes of its nonce are rules,
// which every replica executes.
func NewBootstrapHistoryID(nonce uint64, rules RulesVersion) HistoryID {
	return NewHistoryID(nonce>>16|uint64(rules)<<48, HistoryID{}, Checksum{})
}

// GetBootstrapRules returns the argument of NewBootstrapHistoryID, or 0 for any other ID.
func (id HistoryID) GetBootstrapRules() RulesVersion {
	if !id.HasOrigin(Checksum{}) {
		return 0
	}
	return RulesVersion(binary.LittleEndian.Uint16(id[6:]))
}

func (id HistoryID) computeTag(value [16]byte) [4]byte {
	checksum := ComputeChecksum(slices.Concat(id[:8], value[:]))
	return [4]byte(checksum[:])
}

// IsSuccessorOf reports whether id has directly replaced parent after the loss of a majority of the disks.
func (id HistoryID) IsSuccessorOf(parent HistoryID) bool {
	return !parent.IsZero() && [4]byte(id[8:]) == id.computeTag(parent)
}

// HasOrigin reports whether the history began with a log that ended with the prepare whose checksum is head.
func (id HistoryID) HasOrigin(head Checksum) bool { return [4]byte(id[12:]) == id.computeTag(head) }

// IsZero reports whether id names no history.
func (id HistoryID) IsZero() bool { return id == HistoryID{} }

// String returns the history ID in hexadecimal.
func (id HistoryID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns the history ID in hexadecimal.
func (id HistoryID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses 32 hexadecimal digits.
func (id *HistoryID) UnmarshalText(text []byte) error { return parseHex(id[:], text, "history ID") }
