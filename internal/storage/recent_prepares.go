package storage

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// recentFileCount is the size of recentPrepares in full objects.
	recentFileCount = 2 * maxConcurrentUploadCount
	// recentBytesPerEntry is the mean prepare size below which the entries limit recentPrepares.
	recentBytesPerEntry = 1 << 10
)

// recentPrepares is a ring buffer with a copy of the last appended prepares, so that an active uploader reads no disk.
// It is safe for concurrent use.
type recentPrepares struct {
	isEnabled atomic.Bool

	mutex sync.Mutex
	// data is allocated at the first use. endOffset counts the bytes that have passed through it.
	data      []byte
	endOffset uint64
	// entries is indexed by op, modulo its length.
	entries []recentEntry
}

type recentEntry struct{ view, op, offset, size uint64 }

// addPrepares takes the prepares of a log write. fileSize is constant.
func (r *recentPrepares) addPrepares(prepares []*wire.Prepare, fileSize int) {
	if !r.isEnabled.Load() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	capacity := uint64(recentFileCount * fileSize)
	if r.data == nil {
		r.data, r.entries = make([]byte, capacity), make([]recentEntry, capacity/recentBytesPerEntry+1)
	}
	for _, prepare := range prepares {
		size := uint64(len(prepare.Bytes))
		if size > capacity {
			continue
		}
		copiedSize := copy(r.data[r.endOffset%capacity:], prepare.Bytes)
		copy(r.data, prepare.Bytes[copiedSize:])
		r.entries[prepare.Op%uint64(len(r.entries))] = recentEntry{prepare.View, prepare.Op, r.endOffset, size}
		r.endOffset += size
	}
}

// copyPrepare appends the prepare with view and op to buffer, and returns that copy or nil.
func (r *recentPrepares) copyPrepare(view, op uint64, buffer *[]byte) *wire.Prepare {
	start := len(*buffer)
	for size := r.tryAppend(view, op, buffer); size > 0; size = r.tryAppend(view, op, buffer) {
		*buffer = slices.Grow(*buffer, max(size, start)) // The log's writes must not wait for this.
	}
	if len(*buffer) == start {
		return nil
	}
	prepare, _ := wire.ParsePrepare((*buffer)[start:]) // The disk has another copy.
	return prepare
}

// tryAppend returns the size of the prepare if the capacity of buffer is too small for it, and otherwise 0.
func (r *recentPrepares) tryAppend(view, op uint64, buffer *[]byte) (missingSize int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.data == nil {
		return 0
	}
	entry, capacity := r.entries[op%uint64(len(r.entries))], uint64(len(r.data))
	if entry.view != view || entry.op != op || entry.offset+capacity < r.endOffset {
		return 0
	}
	if int(entry.size) > cap(*buffer)-len(*buffer) {
		return int(entry.size)
	}
	start := entry.offset % capacity
	head := r.data[start:min(start+entry.size, capacity)]
	*buffer = append(append(*buffer, head...), r.data[:int(entry.size)-len(head)]...)
	return 0
}
