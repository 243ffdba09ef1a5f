package changefeed

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// archiveAbandonedBranch returns an archive whose log equals that of a fixture with seed 1 up to commonOp. It has 10
// further ops, and a checkpoint among those.
func archiveAbandonedBranch(t *testing.T, commonOp uint64) vfs.FileSystem {
	f := newArchivingFixture(t, 1, 1<<30, vfs.NewArchiveFileSystem(t.TempDir()))
	f.commitPrepares(int(commonOp))
	f.HasOnlyLookups = true
	f.commitPrepares(5)
	require.NoError(t, f.Source.Storage.ArchiveCheckpoint(t.Context(), f.WriteCheckpoint(), f.archive, 0))
	f.commitPrepares(5)
	f.Source.Storage.Log.MarkCommitted(f.State.Head.GetPosition())
	f.Source.Storage.Log.FlushArchive()
	return f.archive
}

func TestFeedOmitsAnAbandonedBranchOfItsHistory(t *testing.T) {
	const commonOp = 13
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(t.TempDir()))
	f.recycleOp(100, true)
	// This replica has archived the abandoned branch, and has continued after a state transfer.
	peerPath := t.TempDir()
	require.NoError(t, os.CopyFS(peerPath, os.DirFS(f.archive.String())))
	files, err := storage.ListArchive(f.archive)
	require.NoError(t, err)
	for _, file := range files {
		if file.FirstOp < 50 {
			require.NoError(t, f.archive.Remove(file.GetName()))
		}
	}
	abandonedPaths, err := filepath.Glob(archiveAbandonedBranch(t, commonOp).String() + "/*-0*")
	require.NoError(t, err)
	for _, path := range abandonedPaths {
		require.NoError(t, os.Rename(path, filepath.Join(f.archive.String(), filepath.Base(path))))
	}
	f.restartAfterPowerLoss()
	f.feed.options.PeerArchives = []vfs.FileSystem{vfs.NewArchiveFileSystem(peerPath)}
	for _, firstOp := range []uint64{commonOp + 1, 1, commonOp + 7, commonOp + 11} {
		f.requireStream(firstOp)
	}
}

func TestSuccessorHistoryServesTheSurvivingOpsOfItsPredecessors(t *testing.T) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(t.TempDir()))
	f.recycleOp(1, true)
	peerArchives := []vfs.FileSystem{archiveAbandonedBranch(t, f.State.Head.Op)}
	for nonce := range uint64(2) {
		store := f.Source.Storage
		successorID := wire.NewHistoryID(nonce, store.GetHistoryID(), f.State.Head.Checksum)
		require.NoError(t, store.WriteMetadata(storage.Metadata{WasVerified: true, HistoryID: successorID}))
		for _, op := range []uint64{1, f.State.Head.Op + 20} {
			f.recycleOp(op, true)
			f.restartAfterPowerLoss()
			f.feed.options.PeerArchives = peerArchives
			if oldestOp := f.feed.GetOldestOp(); oldestOp != 1 {
				t.Fatalf("the oldest op is %d, expected 1", oldestOp)
			}
			f.requireStream(1)
		}
	}
}
