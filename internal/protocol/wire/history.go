package wire

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"time"
)

// HistoryID identifies one log from its start. One cluster ID has several histories if the cluster is
// bootstrapped or restored more than once, or resumes with a forced quorum.
// Zero means that a data directory has joined none.
// A history that began before this ID existed has the value of its ClusterID.
type HistoryID [16]byte

// NewHistoryID returns nonce, followed by a hash of parent and a hash of head, of 4 bytes each. head is the checksum
// of the last prepare before the history's first view, or zero. parent is zero, except in the IDs that version 0.4 drew
// after the loss of a majority of the disks. The IDs of version 0.3 are random in all 16 bytes.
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
	var input [24]byte
	copy(input[copy(input[:], id[:8]):], value[:])
	checksum := ComputeChecksum(input[:])
	return [4]byte(checksum[:])
}

// maxForkSeconds leaves fork numbers for the successors of a fork whose wall clock was far ahead.
const maxForkSeconds = math.MaxUint32 - 1<<16

// forkTagValue identifies the results of NewForkHistoryID.
var forkTagValue = [16]byte{'f', 'o', 'r', 'k'}

// NewForkHistoryID returns the ID of a history that a forced quorum begins in parent: 4 bytes of nonce, the fork number
// in 4 bytes, the first 4 bytes of the ancestor with fork number 0, and a hash of forkTagValue.
func NewForkHistoryID(nonce uint64, parent HistoryID, wallNanoseconds int64) (id HistoryID) {
	number := max(int64(parent.GetForkNumber())+1, min(wallNanoseconds/int64(time.Second), maxForkSeconds))
	binary.LittleEndian.PutUint64(id[:], uint64(uint32(nonce>>16))|uint64(number)<<32)
	*(*[4]byte)(id[8:]), *(*[4]byte)(id[12:]) = parent.GetRootPrefix(), id.computeTag(forkTagValue)
	return id
}

// GetForkNumber is 0 unless a forced quorum has begun the history. It exceeds that of the parent, and is at least the
// Unix time in seconds. So a fork also replaces the earlier forks that none of its disks has seen.
func (id HistoryID) GetForkNumber() uint32 {
	if [4]byte(id[12:]) != id.computeTag(forkTagValue) {
		return 0
	}
	return binary.LittleEndian.Uint32(id[4:])
}

// GetRootPrefix is the same in all forks of one bootstrap or restore.
func (id HistoryID) GetRootPrefix() [4]byte {
	if id.GetForkNumber() == 0 {
		return [4]byte(id[:])
	}
	return [4]byte(id[8:])
}

// IsSuccessorOf reports whether id replaces earlier: both descend from one bootstrap or restore, and id by a later
// forced quorum. earlier is usually an ancestor of id, but can also be another fork of such an ancestor.
func (id HistoryID) IsSuccessorOf(earlier HistoryID) bool {
	if id.GetForkNumber() == 0 {
		return !earlier.IsZero() && [4]byte(id[8:]) == id.computeTag(earlier)
	}
	return id.GetRootPrefix() == earlier.GetRootPrefix() && id.GetForkNumber() > earlier.GetForkNumber()
}

// IsRelatedFork reports whether id is a fork, and descends from the same bootstrap or restore as other.
func (id HistoryID) IsRelatedFork(other HistoryID) bool {
	return id.GetForkNumber() > 0 && id.GetRootPrefix() == other.GetRootPrefix()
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
