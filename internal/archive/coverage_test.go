package archive

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestArchivedOpsBeforeAGapAreReported(t *testing.T) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewMemoryFileSystem(512, 1))
	f.CommitCheckpoints(20)
	files, err := storage.ListArchive(f.GetStore())
	require.NoError(t, err)
	require.NoError(t, f.Archive.Remove(files[1].GetName()))
	_, err = f.manager.list()
	require.NoError(t, err)
	oldestOp := f.Feed.GetOldestOp()
	if ranges := f.DescribeOldest().EarlierRanges; !slices.Equal(ranges, [][2]uint64{{1, oldestOp - 1}}) {
		t.Errorf("the ranges before op %d are %v, expected all ops", oldestOp, ranges)
	}
}

func TestRetentionIsWholeOnlyWithTheArchiveOfEveryPeer(t *testing.T) {
	f, _ := newFixtureWithLateArchive(t)
	f.CommitCheckpoints(5)
	emptyArchive := vfs.NewMemoryFileSystem(512, 2)
	for expected, peerArchive := range map[bool]vfs.FileSystem{true: f.Archive, false: emptyArchive} {
		f.manager.options.PeerArchives = storetest.NewStores(peerArchive)
		_, err := f.manager.list()
		require.NoError(t, err)
		if f.manager.HasWholeRetention() != expected {
			t.Errorf("HasWholeRetention() is %t, expected %t", !expected, expected)
		}
	}
}

func TestRetentionIsWholeWithTheArchivedOriginOfTheHistory(t *testing.T) {
	for _, isOrigin := range []bool{true, false} {
		f, oldestOp := newFixtureWithLateArchive(t)
		if isOrigin {
			bases := f.manager.GetLocalCoverage().Bases
			base := bases[slices.IndexFunc(bases, func(base ReplayBase) bool { return base.Op+1 == oldestOp })]
			require.NoError(t, f.Source.Storage.WriteMetadata(storage.Metadata{
				WasVerified: true, HistoryID: wire.NewHistoryID(1, wire.HistoryID{}, base.Manifest.Head.Checksum),
			}))
			f.RestartAfterPowerLoss()
		}
		f.manager.options.PeerArchives = storetest.NewStores(vfs.NewMemoryFileSystem(512, 2))
		f.RecycleOp(oldestOp, true)
		if f.manager.HasWholeRetention() != isOrigin {
			t.Errorf("HasWholeRetention() is %t, expected %t", !isOrigin, isOrigin)
		}
	}
}
