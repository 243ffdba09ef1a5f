package storage

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// badSectorDisk fails each read of the file name that includes offset.
type badSectorDisk struct {
	vfs.FileSystem
	name   string
	offset int64
}

type badSectorFile struct {
	vfs.File
	offset int64
}

func (d badSectorDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.FileSystem.Open(name, create)
	if err != nil || name != d.name {
		return file, err
	}
	return badSectorFile{file, d.offset}, nil
}

func (f badSectorFile) Read(buffer []byte, offset int64) (int, error) {
	if offset <= f.offset && f.offset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.Read(buffer, offset)
}

func TestUnreadableSectorCountsAsDamage(t *testing.T) {
	for op := uint64(40); op <= 60; op++ {
		fileSystem, storage, prepares := createLog(t, 1, 100)
		name := getSegmentName(storage.Log.findSegment(op).fileNumber)
		disk := badSectorDisk{fileSystem, name, int64(storage.Log.findEntry(op).offset)}
		require.NoError(t, storage.Close())
		storage = openStorage(t, disk, testOptions)
		requireRecovered(t, storage, prepares[:op-1], true)
		if salvaged := storage.Recovered.Salvaged; !slices.Equal(getHeaders(salvaged), getHeaders(prepares[op:])) {
			t.Fatalf("salvaged %d prepares, expected those after op %d", len(salvaged), op)
		}
	}
}

func TestReaderPassesTheIntactOpsBeforeAnUnreadableSector(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 100)
	target := storage.Log.findSegment(50)
	disk := badSectorDisk{fileSystem, getSegmentName(target.fileNumber),
		int64(storage.Log.findEntry(target.lastOp).offset)}
	storage.Log.fileSystem = disk
	op := target.firstOp
	for {
		read, err := storage.Log.Read(op, 100, 1<<20)
		if err != nil {
			require.ErrorIs(t, err, syscall.EIO, "read")
			break
		}
		op += uint64(len(read))
	}
	// A peer's response may end at any op, so the repair must start at a record that shares the sector.
	corruptOps, entry := storage.Log.GetCorruptOps(), storage.Log.findEntry(op)
	if !slices.Equal(corruptOps, []uint64{op}) || int64(entry.offset+entry.size) <= disk.offset-testBlockSize {
		t.Fatalf("the read fails at op %d with the corrupt ops %v, expected near op %d", op, corruptOps, target.lastOp)
	}
	require.NoError(t, storage.Log.RepairRecords(prepares[op-1:]))
	storage.Log.fileSystem = fileSystem
	if corruptOps := storage.Log.GetCorruptOps(); len(corruptOps) != 0 {
		t.Fatalf("the corrupt ops are %v after the repair", corruptOps)
	}
}

// unreliableDisk fails the reads of the file name that isFailing selects.
type unreliableDisk struct {
	vfs.FileSystem
	name      string
	isFailing func() bool
}

type unreliableFile struct {
	vfs.File
	isFailing func() bool
}

func (d unreliableDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.FileSystem.Open(name, create)
	if err != nil || name != d.name {
		return file, err
	}
	return unreliableFile{file, d.isFailing}, nil
}

func (f unreliableFile) Read(buffer []byte, offset int64) (int, error) {
	if f.isFailing() {
		return 0, syscall.EIO
	}
	return f.File.Read(buffer, offset)
}

func TestTransientReadErrorVoidsNoOp(t *testing.T) {
	for seed := range uint64(300) {
		fileSystem, storage, prepares := createLog(t, 1, 100)
		name := getSegmentName(storage.Log.findSegment(50).fileNumber)
		require.NoError(t, storage.Close())
		random, readCount := newRandom(seed), uint64(0)
		isFailing := func() bool {
			readCount++
			return []bool{random.IntN(2) == 0, readCount%2 == 0, readCount > seed%2 && readCount <= seed/3}[seed%3]
		}
		if storage, err := Open(unreliableDisk{fileSystem, name, isFailing}, testIdentity, testOptions); err == nil {
			require.NoError(t, storage.Close())
		}
		requireRecovered(t, openStorage(t, fileSystem, testOptions), prepares, false)
	}
}

func TestUnreadableOnlyRecordOfAFileDoesNotPreventTheStart(t *testing.T) {
	fileSystem, _, _ := createLog(t, 1, 10)
	name := getSegmentName(reopenAfterPowerLoss(t, fileSystem).Log.getNewestDescriptor().fileNumber)
	fileSystem.LosePower()
	_, err := Open(badSectorDisk{fileSystem, name, 0}, testIdentity, testOptions)
	require.NoError(t, err)
}

// With the larger blockSize, the file has a single block.
func TestUnreadableOnlyRecordCountsAsALossOfUnknownOps(t *testing.T) {
	for _, blockSize := range []int{testBlockSize, 4096} {
		fileSystem := vfs.NewMemoryFileSystem(blockSize, 1)
		storage := openStorage(t, fileSystem, testOptions)
		require.NoError(t, storage.WriteMetadata(Metadata{View: 3, WasVerified: true}))
		prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 10)
		appendEach(t, storage, prepares)
		name := getSegmentName(reopenAfterPowerLoss(t, fileSystem).Log.getNewestDescriptor().fileNumber)
		fileSystem.LosePower()
		requireRecovered(t, openStorage(t, badSectorDisk{fileSystem, name, 0}, testOptions), prepares, true)
		storage = reopenAfterPowerLoss(t, fileSystem)
		requireRecovered(t, storage, prepares, false)
		names, err := fileSystem.List()
		require.NoError(t, err)
		lost := storage.Recovered.Metadata.GetLostPosition()
		if lost.View != 3 || lost.Op <= 10 || !slices.Contains(names, unreadableFileName) {
			t.Fatalf("lost position is %+v with files %v, expected view 3 after op 10 and %s", lost, names,
				unreadableFileName)
		}
	}
}

func TestReadErrorOfTheWholeDeviceMovesNoFile(t *testing.T) {
	fileSystem := vfs.NewMemoryFileSystem(4096, 1)
	name := getSegmentName(openStorage(t, fileSystem, testOptions).Log.getNewestDescriptor().fileNumber)
	fileSystem.LosePower()
	hasFailed := false
	disk := unreliableDisk{fileSystem, name, func() bool {
		hasFailed = true
		return true
	}}
	disk = unreliableDisk{disk, getCopyName(metadataFileName, 0), func() bool { return hasFailed }}
	if _, err := Open(disk, testIdentity, testOptions); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Open returns %v, expected EIO", err)
	}
	requireRecovered(t, openStorage(t, fileSystem, testOptions), nil, false)
}

func TestKnownBugManyUnreadableBlocksOfAFilePreventTheStart(t *testing.T) {
	fileSystem, storage, _ := createLog(t, 1, 100)
	name := getSegmentName(storage.Log.findSegment(50).fileNumber)
	require.NoError(t, storage.Close())
	var disk vfs.FileSystem = fileSystem
	for block := range int64(maxBadBlockCount + 1) {
		disk = badSectorDisk{disk, name, (10 + block) * testBlockSize}
	}
	_, err := Open(disk, testIdentity, testOptions)
	if !errors.Is(err, syscall.EIO) {
		require.NoError(t, err)
	}
	knownbug.ExpectFailure(t, err)
}
