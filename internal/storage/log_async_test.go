package storage

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestAsyncAppendsInterleaveWithBlockingOnes(t *testing.T) { checkAsyncAppends(t, 2, false) }

func TestLargeAsyncAppendsInterleaveWithBlockingOnes(t *testing.T) { checkAsyncAppends(t, 50, true) }

func checkAsyncAppends(t *testing.T, preparesPerWrite int, allowsLargeWrites bool) {
	eventFD, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(eventFD)
	fileSystem, err := vfs.NewOSFileSystem(t.TempDir())
	require.NoError(t, err)
	options := Options{SegmentSize: 64 << 10, RetentionBytes: 1 << 30, UseGoroutines: true}
	storage := openStorage(t, fileSystem, options)
	defer func() { vfs.CloseFile(storage) }()
	appender, err := NewAsyncAppender(eventFD)
	require.Prerequisite(t, "AIO", err)
	defer appender.Close()
	if allowsLargeWrites {
		appender.AllowLargeWrites()
	}
	if fileSystem.IsBuffered() {
		require.Prerequisite(t, "direct I/O in the temporary directory", unix.EINVAL)
	}
	waitUntil(t, "a spare file is prefilled", storage.Log.shouldSwitchToPrefilledFile)

	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 200)
	asyncCount := 0
	for batch := range slices.Chunk(prepares, preparesPerWrite) {
		write := storage.Log.BeginWrite(batch)
		if write == nil {
			require.NoError(t, storage.Log.Append(batch))
			continue
		}
		if !appender.TryStart(write) {
			require.NoError(t, write.Run())
			continue
		}
		asyncCount++
		if head := storage.Log.GetHead(); head.Op >= batch[0].Op {
			t.Fatalf("op %d is visible before its write has completed", head.Op)
		}
		_, err := unix.Read(eventFD, make([]byte, 8))
		require.NoError(t, err)
		if isComplete, err := appender.Poll(); !isComplete || err != nil {
			t.Fatalf("after the signal, Poll returned %t and error %v", isComplete, err)
		}
	}
	if asyncCount == 0 || storage.Log.BeginWrite(prepares[199:]) != nil {
		t.Fatalf("%d appends were asynchronous, or a replacement was", asyncCount)
	}
	requireReadable(t, storage.Log, prepares)
	require.NoError(t, storage.Close())
	storage = openStorage(t, fileSystem, options)
	requireRecovered(t, storage, prepares, false)
}
