package archive

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// badFileSystem fails to open the file name, as the faulty mount of one machine does.
type badFileSystem struct {
	vfs.FileSystem
	name string
}

func (s badFileSystem) Open(name string, create bool) (vfs.File, error) {
	if name == s.name && !create {
		return nil, syscall.EIO
	}
	return s.FileSystem.Open(name, create)
}

// findCheckpointName returns that of the first checkpoint in the store.
func (f *catalogFixture) findCheckpointName() string {
	names, err := f.Archive.List()
	require.NoError(f.t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".checkpoint") {
			return name
		}
	}
	f.t.Fatalf("the store has %q, expected a checkpoint", names)
	return ""
}

func (f *catalogFixture) archiveLatestCheckpoint() {
	f.RecycleOp(f.State.Head.Op, true)
	store := f.Source.Storage
	require.NoError(f.t, store.ArchiveCheckpoint(f.t.Context(), store.Checkpoints.GetLatest(), f.GetStore(), 0))
	f.RecycleOp(f.State.Head.Op, true)
}

func TestReadErrorDeletesNoCheckpoint(t *testing.T) {
	for _, isPruned := range []bool{true, false} {
		f := newCatalogFixture(t)
		firstOp := uint64(1)
		if isPruned {
			firstOp = f.pruneFiles() + 1
			f.commitEdit(catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: firstOp}})
		} else {
			f.archiveLatestCheckpoint()
		}
		name, intact := f.findCheckpointName(), f.currentArchive.FileSystem
		f.currentArchive.FileSystem = badFileSystem{intact, name}
		f.scrubStore()
		if len(f.manager.damaged.listKeys()) == 0 {
			t.Fatalf("%s is not damaged after a read error", name)
		}
		f.refillFromPeers(intact.String()) // The peer reads the same directory.
		f.currentArchive.FileSystem = intact
		require.NoError(t, objectstore.SyncObject(f.GetStore(), name))
		f.restartReplica()
		f.requireWholeLog(firstOp)
	}
}

func TestCorruptCheckpointStaysIfAFileBeforeItIsCorrupt(t *testing.T) {
	f := newCatalogFixture(t)
	f.archiveLatestCheckpoint()
	f.truncateObjects("*.checkpoint")
	f.scrubStore()
	name := f.findCheckpointName()
	f.truncateObjects("*-00000000000000000001-*.archive")
	f.refillFromPeers()
	require.NoError(t, objectstore.SyncObject(f.GetStore(), name))
}

func TestCopyCheckReportsDamagedObjects(t *testing.T) {
	f := newCatalogFixture(t)
	for _, isExpected := range []bool{false, true} {
		report, err := f.manager.CheckCopies(t.Context(), changestream.CopyQuery{
			HistoryID: f.Source.Storage.GetHistoryID(), LastOp: f.State.Head.Op, Stores: f.catalog.Stores,
		})
		if require.NoError(t, err); report.HasDamagedObjects != isExpected {
			t.Fatalf("the report is %+v, expected damaged objects: %t", report, isExpected)
		}
		f.truncateObjects("*-00000000000000000001-*.archive")
		f.scrubStore()
	}
}

func TestCorruptCheckpointOfAnEarlierHistoryIsReplacedOnlyByItsCopy(t *testing.T) {
	f := newCatalogFixture(t)
	f.archiveLatestCheckpoint()
	store, head := f.Source.Storage, f.State.Head.GetPosition()
	parentID := store.GetHistoryID()
	metadata := storage.Metadata{WasVerified: true, HistoryID: wire.NewForkHistoryID(1, parentID, 0)}
	metadata.ForkRecord.AddFork(wire.Fork{ParentID: parentID, Head: head, Common: head})
	require.NoError(t, store.WriteMetadata(metadata))
	f.RecycleOp(head.Op+20, true)
	peerPath := f.copyStore()
	f.truncateObjects(parentID.String() + "*.checkpoint")
	f.scrubStore()
	name := f.manager.damaged.listKeys()[0].Name
	if status := f.refillFromPeers(); status.DamagedObjectName == "" {
		t.Fatalf("the status is %+v, expected the name of a damaged object", status)
	}
	require.NoError(t, objectstore.SyncObject(f.GetStore(), name))
	if status := f.refillFromPeers(peerPath); status.DamagedObjectName != "" || len(status.MissingRanges) > 0 {
		t.Fatalf("the status is %+v, expected a whole store", status)
	}
	require.ErrorIs(t, objectstore.SyncObject(f.GetStore(), name), os.ErrNotExist, "")
	listing := f.manager.getListing()
	require.NoError(t, verifyObjects(listing.findStoredObjects(f.GetStore().String()), &listing.log))
	if len(listing.objects.GetHistory(parentID).Checkpoints) == 0 {
		t.Fatalf("the store has no checkpoint of history %s, expected the copy of %s", parentID, name)
	}
}

func TestVerificationCountsNoUnreadCopy(t *testing.T) {
	for _, pattern := range []string{"*.archive", "*.checkpoint"} {
		f := newCatalogFixture(t)
		firstOp := f.pruneFiles() + 1
		f.commitEdit(catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: firstOp}})
		query := changestream.CopyQuery{
			HistoryID: f.Source.Storage.GetHistoryID(), LastOp: f.State.Head.Op, Stores: f.catalog.Stores,
			RangesToRead: []catalog.OpRange{{FirstOp: firstOp, LastOp: f.State.Head.Op}},
		}
		requireFirstOp := func(isExpected bool) {
			t.Helper()
			report, err := f.manager.CheckCopies(t.Context(), query)
			require.NoError(t, err)
			if missing := report.UnreplayableRanges; isExpected != (len(missing) == 0) ||
				!isExpected && (missing[0].FirstOp != firstOp || report.Error == "") {
				t.Fatalf("%s: the report is %+v, expected a copy of op %d: %t", pattern, report, firstOp, isExpected)
			}
		}
		requireFirstOp(true)
		peerPath := f.copyStore()
		f.truncateObjects(pattern)
		requireFirstOp(false)
		f.requireRefill(firstOp, peerPath)
		requireFirstOp(true)
	}
}
