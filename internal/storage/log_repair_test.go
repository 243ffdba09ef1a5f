package storage

import (
	"errors"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// supplyRepairs answers each corrupt op with up to 3 of prepares, which start at op 1.
func supplyRepairs(t *testing.T, log *Log, prepares []*wire.Prepare) {
	for range prepares {
		for _, op := range log.GetCorruptOps() {
			require.NoError(t, log.RepairRecords(prepares[op-1:min(int(op)+2, len(prepares))]))
		}
	}
}

func TestRepairRestoresAnyCorruptRange(t *testing.T) {
	for seed := range uint64(200) {
		fileSystem, storage, prepares := createLog(t, seed, 40)
		random := newRandom(seed)
		if seed%2 == 0 { // The index of a segment before the checkpoint is then built from the corrupt file.
			_, err := writeCheckpoint(storage, prepares[39].PrepareHeader, nil)
			require.NoError(t, errors.Join(err, storage.Close()))
			storage = openStorage(t, fileSystem, testOptions)
		}
		content := fileSystem.GetContent(getSegmentName(storage.Log.findSegment(1 + random.Uint64N(40)).fileNumber))
		copy(content[random.IntN(len(content))*random.IntN(2):], drawBytes(random, 1<<random.IntN(13)))
		for _, prepare := range slices.Backward(prepares) {
			_, _ = storage.Log.Read(prepare.Op, prepare.Op, 0) // It detects the corruption.
			supplyRepairs(t, storage.Log, prepares)
		}
		later := buildChain(random, prepares[39].PrepareHeader, 1, 3)
		appendEach(t, storage, later)
		requireReadable(t, storage.Log, append(prepares, later...))
		requireReadable(t, reopenAfterPowerLoss(t, fileSystem).Log, append(prepares, later...))
	}
}

func TestRepairRefusesAPrepareOfAnotherLog(t *testing.T) {
	for _, corruptOffset := range []int{0, recordHeaderSize} {
		fileSystem, storage, _ := createLog(t, 1, 40)
		getRecordBytes(fileSystem, storage.Log, 3)[corruptOffset] ^= 1
		for range 2 {
			_, err := storage.Log.Read(3, 3, 0)
			require.ErrorIs(t, err, ErrCorrupt, "op 3")
			supplyRepairs(t, storage.Log, buildChain(newRandom(2), wire.PrepareHeader{}, 1, 40))
		}
	}
}

func TestArchiveReceivesARepairedRecord(t *testing.T) {
	for _, corruptOp := range []uint64{1, 20, 39} {
		for _, isRestarted := range []bool{false, true} {
			fileSystem, archive := vfs.NewMemoryFileSystem(testBlockSize, 1), vfs.NewMemoryFileSystem(testBlockSize, 2)
			storage := openStorage(t, fileSystem, testOptions)
			prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 40)
			appendEach(t, storage, prepares)
			_, err := writeCheckpoint(storage, prepares[39].PrepareHeader, nil)
			getRecordBytes(fileSystem, storage.Log, corruptOp)[recordHeaderSize] ^= 1
			require.NoError(t, errors.Join(err, storage.Close()))
			options := testOptions
			options.Archives = storetest.NewStores(archive)
			storage = openStorage(t, fileSystem, options)
			if isRestarted {
				require.NoError(t, storage.Close())
				storage = openStorage(t, fileSystem, options)
			}
			storage.Log.FlushArchive()
			storage.Log.SetRetentionBytes(0)
			storage.Log.SetReclaimableOp(40)
			storage.Log.runMaintenance()
			supplyRepairs(t, storage.Log, prepares)
			storage.Log.MarkCommitted(prepares[39].GetPosition())
			storage.Log.FlushArchive()
			ranges := listArchivedRanges(t, archive)
			if !slices.Equal(ranges, []catalog.OpRange{{FirstOp: 1, LastOp: 40}}) {
				t.Errorf("with corrupt op %d and isRestarted %t, the archive has %v, expected ops 1 to 40", corruptOp,
					isRestarted, ranges)
			}
		}
	}
}
