package session

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

const (
	// An entry is the digest of the events (8 bytes), the low half of the sequence (4 bytes),
	// the size of the results (2 bytes), the result of computeEntryCheck or 0 (2 bytes), and the results.
	entryHeaderSize = 16
	// segmentSize is the smallest number of cache lines that holds any entry.
	segmentSize = 2112
	// inlineAreaSize is the same for an entry with 8 results, and so also holds 9.
	inlineAreaSize = 320
)

// ReplyLocation is where Table.Admit has allocated or found the entry of a reply.
type ReplyLocation struct {
	// index is that of the session's slot if isInline, and otherwise of a segment.
	index    uint32
	offset   uint16
	isInline bool
}

// Replies holds the content of the cached replies, whose space a Table allocates. The two share no
// array, so another goroutine may use Replies while the Table admits later requests. It must handle
// the requests in the order of their admission.
type Replies struct {
	inlineAreas *arraystore.Array[[inlineAreaSize]byte] // By session slot.
	segments    *arraystore.Array[[segmentSize]byte]
}

// Omit drops the content of all replies: Write then stores nothing, and Read reports a duplicate without results.
// It precedes the loading of a checkpoint.
func (r *Replies) Omit() {
	r.inlineAreas.Omit()
	r.segments.Omit()
}

func (r *Replies) getEntries(location ReplyLocation) []byte {
	if location.isInline {
		return r.inlineAreas.Get(int(location.index))[:]
	}
	return r.segments.Get(int(location.index))[location.offset:]
}

// Prefetch adds the entry for a Write of replySize bytes to queue.
func (r *Replies) Prefetch(queue *prefetch.Queue, location ReplyLocation, replySize int) {
	address := prefetch.GetAddress(r.segments.Get(0)) + uintptr(location.index)*segmentSize + uintptr(location.offset)
	// Neither the kind of the location nor the size is predictable, so a usual entry needs no branch.
	if inline := prefetch.GetAddress(r.inlineAreas.Get(0)) + uintptr(location.index)*inlineAreaSize; location.isInline {
		address = inline
	}
	queue.AddShortRange(address, uintptr(entryHeaderSize+replySize))
}

// Write caches the results of a request that was admitted with multibatch.StatusApplied. resultsHash is their
// xxh3.Hash, or 0 for an entry that IsIntact does not check.
func (r *Replies) Write(location ReplyLocation, request *Request, results []byte, resultsHash uint64) {
	if r.segments.IsOmitted() {
		return
	}
	var entry []byte
	if location.isInline {
		entry = r.inlineAreas.Mutate(int(location.index))[:]
	} else {
		entry = r.segments.Mutate(int(location.index))[location.offset:]
	}
	binary.LittleEndian.PutUint64(entry, request.Digest)
	binary.LittleEndian.PutUint32(entry[8:], uint32(request.Sequence))
	binary.LittleEndian.PutUint16(entry[12:], uint16(len(results)))
	binary.LittleEndian.PutUint16(entry[14:], computeEntryCheck(request.Digest, resultsHash))
	copy(entry[entryHeaderSize:], results)
}

// computeEntryCheck returns 0 only if resultsHash is 0.
func computeEntryCheck(eventsDigest, resultsHash uint64) uint16 {
	if resultsHash == 0 {
		return 0
	}
	sum := eventsDigest ^ resultsHash
	return max(uint16(sum^sum>>16^sum>>32^sum>>48), 1)
}

func (r *Replies) findEntry(location ReplyLocation, request *Request) []byte {
	for entries := r.getEntries(location); ; {
		size := entryHeaderSize + int(binary.LittleEndian.Uint16(entries[12:]))
		if binary.LittleEndian.Uint32(entries[8:]) == uint32(request.Sequence) {
			return entries[:size]
		}
		entries = entries[size:]
	}
}

// IsIntact reports whether the entry that Read would use still has the content that Write has stored.
func (r *Replies) IsIntact(location ReplyLocation, request *Request) bool {
	if r.segments.IsOmitted() {
		return true
	}
	entry := r.findEntry(location, request)
	check := binary.LittleEndian.Uint16(entry[14:])
	return check == 0 ||
		check == computeEntryCheck(binary.LittleEndian.Uint64(entry), xxh3.Hash(entry[entryHeaderSize:]))
}

// Read completes a request that was admitted with multibatch.StatusDuplicate. It returns that status
// and fills results, or returns multibatch.StatusConflict if the first copy had other events.
func (r *Replies) Read(location ReplyLocation, request *Request, results []byte) multibatch.Status {
	if r.segments.IsOmitted() {
		return multibatch.StatusDuplicate
	}
	entry := r.findEntry(location, request)
	if binary.LittleEndian.Uint64(entry) != request.Digest || len(entry) != entryHeaderSize+len(results) {
		return multibatch.StatusConflict
	}
	copy(results, entry[entryHeaderSize:])
	return multibatch.StatusDuplicate
}
