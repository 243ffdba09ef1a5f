package storage

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The disk fills at each block of a first checkpoint, and of a later one with a larger manifest.
func TestVerifyFindsNoProblemAfterACheckpointHasFilledTheDisk(t *testing.T) {
	chunks := map[uint64][]byte{}
	for id := range uint64(40) {
		chunks[id] = drawBytes(newRandom(id), 64)
	}
	for _, hasCheckpoint := range []bool{false, true} {
		for freeBlockCount, isFull := 0, true; isFull; freeBlockCount++ {
			fileSystem, storage, prepares := createLog(t, 1, 40)
			if hasCheckpoint {
				_, err := writeCheckpoint(storage, prepares[19].PrepareHeader, drawChunks(newRandom(1), 1))
				require.NoError(t, err)
			}
			fileSystem.SetCapacity(fileSystem.GetUsedBytes() + freeBlockCount*testBlockSize)
			_, err := writeCheckpoint(storage, prepares[39].PrepareHeader, chunks)
			if isFull = errors.Is(err, vfs.ErrNoSpace); !isFull {
				require.NoError(t, err)
			}
			_ = storage.Close()
			if problems := getProblems(t, fileSystem); len(problems) != 0 {
				t.Errorf("hasCheckpoint %t, %d free blocks: problems = %q, expected none", hasCheckpoint,
					freeBlockCount, problems)
			}
		}
	}
}
