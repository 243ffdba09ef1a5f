package storage

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/wire"
)

// BenchmarkRestart opens a directory with 1 GiB of chunks, half of them dense,
// and 1 GiB of log after the checkpoint.
func BenchmarkRestart(b *testing.B) {
	const chunkSize, size = 64 << 10, 1 << 30
	fileSystem, err := NewOSFileSystem(b.TempDir())
	requireSuccess(b, err)
	options := Options{RetentionBytes: 4 << 30, UseGoroutines: true}
	storage := openStorage(b, fileSystem, options)
	dense := drawBytes(newRandom(1), chunkSize)
	sparse, chunks := buildSparseChunk(chunkSize), map[uint64][]byte{}
	for id := range uint64(size / chunkSize) {
		chunks[id] = [][]byte{dense, sparse}[id%2]
	}
	_, err = writeCheckpoint(storage, wire.PrepareHeader{}, chunks)
	requireSuccess(b, err)
	for range size / chunkSize {
		head := storage.Log.GetHead()
		appendEach(b, storage, []*wire.Prepare{wire.NewPrepare(wire.PrepareHeader{Op: head.Op + 1, Parent: head.Checksum}, [][]byte{dense})})
	}
	requireSuccess(b, storage.Close())
	for b.Loop() {
		storage = openStorage(b, fileSystem, options)
		requireSuccess(b, storage.Checkpoints.Load(storage.Recovered.Checkpoint, func(uint64, []byte) error { return nil }))
		requireSuccess(b, storage.Close())
	}
}

// buildSparseChunk returns a chunk in which a random half of the cells is zero.
func buildSparseChunk(size int) []byte {
	data, random := make([]byte, size), newRandom(1)
	for offset := 0; offset < size; offset += cellSize {
		data[offset] = byte(random.IntN(2))
	}
	return data
}

func BenchmarkRemoveZeroRuns(b *testing.B) {
	data := buildSparseChunk(64 << 10)
	buffer := make([]byte, getEncodingBound(len(data)))
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		removeZeroRuns(data, buffer)
	}
}
