package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestLogEndThatIsLostWithTheSegmentRangeIsDetected(t *testing.T) {
	fileSystem, newestName, opCount := crashLog(t)
	require.NoError(t, fileSystem.Remove(newestName))
	corrupted := fileSystem.Clone()
	for index := range 2 {
		require.NoError(t, ReplaceFile(corrupted, getCopyName(extentFileName, index), []byte{0}))
	}
	removeExtent(t, fileSystem)
	for index, damaged := range []vfs.FileSystem{fileSystem, corrupted} {
		if len(getProblems(t, damaged)) == 0 {
			t.Errorf("case %d: Verify finds no problem", index)
		}
		require.NoError(t, findUndetectedLoss(t, damaged, opCount))
	}
}

// The zeros equal writes that never happened. Only the watermark or a recovery detects such a bad disk.
func TestLogEndThatIsZeroedAfterACrashOpensAsAShorterLog(t *testing.T) {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openStorage(t, fileSystem, Options{SegmentSize: 1 << 16})
	require.NoError(t, storage.WriteMetadata(Metadata{View: 1, WasVerified: true}))
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 10)
	appendEach(t, storage, prepares[:5])
	offset := storage.Log.writeOffset
	appendEach(t, storage, prepares[5:])
	zeros := vfs.AllocateBuffer(storage.Log.writeOffset-offset, testBlockSize)
	require.NoError(t, storage.Log.file.WriteDurably(zeros, int64(offset)))
	fileSystem.LosePower()
	if recovered := openStorage(t, fileSystem, testOptions).Recovered; len(recovered.Headers) != 5 ||
		recovered.Damage != nil {
		t.Fatalf("the log has %d ops and damage %+v, expected 5 and none", len(recovered.Headers), recovered.Damage)
	}
}

// requireInterruptedOpenIsNoDamage crashes an Open of original at each call, or limits its disk space. Neither Verify
// nor the next two starts, which it passes to checkStorage, may then report damage.
func requireInterruptedOpenIsNoDamage(
	t *testing.T, original *vfs.MemoryFileSystem, options Options, checkStorage func(*Storage),
) {
	for index, hasCrashed := 0, true; hasCrashed; index++ {
		fileSystem, isFull := original.Clone(), index%3 == 0
		if isFull {
			fileSystem.SetCapacity(fileSystem.GetUsedBytes() + index/3*testBlockSize)
		} else {
			fileSystem.CrashAtCall(1 + index/3)
		}
		if storage, err := Open(fileSystem, testIdentity, options); err == nil {
			_ = storage.WriteMetadata(storage.Recovered.Metadata) // The fault may fail it.
		}
		hasCrashed = isFull || fileSystem.HasCrashed()
		if index%3 == 1 {
			fileSystem.RestartProcess()
		} else {
			fileSystem.LosePower()
		}
		fileSystem.CancelFaults()
		for range 2 {
			problems := getProblems(t, fileSystem)
			// Verify names a single copy that the crash has torn.
			problems = slices.DeleteFunc(problems, func(problem string) bool {
				return strings.HasPrefix(problem, metadataFileName+"-")
			})
			storage := openStorage(t, fileSystem, options)
			if damage := storage.Recovered.Damage; damage != nil || len(problems) > 0 {
				t.Fatalf("case %d: the damage is %v and the problems are %q, expected none", index, damage, problems)
			}
			checkStorage(storage)
			require.NoError(t, storage.Close())
		}
	}
}

func TestInterruptedUpgradeWithoutASegmentRangeIsNoDamage(t *testing.T) {
	fileSystem, _, opCount := crashLog(t)
	removeExtent(t, fileSystem)
	file, err := readMirroredFile(fileSystem, metadataFileName, kindMetadata)
	require.NoError(t, err)
	require.NoError(t, file.write(file.value[:sizeWithoutIncrement]))
	// With one copy, Open rewrites the metadata before it records the extent.
	require.NoError(t, errors.Join(fileSystem.Remove(getCopyName(metadataFileName, 1)), fileSystem.SyncDirectory()))
	options := createWatermarkOptions(Watermark{LogView: 1, Op: uint64(opCount)})
	requireInterruptedOpenIsNoDamage(t, fileSystem, options, func(storage *Storage) {
		if count := len(storage.Recovered.Headers); count != opCount {
			t.Fatalf("the log has %d ops, expected %d", count, opCount)
		}
	})
}

// descriptorLimitDisk fails each Open of a copy of the extent for which openErrors has an entry other than nil.
type descriptorLimitDisk struct {
	vfs.FileSystem
	openErrors []error
}

func (d *descriptorLimitDisk) Open(name string, create bool) (_ vfs.File, err error) {
	if strings.HasPrefix(name, extentFileName) && len(d.openErrors) > 0 {
		if err, d.openErrors = d.openErrors[0], d.openErrors[1:]; err != nil {
			return nil, fmt.Errorf("open %s: %w", name, err)
		}
	}
	return d.FileSystem.Open(name, create)
}

func TestSegmentSwitchWaitsForAFileDescriptor(t *testing.T) {
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 100)
	for successCount := range 5 {
		fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
		disk := &descriptorLimitDisk{FileSystem: fileSystem}
		storage := openStorage(t, disk, testOptions)
		failures := slices.Repeat([]error{syscall.EMFILE, syscall.ENFILE}, 5)
		disk.openErrors = slices.Concat(make([]error, successCount), failures)
		appendEach(t, storage, prepares)
		if len(disk.openErrors) > 0 {
			t.Fatalf("%d errors were not injected", len(disk.openErrors))
		}
		fileSystem.LosePower()
		requireRecovered(t, openStorage(t, fileSystem, testOptions), prepares, false)
	}
}
