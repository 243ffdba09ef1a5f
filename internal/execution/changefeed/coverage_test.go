package changefeed

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestArchivedOpsBeforeAGapAreReported(t *testing.T) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewMemoryFileSystem(512, 1))
	f.commitCheckpoints(20)
	files, err := storage.ListArchive(f.getStore())
	require.NoError(t, err)
	require.NoError(t, f.archive.Remove(files[1].GetName()))
	_, err = f.feed.archive.list()
	require.NoError(t, err)
	oldestOp := f.feed.GetOldestOp()
	if ranges := f.describeOldest().EarlierRanges; !slices.Equal(ranges, [][2]uint64{{1, oldestOp - 1}}) {
		t.Errorf("the ranges before op %d are %v, expected all ops", oldestOp, ranges)
	}
}

func TestRecordedOpsBeforeAGapAreReported(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.commitPrepares(30)
	for _, op := range []uint64{3, 4, 5, 20} {
		require.NoError(t, f.feed.files.writePage(page{firstOp: op, nextOp: op + 1, data: f.expected[op-1]}))
	}
	for range 2 {
		ranges := catalog.MergeOpRanges(f.feed.findEarlierRanges(20))
		if !slices.Equal(ranges, []catalog.OpRange{{FirstOp: 3, LastOp: 5}, {FirstOp: 20, LastOp: 20}}) {
			t.Errorf("the ranges before op 20 are %v, expected ops 3 to 5", ranges)
		}
		f.openFeed() // The new feed has yet to index the first file.
	}
}

func TestRetentionIsWholeOnlyWithTheArchiveOfEveryPeer(t *testing.T) {
	f, _ := newFixtureWithLateArchive(t)
	f.commitCheckpoints(5)
	emptyArchive := vfs.NewMemoryFileSystem(512, 2)
	for expected, peerArchive := range map[bool]vfs.FileSystem{true: f.archive, false: emptyArchive} {
		f.feed.options.PeerArchives = storetest.NewStores(peerArchive)
		_, err := f.feed.archive.list()
		require.NoError(t, err)
		if f.feed.HasWholeRetention() != expected {
			t.Errorf("HasWholeRetention() is %t, expected %t", !expected, expected)
		}
	}
}
