package storage

import (
	"errors"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func getProblems(t *testing.T, fileSystem vfs.FileSystem) []string {
	t.Helper()
	verification, err := Verify(fileSystem)
	if err != nil {
		return []string{err.Error()}
	}
	return verification.Problems
}

func TestVerifyFindsEveryDeletedFile(t *testing.T) {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openStorage(t, fileSystem, Options{SegmentSize: 4096, RetentionBytes: 24 << 10})
	require.NoError(t, storage.WriteMetadata(Metadata{WasVerified: true}))
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 100)
	appendEach(t, storage, prepares[:80])
	_, err := writeCheckpoint(storage, prepares[79].PrepareHeader, drawChunks(newRandom(1), 8))
	require.NoError(t, err)
	storage.Log.SetReclaimableOp(80)
	appendEach(t, storage, prepares[80:])
	var segmentNames []string
	for _, segment := range storage.Log.segments {
		segmentNames = append(segmentNames, getSegmentName(segment.fileNumber))
	}
	fileSystem.RestartProcess()
	if problems := getProblems(t, fileSystem); len(problems) > 0 || storage.Log.GetOldestOp() == 1 {
		t.Fatalf("problems are %q, expected none in a log that has recycled a segment", problems)
	}

	manifestNames := []string{"checkpoint-manifest-0", "checkpoint-manifest-1"}
	deletions := [][]string{manifestNames, {"metadata-0", "metadata-1"}}
	for _, name := range slices.Concat(segmentNames, manifestNames,
		[]string{"metadata-0", "metadata-1", chunkFileName}) {
		deletions = append(deletions, []string{name})
	}
	for index := range segmentNames {
		deletions = append(deletions, segmentNames[index:], segmentNames[:index+1])
	}
	// A directory of the first release has no record of its extent.
	deletions = append(deletions, slices.Concat(segmentNames, []string{"segment-range-0", "segment-range-1"}))
	for _, names := range deletions {
		clone := fileSystem.Clone()
		for _, name := range names {
			require.NoError(t, clone.Remove(name))
		}
		if len(getProblems(t, clone)) == 0 {
			t.Errorf("Verify finds no problem after the deletion of %v", names)
		}
	}
}

func TestVerifyFindsShortenedLastFile(t *testing.T) {
	fileSystem, storage, _ := createLog(t, 1, 5)
	segment := storage.Log.segments[len(storage.Log.segments)-1]
	require.NoError(t, storage.Close())
	name := getSegmentName(segment.fileNumber)
	fileSystem.SetContent(name, fileSystem.GetContent(name)[:segment.index[len(segment.index)-1].offset])
	if problems := getProblems(t, fileSystem); len(problems) != 1 {
		t.Fatalf("problems are %q, expected the missing op 5", problems)
	}
}

func TestLogWithALostFileDoesNotCountAsRecycled(t *testing.T) {
	for _, opCount := range []int{2, 80} {
		fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
		options := Options{SegmentSize: 4096, RetentionBytes: 1 << 30}
		storage := openStorage(t, fileSystem, options)
		prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 200)
		appendEach(t, storage, prepares[:opCount])
		_, err := writeCheckpoint(storage, prepares[opCount-1].PrepareHeader, nil)
		require.NoError(t, errors.Join(err, storage.Close()))
		storage = openStorage(t, fileSystem, options)
		require.NoError(t, storage.Close())
		for _, lost := range storage.Log.segments[:len(storage.Log.segments)-1] {
			clone := fileSystem.Clone()
			require.NoError(t, clone.Remove(getSegmentName(lost.fileNumber)))
			for restartCount := range 3 {
				damaged := openStorage(t, clone, options)
				if log := damaged.Log; log.GetSpace().HasRecycled || log.IsPrefixRecyclable(log.GetOldestOp()) {
					t.Fatalf("the log counts as recycled without ops %d to %d, after %d restarts", lost.firstOp,
						lost.lastOp, restartCount)
				}
				require.NoError(t, damaged.Close())
			}
			requireRecycledAcrossRestart(t, clone, prepares[opCount:])
		}
	}
}

func requireRecycledAcrossRestart(t *testing.T, fileSystem *vfs.MemoryFileSystem, prepares []*wire.Prepare) {
	t.Helper()
	storage := openStorage(t, fileSystem, Options{SegmentSize: 4096, RetentionBytes: 12 << 10})
	last := prepares[len(prepares)-1]
	appendEach(t, storage, prepares)
	_, err := writeCheckpoint(storage, last.PrepareHeader, nil)
	require.NoError(t, err)
	storage.Log.SetReclaimableOp(last.Op)
	storage.Log.runMaintenance()
	if !storage.Log.GetSpace().HasRecycled || !reopenAfterPowerLoss(t, fileSystem).Log.GetSpace().HasRecycled {
		t.Fatal("the log does not count as recycled after its retention has passed the lost file")
	}
}
