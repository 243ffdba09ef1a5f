package storage

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// recordArchive gives log a catalog with its present archive.
func recordArchive(log *Log) *catalog.Catalog {
	recorded := &catalog.Catalog{Stores: []catalog.Store{{Location: log.GetArchiveStores()[0].Location,
		ID: log.GetArchiveStores()[0].ID}}}
	log.SetCatalog(recorded, true)
	return recorded
}

func newCatalogOptions(archive vfs.FileSystem) Options {
	return Options{
		SegmentSize: 4096, RetentionBytes: 1 << 30, Archives: storetest.NewStores(archive), KeepsUnarchivedOps: true,
		DecodeCatalog: system.DecodeCatalog,
	}
}

func TestOtherVolumeIsRefusedUntilItsStoreIsRemoved(t *testing.T) {
	for _, restart := range []string{"none", "same disk", "empty disk"} {
		for _, volume := range []string{"missing", "empty", "another store"} {
			t.Run(restart+"/"+volume, func(t *testing.T) {
				archive := vfs.NewArchiveFileSystem(filepath.Join(t.TempDir(), "replica-1"))
				disk, options := vfs.NewMemoryFileSystem(testBlockSize, 1), newCatalogOptions(archive)
				storage := openStorage(t, disk, options)
				storage.Log.SetCatalog(&catalog.Catalog{}, true)
				prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 2)
				commitAndArchive(t, storage, prepares[:1])
				recorded := recordArchive(storage.Log)
				require.NoError(t, os.RemoveAll(archive.String()))
				switch volume {
				case "empty":
					require.NoError(t, archive.SyncDirectory())
				case "another store":
					_, err := storage.Log.createStoreID(objectstore.NewDirectory(archive))
					require.NoError(t, err)
				}
				if restart == "empty disk" {
					disk = vfs.NewMemoryFileSystem(testBlockSize, 2)
				}
				if restart != "none" {
					disk.RestartProcess()
					storage = openStorage(t, disk, options)
				}
				commitAndArchive(t, storage, prepares[storage.Log.GetHead().Op:])
				storage.Log.SetCatalog(recorded, true)
				storage.Log.FlushArchive()
				require.ErrorIs(t, storage.Log.CheckArchiveIsComplete(), ErrUnarchived, "packlog archive remove")
				if files, _ := ListArchive(objectstore.NewDirectory(archive)); len(files) > 0 {
					t.Fatalf("the other volume has the files %v, expected none", files)
				}
				storage.Log.SetCatalog(&catalog.Catalog{}, true)
				require.NoError(t, errors.Join(storage.Close(), storage.Log.CheckArchiveIsComplete()))
			})
		}
	}
}

func TestUpgradeRefusesAMissingArchiveDirectory(t *testing.T) {
	archive := vfs.NewArchiveFileSystem(filepath.Join(t.TempDir(), "replica-1"))
	storage := openArchivedStorage(t, archive, false)
	require.NoError(t, WritePathsFile(storage.fileSystem, LegacyArchivePathsFileName, []string{archive.String()}))
	commitAndArchive(t, storage, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 1))
	require.ErrorIs(t, storage.Log.CheckArchiveIsComplete(), ErrUnarchived, "before its upgrade")
	require.NoError(t, os.Mkdir(archive.String(), 0o700))
	storage.Log.FlushArchive()
	require.NoError(t, storage.Log.CheckArchiveIsComplete())
}

func TestOpenOnAFullDiskUsesANewArchiveButNoOtherVolume(t *testing.T) {
	archive := vfs.NewMemoryFileSystem(testBlockSize, 2)
	for recordedURL, expectedErr := range map[string]error{archive.String(): vfs.ErrNoSpace, "/earlier": nil} {
		disk := &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 200 << 10}
		options := newCatalogOptions(archive.Clone())
		storage := openStorage(t, disk, options)
		prepares := appendUntilFull(t, storage.Log)
		arrays := arraystore.New(arraystore.Options{UseHeap: true})
		table, header := system.NewTable(arrays), &wire.PrepareHeader{Op: 1, RulesVersion: wire.RulesVersion4}
		added := &catalog.AddStore{Location: storage.Log.GetArchiveStores()[0].Location, ID: catalog.StoreID{1}}
		added.URL = recordedURL
		table.BeginPrepare(header)
		require.NoError(t, table.Apply(system.Op{EditCatalog: &catalog.Edit{AddStore: added}}, header))
		const chunkID = uint64(system.ArrayID) << 32
		chunks := map[uint64][]byte{chunkID: arrays.GetChunk(chunkID)}
		_, err := writeCheckpoint(storage, prepares[len(prepares)/2].PrepareHeader, chunks)
		require.NoError(t, err)
		disk.RestartProcess()
		disk.capacity = disk.GetUsedBytes()
		if _, err = Open(disk, testIdentity, options); !errors.Is(err, expectedErr) {
			t.Errorf("with a store at %s, the error is %v, expected %v", recordedURL, err, expectedErr)
		}
	}
}

func TestDeletedArchiveFilesAreWrittenAgainUnlessTheirOpsAreGivenUp(t *testing.T) {
	archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), Options{
		SegmentSize: 4096, Archives: storetest.NewStores(archive),
	})
	commitAndArchive(t, storage, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 60))
	for _, file := range listArchive(t, archive) {
		require.NoError(t, archive.Remove(file.GetName()))
	}
	base := ArchivedCheckpoint{HistoryID: testHistoryID, Op: 4} // Without it, no replay would reach op 5.
	require.NoError(t, objectstore.CreateIfMissing(objectstore.NewDirectory(archive), base.GetName(), nil))
	storage.Log.SetCatalog(&catalog.Catalog{FirstOp: 5}, true)
	for range defaultListingPassCount {
		storage.Log.FlushArchive()
	}
	if ranges := listArchivedRanges(t, archive); !slices.Equal(ranges, []catalog.OpRange{{FirstOp: 5, LastOp: 60}}) {
		t.Fatalf("the archive has %v, expected ops 5 to 60", ranges)
	}
}

func TestEventLogKeepsTheOpsOfADeletedArchiveFileUntilItIsWrittenAgain(t *testing.T) {
	workingArchive := vfs.NewMemoryFileSystem(testBlockSize, 1)
	archive := &struct{ vfs.FileSystem }{workingArchive}
	options := Options{SegmentSize: 4096, Archives: storetest.NewStores(archive), KeepsUnarchivedOps: true}
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), options)
	commitAndArchive(t, storage, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 60))
	for _, file := range listArchive(t, archive) {
		if file.FirstOp == 1 {
			require.NoError(t, archive.Remove(file.GetName()))
		}
	}
	for _, archive.FileSystem = range []vfs.FileSystem{uncreatableDisk{workingArchive}, workingArchive} {
		for range defaultListingPassCount {
			storage.Log.FlushArchive()
		}
		storage.Log.SetReclaimableOp(60)
		storage.Log.runMaintenance()
		ranges, oldestOp := listArchivedRanges(t, archive), storage.Log.GetOldestOp()
		isWorking := archive.FileSystem == vfs.FileSystem(workingArchive)
		if (oldestOp > 1) != isWorking || (ranges[0].FirstOp == 1) != isWorking {
			t.Fatalf("with isWorking %t, the log starts at op %d and the archive has %v", isWorking, oldestOp, ranges)
		}
	}
}

func listArchivedRanges(t *testing.T, archive vfs.FileSystem) (ranges []catalog.OpRange) {
	for _, file := range listArchive(t, archive) {
		ranges = append(ranges, catalog.OpRange{FirstOp: file.FirstOp, LastOp: file.LastOp})
	}
	return catalog.MergeOpRanges(ranges)
}

// uncreatableDisk has no space for a new file.
type uncreatableDisk struct{ vfs.FileSystem }

func (d uncreatableDisk) Open(name string, create bool) (vfs.File, error) {
	if create {
		return nil, vfs.ErrNoSpace
	}
	return d.FileSystem.Open(name, false)
}

func TestEmptyEventLogReportsAFullDisk(t *testing.T) {
	disk := uncreatableDisk{vfs.NewMemoryFileSystem(testBlockSize, 1)}
	_, err := Open(disk, testIdentity, Options{KeepsUnarchivedOps: true})
	require.ErrorIs(t, err, vfs.ErrNoSpace, "open data directory")
}
