package storage

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestKnownBugGapWithoutItsCheckpointIsNotRefilled(t *testing.T) {
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), keptLogOptions)
	prepares := buildChainWithRules(newRandom(1), wire.RulesVersion5, 90)
	storage.Log.SetCatalog(&catalog.Catalog{FirstOp: 40}, true)
	installCheckpoint(t, storage, prepares[59].PrepareHeader)
	appendEach(t, storage, prepares[60:])
	refillFromPeer(t, storage.Log, prepares)
	var violation error
	if oldestOp := storage.Log.GetOldestOp(); oldestOp > 40 {
		violation = fmt.Errorf("the log starts at op %d and requests no op, expected op 40", oldestOp)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugLostPartOfARefillShowsOnlyWhenItIsRead(t *testing.T) {
	fileSystem, prepares, segments := createReplacedLogWithRules(t, keptLogOptions, wire.RulesVersion5)
	for _, segment := range segments {
		require.NoError(t, fileSystem.Remove(getSegmentName(segment.fileNumber)))
	}
	require.NoError(t, fileSystem.SyncDirectory())
	storage := refillWithRestarts(t, newRandom(1), fileSystem, prepares, 2000)
	var lost *segment
	for _, part := range slices.Backward(storage.Log.segments) {
		if lost = part; part.isLaterPart() {
			break
		}
	}
	if !lost.isLaterPart() {
		t.Fatal("the refill has one segment, expected several parts")
	}
	require.NoError(t, errors.Join(storage.Close(), fileSystem.Remove(getSegmentName(lost.fileNumber))))
	log := openStorage(t, fileSystem, keptLogOptions).Log
	var violation error
	if log.runMaintenance(); len(log.GetRepairableOps()) == 0 {
		violation = fmt.Errorf("the log requests no op, although ops %d to %d are lost", lost.firstOp, lost.lastOp)
	}
	_, err := log.Read(lost.firstOp, lost.firstOp, 0)
	if err == nil {
		t.Fatalf("op %d is readable, expected an error", lost.firstOp)
	}
	refillFromPeer(t, log, prepares)
	requireReadable(t, log, prepares)
	knownbug.ExpectFailure(t, violation)
}
