package storage

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestUncomparedLogSharesItsSegmentsAndSurvivesTheirRecycling(t *testing.T) {
	directory, keptDirectory, random := t.TempDir(), t.TempDir(), newRandom(1)
	fileSystem, err := vfs.NewOSFileSystem(directory)
	require.NoError(t, err)
	options := Options{RetentionBytes: 1, SegmentSize: 16 << 10}
	storage := openStorage(t, fileSystem, options)
	prepares, chunks := buildChain(random, wire.PrepareHeader{}, 1, 20), drawChunks(random, 8)
	appendEach(t, storage, prepares)
	_, err = writeCheckpoint(storage, prepares[4].PrepareHeader, chunks)
	require.NoError(t, err)
	headOp, err := storage.KeepUncomparedLog()
	require.NoError(t, err)
	firstName := getSegmentName(storage.Log.getSegmentNumbers()[0])
	if linkCount, err := fileSystem.CountLinks(firstName); linkCount != 2 {
		t.Fatalf("%s has %d links and the error %v, expected 2 links", firstName, linkCount, err)
	}

	head := buildChain(random, wire.PrepareHeader{}, 2, 30)[29].PrepareHeader
	for range 3 {
		_, err = writeCheckpoint(storage, head, drawChunks(random, 8))
		require.NoError(t, err)
	}
	require.NoError(t, storage.Log.Reset(head))
	require.NoError(t, storage.Close())
	storage = openStorage(t, fileSystem, options)
	defer vfs.CloseFile(storage)
	storage.Log.SetReclaimableOp(head.Op + 100)
	appendEach(t, storage, buildChain(random, head, 2, 100))
	if headOps, err := storage.FindUncomparedLogs(); !slices.Equal(headOps, []uint64{20}) {
		t.Fatalf("FindUncomparedLogs returns %v and %v, expected op 20", headOps, err)
	}

	names, err := fileSystem.List()
	require.NoError(t, err)
	for _, name := range names {
		if keptName, isKept := strings.CutPrefix(name, GetUncomparedPrefix(headOp)); isKept {
			require.NoError(t, os.Rename(filepath.Join(directory, name), filepath.Join(keptDirectory, keptName)))
		}
	}
	keptFileSystem, err := vfs.NewOSFileSystem(keptDirectory)
	require.NoError(t, err)
	kept := openStorage(t, keptFileSystem, testOptions)
	defer vfs.CloseFile(kept)
	requireChunks(t, kept, kept.Recovered.Checkpoint, chunks)
	requireReadable(t, kept.Log, prepares)
	requireRecovered(t, kept, prepares[5:], false)
}

func TestUncomparedLogWithoutACheckpointHasAChunkFile(t *testing.T) {
	fileSystem, storage, _ := createLog(t, 1, 5)
	headOp, err := storage.KeepUncomparedLog()
	require.NoError(t, err)
	_, err = vfs.GetFileSize(fileSystem, GetUncomparedPrefix(headOp)+chunkFileName) // Verify needs it.
	require.NoError(t, err)
}

// The kept extent has the size of that file, so a shorter one would count as damaged.
func TestUncomparedLogKeepsTheSizeOfItsNewestSegment(t *testing.T) {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openStorage(t, fileSystem, Options{RetentionBytes: 1 << 30, SegmentSize: 1 << 20})
	appendEach(t, storage, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 5))
	headOp, err := storage.KeepUncomparedLog()
	require.NoError(t, err)
	name := getSegmentName(slices.Max(storage.Log.getSegmentNumbers()))
	getSize := func(name string) int64 {
		size, err := vfs.GetFileSize(fileSystem, name)
		require.NoError(t, err)
		return size
	}
	expectedSize := getSize(name)
	require.NoError(t, storage.Close())
	if getSize(name) >= expectedSize {
		t.Fatalf("the log has not shortened %s from %d bytes", name, expectedSize)
	}
	if size := getSize(GetUncomparedPrefix(headOp) + name); size != expectedSize {
		t.Errorf("the kept segment has %d bytes, expected %d", size, expectedSize)
	}
}
