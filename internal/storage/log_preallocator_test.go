package storage

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func waitForReserveCount(t *testing.T, fileSystem vfs.FileSystem, isExpected func(fileCount int) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; runtime.Gosched() {
		names, err := fileSystem.List()
		require.NoError(t, err)
		if isExpected(strings.Count(strings.Join(names, " "), reservePrefix)) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting for the reserve; the files are %v", names)
		}
	}
}

func TestReserveBecomesTheLogAndStaysWithinTheRetention(t *testing.T) {
	const segmentSize, retainedCount = 16 << 10, 40
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	options := Options{SegmentSize: segmentSize, RetentionBytes: 2 * retainedCount * segmentSize, UseGoroutines: true}
	storage := openStorage(t, fileSystem, options)
	storage.Log.SetExpectedBytes(1 << 30)
	waitForReserveCount(t, fileSystem, func(count int) bool { return count >= retainedCount-maxSpareCount-2 })
	require.NoError(t, storage.Close())
	if usedBytes := int64(fileSystem.GetUsedBytes()); usedBytes > options.RetentionBytes {
		t.Fatalf("the directory has %d bytes, expected at most %d", usedBytes, options.RetentionBytes)
	}

	// The next process expects no burst, and still uses the files.
	storage = openStorage(t, fileSystem, options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 300)
	for _, prepare := range prepares {
		require.NoError(t, storage.Log.Append([]*wire.Prepare{prepare}))
	}
	waitForReserveCount(t, fileSystem, func(count int) bool {
		return count > 0 && count < retainedCount-maxSpareCount-4
	})
	storage.Log.SetRetentionBytes(4 * segmentSize)
	waitForReserveCount(t, fileSystem, func(count int) bool { return count == 0 })
	require.NoError(t, storage.Close())

	options.UseGoroutines = false
	read, err := openStorage(t, fileSystem, options).Log.Read(1, uint64(len(prepares)), 1<<30)
	if err != nil || len(read) == 0 || read[0].Checksum != prepares[0].Checksum {
		t.Fatalf("read %d prepares with error %v, expected the log from op 1", len(read), err)
	}
}

func TestZerosBackOffOnlyAfterOverlappingALogWrite(t *testing.T) {
	var meter syncMeter
	requireBackoff := func(expected time.Duration, concurrentWork func()) {
		t.Helper()
		backoff, err := meter.measureBackoff(func() error {
			concurrentWork()
			return nil
		})
		if err != nil || backoff != expected {
			t.Fatalf("the backoff is %v with error %v, expected %v", backoff, err, expected)
		}
	}
	meter.finishWrite(meter.startWrite())
	meter.latency.Store(int64(time.Millisecond))
	requireBackoff(0, func() {})
	requireBackoff(backoffSyncCount*time.Millisecond, func() { meter.startWrite() })
	requireBackoff(backoffSyncCount*time.Millisecond, func() {}) // That write is still in flight.
	requireBackoff(maxBackoffDuration, func() { meter.finishWrite(time.Now().Add(-time.Second)) })
	requireBackoff(0, func() {})
}
