package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

var keptLogOptions = Options{SegmentSize: 4096, RetentionBytes: 1 << 30, KeepsUnarchivedOps: true}

// buildChainWithRules returns ops from 1 on, each of which commits up to three ops fewer than its predecessor.
func buildChainWithRules(random *rand.Rand, rules wire.RulesVersion, count int) (prepares []*wire.Prepare) {
	var head wire.PrepareHeader
	for range count {
		prepare := wire.NewPrepare(wire.PrepareHeader{
			Parent: head.Checksum, Op: head.Op + 1, View: 1, RulesVersion: rules,
			Commit: max(head.Commit, head.Op-min(head.Op, random.Uint64N(4))),
		}, [][]byte{make([]byte, 1+random.IntN(300))})
		prepares, head = append(prepares, prepare), prepare.PrepareHeader
	}
	return prepares
}

func installCheckpoint(t *testing.T, storage *Storage, head wire.PrepareHeader) {
	_, err := writeCheckpoint(storage, head, nil)
	require.NoError(t, errors.Join(err, storage.Log.Reset(head)))
}

// refillWithRestarts supplies prepares in pieces, and requires a whole log before and after a power loss.
func refillWithRestarts(
	t *testing.T, random *rand.Rand, fileSystem *vfs.MemoryFileSystem, prepares []*wire.Prepare, byteLimit int,
) (storage *Storage) {
	t.Helper()
	restart := func() {
		fileSystem.LosePower()
		storage = openStorage(t, fileSystem, keptLogOptions)
		storage.Log.maintenance.refill.limit.byteCount = byteLimit
		storage.Log.runMaintenance()
		requireReadable(t, storage.Log, prepares[storage.Log.GetOldestOp()-1:])
	}
	for restart(); storage.Log.GetRefillOp() > 0; storage.Log.runMaintenance() {
		op := int(storage.Log.GetRefillOp())
		require.NoError(t, storage.Log.RepairRecords(prepares[op-1:min(op+random.IntN(20), len(prepares))]))
		if random.IntN(20) == 0 {
			restart()
		}
	}
	requireReadable(t, storage.Log, prepares)
	restart()
	requireReadable(t, storage.Log, prepares)
	return storage
}

func requireIntactDirectory(t *testing.T, storage *Storage, fileSystem *vfs.MemoryFileSystem) {
	t.Helper()
	require.NoError(t, storage.Close())
	if problems := getProblems(t, fileSystem); len(problems) > 0 {
		t.Fatalf("Verify reports %q after the refill", problems)
	}
}

// Release 0.5 checks the first record of each file, and erases a segment that shares its sequence.
func requireFifthReleaseRefusesSharedSequences(t *testing.T, log *Log, fileSystem vfs.FileSystem) {
	t.Helper()
	require.NoError(t, checkFifthReleaseRefusesSharedSequences(t, log, fileSystem))
}

func checkFifthReleaseRefusesSharedSequences(t *testing.T, log *Log, fileSystem vfs.FileSystem) error {
	t.Helper()
	const maxReleasedVersion = 2
	hasReleasedSegment := map[uint64]bool{}
	for _, segment := range log.segments {
		data, err := readSegmentFile(fileSystem, segment.fileNumber, nil)
		require.NoError(t, err)
		if record, _ := parseRecordHeader(data, segment.fileNumber, 0); record.version > maxReleasedVersion {
			continue
		} else if hasReleasedSegment[segment.sequence] {
			return fmt.Errorf("two segments with sequence %d have a format that 0.5 accepts", segment.sequence)
		}
		hasReleasedSegment[segment.sequence] = true
	}
	return nil
}

func TestLogRefillsTheGapsOfStateTransfers(t *testing.T) {
	for seed := range uint64(150) {
		random, fileSystem := newRandom(seed), vfs.NewMemoryFileSystem(testBlockSize, seed)
		storage := openStorage(t, fileSystem, keptLogOptions)
		require.NoError(t, storage.WriteMetadata(Metadata{HistoryID: wire.HistoryID{1}}))
		prepares, headOp := buildChainWithRules(random, wire.RulesVersion5, 160), 0
		for range 1 + random.IntN(3) {
			appendedOp := headOp + random.IntN(1+random.IntN(20))
			appendEach(t, storage, prepares[headOp:appendedOp])
			headOp = appendedOp + 1 + random.IntN(30)
			installCheckpoint(t, storage, prepares[headOp-1].PrepareHeader)
		}
		appendEach(t, storage, prepares[headOp:])
		storage = refillWithRestarts(t, random, fileSystem, prepares, []int{0, 2000}[seed%2])
		requireFifthReleaseRefusesSharedSequences(t, storage.Log, fileSystem)
		requireIntactDirectory(t, storage, fileSystem)
	}
}

func TestGapOfAStateTransferStaysIfItsRefillIsUseless(t *testing.T) {
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), keptLogOptions)
	prepares := buildChainWithRules(newRandom(1), wire.RulesVersion5, 90)
	storage.Log.SetCatalog(&catalog.Catalog{FirstOp: 40}, true)
	appendEach(t, storage, prepares[:30])
	installCheckpoint(t, storage, prepares[59].PrepareHeader)
	appendEach(t, storage, prepares[60:])
	if storage.Log.runMaintenance(); storage.Log.GetRefillOp() != 0 {
		t.Errorf("the log requests op %d, expected none", storage.Log.GetRefillOp())
	}
}

func TestLostFilesBeyondOneSegmentAreRefilledInParts(t *testing.T) {
	original, prepares, segments := createReplacedLogWithRules(t, keptLogOptions, wire.RulesVersion5)
	for seed := range uint64(100) {
		random, fileSystem := newRandom(seed), original.Clone()
		lostIndexes := random.Perm(len(segments))[:1+random.IntN(len(segments))]
		for _, index := range lostIndexes {
			name := getSegmentName(segments[index].fileNumber)
			require.NoError(t, errors.Join(fileSystem.Rename(name, "moved-"+name), fileSystem.SyncDirectory()))
		}
		requireIntactDirectory(t, refillWithRestarts(t, random, fileSystem, prepares, 2000), fileSystem)
		for _, index := range lostIndexes { // A file that is put back revives no replaced op.
			name := getSegmentName(segments[index].fileNumber)
			if _, err := vfs.GetFileSize(fileSystem, name); err != nil && random.IntN(2) == 0 {
				require.NoError(t, errors.Join(fileSystem.Rename("moved-"+name, name), fileSystem.SyncDirectory()))
			}
		}
		refillWithRestarts(t, random, fileSystem, prepares, 2000)
	}
}

func TestRecycledPartOfARefillIsNoLoss(t *testing.T) {
	fileSystem, prepares, segments := createReplacedLogWithRules(t, keptLogOptions, wire.RulesVersion5)
	for _, segment := range segments {
		require.NoError(t, fileSystem.Remove(getSegmentName(segment.fileNumber)))
	}
	require.NoError(t, fileSystem.SyncDirectory())
	require.NoError(t, refillWithRestarts(t, newRandom(1), fileSystem, prepares, 2000).Close())
	options := Options{SegmentSize: 4096}
	storage := openStorage(t, fileSystem, options)
	storage.Log.SetReclaimableOp(storage.Log.segments[0].lastOp)
	if storage.Log.runMaintenance(); !storage.Log.segments[0].isLaterPart() {
		t.Fatalf("the oldest segment is %+v, expected a later part", storage.Log.segments[0].segmentDescriptor)
	}
	requireIntactDirectory(t, storage, fileSystem)
	if !openStorage(t, fileSystem, options).Log.GetSpace().HasRecycled {
		t.Fatal("the log counts as shortened by a loss")
	}
}

func TestLogRefillsAGapWhoseMarkerIsRecycled(t *testing.T) {
	for seed := range uint64(20) {
		random, fileSystem := newRandom(seed), vfs.NewMemoryFileSystem(testBlockSize, seed)
		options := Options{SegmentSize: 4096, KeepsUnarchivedOps: true}
		storage := openStorage(t, fileSystem, options)
		require.NoError(t, storage.WriteMetadata(Metadata{HistoryID: wire.HistoryID{1}}))
		prepares := buildChainWithRules(random, wire.RulesVersion4+wire.RulesVersion(seed%2), 90)
		installCheckpoint(t, storage, prepares[39].PrepareHeader)
		require.NoError(t, storage.Close())
		storage = openStorage(t, fileSystem, options)
		appendEach(t, storage, prepares[40:])
		storage.Log.SetReclaimableOp(40)
		if storage.Log.runMaintenance(); storage.Log.segments[0].followsReset() {
			t.Fatalf("the oldest segment is %+v, expected no marker", storage.Log.segments[0].segmentDescriptor)
		}
		require.NoError(t, storage.Close())
		storage = refillWithRestarts(t, random, fileSystem, prepares, []int{0, 0, 0, 2000}[seed%4])
		requireIntactDirectory(t, storage, fileSystem)
	}
}
