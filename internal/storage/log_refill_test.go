package storage

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// createReplacedLog returns a closed log with a checkpoint at its head. A view change has replaced its ops after 30.
// segments are those before the checkpoint's.
func createReplacedLog(
	t *testing.T, options Options,
) (_ *vfs.MemoryFileSystem, prepares []*wire.Prepare, segments []*segment) {
	return createReplacedLogWithRules(t, options, 0)
}

func createReplacedLogWithRules(
	t *testing.T, options Options, rules wire.RulesVersion,
) (_ *vfs.MemoryFileSystem, prepares []*wire.Prepare, segments []*segment) {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openStorage(t, fileSystem, options)
	require.NoError(t, storage.WriteMetadata(Metadata{HistoryID: wire.HistoryID{1}}))
	prepares = buildChain(newRandom(1), wire.PrepareHeader{RulesVersion: rules}, 1, 30)
	appendEach(t, storage, prepares)
	appendEach(t, storage, buildChain(newRandom(2), prepares[29].PrepareHeader, 1, 1))
	prepares = append(prepares, buildChain(newRandom(3), prepares[29].PrepareHeader, 2, 60)...)
	appendEach(t, storage, prepares[30:])
	_, err := writeCheckpoint(storage, prepares[89].PrepareHeader, nil)
	require.NoError(t, errors.Join(err, storage.Close()))
	return fileSystem, prepares, storage.Log.segments[:len(storage.Log.segments)-2]
}

func TestAnyLostSegmentsAreRefilled(t *testing.T) {
	options := Options{SegmentSize: 4096, RetentionBytes: 1 << 30}
	original, prepares, segments := createReplacedLog(t, options)
	random, foreign := newRandom(4), buildChain(newRandom(5), wire.PrepareHeader{}, 1, len(prepares))
	for range 100 {
		fileSystem := original.Clone()
		for _, index := range random.Perm(len(segments))[:1+random.IntN(len(segments))] {
			require.NoError(t, fileSystem.Remove(getSegmentName(segments[index].fileNumber)))
		}
		log := openStorage(t, fileSystem, options).Log
		oldestOp := log.GetOldestOp()
		if require.NoError(t, log.RepairRecords(foreign)); log.GetOldestOp() != oldestOp {
			t.Fatalf("the log starts at op %d with the ops of another log, expected op %d", log.GetOldestOp(), oldestOp)
		}
		for log.runMaintenance(); log.GetRefillOp() > 0; log.runMaintenance() {
			op := log.GetRefillOp()
			require.NoError(t, log.RepairRecords(prepares[op-1:min(int(op)+random.IntN(20), len(prepares))]))
			if random.IntN(10) == 0 {
				fileSystem.LosePower()
				log = openStorage(t, fileSystem, options).Log
			}
		}
		requireReadable(t, log, prepares)
		fileSystem.LosePower()
		reopened := openStorage(t, fileSystem, options)
		requireReadable(t, reopened.Log, prepares)
		require.NoError(t, reopened.Close())
		if problems := getProblems(t, fileSystem); len(problems) > 0 {
			t.Fatalf("Verify reports %q after the refill", problems)
		}
	}
}

func TestLostSegmentIsRefilledFromAStore(t *testing.T) {
	options := Options{
		SegmentSize: 4096, RetentionBytes: 1 << 30, Archives: storetest.NewStores(vfs.NewMemoryFileSystem(32, 0)),
	}
	fileSystem, prepares, segments := createReplacedLog(t, options)
	require.NoError(t, fileSystem.Remove(getSegmentName(segments[2].fileNumber)))
	log := openStorage(t, fileSystem, options).Log
	for archived := log.TakeArchivedRecords(); archived != nil; archived = log.TakeArchivedRecords() {
		require.NoError(t, log.RepairRecords(archived))
	}
	requireReadable(t, log, prepares)
}

// A peer serves only the ops after its own last gap.
func TestTwoLogsRefillAdjacentSegmentsFromEachOther(t *testing.T) {
	options := Options{SegmentSize: 4096, RetentionBytes: 1 << 30}
	original, prepares, segments := createReplacedLog(t, options)
	for index := range len(segments) - 1 {
		var logs []*Log
		for _, lost := range segments[index : index+2] {
			fileSystem := original.Clone()
			require.NoError(t, fileSystem.Remove(getSegmentName(lost.fileNumber)))
			logs = append(logs, openStorage(t, fileSystem, options).Log)
		}
		for turn := range 8 {
			log, peer := logs[turn%2], logs[1-turn%2]
			if log.runMaintenance(); log.GetRefillOp() >= peer.GetOldestOp() {
				require.NoError(t, log.RepairRecords(prepares[log.GetRefillOp()-1:]))
			}
		}
		for _, log := range logs {
			requireReadable(t, log, prepares)
		}
	}
}

// refillFromPeer supplies prepares, which start at op 1, until the log needs no further op.
func refillFromPeer(t *testing.T, log *Log, prepares []*wire.Prepare) {
	for log.runMaintenance(); len(log.GetRepairableOps()) > 0; log.runMaintenance() {
		require.NoError(t, log.RepairRecords(prepares[log.GetRepairableOps()[0]-1:]))
	}
}

func TestLostSegmentOfTheCheckpointIsRefilledOrPutBack(t *testing.T) {
	for checkpointOp := uint64(1); checkpointOp <= 60; checkpointOp++ {
		original, storage, prepares := createLog(t, 1, 60)
		_, err := writeCheckpoint(storage, prepares[checkpointOp-1].PrepareHeader, nil)
		name := getSegmentName(storage.Log.findSegment(checkpointOp).fileNumber)
		require.NoError(t, errors.Join(err, storage.Close()))
		prepares = append(prepares, buildChain(newRandom(2), prepares[59].PrepareHeader, 1, 2)...)
		for _, isPutBack := range []bool{false, true} {
			fileSystem := original.Clone()
			require.NoError(t, fileSystem.Rename(name, "moved"))
			require.NoError(t, openStorage(t, fileSystem, testOptions).Close()) // The loss outlasts a restart.
			storage = openStorage(t, fileSystem, testOptions)
			appendEach(t, storage, prepares[storage.Log.GetHead().Op:])
			if !isPutBack {
				refillFromPeer(t, storage.Log, prepares)
			} else if require.NoError(t, storage.Close()); slices.Contains(listFiles(t, fileSystem), name) {
				continue // A new segment has that name.
			} else {
				require.NoError(t, errors.Join(fileSystem.Rename("moved", name), fileSystem.SyncDirectory()))
			}
			requireReadable(t, reopenAfterPowerLoss(t, fileSystem).Log, prepares)
		}
	}
}

func listFiles(t *testing.T, fileSystem vfs.FileSystem) []string {
	names, err := fileSystem.List()
	require.NoError(t, err)
	return names
}

func TestLogIsRefilledAfterTheLossOfAllItsFiles(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 60)
	_, err := writeCheckpoint(storage, prepares[49].PrepareHeader, nil)
	require.NoError(t, errors.Join(err, storage.Close()))
	for _, name := range listFiles(t, fileSystem) {
		if _, isSegment := parseSegmentName(name); isSegment {
			require.NoError(t, fileSystem.Remove(name))
		}
	}
	storage = openStorage(t, fileSystem, testOptions)
	appendEach(t, storage, prepares[50:])
	if oldestOp := storage.Log.GetOldestRefillableOp(); oldestOp != 1 {
		t.Fatalf("GetOldestRefillableOp returns %d, expected 1", oldestOp)
	}
	refillFromPeer(t, storage.Log, prepares)
	requireReadable(t, reopenAfterPowerLoss(t, fileSystem).Log, prepares)
}

func TestRunningLogRepairsADeletedFile(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 60)
	deleted := storage.Log.segments[1]
	require.NoError(t, fileSystem.Remove(getSegmentName(deleted.fileNumber)))
	_, err := storage.Log.Read(deleted.lastOp, deleted.lastOp, 0)
	require.ErrorIs(t, err, ErrCorrupt, "deleted")
	refillFromPeer(t, storage.Log, prepares)
	requireReadable(t, storage.Log, prepares)
	requireReadable(t, reopenAfterPowerLoss(t, fileSystem).Log, prepares)
}

func TestRestartDuringTheRepairOfADeletedFileLosesNoOp(t *testing.T) {
	options := Options{SegmentSize: 4096, RetentionBytes: 1 << 30}
	original, prepares, segments := createReplacedLog(t, options)
	deleted := segments[1]
	for restartOp := deleted.firstOp; restartOp <= deleted.lastOp; restartOp++ {
		fileSystem := original.Clone()
		log := openStorage(t, fileSystem, options).Log
		require.NoError(t, fileSystem.Remove(getSegmentName(deleted.fileNumber)))
		require.NoError(t, fileSystem.SyncDirectory())
		for op := deleted.firstOp; op <= restartOp; op++ {
			_, err := log.Read(deleted.lastOp, deleted.lastOp, 0) // A failed read keeps the progress of the repair.
			if require.ErrorIs(t, err, ErrCorrupt, ""); !slices.Equal(log.GetCorruptOps(), []uint64{op}) {
				t.Fatalf("the corrupt ops are %v, expected op %d", log.GetCorruptOps(), op)
			}
			require.NoError(t, log.RepairRecords(prepares[op-1:op]))
		}
		fileSystem.LosePower()
		log = openStorage(t, fileSystem, options).Log
		refillFromPeer(t, log, prepares)
		requireReadable(t, log, prepares)
		if names := listFiles(t, fileSystem); slices.Contains(names, getPartialCopyName(deleted.fileNumber)) {
			t.Fatalf("the files are %q after a restart at op %d, expected no partial copy", names, restartOp)
		}
	}
}

func TestMaintenanceNoticesADeletedFileWithoutARead(t *testing.T) {
	fileSystem, options := vfs.NewMemoryFileSystem(testBlockSize, 1), testOptions
	options.UseGoroutines = true
	storage := openStorage(t, fileSystem, options)
	defer storage.Close()
	appendEach(t, storage, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 60))
	storage.Log.mutex.Lock()
	name := getSegmentName(storage.Log.findSegment(1).fileNumber)
	storage.Log.mutex.Unlock()
	require.NoError(t, fileSystem.Remove(name))
	waitUntil(t, "op 1 awaits its repair", func() bool { return slices.Contains(storage.Log.GetCorruptOps(), 1) })
	require.NoError(t, fileSystem.Remove(chunkFileName))
	waitUntil(t, "the status names the checkpoint", func() bool {
		return strings.Contains(storage.Log.GetStatus().MaintenanceError, chunkFileName)
	})
}
