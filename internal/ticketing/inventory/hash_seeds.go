package inventory

import (
	"cmp"
	"encoding/binary"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// header.HashSeed follows from the first timestamp, so a client can choose keys that collide under it. Once a bucket
// is too long, the tables whose keys come from sales events hash their new entries with state.secretSeed. Their older
// entries stay, so a lookup then tries both seeds. See journal/bugs/624-chosen-hash-collisions.md.

// maxBucketLength is twice the number of tombstones that one chain usually can give one operation ID.
const maxBucketLength = 128

// SetPrepareChecksum precedes BeginPrepare. The checksum covers the whole log, with bytes that no client can read.
func (m *Machine) SetPrepareChecksum(checksum wire.Checksum) { m.prepareChecksum = checksum }

// getCurrentSeed returns the seed of a new entry, which a lookup tries first.
func (m *Machine) getCurrentSeed() uint64 { return cmp.Or(*m.secretSeed.get(0), m.hashSeed) }

// getPreviousSeed returns the seed that a lookup tries after seed, or 0.
func (m *Machine) getPreviousSeed(seed uint64) uint64 {
	if seed == m.hashSeed {
		return 0
	}
	return m.hashSeed
}

// insertSalesEntry is hashTable.insert for a hash with the current seed. It may change that seed.
func insertSalesEntry[T any](m *Machine, t *hashTable[T], hash uint32) (uint32, *T) {
	if t.hasLongBucket(hash) && *m.secretSeed.get(0) == 0 && m.hasRule(ruleSecretSeed) {
		digest := computeDigest(m.prepareChecksum[:])
		*m.secretSeed.mutate(0) = binary.LittleEndian.Uint64(digest[:])&^1 | 2 // Neither 0 nor the odd m.hashSeed.
	}
	return t.insert(hash)
}

func (h *hashIndex) hasLongBucket(hash uint32) bool {
	index := h.getChain(hash)
	for length := 0; index != 0 && length < maxBucketLength; length++ {
		index = h.nodes.get(index).Next
	}
	return index != 0
}
