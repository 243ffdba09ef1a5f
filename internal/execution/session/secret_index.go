package session

import (
	"encoding/binary"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

func getBucketIndex(buckets *arraystore.Array[link], secretHash *multibatch.SecretHash) int {
	return int(binary.LittleEndian.Uint64(secretHash[:]) % uint64(buckets.GetMaxLength()))
}

// findSecret returns the slot with secretHash, or 0.
func (t *Table) findSecret(secretHash *multibatch.SecretHash) link {
	slot := t.findSecretIn(t.getBuckets(), secretHash)
	if slot == 0 && int(t.headers.Get(0).usedSlotCount) > t.limits.getSlotCount() {
		return t.findSecretIn(t.extendedBuckets, secretHash)
	}
	return slot
}

func (t *Table) findSecretIn(buckets *arraystore.Array[link], secretHash *multibatch.SecretHash) link {
	slot := *buckets.Get(getBucketIndex(buckets, secretHash))
	for slot != 0 && *t.secrets.Get(slot.getIndex()) != *secretHash {
		slot = t.records.Get(slot.getIndex()).next
	}
	return slot
}

// mutateBucket returns the head of the chain for the session in the slot with this index.
func (t *Table) mutateBucket(index int, secretHash *multibatch.SecretHash) *link {
	buckets := t.getBuckets()
	if index >= t.limits.getSlotCount() {
		buckets = t.extendedBuckets
	}
	return buckets.Mutate(getBucketIndex(buckets, secretHash))
}

// getBuckets returns the buckets for the slots of the configured limit and of the overflow sessions.
func (t *Table) getBuckets() *arraystore.Array[link] {
	if t.headers.Get(0).hasWideBuckets {
		return t.wideBuckets
	}
	return t.buckets
}

// widenBuckets moves the sessions from buckets to wideBuckets, once, if buckets could have more than two
// sessions per entry. It moves at most twice the number of overflow sessions.
func (t *Table) widenBuckets() {
	if t.limits.MaxSessionCount >= t.limits.getOverflowSessionCount() || t.headers.Get(0).hasWideBuckets {
		return
	}
	header := t.headers.Mutate(0)
	header.hasWideBuckets = true
	for index := range min(int(header.usedSlotCount), t.limits.getSlotCount()) {
		if t.records.Get(index).id != 0 {
			bucket := t.mutateBucket(index, t.secrets.Get(index))
			t.records.Mutate(index).next = *bucket
			*bucket = link(index + 1)
		}
	}
}
