package archive

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/feedtest"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestBaseIsRetainedUntilItIsArchived(t *testing.T) {
	f, oldestOp := newFixtureWithLateArchive(t)
	f.RecycleOp(oldestOp, false)
	f.Feed.MaintainArchive()
	f.Feed.Maintain()
	if op := f.Source.Storage.Checkpoints.GetRetained()[0].Head.Op; op < oldestOp {
		t.Errorf("the checkpoint at op %d is still retained", op)
	}
	f.RequireStream(oldestOp)
}

func TestBaseOfAPeerDoesNotCount(t *testing.T) {
	peer, _ := newFixtureWithLateArchive(t)
	peer.Feed.MaintainArchive()
	f, oldestOp := newFixtureWithLateArchive(t)
	f.manager.options.PeerArchives = storetest.NewStores(peer.Archive)
	f.RecycleOp(oldestOp, true)
	f.RestartAfterPowerLoss() // The new feed has no PeerArchives.
	f.RequireStream(oldestOp)
}

func TestCloseArchivesTheMissingBase(t *testing.T) {
	f, oldestOp := newFixtureWithLateArchive(t)
	f.Feed.Close()
	checkpoints, err := storage.ListArchivedCheckpoints(f.GetStore())
	if err != nil || len(checkpoints) != 1 || checkpoints[0].Op+1 != oldestOp {
		t.Fatalf("the archive has checkpoints %v and error %v, expected one before op %d", checkpoints, err, oldestOp)
	}
}

func TestStalledArchiveOfAPeerHidesOnlyItsOwnOps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newArchivingFixture(t, 1, 64<<10, vfs.NewMemoryFileSystem(512, 1))
		f.CommitCheckpoints(20)
		f.RestartAfterPowerLoss()
		resume := make(chan struct{})
		defer close(resume)
		f.manager.options.PeerArchives = storetest.NewStores(
			feedtest.StalledFileSystem{FileSystem: vfs.NewMemoryFileSystem(512, 2), Resume: resume})
		f.Feed.Start()
		defer f.Feed.Close()
		f.RequireStream(1)
		files, err := storage.ListArchive(f.GetStore())
		require.NoError(t, err)
		require.NoError(t, f.Archive.Remove(files[0].GetName()))
		_, err = f.ReadToEnd("1")
		require.ErrorIs(t, err, objectstore.ErrStalled, "does not respond")
	})
}

func TestLargeArchiveIsNotListedAtEachCheckpoint(t *testing.T) {
	f := newCatalogFixture(t)
	f.commitDueEdits()
	large := *f.manager.getListing()
	large.latest, large.log.Files = nil, slices.Repeat(large.log.Files[:1], 2*listedFilesPerSecond)
	f.manager.listing.Store(&large)
	for _, expectsListing := range []bool{false, true} {
		f.Now = f.Now.Add(time.Second)
		f.Feed.MaintainArchive()
		if isListed := f.manager.getListing() != &large; isListed != expectsListing {
			t.Fatalf("isListed is %t after %v, expected %t", isListed, f.Now.Sub(large.time), expectsListing)
		}
	}
}
