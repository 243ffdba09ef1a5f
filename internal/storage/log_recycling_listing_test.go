package storage

import (
	"slices"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func requireArchivedPrefix(t *testing.T, archive vfs.FileSystem, lastOp uint64) {
	t.Helper()
	ranges := listArchivedRanges(t, archive)
	if !slices.ContainsFunc(ranges, func(r catalog.OpRange) bool { return r.FirstOp == 1 && r.LastOp >= lastOp }) {
		t.Fatalf("the archive has %v, expected ops 1 to %d", ranges, lastOp)
	}
}

func TestFullDiskRecyclesNoUnarchivedOp(t *testing.T) {
	disk := &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 200 << 10}
	intact := vfs.NewMemoryFileSystem(testBlockSize, 2)
	archive := &struct{ vfs.FileSystem }{unreadableArchive{intact}}
	log := openStorage(t, disk, Options{SegmentSize: 4096, Archives: storetest.NewStores(archive)}).Log
	requireReadable(t, log, appendUntilFull(t, log))
	archive.FileSystem = intact
	if log.requestMaintenance(); log.GetSpace().IsFull || log.GetOldestOp() == 1 {
		t.Fatalf("status is %+v after the repair of the store, expected recycled ops", log.GetStatus())
	}
	requireArchivedPrefix(t, intact, log.GetOldestOp()-1)
}

func TestOneWorkingStoreKeepsTheLogFromFilling(t *testing.T) {
	disk := &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 200 << 10}
	working := vfs.NewMemoryFileSystem(testBlockSize, 2)
	stores := storetest.NewStores(unreadableArchive{vfs.NewMemoryFileSystem(testBlockSize, 3)}, working)
	log := openStorage(t, disk, Options{SegmentSize: 4096, Archives: stores}).Log
	for _, prepare := range buildChain(newRandom(1), wire.PrepareHeader{}, 1, 1500) {
		require.NoError(t, log.Append([]*wire.Prepare{prepare}))
		if log.SetReclaimableOp(prepare.Op); log.GetSpace().IsFull {
			t.Fatalf("the log is full at op %d", prepare.Op)
		}
	}
	requireArchivedPrefix(t, working, max(log.GetOldestOp()-1, 100))
}

func TestLogAtItsRetentionHasSpaceForAnOutageOfItsStore(t *testing.T) {
	disk := &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 200 << 10}
	archive := &struct{ vfs.FileSystem }{vfs.NewMemoryFileSystem(testBlockSize, 2)}
	options := Options{SegmentSize: 4096, RetentionBytes: 1 << 30, Archives: storetest.NewStores(archive)}
	log, prepares := openStorage(t, disk, options).Log, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3000)
	appendUntil := func(isDone func() bool) {
		for ; !isDone(); prepares = prepares[1:] {
			require.NoError(t, log.Append(prepares[:1]))
			log.SetReclaimableOp(prepares[0].Op)
		}
	}
	appendUntil(func() bool { return log.GetOldestOp() > 100 })
	archive.FileSystem = unreadableArchive{archive.FileSystem}
	initial := log.GetStatus()
	appendUntil(func() bool { return log.GetSpace().IsFull })
	if final := log.GetStatus(); final.OldestOp != initial.OldestOp || final.Bytes-initial.Bytes < 30<<10 {
		t.Fatalf("status is %+v after %+v, expected the same oldest op and 30 KiB more", final, initial)
	}
}

func TestRunningLogArchivesADeletedObjectAgainBeforeItRecyclesItsOps(t *testing.T) {
	archive := vfs.NewMemoryFileSystem(testBlockSize, 2)
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), Options{
		SegmentSize: 4096, RetentionBytes: 4096, Archives: storetest.NewStores(archive), UseGoroutines: true,
	})
	defer storage.Close()
	log, prepares := storage.Log, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 100)
	appendEach(t, storage, prepares)
	log.MarkCommitted(log.GetHead())
	waitUntil(t, "the log is archived", func() bool { return log.GetStatus().ArchivedOp == 100 })
	require.NoError(t, archive.Remove(listArchive(t, archive)[0].GetName()))
	log.SetReclaimableOp(100)
	waitUntil(t, "op 50 is recycled", func() bool { return log.GetOldestOp() > 50 })
	requireArchivedPrefix(t, archive, 100)
}

func TestOpsOfARemovedStoreAreNotArchived(t *testing.T) {
	archive := &struct{ vfs.FileSystem }{vfs.NewMemoryFileSystem(testBlockSize, 2)}
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), newCatalogOptions(archive))
	log := storage.Log
	log.SetCatalog(&catalog.Catalog{}, true)
	commitAndArchive(t, storage, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 60))
	own := log.GetArchiveStores()[0]
	stores := []catalog.Store{{Location: own.Location, ID: own.ID}}
	archive.FileSystem = uncreatableDisk{vfs.NewMemoryFileSystem(testBlockSize, 3)}
	for _, expectedOp := range []uint64{60, 0} {
		log.SetCatalog(&catalog.Catalog{Stores: stores}, true)
		if log.FlushArchive(); log.GetStatus().ArchivedOp != expectedOp {
			t.Fatalf("status is %+v with the stores %v, expected archived op %d", log.GetStatus(), stores, expectedOp)
		}
		stores = nil
	}
}

// slowListingArchive blocks each listing while listingMutex is locked.
type slowListingArchive struct {
	vfs.FileSystem
	listingMutex sync.RWMutex
}

func (a *slowListingArchive) List() ([]string, error) {
	a.listingMutex.RLock()
	defer a.listingMutex.RUnlock()
	return a.FileSystem.List()
}

func TestLogIsFullWhileAListingKeepsItOverItsDiskLimit(t *testing.T) {
	archive := &slowListingArchive{FileSystem: vfs.NewMemoryFileSystem(testBlockSize, 2)}
	storage := openStorage(t, &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 200 << 10},
		Options{SegmentSize: 4096, Archives: storetest.NewStores(archive), UseGoroutines: true})
	defer storage.Close()
	log, prepares := storage.Log, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3000)
	for ; log.GetStatus().Bytes < 170<<10; prepares = prepares[1:] {
		require.NoError(t, log.Append(prepares[:1]))
	}
	head := log.GetHead()
	log.MarkCommitted(head)
	waitUntil(t, "the log is archived", func() bool { return log.GetStatus().ArchivedOp == head.Op })
	func() {
		archive.listingMutex.Lock()
		defer archive.listingMutex.Unlock()
		log.SetReclaimableOp(head.Op)
		waitUntil(t, "the log is full", func() bool { return log.GetSpace().IsFull })
	}()
	waitUntil(t, "the log has space", func() bool { return !log.GetSpace().IsFull && log.GetOldestOp() > 1 })
}

func TestLogIsFullBeforeAStalledStoreCountsAsFailing(t *testing.T) {
	archive := &slowListingArchive{FileSystem: vfs.NewMemoryFileSystem(testBlockSize, 2)}
	archive.listingMutex.Lock()
	storage := openStorage(t, &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 200 << 10},
		Options{SegmentSize: 4096, Archives: storetest.NewStores(archive), UseGoroutines: true})
	defer storage.Close()
	defer archive.listingMutex.Unlock()
	log, prepares := storage.Log, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3000)
	for ; log.GetStatus().Bytes < 170<<10; prepares = prepares[1:] {
		require.NoError(t, log.Append(prepares[:1]))
	}
	waitUntil(t, "the log is over its disk limit", func() bool { return log.GetSpace().IsOverDiskLimit })
	if space := log.GetSpace(); !space.IsFull {
		t.Fatalf("the space is %+v, expected a full log", space)
	}
}
