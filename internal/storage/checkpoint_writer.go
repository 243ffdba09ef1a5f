package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	spreadDuration          = 2 * time.Second
	minSpreadBytesPerSecond = 64 << 20
)

// ErrChunkChanged means that a chunk cannot be rewritten with CheckpointWriter.IsRewriteOnly.
var ErrChunkChanged = errors.New("has changed since the latest checkpoint")

// CheckpointWriter writes the difference from the latest checkpoint. One
// goroutine at a time uses it, and ends it with Commit or Abort.
type CheckpointWriter struct {
	// RewrittenIDs are chunks whose stored copy is damaged, and so is not reused.
	RewrittenIDs []uint64
	// IsRewriteOnly makes WriteChunk ignore the other chunks, and return ErrChunkChanged for other data.
	IsRewriteOnly bool
	// IsUnconfirmedCopy is wire.CheckpointSummary.IsUnconfirmedCopy. It may change until Commit.
	IsUnconfirmedCopy bool

	writer *chunkWriter
	head   wire.PrepareHeader
	// changes holds the chunks that differ from the base; a StoredSize of 0 is all zero.
	changes map[uint64]locatedChunk
	chunkEncoder
	// manifest is the result of FinishChunks.
	manifest *Manifest
}

type locatedChunk struct {
	Chunk
	offset int64
}

// Begin starts a checkpoint of the state after head. It returns ErrBusy while
// another CheckpointWriter or Installer is in progress.
func (c *Checkpoints) Begin(head wire.PrepareHeader) (*CheckpointWriter, error) {
	writer, err := c.beginWriting(c.options.CheckpointBytesPerSecond)
	if err != nil {
		return nil, err
	}
	return &CheckpointWriter{writer: writer, head: head, changes: map[uint64]locatedChunk{}}, nil
}

// WriteChunk stores the data of a chunk that may have changed since the latest
// checkpoint. data has at most MaxChunkSize bytes and is not retained. After
// ErrNoSpace the chunk still counts for the state hash.
func (w *CheckpointWriter) WriteChunk(id uint64, data []byte) error {
	if len(data) > MaxChunkSize {
		return fmt.Errorf("chunk %#x has %d bytes, more than the limit of %d", id, len(data), MaxChunkSize)
	}
	isRewritten := slices.Contains(w.RewrittenIDs, id)
	if w.writer.err != nil && !errors.Is(w.writer.err, vfs.ErrNoSpace) || w.IsRewriteOnly && !isRewritten {
		return w.writer.err
	}
	chunk, stored := w.encodeChunk(id, data)
	change := locatedChunk{Chunk: chunk}
	index, ok := w.writer.findInBase(id)
	isUnchanged := ok && w.writer.base.Chunks[index] == change.Chunk
	if w.IsRewriteOnly && !isUnchanged {
		return fmt.Errorf("chunk %#x %w", id, ErrChunkChanged)
	}
	if isUnchanged && !isRewritten {
		delete(w.changes, id)
		return nil
	}
	if len(stored) > 0 {
		change.offset = w.writer.writeStored(stored)
	}
	w.changes[id] = change
	return w.writer.err
}

type chunkEncoder struct{ buffer []byte }

// encodeChunk returns the stored form of data, which is valid until the next call.
func (e *chunkEncoder) encodeChunk(id uint64, data []byte) (chunk Chunk, stored []byte) {
	bound := getEncodingBound(len(data))
	e.buffer = slices.Grow(e.buffer[:0], bound)[:bound]
	stored = removeZeroRuns(data, e.buffer)
	return Chunk{ID: id, Size: uint32(len(data)), StoredSize: uint32(len(stored)),
		Checksum: wire.ComputeChecksum(stored)}, stored
}

// ListStoredIndexes implements arraystore.StoredChunks for the latest checkpoint.
func (w *CheckpointWriter) ListStoredIndexes(arrayID uint32) (indexes []int) {
	base := w.writer.base
	position, _ := w.writer.findInBase(uint64(arrayID) << 32)
	for ; base != nil && position < len(base.Chunks) && uint32(base.Chunks[position].ID>>32) == arrayID; position++ {
		indexes = append(indexes, int(uint32(base.Chunks[position].ID)))
	}
	return indexes
}

// IsUnchanged implements arraystore.StoredChunks for the latest checkpoint.
func (w *CheckpointWriter) IsUnchanged(id uint64, data []byte) bool {
	chunk, stored := w.encodeChunk(id, data)
	if index, isStored := w.writer.findInBase(id); isStored {
		return w.writer.base.Chunks[index] == chunk
	}
	return len(stored) == 0
}

// SpreadWrites lowers the rate to what writes byteCount bytes in spreadDuration, because a slower
// checkpoint delays the log's writes less. It then multiplies the rate by rateFactor.
func (w *CheckpointWriter) SpreadWrites(byteCount, rateFactor int64) {
	pacer := &w.writer.pacer
	pacer.BytesPerSecond = rateFactor * min(pacer.BytesPerSecond,
		max(int64(float64(byteCount)/spreadDuration.Seconds()), minSpreadBytesPerSecond))
}

// DisablePacing writes the rest of this checkpoint without Options.CheckpointBytesPerSecond.
func (w *CheckpointWriter) DisablePacing() { w.writer.pacer.BytesPerSecond = 0 }

// Pause sleeps for up to duration, unless the writer is not paced. time.Sleep would round it up to a millisecond.
func (w *CheckpointWriter) Pause(duration time.Duration) {
	if w.writer.pacer.BytesPerSecond > 0 {
		timeout := unix.NsecToTimespec(int64(duration))
		_ = unix.Nanosleep(&timeout, nil) // A signal only shortens the pause.
	}
}

// FinishChunks follows the last WriteChunk, and returns the manifest that Commit would store.
func (w *CheckpointWriter) FinishChunks() *Manifest {
	if w.manifest != nil {
		return w.manifest
	}
	w.writer.flush()
	var merged []locatedChunk
	if base := w.writer.base; base != nil {
		for index, chunk := range base.Chunks {
			if _, hasChanged := w.changes[chunk.ID]; !hasChanged {
				merged = append(merged, locatedChunk{chunk, base.offsets[index]})
			}
		}
	}
	for _, change := range w.changes {
		if change.StoredSize > 0 {
			merged = append(merged, change)
		}
	}
	slices.SortFunc(merged, func(a, b locatedChunk) int { return cmp.Compare(a.ID, b.ID) })
	chunks, offsets := make([]Chunk, len(merged)), make([]int64, len(merged))
	for index, located := range merged {
		chunks[index], offsets[index] = located.Chunk, located.offset
	}
	w.manifest = newManifest(w.writer.checkpoints.clusterID, w.head, chunks, offsets)
	return w.manifest
}

// Commit makes the checkpoint durable and the latest. After an error a restart
// finds this checkpoint or the previous one. Only ErrNoSpace allows another Begin.
func (w *CheckpointWriter) Commit() (*Manifest, error) {
	manifest := new(*w.FinishChunks())
	manifest.isUnconfirmedCopy = w.IsUnconfirmedCopy
	manifest.segmentSequence = w.writer.checkpoints.log.findSegmentSequence(w.head.GetPosition())
	return w.writer.commit(manifest)
}

// GetStoredBytes returns the disk space that the changed chunks have taken so far.
func (w *CheckpointWriter) GetStoredBytes() int64 { return w.writer.storedBytes }

// Abort abandons the checkpoint. It does nothing after Commit.
func (w *CheckpointWriter) Abort() { w.writer.abort() }
