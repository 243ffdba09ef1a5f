package storage

import (
	"errors"
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestKnownBugStartWithoutItsCheckpointLoadsEveryHeader(t *testing.T) {
	const opCount = 200
	fileSystem, storage, prepares := createLog(t, 1, opCount)
	_, err := writeCheckpoint(storage, prepares[opCount-2].PrepareHeader, drawChunks(newRandom(1), 8))
	require.NoError(t, errors.Join(err, storage.Close()))
	for index := range 2 {
		fileSystem.GetContent(getCopyName(manifestFileName, index))[0] ^= 1
	}
	var violation error
	if count := len(openStorage(t, fileSystem, testOptions).Recovered.Headers); count == opCount {
		violation = fmt.Errorf("the start has all %d headers of the log in memory", count)
	}
	knownbug.ExpectFailure(t, violation)
}
