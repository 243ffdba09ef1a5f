package storage

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestVerifyFindsACorruptRetainedCheckpoint(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 40)
	retained, err := writeCheckpoint(storage, prepares[19].PrepareHeader, drawChunks(newRandom(1), 8))
	require.NoError(t, errors.Join(err, storage.Checkpoints.RetainLatest()))
	_, err = writeCheckpoint(storage, prepares[39].PrepareHeader, drawChunks(newRandom(2), 8))
	name := getRetainedFileName(retained.Head.Op)
	require.NoError(t, errors.Join(err, storage.Close(), ReplaceFile(fileSystem, name+".partial", []byte{1})))
	for fileName, offset := range map[string]int64{name: 0, chunkFileName: retained.offsets[0]} {
		if problems := getProblems(t, fileSystem); len(problems) != 0 {
			t.Fatalf("an intact directory has the problems %q", problems)
		}
		fileSystem.GetContent(fileName)[offset] ^= 1
		if problems := getProblems(t, fileSystem); len(problems) != 1 {
			t.Errorf("a corrupt %s causes the problems %q, expected one", fileName, problems)
		}
		fileSystem.GetContent(fileName)[offset] ^= 1
	}
}
