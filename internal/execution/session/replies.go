package session

import (
	"encoding/binary"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

const (
	// An entry is the digest of the events (8 bytes), the low half of the sequence (4 bytes),
	// the size of the results (4 bytes), and the results.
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

// Prefetch starts to load the entry for a Write of replySize bytes.
func (r *Replies) Prefetch(location ReplyLocation, replySize int) {
	prefetch.LoadSlice(r.getEntries(location)[:entryHeaderSize+replySize])
}

// Write caches the results of a request that was admitted with multibatch.StatusApplied.
func (r *Replies) Write(location ReplyLocation, request *Request, results []byte) {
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
	binary.LittleEndian.PutUint32(entry[12:], uint32(len(results)))
	copy(entry[entryHeaderSize:], results)
}

// Read completes a request that was admitted with multibatch.StatusDuplicate. It returns that status
// and fills results, or returns multibatch.StatusConflict if the first copy had other events.
func (r *Replies) Read(location ReplyLocation, request *Request, results []byte) multibatch.Status {
	if r.segments.IsOmitted() {
		return multibatch.StatusDuplicate
	}
	entry := r.getEntries(location)
	for binary.LittleEndian.Uint32(entry[8:]) != uint32(request.Sequence) {
		entry = entry[entryHeaderSize+binary.LittleEndian.Uint32(entry[12:]):]
	}
	if binary.LittleEndian.Uint64(entry) != request.Digest ||
		int(binary.LittleEndian.Uint32(entry[12:])) != len(results) {
		return multibatch.StatusConflict
	}
	copy(results, entry[entryHeaderSize:])
	return multibatch.StatusDuplicate
}
