package changefeed

import (
	"slices"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestReplayStartsBeforeAnUnreadableCheckpoint(t *testing.T) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewMemoryFileSystem(512, 1))
	f.commitCheckpoints(1)
	manifest := f.Source.Storage.Checkpoints.GetLatest()
	require.NoError(t, f.Source.Storage.ArchiveCheckpoint(t.Context(), manifest, f.getStore(), 0))
	checkpoints, err := storage.ListArchivedCheckpoints(f.getStore())
	require.NoError(t, err)
	f.commitCheckpoints(20)
	f.feed.options.Archives = storetest.NewStores(&unreadableFileSystem{
		FileSystem: f.archive, namePrefix: checkpoints[0].GetName(), readErr: syscall.EIO,
	})
	f.requireStream(manifest.Head.Op + 1)
}

func TestUnreadableOnlyCheckpointLosesNoOffset(t *testing.T) {
	f, oldestOp := newFixtureWithLateArchive(t)
	f.recycleOp(oldestOp, true)
	archive := &unreadableFileSystem{FileSystem: f.archive}
	f.feed.options.Archives = storetest.NewStores(archive)
	f.requireOffsetSurvives(&archive.readErr, syscall.EIO)
}

func TestRetentionIsWholeWithTheArchivedOriginOfTheHistory(t *testing.T) {
	for _, isOrigin := range []bool{true, false} {
		f, oldestOp := newFixtureWithLateArchive(t)
		if isOrigin {
			bases := f.feed.getLocalCoverage().bases
			base := bases[slices.IndexFunc(bases, func(base replayBase) bool { return base.op+1 == oldestOp })]
			require.NoError(t, f.Source.Storage.WriteMetadata(storage.Metadata{
				WasVerified: true, HistoryID: wire.NewHistoryID(1, wire.HistoryID{}, base.manifest.Head.Checksum),
			}))
			f.restartAfterPowerLoss()
		}
		f.feed.options.PeerArchives = storetest.NewStores(vfs.NewMemoryFileSystem(512, 2))
		f.recycleOp(oldestOp, true)
		if f.feed.HasWholeRetention() != isOrigin {
			t.Errorf("HasWholeRetention() is %t, expected %t", !isOrigin, isOrigin)
		}
	}
}
