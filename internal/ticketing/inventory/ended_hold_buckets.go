package inventory

import "math/bits"

// bucketPair is the two buckets of an endedHoldTable in which a record may be.
type bucketPair struct{ first, second uint32 }

// slotSet has bit 8n+6 for record n of the first bucket of a pair, and bit 8n+7 for that of the second.
type slotSet uint64

const (
	lowTagBits  = 0x0101010101010101
	highTagBits = lowTagBits << 7
)

func getTag(reservationHash uint32) uint64 { return uint64(max(reservationHash*0x9e3779b1>>24, 1)) }

// matchTags returns the highest bit of each byte of tags that equals tag.
func matchTags(tags, tag uint64) uint64 {
	difference := tags ^ tag*lowTagBits
	return highTagBits &^ (((difference | highTagBits) - lowTagBits) | difference)
}

func (t *endedHoldTable) findTaggedSlots(pair bucketPair, reservationHash uint32) slotSet {
	tag := getTag(reservationHash)
	return slotSet(matchTags(t.tags.elements[pair.first], tag)>>1 | matchTags(t.tags.elements[pair.second], tag))
}

// getFirstRecord returns the record index of the lowest bit of slots.
func (pair bucketPair) getFirstRecord(slots slotSet) uint32 {
	bitIndex := uint32(bits.TrailingZeros64(uint64(slots)))
	return (pair.first^(pair.first^pair.second)&-(bitIndex&1))*recordsPerBucket + bitIndex/8
}

// findFreeSlots returns those of the emptier bucket.
func (t *endedHoldTable) findFreeSlots(pair bucketPair) slotSet {
	first, second := matchTags(t.tags.elements[pair.first], 0)>>1, matchTags(t.tags.elements[pair.second], 0)
	return slotSet(first ^ (first^second)&-uint64(toBit(bits.OnesCount64(second) > bits.OnesCount64(first))))
}

// setTag replaces the tag of record index. The tag 0 frees it.
func (t *endedHoldTable) setTag(index uint32, tag uint64) {
	tags, shift := t.tags.mutate(index/recordsPerBucket), index%recordsPerBucket*8
	*tags = *tags&^(0xff<<shift) | tag<<shift
}

func (t *endedHoldTable) isRecordUsed(index uint32) bool {
	return uint8(*t.tags.get(index / recordsPerBucket)>>(index%recordsPerBucket*8)) != 0
}

// getTriePath returns the bits that select the page of position, from the highest. Low paths are twice as dense as high
// ones, so the pages of a partition split at different times, and are two thirds full at any size instead of 47 to 94%.
func getTriePath(position uint32) uint32 {
	return position - (position-uint32(uint64(position)*uint64(position)>>32))/3
}

// findBuckets returns the buckets for an endedHoldRecord.getPosition. They are in page 0 if the partition is empty.
func (t *endedHoldTable) findBuckets(partition uint16, position uint32) bucketPair {
	page, path := uint32(0), getTriePath(position)
	depthMask, shallowMask := t.partitions.elements[partition].DepthMask, uint32(2)<<(t.maxDepth%32)-1
	if depthMask > shallowMask {
		page = t.findDeepPage(partition, path, depthMask&^shallowMask)
	}
	// Nearly all leaves have one of two adjacent depths. Reading both saves an unpredictable branch.
	for depths := depthMask & shallowMask; page == 0 && depths != 0; depths &= depths - 1 {
		depth := uint16(bits.TrailingZeros32(depths))
		prefix := path >> ((31 - depth) % 32)
		childMask := -(depths >> ((depth + 1) % 32) & 1)
		page = t.trieNodes.elements[t.getTrieNode(partition, depth, prefix>>1)] |
			t.trieNodes.elements[t.getTrieNode(partition, depth+1, prefix)&childMask]&childMask
	}
	return selectBuckets(page, position)
}

// selectBuckets returns two different buckets of page. It uses neither recordFlagMask nor the bits that select page.
func selectBuckets(page, position uint32) bucketPair {
	first := page*bucketsPerPage + position>>2%bucketsPerPage
	distance := 1 + position>>(2+bucketBitCount)%bucketsPerPage*(bucketsPerPage-1)/bucketsPerPage
	return bucketPair{first, first ^ distance}
}

// moveRecord moves record index to bucket, and reports false if that is full.
func (t *endedHoldTable) moveRecord(index, bucket uint32) bool {
	pair := bucketPair{bucket, bucket}
	freeSlots := t.findFreeSlots(pair)
	if freeSlots == 0 {
		return false
	}
	target, record := pair.getFirstRecord(freeSlots), t.records.get(index)
	*t.records.mutate(target) = *record
	t.setTag(target, getTag(record.ReservationHash))
	t.setTag(index, 0)
	return true
}

// evictRecord moves one record of two full buckets to its other bucket, and reports whether it has.
func (t *endedHoldTable) evictRecord(pair bucketPair) bool {
	for _, bucket := range [...]uint32{pair.first, pair.second} {
		for index := bucket * recordsPerBucket; index < (bucket+1)*recordsPerBucket; index++ {
			own := selectBuckets(bucket/bucketsPerPage, t.records.get(index).getPosition())
			if t.moveRecord(index, own.first^own.second^bucket) {
				return true
			}
		}
	}
	return false
}
