package storage

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// BenchmarkRestart opens a directory with 1 GiB of chunks, half of them dense,
// and 1 GiB of log after the checkpoint.
func BenchmarkRestart(b *testing.B) {
	const chunkSize, size = 64 << 10, 1 << 30
	fileSystem, err := vfs.NewOSFileSystem(b.TempDir())
	require.NoError(b, err)
	options := Options{RetentionBytes: 4 << 30, UseGoroutines: true}
	storage := openStorage(b, fileSystem, options)
	dense := drawBytes(newRandom(1), chunkSize)
	sparse, chunks := buildSparseChunk(chunkSize), map[uint64][]byte{}
	for id := range uint64(size / chunkSize) {
		chunks[id] = [][]byte{dense, sparse}[id%2]
	}
	_, err = writeCheckpoint(storage, wire.PrepareHeader{}, chunks)
	require.NoError(b, err)
	for range size / chunkSize {
		head := storage.Log.GetHead()
		appendEach(b, storage, []*wire.Prepare{wire.NewPrepare(wire.PrepareHeader{Op: head.Op + 1,
			Parent: head.Checksum}, [][]byte{dense})})
	}
	require.NoError(b, storage.Close())
	for b.Loop() {
		storage = openStorage(b, fileSystem, options)
		require.NoError(b, storage.Checkpoints.Load(storage.Recovered.Checkpoint,
			func(uint64, []byte) error { return nil }))
		require.NoError(b, storage.Close())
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

// BenchmarkAppend measures the latency of 64 KiB appends at 128 MiB/s, the rate of
// the on-sale, beside each kind of background work. Run it with -benchtime 4000x.
func BenchmarkAppend(b *testing.B) {
	for _, mode := range []string{"extending", "prefilling", "recycling", "checkpointing", "archiving"} {
		b.Run(mode, func(b *testing.B) { measureAppends(b, mode) })
	}
}

func measureAppends(b *testing.B, mode string) {
	const prepareSize = 64 << 10
	fileSystem, err := vfs.NewOSFileSystem(b.TempDir())
	require.NoError(b, err)
	options := Options{RetentionBytes: 4 << 30, UseGoroutines: mode != "extending", CheckpointBytesPerSecond: 256 << 20}
	if mode == "archiving" {
		options.Archives = []objectstore.Store{objectstore.Open(b.TempDir())}
	}
	storage := openStorage(b, fileSystem, options)
	defer vfs.CloseFile(storage)
	body := drawBytes(newRandom(1), prepareSize)
	appendNext := func() time.Duration {
		head := storage.Log.GetHead()
		prepare := wire.NewPrepare(wire.PrepareHeader{Op: head.Op + 1, Commit: head.Op, Parent: head.Checksum},
			[][]byte{body})
		startTime := time.Now()
		require.NoError(b, storage.Log.Append([]*wire.Prepare{prepare}))
		storage.Log.SetReclaimableOp(head.Op &^ 255)
		return time.Since(startTime)
	}
	if mode != "extending" && mode != "prefilling" {
		storage.Log.SetRetentionBytes(256 << 20)
		for range 320 << 20 / prepareSize {
			appendNext()
		}
	}
	var isDone atomic.Bool
	var background sync.WaitGroup
	defer background.Wait()
	defer isDone.Store(true)
	if mode == "checkpointing" {
		background.Go(func() {
			data, chunks := slices.Clone(body), map[uint64][]byte{}
			for id := range uint64(1024) {
				chunks[id] = data
			}
			for ; !isDone.Load(); data[0]++ {
				if _, err := writeCheckpoint(storage, wire.PrepareHeader{}, chunks); err != nil {
					b.Error(err)
				}
			}
		})
	}
	var latencies []time.Duration
	for pacer := (Pacer{BytesPerSecond: 128 << 20}); b.Loop(); pacer.WaitForTurn(prepareSize) {
		latencies = append(latencies, appendNext())
	}
	slices.Sort(latencies)
	for unit, fraction := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "max-µs": 1} {
		b.ReportMetric(float64(latencies[int(fraction*float64(len(latencies)-1))].Microseconds()), unit)
	}
}
