package changefeed

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// newFixtureWithLateArchive returns a replica with an empty archive, whose log no longer starts at op 1, and the
// first op that it serves.
func newFixtureWithLateArchive(t *testing.T) (_ *fixture, oldestOp uint64) {
	f := newArchivingFixture(t, 1, 2<<20, vfs.NewMemoryFileSystem(512, 1))
	for f.Source.Storage.Log.GetOldestOp() == 1 {
		f.commitCheckpoints(1)
	}
	names, err := f.archive.List()
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, f.archive.Remove(name))
	}
	f.restartAfterPowerLoss()
	return f, f.feed.GetOldestOp()
}

func (f *fixture) recycleOp(op uint64, maintainsArchive bool) {
	for f.Source.Storage.Log.GetOldestOp() <= op {
		f.commitPrepares(10)
		f.writeCheckpoint()
		f.feed.Maintain()
		if maintainsArchive {
			f.feed.MaintainArchive()
		}
	}
}

func TestBaseIsRetainedUntilItIsArchived(t *testing.T) {
	f, oldestOp := newFixtureWithLateArchive(t)
	f.recycleOp(oldestOp, false)
	f.feed.MaintainArchive()
	f.feed.Maintain()
	if op := f.Source.Storage.Checkpoints.GetRetained()[0].Head.Op; op < oldestOp {
		t.Errorf("the checkpoint at op %d is still retained", op)
	}
	f.requireStream(oldestOp)
}

func TestBaseOfAPeerDoesNotCount(t *testing.T) {
	peer, _ := newFixtureWithLateArchive(t)
	peer.feed.MaintainArchive()
	f, oldestOp := newFixtureWithLateArchive(t)
	f.feed.options.PeerArchives = storetest.NewStores(peer.archive)
	f.recycleOp(oldestOp, true)
	f.restartAfterPowerLoss() // The new feed has no PeerArchives.
	f.requireStream(oldestOp)
}

func TestCloseArchivesTheMissingBase(t *testing.T) {
	f, oldestOp := newFixtureWithLateArchive(t)
	f.feed.Close()
	checkpoints, err := storage.ListArchivedCheckpoints(f.getStore())
	if err != nil || len(checkpoints) != 1 || checkpoints[0].Op+1 != oldestOp {
		t.Fatalf("the archive has checkpoints %v and error %v, expected one before op %d", checkpoints, err, oldestOp)
	}
}

func TestStalledArchiveOfAPeerHidesOnlyItsOwnOps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newArchivingFixture(t, 1, 64<<10, vfs.NewMemoryFileSystem(512, 1))
		f.commitCheckpoints(20)
		f.restartAfterPowerLoss()
		resume := make(chan struct{})
		defer close(resume)
		f.feed.options.PeerArchives = storetest.NewStores(stalledFileSystem{vfs.NewMemoryFileSystem(512, 2), resume})
		f.feed.Start()
		defer f.feed.Close()
		f.requireStream(1)
		files, err := storage.ListArchive(f.getStore())
		require.NoError(t, err)
		require.NoError(t, f.archive.Remove(files[0].GetName()))
		_, err = f.readToEnd("1")
		require.ErrorIs(t, err, objectstore.ErrStalled, "does not respond")
	})
}

func TestLargeArchiveIsNotListedAtEachCheckpoint(t *testing.T) {
	f := newCatalogFixture(t)
	f.commitDueEdits()
	large := *f.feed.archive.getListing()
	large.latest, large.log.Files = nil, slices.Repeat(large.log.Files[:1], 2*listedFilesPerSecond)
	f.feed.archive.listing.Store(&large)
	for _, expectsListing := range []bool{false, true} {
		f.now = f.now.Add(time.Second)
		f.feed.MaintainArchive()
		if isListed := f.feed.archive.getListing() != &large; isListed != expectsListing {
			t.Fatalf("isListed is %t after %v, expected %t", isListed, f.now.Sub(large.time), expectsListing)
		}
	}
}
