package packlognode_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// checkRestartWithResultsFile requires that replica 2 joins the next checkpoint after createFile has replaced its
// results-digest.
func checkRestartWithResultsFile(t *testing.T, createFile func(path string) error) {
	f := newFixture(t, newApplication(sumMachine{}))
	client := f.bootstrapAndConnect()
	f.waitUntilAllVote()
	require.NoError(t, f.replicas[2].stop())
	path := filepath.Join(f.cluster.GetDataDirectory(2), "results-digest")
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, createFile(path))
	f.startReplica(2, f.application)
	f.waitUntilAllVote()
	f.submitAmount(client, 1)
	f.compareStateHashes()
}

func TestResultsRecordBeyondTheLogDelaysNoCheckpoint(t *testing.T) {
	t.Parallel()
	record, err := binary.Append(nil, binary.LittleEndian, executor.ResultsRecord{Op: 1 << 40})
	require.NoError(t, err)
	checksum := wire.ComputeChecksum(record)
	checkRestartWithResultsFile(t, func(path string) error {
		return os.WriteFile(path, append(record, checksum[:]...), 0o600)
	})
}

func TestReplicaStartsWithAnUnreadableResultsFile(t *testing.T) {
	t.Parallel()
	checkRestartWithResultsFile(t, func(path string) error { return os.Mkdir(path, 0o700) })
}
