package inventory

import (
	"encoding/binary"
	"math/bits"

	"github.com/palomar-seats/packlog/reservation"
)

// hashTable allocates entries with stable indexes and finds them by hash. The caller compares
// keys. It uses linear hashing: an insertion splits at most bucketsPerEntry buckets, so memory
// follows the entry count and no step rehashes the table.
type hashTable[T any] struct {
	hashIndex
	entries table[T]
}

type hashIndex struct {
	header  table[hashHeader]
	buckets table[uint32]
	nodes   table[hashNode] // A node has the index of its entry.
}

type hashHeader struct {
	LastBucket uint32
	EntryCount uint32
	EntryEnd   uint32 // The highest index ever allocated.
	FreeEntry  uint32 // The head of the free list, linked by hashNode.Next.
}

type hashNode struct{ Hash, Next uint32 }

const bucketsPerEntry = 2

func newHashTable[T any](factory *tableFactory, maxEntryCount int) hashTable[T] {
	return hashTable[T]{
		hashIndex: hashIndex{
			header:  newTable[hashHeader](factory, 1),
			buckets: newTable[uint32](factory, maxEntryCount*bucketsPerEntry+1),
			nodes:   newTable[hashNode](factory, maxEntryCount+1),
		},
		entries: newTable[T](factory, maxEntryCount+1),
	}
}

// insert adds a zero entry. The table must not be full.
func (t *hashTable[T]) insert(hash uint32) (uint32, *T) {
	index := t.insertNode(hash)
	return index, t.entries.mutate(index)
}

// remove deletes an entry and sets it to zero.
func (t *hashTable[T]) remove(index uint32) {
	var zero T
	*t.entries.mutate(index) = zero
	t.removeNode(index)
}

func (t *hashTable[T]) prefault(expectsGrowth bool) {
	header := t.header.get(0)
	t.buckets.prefaultAfter(header.LastBucket, expectsGrowth)
	t.nodes.prefaultAfter(header.EntryEnd, expectsGrowth)
	t.entries.prefaultAfter(header.EntryEnd, expectsGrowth)
}

func (h *hashIndex) getEntryCount() int { return int(h.header.get(0).EntryCount) }

func (h *hashIndex) getBucket(hash uint32) uint32 {
	lastBucket := h.header.elements[0].LastBucket
	mask := uint32(uint64(1)<<bits.Len32(lastBucket) - 1)
	// The bucket is computed without a branch, because the comparison is unpredictable.
	isUnsplit := uint32((uint64(lastBucket) - uint64(hash&mask)) >> 63)
	return hash & (mask >> isUnsplit)
}

// getChain returns the first entry of the bucket of hash, whatever that entry's hash is.
func (h *hashIndex) getChain(hash uint32) uint32 { return h.buckets.elements[h.getBucket(hash)] }

// findFirst returns the first entry with this hash, or 0.
func (h *hashIndex) findFirst(hash uint32) uint32 { return h.findFrom(h.getChain(hash), hash) }

// findNext returns the next entry with the hash of entry index, or 0.
func (h *hashIndex) findNext(index uint32) uint32 {
	node := h.nodes.elements[index]
	return h.findFrom(node.Next, node.Hash)
}

func (h *hashIndex) findFrom(index, hash uint32) uint32 {
	for index != 0 && h.nodes.elements[index].Hash != hash {
		index = h.nodes.elements[index].Next
	}
	return index
}

func (h *hashIndex) insertNode(hash uint32) uint32 {
	header := h.header.mutate(0)
	header.EntryCount++
	for header.LastBucket < header.EntryCount*bucketsPerEntry {
		h.splitBucket(header)
	}
	index := header.FreeEntry
	if index == 0 {
		header.EntryEnd++
		index = header.EntryEnd
	}
	node := h.nodes.mutate(index)
	header.FreeEntry = node.Next
	bucket := h.buckets.mutate(h.getBucket(hash))
	*node = hashNode{Hash: hash, Next: *bucket}
	*bucket = index
	return index
}

// changeHash moves an entry to the bucket of another hash. It keeps its index, which heads the free
// list in between.
func (h *hashIndex) changeHash(index, hash uint32) {
	h.removeNode(index)
	h.insertNode(hash)
}

// getSplitBucket returns the bucket that a new one, which is not 0, takes its entries from.
func getSplitBucket(newBucket uint32) uint32 {
	return newBucket &^ (1 << ((bits.Len32(newBucket) - 1) & 31))
}

// splitBucket appends a bucket and redistributes the one that shared its low bits.
func (h *hashIndex) splitBucket(header *hashHeader) {
	header.LastBucket++
	oldBucket := getSplitBucket(header.LastBucket)
	index := *h.buckets.get(oldBucket)
	if index != 0 {
		*h.buckets.mutate(oldBucket) = 0
	}
	for index != 0 {
		node := h.nodes.mutate(index)
		bucket := h.buckets.mutate(h.getBucket(node.Hash))
		index, node.Next, *bucket = node.Next, *bucket, index
	}
}

func (h *hashIndex) removeNode(index uint32) {
	node := h.nodes.mutate(index)
	bucket := h.getBucket(node.Hash)
	if previous := *h.buckets.get(bucket); previous == index {
		*h.buckets.mutate(bucket) = node.Next
	} else {
		for h.nodes.get(previous).Next != index {
			previous = h.nodes.get(previous).Next
		}
		h.nodes.mutate(previous).Next = node.Next
	}
	header := h.header.mutate(0)
	*node = hashNode{Next: header.FreeEntry}
	header.FreeEntry = index
	header.EntryCount--
}

// hashWords is two rounds of multiply-and-fold. Both factors depend on the cluster's seed, so
// a set of keys that collides in one cluster does not collide in another.
func hashWords(seed, first, second uint64) uint32 { return uint32(hashWords64(seed, first, second)) }

func hashWords64(seed, first, second uint64) uint64 {
	high, low := bits.Mul64(first^seed, second^bits.RotateLeft64(seed, 29))
	high, low = bits.Mul64(high^low, 0x9e3779b97f4a7c15)
	return high ^ low
}

func hashID(seed uint64, id *reservation.ID) uint32 {
	return hashWords(seed, binary.LittleEndian.Uint64(id[:8]), binary.LittleEndian.Uint64(id[8:]))
}
