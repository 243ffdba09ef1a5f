package changefeed

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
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

// newFixtureWithAbandonedBranch returns a replica that has archived an abandoned branch after commonOp, and has
// continued after a state transfer. The archive at peerPath has the whole log.
func newFixtureWithAbandonedBranch(t *testing.T, commonOp uint64) (_ *fixture, peerPath string) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(t.TempDir()))
	f.recycleOp(100, true)
	peerPath = t.TempDir()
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
	return f, peerPath
}

func TestKnownBugAbandonedBranchBeforeAGapIsServedWithoutAPeerArchive(t *testing.T) {
	const commonOp = 13
	f, _ := newFixtureWithAbandonedBranch(t, commonOp)
	var violation error
	if actual, _ := f.readToEnd("1"); len(actual) > len(bytes.Join(f.expected[:commonOp], nil)) {
		violation = fmt.Errorf("the stream has abandoned changes after op %d", commonOp)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestFeedOmitsAnAbandonedBranchOfItsHistory(t *testing.T) {
	const commonOp = 13
	f, peerPath := newFixtureWithAbandonedBranch(t, commonOp)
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
